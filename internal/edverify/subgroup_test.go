package edverify

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"
)

func listValidCommitments(count int) (encodings [][32]byte) {
	for _, item := range getValidItems()[:count] {
		encodings = append(encodings, [32]byte(item.Signature[:32]))
	}
	return encodings
}

// Half of all random encodings are on the curve, and an eighth of those have order l.
func TestOrderCheckMatchesMultiplicationByTheOrder(t *testing.T) {
	random, stream, candidates := rand.New(rand.NewPCG(1, 2)), rand.NewChaCha8([32]byte{2}), listEdgeEncodings()
	for number := range 2000 {
		var encoding [32]byte
		_, _ = stream.Read(encoding[:])
		candidates = append(candidates, encoding, encodeMultiple(random.Uint64(), number%8))
	}
	acceptedCount := 0
	for _, candidate := range candidates {
		expected, encodings := checkOrdersPortably([][32]byte{candidate}), listValidCommitments(1+random.IntN(70))
		encodings[random.IntN(len(encodings))] = candidate
		if AllHavePrimeOrder(encodings) != expected {
			t.Fatalf("AllHavePrimeOrder is %t for %x among %d encodings, expected %t", !expected, candidate, len(encodings), expected)
		}
		if expected {
			acceptedCount++
		}
	}
	if acceptedCount < 300 || acceptedCount > 450 {
		t.Errorf("%d encodings are accepted, expected about 375", acceptedCount)
	}
}

// The standard library checks the equation without the cofactor, as WebCrypto does.
func TestSignaturesWithPrimeOrderPointsPassTheCofactorlessEquation(t *testing.T) {
	random, edges := rand.New(rand.NewPCG(3, 4)), listEdgeEncodings()
	var acceptedCount, disputedCount int
	for range 3000 {
		item := drawEdgeItem(random, edges)
		if !Verify(&item) {
			continue
		}
		hasPrimeOrders := AllHavePrimeOrder([][32]byte{item.PublicKey, [32]byte(item.Signature[:32])})
		switch isValid := ed25519.Verify(item.PublicKey[:], item.Message[:], item.Signature[:]); {
		case hasPrimeOrders && !isValid:
			t.Fatalf("crypto/ed25519 rejects %x, which passes both checks", item)
		case hasPrimeOrders:
			acceptedCount++
		case !isValid:
			disputedCount++
		}
	}
	if acceptedCount == 0 || disputedCount == 0 {
		t.Errorf("%d signatures are accepted and %d disputed, expected some of each", acceptedCount, disputedCount)
	}
}

func BenchmarkAllHavePrimeOrder(b *testing.B) {
	for _, length := range []int{1, 8, 64} {
		for name, checkOrders := range map[string]func([][32]byte) bool{"voi": checkOrdersPortably, "fastest": AllHavePrimeOrder} {
			b.Run(fmt.Sprintf("items=%d/%s", length, name), func(b *testing.B) {
				encodings := listValidCommitments(length)
				for b.Loop() {
					if !checkOrders(encodings) {
						b.Fatal("valid encodings were rejected")
					}
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*length), "us/signature")
			})
		}
	}
}
