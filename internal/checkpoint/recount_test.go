package checkpoint

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// TestRecountThresholds checks both sides of each threshold of R8 with the parameters of 2,000 validators.
func TestRecountThresholds(t *testing.T) {
	f := newFixture(t, 2000, 1)
	chain := f.extendChain(nil, 0, 0, 1)
	for _, test := range []struct {
		reportCount, voteCount, lockCount int
		expected                          string
	}{
		{1201, 1059, 0, "eligible"}, {1201, 1058, 0, "excluded"},
		{1201, 1059, 100, "eligible"}, {1201, 1058, 100, "undetermined"},
		{1201, 455, 455, "eligible"}, {1201, 454, 454, "undetermined"},
		{1201, 73, 73, "excluded"}, {1201, 74, 74, "undetermined"},
		{1582, 454, 454, "excluded"}, {1581, 454, 454, "undetermined"},
		{2000, 455, 455, "eligible"}, {1200, 1200, 1200, "invalid"},
	} {
		// The entry gets its levels from the batch level, and then from an exception.
		for _, isException := range []bool{false, true} {
			reports := make([]Report, test.reportCount)
			for index := range test.voteCount {
				level := LevelVote
				if index < test.lockCount {
					level = LevelLock
				}
				batchLevel := level
				if isException {
					batchLevel = (level + 1) % levelCount
				}
				reports[index].Lanes = []LaneReport{buildLaneReport(chain, batchLevel, func(*lane.Batch, int) Level { return level })}
			}
			proposal, err := f.verifyDraft(f.buildDraft(reports, chain))
			actual := "excluded"
			switch {
			case errors.Is(err, errUndetermined):
				actual = "undetermined"
			case err != nil:
				actual = "invalid"
			case len(proposal.Eligible) > 0:
				actual = "eligible"
			}
			if actual != test.expected {
				t.Errorf("%+v, exception %t: actual %s (%v)", test, isException, actual, err)
			}
		}
	}
}

type entryKey struct {
	batchHash protocol.Hash
	index     int
}

// TestRecountMatchesNaiveCount uses forked chains of different lengths, and both forms of exceptions.
func TestRecountMatchesNaiveCount(t *testing.T) {
	f := newFixture(t, 15, 2)
	p := f.members.Parameters
	var validCount, partialCount, undeterminedCount int
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 2))
		var chains [2][][]*lane.Batch
		for laneIndex := range chains {
			trunk := f.extendChain(nil, laneIndex, 0, random.IntN(3), random.IntN(70))
			chains[laneIndex] = [][]*lane.Batch{f.extendChain(trunk, laneIndex, 1, 1+random.IntN(9), 2), f.extendChain(trunk[:random.IntN(3)], laneIndex, 2, 5)}
		}
		exceptionRate := []float64{0.02, 0.2, 0.9}[random.IntN(3)]
		votes, locks := map[entryKey]int{}, map[entryKey]int{} // index -1 is the batch level
		countLevel := func(key entryKey, level Level) {
			votes[key] += min(int(level), 1)
			locks[key] += int(level) / 2
		}
		reports := make([]Report, p.Quorum+random.IntN(16-p.Quorum))
		for reportIndex := range reports {
			for laneIndex := range chains {
				chain := chains[laneIndex][random.IntN(5)/4]
				chain = chain[:max(0, len(chain)-random.IntN(6)/4)]
				// Reports with the same seed have identical sections.
				levels := rand.New(rand.NewPCG(seed, random.Uint64N(6)))
				batchLevel := Level(levels.IntN(3))
				for _, batch := range chain {
					countLevel(entryKey{batch.Hash, -1}, batchLevel)
				}
				reports[reportIndex].Lanes = append(reports[reportIndex].Lanes, buildLaneReport(chain, batchLevel, func(batch *lane.Batch, index int) Level {
					level := batchLevel
					if levels.Float64() < exceptionRate {
						level = Level(levels.IntN(3))
					}
					countLevel(entryKey{batch.Hash, index}, level)
					return level
				}))
			}
		}
		isEligible := func(key entryKey) bool { return votes[key] >= p.EligibleVotes || locks[key] >= p.EligibleLocks }
		isValid := true
		for key := range votes {
			isValid = isValid && (key.index < 0 || isEligible(key) || len(reports)-locks[key] >= p.ExcludeReports)
		}
		draft := f.buildDraft(reports, slices.Concat(chains[:]...)...)
		proposal, err := f.verifyDraft(draft)
		if !isValid {
			if undeterminedCount++; !errors.Is(err, errUndetermined) {
				t.Fatalf("seed %d: error is %v, expected an undetermined entry", seed, err)
			}
			continue
		}
		require.NoError(t, err)
		validCount++
		actual := map[entryKey]bool{}
		for _, batch := range proposal.Eligible {
			partialCount += min(len(batch.IsEligible), 1)
			for index := range batch.PaymentCount {
				actual[entryKey{batch.Hash, index}] = batch.IsEligible == nil || batch.IsEligible[index]
			}
		}
		isLaneActive := make([]bool, 2)
		for _, header := range draft.Headers {
			isLaneActive[header.Lane] = isLaneActive[header.Lane] || isEligible(entryKey{header.Hash, -1})
			for index := range header.PaymentCount {
				if key := (entryKey{header.Hash, index}); actual[key] != isEligible(key) {
					t.Fatalf("seed %d: entry with %d votes and %d locks has eligibility %t", seed, votes[key], locks[key], actual[key])
				}
			}
		}
		if !slices.Equal(proposal.IsLaneActive, isLaneActive) {
			t.Fatalf("seed %d: active lanes are %v, expected %v", seed, proposal.IsLaneActive, isLaneActive)
		}
	}
	if min(validCount, partialCount, undeterminedCount) < 50 {
		t.Fatalf("inputs gave %d valid proposals, %d partly eligible batches and %d invalid proposals, expected 50 of each", validCount, partialCount, undeterminedCount)
	}
}

func TestExceptionsAreCompact(t *testing.T) {
	few, half := BatchReport{Level: LevelLock, Exceptions: []Exception{{3, LevelNone}, {500, LevelVote}}}, BatchReport{Level: LevelLock}
	for index := 1; index < 512; index += 2 {
		half.Exceptions = append(half.Exceptions, Exception{index, LevelNone})
	}
	threeLevels := BatchReport{Level: LevelLock, Exceptions: append([]Exception{{0, LevelVote}}, half.Exceptions...)}
	for expectedSize, batch := range map[int]BatchReport{3: few, 64: half, 128: threeLevels} {
		if _, encoded := encodeExceptions(batch); len(encoded) != expectedSize {
			t.Errorf("%d exceptions take %d bytes, expected %d", len(batch.Exceptions), len(encoded), expectedSize)
		}
	}
}
