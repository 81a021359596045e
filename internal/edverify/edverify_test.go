package edverify

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voiscalar "github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var (
	testPrime    = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	testOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
)

func convertToInteger(littleEndian []byte) *big.Int {
	reversed := slices.Clone(littleEndian)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func convertToBytes(value *big.Int) (littleEndian [32]byte) {
	slices.Reverse(value.FillBytes(littleEndian[:]))
	return littleEndian
}

// getValidItems returns signatures of the standard library by distinct keys. Callers must not modify them.
var getValidItems = sync.OnceValue(func() []Item {
	stream, items := rand.NewChaCha8([32]byte{1}), make([]Item, 4100)
	for index := range items {
		var seed [32]byte
		_, _ = stream.Read(seed[:])
		_, _ = stream.Read(items[index].Message[:])
		key := ed25519.NewKeyFromSeed(seed[:])
		items[index].PublicKey, items[index].Signature = [32]byte(key[32:]), [64]byte(ed25519.Sign(key, items[index].Message[:]))
	}
	return items
})

// encodeMultiple returns multiple*B plus the given point of the 8-torsion subgroup.
func encodeMultiple(multiple uint64, torsion int) [32]byte {
	point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, voiscalar.NewFromUint64(multiple))
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(point.Add(point, curve.EIGHT_TORSION[torsion]))
}

// signWithEncodings returns S = nonce + h*secret for any encodings. The signature is valid if, up to
// points of small order, key is secret*B and commitment is nonce*B, and if key has no small order.
func signWithEncodings(key, commitment [32]byte, secret, nonce uint64) Item {
	item := Item{PublicKey: key, Message: [32]byte{7}}
	digest := sha512.Sum512(slices.Concat(commitment[:], key[:], item.Message[:]))
	response := convertToInteger(digest[:])
	response.Mul(response, new(big.Int).SetUint64(secret)).Add(response, new(big.Int).SetUint64(nonce))
	encoded := convertToBytes(response.Mod(response, testOrder))
	item.Signature = [64]byte(slices.Concat(commitment[:], encoded[:]))
	return item
}

// listEdgeEncodings returns, with both signs, every y of small order, every non-canonical y, and the smallest and largest y.
func listEdgeEncodings() (encodings [][32]byte) {
	for torsion := range curve.EIGHT_TORSION {
		encodings = append(encodings, encodeMultiple(0, torsion))
	}
	for offset := range int64(19) {
		for _, y := range []*big.Int{big.NewInt(offset), new(big.Int).Add(testPrime, big.NewInt(offset)), new(big.Int).Sub(testPrime, big.NewInt(offset+1))} {
			encodings = append(encodings, convertToBytes(y))
		}
	}
	for _, encoding := range slices.Clone(encodings) {
		encoding[31] ^= 0x80
		encodings = append(encodings, encoding)
	}
	slices.SortFunc(encodings, func(a, b [32]byte) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(encodings)
}

// checkAgreement verifies item alone and among valid ones, by every verifier, and returns the result of Verify.
func checkAgreement(t *testing.T, item Item, length, position int) bool {
	t.Helper()
	items := slices.Clone(getValidItems()[:length])
	items[position%length] = item
	expected, cache := Verify(&item), new(KeyCache)
	neighbors := items[max(0, position%length-position%4):min(length, position%length+3)]
	results := []bool{verifyBatch(items), verifyPortably(items), VerifyAll([]Item{item}), cache.VerifyAll([]Item{item}), cache.VerifyAll(neighbors)}
	results = append(results, verifyAsAggregates(items), verifyAsAggregatesPortably(items), verifyAsAggregates([]Item{item}))
	if slices.Contains(results, !expected) {
		t.Fatalf("batch results are %v at position %d of %d, but Verify returns %t for %x", results, position%length, length, expected, item)
	}
	return expected
}

func TestEdgeEncodingsFollowZIP215(t *testing.T) {
	var commitmentCount int
	for number, encoding := range listEdgeEncodings() {
		if checkAgreement(t, signWithEncodings(encodeMultiple(5, number%8), encoding, 5, 0), 9, number) {
			commitmentCount++
		}
		for _, item := range []Item{signWithEncodings(encoding, encodeMultiple(3, 0), 0, 3), signWithEncodings(encoding, encoding, 0, 0)} {
			if checkAgreement(t, item, 9, number) {
				t.Errorf("key %x was accepted", encoding)
			}
		}
	}
	// ZIP-215 counts 8 canonical and 6 non-canonical encodings of points of small order.
	if commitmentCount != 14 {
		t.Errorf("%d edge encodings are accepted as a commitment with the nonce 0, expected 14", commitmentCount)
	}
}

func TestTorsionComponentsAreAccepted(t *testing.T) {
	var items []Item
	for number := range 64 {
		items = append(items, signWithEncodings(encodeMultiple(11, number/8), encodeMultiple(13, number%8), 11, 13))
		if !checkAgreement(t, items[number], 3, number) {
			t.Errorf("torsion components %d and %d were rejected", number/8, number%8)
		}
	}
	if !verifyBatch(items) {
		t.Error("the batch of all torsion components was rejected")
	}
}

func TestResponseMustBeBelowGroupOrder(t *testing.T) {
	for number, item := range getValidItems()[:30] {
		response := convertToInteger(item.Signature[32:])
		encoded := convertToBytes(response.Add(response, new(big.Int).Mul(testOrder, big.NewInt(int64(1+number%14)))))
		copy(item.Signature[32:], encoded[:])
		if checkAgreement(t, item, 9, number) {
			t.Errorf("response %x was accepted", encoded)
		}
	}
}

func TestEveryFlippedBitIsRejected(t *testing.T) {
	for bit := range 8 * 128 {
		item := getValidItems()[100+bit]
		[][]byte{item.PublicKey[:], item.Message[:], item.Signature[:32], item.Signature[32:]}[bit/256][bit%256/8] ^= 1 << (bit % 8)
		if checkAgreement(t, item, 1+bit%5, bit) {
			t.Errorf("a signature with bit %d flipped was accepted", bit)
		}
	}
}

func TestOneInvalidItemFailsEveryBatchLength(t *testing.T) {
	lengths := []int{96, 224, 225, 449, 450, 1201, 2047, 2048, 2049, 4097}
	for length := range 74 {
		lengths = append(lengths, length+1)
	}
	for _, length := range lengths {
		items := slices.Clone(getValidItems()[:length])
		if !verifyBatch(items) {
			t.Fatalf("%d valid items were rejected", length)
		}
		for _, position := range []int{0, length / 2, length - 1} {
			if items[position].Message[0]++; verifyBatch(items) {
				t.Fatalf("an invalid item at position %d of %d was accepted", position, length)
			}
			items[position].Message[0]--
		}
	}
	if !VerifyAll(nil) || !verifyBatch(slices.Repeat(getValidItems()[:1], 100)) {
		t.Error("an empty batch or a batch of equal items was rejected")
	}
}

func TestErrorsThatCancelAreRejected(t *testing.T) {
	key, commitment := encodeMultiple(5, 0), encodeMultiple(9, 0)
	if items := []Item{signWithEncodings(key, commitment, 5, 8), signWithEncodings(key, commitment, 5, 10)}; verifyBatch(items) || VerifyAll(items) {
		t.Error("two signatures whose errors add up to 0 were accepted")
	}
}

func TestVerifyAllIsSafeForConcurrentUse(t *testing.T) {
	var workers sync.WaitGroup
	var cache KeyCache
	for worker := range 8 {
		workers.Go(func() {
			for length := 1; length < 40; length++ {
				if !VerifyAll(getValidItems()[worker*40:][:length]) || !cache.VerifyAll(getValidItems()[worker+length:][:length%8]) {
					t.Errorf("%d valid items were rejected", length)
				}
			}
		})
	}
	workers.Wait()
}

func TestConvertPublicSeedsMatchesStandardLibrary(t *testing.T) {
	stream := rand.NewChaCha8([32]byte{2})
	for _, count := range []int{0, 1, 64, 65, 1001} {
		seeds := make([][32]byte, count)
		for index := range seeds {
			_, _ = stream.Read(seeds[index][:])
		}
		keys := slices.Clone(seeds)
		ConvertPublicSeeds(keys)
		for index := range seeds {
			if expected := [32]byte(ed25519.NewKeyFromSeed(seeds[index][:])[32:]); keys[index] != expected {
				t.Fatalf("key %d of %d is %x, expected %x", index, count, keys[index], expected)
			}
		}
	}
}

// FuzzVerifyAll signs with chosen scalars and torsion components, and then applies an XOR mask
// to the encodings before signing and another to the whole signature.
func FuzzVerifyAll(f *testing.F) {
	f.Add(uint64(5), uint64(9), uint8(0), []byte{}, []byte{}, uint16(9))
	f.Add(uint64(0), uint64(0), uint8(12), []byte{}, []byte{}, uint16(700))
	f.Add(uint64(1), uint64(0), uint8(8), append(make([]byte, 31), 0x80), []byte{}, uint16(3))
	f.Add(uint64(1), uint64(1), uint8(63), []byte{}, append(make([]byte, 63), 0x10), uint16(40))
	f.Fuzz(func(t *testing.T, secret, nonce uint64, torsions uint8, encodingMask, signatureMask []byte, layout uint16) {
		encodings := [2][32]byte{encodeMultiple(nonce, int(torsions%8)), encodeMultiple(secret, int(torsions/8%8))}
		for offset, mask := range encodingMask {
			encodings[offset/32%2][offset%32] ^= mask
		}
		item := signWithEncodings(encodings[1], encodings[0], secret, nonce)
		for offset, mask := range signatureMask {
			item.Signature[offset%64] ^= mask
		}
		checkAgreement(t, item, 1+int(layout%80), int(layout/80))
	})
}

func BenchmarkVerifyAll(b *testing.B) {
	for _, length := range []int{1, 2, 4, 8, 16, 64, 96, 200, 750, 1201, 3000} {
		for _, verifier := range []struct {
			name   string
			verify func([]Item) bool
		}{{"voi", verifyPortably}, {"VerifyAll", VerifyAll}, {"KeyCache", new(KeyCache).VerifyAll}} {
			b.Run(fmt.Sprintf("items=%d/%s", length, verifier.name), func(b *testing.B) {
				items := getValidItems()[:length]
				for b.Loop() {
					if !verifier.verify(items) {
						b.Fatal("valid items were rejected")
					}
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*length), "us/signature")
			})
		}
	}
}

func BenchmarkConvertPublicSeeds(b *testing.B) {
	for name, convert := range map[string]func([][32]byte){"voi": convertSeedsPortably, "default": ConvertPublicSeeds} {
		b.Run(name, func(b *testing.B) {
			seeds := make([][32]byte, 1024)
			for index := range seeds {
				seeds[index] = getValidItems()[index].Message
			}
			for b.Loop() {
				convert(seeds)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(seeds)), "us/key")
		})
	}
}
