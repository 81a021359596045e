package snow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawSimilarClaims returns claims that differ from each other in their confidence or in one exception, at any position.
func drawSimilarClaims(random *rand.Rand, paymentCount int) (claims []Claim) {
	var exceptions []Exception
	for _, index := range slices.Sorted(slices.Values(random.Perm(paymentCount)[:1+random.IntN(paymentCount/2)])) {
		exceptions = append(exceptions, Exception{Index: index, Confidence: Confidence(random.IntN(3)) + None})
	}
	for range 12 {
		changed := slices.Clone(exceptions)
		changed[random.IntN(len(changed))].Confidence = Confidence(random.IntN(testBeta+2)) + None
		claims = append(claims, Claim{Confidence: Voted, Exceptions: changed})
	}
	return claims
}

// R3: the tallies are those of each member's latest claim, also after patterns have been dropped and their memory reused.
func TestSharedPatternsGiveTheTalliesOfADirectCount(t *testing.T) {
	const paymentCount = 80
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 3))
	chain := &f.epochs[1].lanes[0]
	for height := range 12 {
		f.addBatch(openEpoch, 0, createPayments((height+1)*paymentCount, 1)[height*paymentCount:]...)
		batch, claims := chain.batches[height], drawSimilarClaims(random, paymentCount)
		latest := slices.Repeat([]Claim{{Confidence: None}}, len(f.sample.Members))
		for step := range 160 {
			position, claim := random.IntN(len(latest)), claims[random.IntN(len(claims))]
			claim.Confidence = max(latest[position].Confidence, Confidence(step/50+random.IntN(2)))
			latest[position] = claim
			encoded := encodeClaims(nil, append(slices.Repeat([]Claim{{Confidence: None}}, height), claim))
			f.countRuns(chain, []uint16{uint16(position)}, &boundClaims{length: height + 1, boundLength: height + 1, claimedLength: height + 1, encoded: encoded}, 0)
			f.recountEntries(batch)
			for _, entry := range batch.entries {
				var expected tally
				for _, counted := range latest {
					if confidence := min(getClaimedConfidence(counted, entry.index), testBeta); confidence != None {
						expected[confidence]++
					}
				}
				if entry.tally != expected {
					t.Fatalf("height %d, step %d: entry %d has the tally %v, expected %v", height, step, entry.index, entry.tally, expected)
				}
			}
			require.Len(t, batch.entries, len(claim.Exceptions))
			require.LessOrEqual(t, len(batch.answers.patterns), 2*len(latest))
		}
		f.releaseAnswers(batch)
	}
}

func TestKnownClaimsAreNeitherDecodedNorAllocated(t *testing.T) {
	const paymentCount = 200
	f := newFixture(t)
	f.addBatch(openEpoch, 0, createPayments(paymentCount, 1)...)
	chain, claim := &f.epochs[1].lanes[0], Claim{Confidence: Voted}
	for index := range paymentCount / 2 {
		claim.Exceptions = append(claim.Exceptions, Exception{Index: 2 * index, Confidence: None})
	}
	claims, positions := &boundClaims{length: 1, boundLength: 1, claimedLength: 1, encoded: encodeClaims(nil, []Claim{claim})}, []uint16{0}
	f.countRuns(chain, positions, claims, 0)
	f.exceptions = nil
	require.Zero(t, testing.AllocsPerRun(len(f.sample.Members)-2, func() {
		positions[0]++
		f.countRuns(chain, positions, claims, 0)
	}))
	require.Nil(t, f.exceptions)
	require.Len(t, chain.batches[0].answers.patterns, 1)
	require.Equal(t, len(f.sample.Members), chain.batches[0].tally.countAtLeast(Voted))
}
