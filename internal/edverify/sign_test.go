package edverify

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
)

func createUnsignedItems(count int) (items []Item, seeds [][32]byte) {
	for index := range count {
		seed := sha256.Sum256(fmt.Append(nil, count, index))
		items = append(items, Item{PublicKey: [32]byte(ed25519.NewKeyFromSeed(seed[:])[32:]), Message: sha256.Sum256(seed[:])})
		seeds = append(seeds, seed)
	}
	return items, seeds
}

func TestSignWithPublicSeedsMatchesTheStandardLibrary(t *testing.T) {
	for _, count := range []int{1, 8, 13, 64, 65, 300} {
		items, seeds := createUnsignedItems(count)
		SignWithPublicSeeds(items, seeds)
		for index, item := range items {
			if expected := ed25519.Sign(ed25519.NewKeyFromSeed(seeds[index][:]), item.Message[:]); item.Signature != [64]byte(expected) {
				t.Fatalf("signature %d of %d is %x, expected %x", index, count, item.Signature, expected)
			}
		}
	}
}

func BenchmarkSign128(b *testing.B) {
	items, seeds := createUnsignedItems(128)
	for name, sign := range map[string]func([]Item, [][32]byte){"voi": signItemsPortably, "vector": SignWithPublicSeeds} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sign(items, seeds)
			}
		})
	}
}
