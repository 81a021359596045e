package edverify

import (
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// addAggregate adds items without their S.
func addAggregate(group *Group, items []Item, response [32]byte) {
	added := group.AddAggregate(len(items), &response)
	for index := range items {
		added[index] = items[index]
		clear(added[index].Signature[32:])
	}
}

// newGroup returns a group with a half-aggregate of each aggregateLength items.
func newGroup(items []Item, aggregateLength int) *Group {
	group := new(Group)
	for chunk := range slices.Chunk(items, aggregateLength) {
		addAggregate(group, chunk, AggregateSignatures(chunk))
	}
	return group
}

func verifyAsAggregates(items []Item) bool { return newGroup(items, len(items)/3+1).Verify() }

func verifyAsAggregatesPortably(items []Item) bool {
	return newGroup(items, len(items)/3+1).verifyBy((*equation).checkPortably)
}

// requireVerdict verifies group by the fastest and by the portable verifier.
func requireVerdict(t *testing.T, expected bool, group *Group, description string) {
	t.Helper()
	require.Equal(t, []bool{expected, expected}, []bool{group.Verify(), group.verifyBy((*equation).checkPortably)}, description)
}

func offsetResponse(response [32]byte, offset *big.Int) [32]byte {
	sum := new(big.Int).Add(convertToInteger(response[:]), offset)
	return convertToBytes(sum.Mod(sum, testOrder))
}

// Stored batches hold responses, so their derivation must not change.
func TestResponseFollowsTheSpecification(t *testing.T) {
	items := getValidItems()[:300]
	transcript := []byte("voltra/half-aggregate/1")
	for _, item := range items {
		transcript = slices.Concat(transcript, item.PublicKey[:], item.Message[:], item.Signature[:32])
	}
	seed, sum := sha256.Sum256(transcript), new(big.Int)
	block, err := aes.NewCipher(seed[:])
	require.NoError(t, err)
	for index, item := range items {
		keystream := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(index))
		block.Encrypt(keystream, keystream)
		keystream[15] &= 0x3f
		sum.Add(sum, new(big.Int).Mul(convertToInteger(keystream), convertToInteger(item.Signature[32:])))
	}
	response := AggregateSignatures(items)
	require.Equal(t, convertToBytes(sum.Mod(sum, testOrder)), response)
	require.Equal(t, "b5c49ec00de1392952445770f42fdf7b344c9acbba46656c36246683cd175806", hex.EncodeToString(response[:]))
}

func TestOneInvalidItemFailsEveryGrouping(t *testing.T) {
	for _, shape := range [][2]int{{1, 1}, {2, 1}, {9, 4}, {64, 8}, {70, 33}, {1200, 150}, {2049, 2049}, {4097, 1500}, {4097, 4090}} {
		items := slices.Clone(getValidItems()[:shape[0]])
		group := newGroup(items, shape[1])
		group.AddSignatures(getValidItems()[:3]...)
		requireVerdict(t, true, group, fmt.Sprint("valid items in the shape ", shape))
		group.signatures[1].Message[0]++
		require.False(t, group.Verify(), "an invalid whole signature in the shape %v", shape)
		for _, position := range []int{0, len(items) / 2, len(items) - 1} {
			items[position].Message[0]++
			require.False(t, newGroup(items, shape[1]).Verify(), "an invalid item at position %d in the shape %v", position, shape)
			items[position].Message[0]--
		}
	}
}

func TestResponsesWhoseErrorsCancelAreRejected(t *testing.T) {
	chunks := slices.Collect(slices.Chunk(getValidItems()[:30], 10))
	for _, offsets := range [][3]int64{{1, -1, 0}, {1, 0, -1}, {0, 1, -1}, {0, 0, 1}} {
		var group Group
		for index, chunk := range chunks {
			addAggregate(&group, chunk, offsetResponse(AggregateSignatures(chunk), big.NewInt(offsets[index])))
		}
		requireVerdict(t, false, &group, fmt.Sprint("responses with the offsets ", offsets))
	}
}

func TestAggregateResponseMustBeBelowGroupOrder(t *testing.T) {
	items, group := getValidItems()[:3], new(Group)
	response := AggregateSignatures(items)
	addAggregate(group, items, convertToBytes(new(big.Int).Add(convertToInteger(response[:]), testOrder)))
	requireVerdict(t, false, group, "a response plus the group order")
}

// A field that the coefficients do not depend on could be chosen afterwards, to cancel the term of a forged item.
func TestCoefficientsDependOnEveryKeyMessageAndCommitment(t *testing.T) {
	const itemCount = 40
	original, changed := make([]scalar, itemCount), make([]scalar, itemCount)
	deriveCoefficients(original, getValidItems()[:itemCount])
	for offset := range 96 * itemCount {
		items := slices.Clone(getValidItems()[:itemCount])
		item := &items[offset/96]
		[][]byte{item.PublicKey[:], item.Message[:], item.Signature[:32]}[offset%96/32][offset%32] ^= 1
		deriveCoefficients(changed, items)
		for index := range changed {
			if changed[index] == original[index] {
				t.Fatalf("coefficient %d does not depend on byte %d of item %d", index, offset%96, offset/96)
			}
		}
	}
}

func TestSignaturesWhoseErrorsCancelDoNotAggregate(t *testing.T) {
	key, commitment := encodeMultiple(5, 0), encodeMultiple(9, 0)
	items := []Item{signWithEncodings(key, commitment, 5, 8), signWithEncodings(key, commitment, 5, 10)}
	requireVerdict(t, false, newGroup(items, len(items)), "two signatures whose errors add up to 0")
}

func TestResetEmptiesTheGroup(t *testing.T) {
	group := newGroup(make([]Item, 2), 1)
	group.AddSignatures(Item{})
	require.False(t, group.Verify())
	group.Reset()
	require.True(t, group.Verify())
}

// BenchmarkGroup verifies 8 batches of 150 signatures, in groups of several sizes.
func BenchmarkGroup(b *testing.B) {
	const aggregateLength = 150
	items := getValidItems()[:8*aggregateLength]
	for _, aggregateCount := range []int{1, 2, 4, 8} {
		b.Run(fmt.Sprintf("aggregates=%d", aggregateCount), func(b *testing.B) {
			var groups []*Group
			for chunk := range slices.Chunk(items, aggregateCount*aggregateLength) {
				groups = append(groups, newGroup(chunk, aggregateLength))
			}
			for b.Loop() {
				for _, group := range groups {
					require.True(b, group.Verify())
				}
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(items)), "us/signature")
		})
	}
}
