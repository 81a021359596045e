package snow

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// drawSection returns arbitrary claims about a prefix of chain, with a right, a wrong or no chain hash.
func drawSection(random *rand.Rand, chain []*lane.Batch) LaneStatus {
	tip := chain[max(0, len(chain)-1-random.IntN(2))]
	section := LaneStatus{Epoch: tip.Epoch, Lane: tip.Lane, ChainHash: Salt{}.HashChain(tip.Hash), OmitsHash: random.IntN(3) == 0}
	if random.IntN(200) == 0 {
		section.ChainHash[0]++
	}
	for _, batch := range chain[:tip.Height+1] {
		claim := Claim{Confidence: Confidence(random.IntN(testBeta+1) - 1)}
		for index := range len(batch.Payments) + 1 { // The last index is out of range.
			if random.IntN(8) == 0 {
				claim.Exceptions = append(claim.Exceptions, Exception{Index: index, Confidence: Confidence(random.IntN(testBeta+2) - 1)})
			}
		}
		section.Claims = append(section.Claims, claim)
	}
	return section
}

// listConfidences returns the confidence in every entry of the live epochs.
func (f *fixture) listConfidences() (confidences []Confidence) {
	for _, epoch := range f.epochs {
		for _, batch := range epoch.batches {
			for index := range batch.Payments {
				confidences = append(confidences, batch.getConfidence(index))
			}
		}
	}
	return confidences
}

// The reference counts each status alone and steps every contested coin in every round. The statuses are
// arbitrary, repeated by several validators, and from outside the sample too, which changes with the epoch.
func TestGroupedCountsAndSkippedStepsGiveTheConfidencesOfTheReference(t *testing.T) {
	decidedCount := 0
	for seed := range uint64(200) {
		actual, reference, random := newFixture(t), newFixture(t), rand.New(rand.NewPCG(seed, 4))
		var messages [][]byte
		for range 150 {
			epoch, laneIndex := actual.epochs[random.IntN(2)], random.IntN(2)
			chain, heldCount := actual.chains[BatchKey{Epoch: epoch.number, Lane: laneIndex}], len(epoch.lanes[laneIndex].batches)
			var apply func(*fixture)
			switch action := random.IntN(100); {
			case action < 10 || len(chain) == 0:
				payer := byte(2 * random.IntN(8))
				actual.createBatch(epoch.number, laneIndex, createPayment(payer, byte(random.IntN(3))), createPayment(payer+1, 1))
				continue
			case action < 30 && heldCount < len(chain) && !epoch.isFrozen:
				apply = func(f *fixture) {
					f.countInbox() // A status that is counted after its batch can bind more claims.
					f.AddBatch(chain[heldCount])
				}
			case action < 32:
				sample := DrawSample(protocol.Hash{byte(random.Uint32())}, testParameters.ValidatorCount, testParameters.SampleSize)
				spent := createPayment(byte(random.IntN(16)), 1)
				apply = func(f *fixture) {
					f.sample, f.spent[spent.GetCoin()] = sample, true
					f.Advance()
				}
			case action < 34:
				apply = func(f *fixture) {
					f.Step()
					f.Freeze()
				}
			case action < 50:
				apply = (*fixture).Step
			default:
				status := Status{StatusHeader: StatusHeader{Applied: epoch.number - 1, HighestCertificate: epoch.number}, Lanes: []LaneStatus{drawSection(random, chain)}}
				messages = append(messages, status.Encode())
				for range 30 {
					from, message := protocol.ValidatorIndex(random.IntN(testParameters.ValidatorCount)), messages[max(0, len(messages)-1-random.IntN(3))]
					actual.CountStatus(from, message)
					reference.CountStatus(from, message)
					reference.countInbox()
				}
				continue
			}
			for _, coin := range reference.conflicts {
				coin.needsStep = true
			}
			apply(actual)
			apply(reference)
			require.Equal(t, reference.listConfidences(), actual.listConfidences(), "seed %d", seed)
			require.Len(t, actual.conflicts, len(reference.conflicts), "seed %d", seed)
		}
		require.ElementsMatch(t, reference.decided, actual.decided, "seed %d", seed)
		decidedCount += len(actual.decided)
	}
	require.Positive(t, decidedCount)
}

func TestEveryReaderCountsTheInbox(t *testing.T) {
	for name, hasCounted := range map[string]func(*fixture) bool{
		"GetSharedLength": func(f *fixture) bool { return f.GetSharedLength(openEpoch, 0) == 1 },
		"ListGaps":        func(f *fixture) bool { return len(f.ListGaps()) == 1 },
		"IsIdle":          func(f *fixture) bool { return !f.IsIdle() },
	} {
		f := newFixture(t)
		held := f.addBatch(openEpoch, 0) // An empty batch is decided at once.
		for range RepeatTicks {
			f.Step()
		}
		require.False(t, hasCounted(f), name)
		f.countAnswers(testParameters.SampleSize, held, testBeta)
		f.countAnswers(testParameters.SampleSize, f.createBatch(openEpoch, 0), testBeta)
		require.True(t, hasCounted(f), name)
	}
}
