package snow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

func TestClaimsHaveTheDocumentedEncoding(t *testing.T) {
	claims := []Claim{
		{Confidence: None}, {Confidence: 5}, {Confidence: 5},
		{Confidence: 5, Exceptions: []Exception{{Index: 70, Confidence: None}}},
		{Confidence: 4, Exceptions: []Exception{{Index: 1, Confidence: 3}, {Index: 2, Confidence: None}, {Index: 3, Confidence: 0}}},
		{Confidence: 3},
	}
	const runs, newerExceptions, olderExceptions = "110100" + "11101011110" + "1010" + "010" + "00",
		"011" + "00" + "1" + "10000010" + "110" + "1110000", "1" + "0" + "010000110"
	var expected bitWriter
	for _, digit := range runs + newerExceptions + olderExceptions {
		expected.writeBits(int(digit-'0'), 1)
	}
	require.Equal(t, expected.bytes, encodeClaims(nil, claims))
}

func TestClaimsRoundTripAtTheLimits(t *testing.T) {
	claims := slices.Repeat([]Claim{{Confidence: MaxConfidence}}, lane.MaxHeight)
	claims[0].Exceptions = []Exception{{Index: lane.MaxPaymentCount - 1, Confidence: Preferred}}
	claims[1] = Claim{Exceptions: []Exception{{Index: 0, Confidence: MaxConfidence}, {Index: lane.MaxPaymentCount - 1, Confidence: None}}}
	decoded, isValid := decodeClaims(encodeClaims(nil, claims), len(claims))
	require.True(t, isValid)
	require.Equal(t, claims, decoded)
}

// R3: an exception that is cut off must not inherit the confidence of its batch.
func TestTruncatedClaimsNeverOvercount(t *testing.T) {
	const paymentCount = 40
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 2))
		claims := []Claim{drawClaim(random, paymentCount), drawClaim(random, 0), drawClaim(random, paymentCount)}
		encoded := encodeClaims(nil, claims)
		for size := range len(encoded) + 1 {
			f := newFixture(t)
			for height := range claims {
				f.addBatch(openEpoch, 0, createPayments(len(claims)*paymentCount, 1)[height*paymentCount:][:paymentCount]...)
			}
			chain := &f.epochs[1].lanes[0]
			f.countRuns(chain, []uint16{0}, &boundClaims{length: 3, boundLength: 3, claimedLength: 3, encoded: encoded[:size]}, 0)
			for height, batch := range chain.batches {
				f.recountEntries(batch)
				for index := range paymentCount {
					claimed := getClaimedConfidence(claims[height], index)
					counted := &f.separateEntry(batch, index).tally
					require.Zero(t, counted.countAtLeast(claimed+1), "seed %d, %d bytes", seed, size)
					if size == len(encoded) && claimed != None {
						require.Equal(t, 1, counted.countAtLeast(claimed), "seed %d", seed)
					}
				}
			}
		}
	}
}

// A pattern keeps a copy of its exceptions, so their number must be bounded for each member and open batch.
func TestExceptionsBeyondTheBatchAreNotRetained(t *testing.T) {
	for index, expectedCount := range []int{1, 1, 0} {
		f := newFixture(t)
		f.countAnswers(1, f.addBatch(openEpoch, 0, createPayments(2, 1)...), Voted, Exception{Index: index, Confidence: None})
		f.countInbox()
		batch := f.epochs[1].batches[0]
		require.Len(t, batch.answers.patterns, expectedCount, "index %d", index)
		require.Equal(t, expectedCount, batch.tally.countAtLeast(Preferred), "index %d", index)
	}
}

func TestConfidenceRecordKeepsTheEncodingOfVersion1(t *testing.T) {
	plain, listed := Claim{Confidence: 3}, Claim{Confidence: 2, Exceptions: []Exception{{Index: 1, Confidence: None}, {Index: 10, Confidence: 4}}}
	payload := []byte{1, 7, 0x14, 2, 0, 0x03, 6, 0x10, 0x85, 0x01}
	require.Equal(t, payload, appendLoggedClaim(append(appendLoggedClaim([]byte{1, 7}, plain), 2, 0), listed))
	claims := map[BatchKey]Claim{}
	require.NoError(t, ReadRecord(protocol.Record{Epoch: 9, Payload: payload}, claims))
	require.Equal(t, map[BatchKey]Claim{{Epoch: 9, Lane: 1, Height: 7}: plain, {Epoch: 9, Lane: 2}: listed}, claims)
	require.Error(t, ReadRecord(protocol.Record{Payload: payload[:len(payload)-1]}, claims))
}
