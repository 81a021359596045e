package attestation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// selectorFixture measures attestors whose lag is getLag. A negative lag means no answer.
type selectorFixture struct {
	attestorSelector
	now    time.Time
	order  []protocol.ValidatorIndex
	getLag func(protocol.ValidatorIndex) time.Duration
}

// newSelectorFixture starts with a silent fifth, and 8 groups of validators whose lags are 10 ms apart.
func newSelectorFixture(validatorCount int) *selectorFixture {
	_, namedCount := params.ChooseAttestorCount(validatorCount)
	return &selectorFixture{
		attestorSelector: newAttestorSelector(0, validatorCount, params.ComputeAttestationThresholds(validatorCount)),
		now:              time.Unix(1000, 0), order: failover.DrawOrder(validatorCount, rand.New(rand.NewPCG(1, 2))).GetPrefix(namedCount),
		getLag: func(attestor protocol.ValidatorIndex) time.Duration {
			if attestor%5 == 4 {
				return -1
			}
			return time.Duration(attestor%8) * 10 * time.Millisecond
		},
	}
}

func (f *selectorFixture) listChosen(isMeasured bool) []protocol.ValidatorIndex {
	return (&Collection{order: f.order}).setChoice(f.chooseFastest(f.now, f.order, isMeasured))
}

func (f *selectorFixture) measurePayments(count int) {
	for range count {
		final := payment.Outcome{Status: payment.StatusFinal}
		subject := Subject{Payment: &lane.Payment{}, Outcome: &LocalOutcome{Outcome: final, ReachedAt: f.now}}
		attestors := f.listChosen(true)
		f.startMeasurement(f.now, subject, attestors)
		for _, attestor := range attestors {
			if lag := f.getLag(attestor); lag >= 0 {
				f.recordAnswer(f.now.Add(lag), attestor, &final)
			}
		}
		f.now = f.now.Add(maxLag)
		f.finishMeasurements(f.now)
	}
}

func TestSelectorChoosesTheFastestThatMeetAThreshold(t *testing.T) {
	for validatorCount, minCount := range map[int]int{20: 10, 64: 20, 100: 30, 256: 72, 2000: 75} {
		f := newSelectorFixture(validatorCount)
		require.Equal(t, f.order[:f.firstCount], f.listChosen(true), "%d validators, before any measurement", validatorCount)
		f.measurePayments(2)
		chosen := f.listChosen(false)
		require.GreaterOrEqual(t, len(chosen), minCount)
		require.LessOrEqual(t, len(chosen), minCount*21/20, "a prefix can hold less than a fifth of silent validators")
		var slowestLag time.Duration
		for _, attestor := range chosen {
			require.GreaterOrEqual(t, f.getLag(attestor), time.Duration(0), "attestor %d is silent", attestor)
			slowestLag = max(slowestLag, f.getLag(attestor))
		}
		var isAttested []bool
		for position, attestor := range f.order {
			isAttested = append(isAttested, slices.Contains(chosen[f.baseMargin:], attestor))
			if lag := f.getLag(attestor); position < f.threshold.PrefixLength && lag >= 0 && lag < slowestLag {
				require.Contains(t, chosen, attestor)
			}
		}
		require.True(t, params.MeetsAttestationThreshold(params.ComputeAttestationThresholds(validatorCount), isAttested), "without the margin")
	}
}

func TestSelectorToleratesOneLossAndReadmitsAnAttestorAfterProbes(t *testing.T) {
	f := newSelectorFixture(64)
	f.measurePayments(2)
	healthyLag := f.getLag
	f.getLag = func(attestor protocol.ValidatorIndex) time.Duration {
		if attestor == 8 {
			return -1
		}
		return healthyLag(attestor)
	}
	f.measurePayments(1)
	require.Contains(t, f.listChosen(false), protocol.ValidatorIndex(8))
	f.measurePayments(1)
	require.NotContains(t, f.listChosen(false), protocol.ValidatorIndex(8))
	f.getLag = healthyLag
	f.measurePayments(int(3 * probeInterval / maxLag))
	require.Contains(t, f.listChosen(false), protocol.ValidatorIndex(8))
	f.recordForgery(8)
	require.NotContains(t, f.listChosen(false), protocol.ValidatorIndex(8))
}

func TestMarginCoversUnexposedFaultsAndLosses(t *testing.T) {
	f, random := newSelectorFixture(64), rand.New(rand.NewPCG(3, 4))
	f.getLag = func(protocol.ValidatorIndex) time.Duration { return 0 }
	f.measurePayments(2)
	require.Len(t, f.listChosen(false), 20, "a fifth of these can stop, and 16 remain")

	f = newSelectorFixture(64)
	healthyLag := f.getLag
	f.getLag = func(attestor protocol.ValidatorIndex) time.Duration {
		if random.IntN(10) == 0 {
			return -1
		}
		return healthyLag(attestor)
	}
	f.measurePayments(100)
	require.InDelta(t, 20, len(f.listChosen(false)), 2, "with a silent fifth and a tenth of the answers lost")
}

func TestFastAttestorsThatWithholdAnswersDelayFewPayments(t *testing.T) {
	const byzantineCount, paymentCount = 12, 20_000
	f := newSelectorFixture(64)
	f.getLag = func(attestor protocol.ValidatorIndex) time.Duration {
		return time.Duration(min(attestor/byzantineCount, 1)) * 20 * time.Millisecond
	}
	f.measurePayments(2)
	delayedCount := 0
	for range paymentCount {
		chosen := f.chooseFastest(f.now, f.order, false)
		hasRetry := len(chosen.positions)-byzantineCount < f.threshold.RequiredCount
		if hasRetry {
			delayedCount++
		}
		f.recordCompletion(&chosen, hasRetry)
	}
	require.InDelta(t, marginDecay*paymentCount, delayedCount, byzantineCount)
}

func TestSelectorAsksTheWholeOrderOnlyIfThatHelps(t *testing.T) {
	for silentCount, expectedCount := range map[int]int{28: 68, 32: 96, 33: 160, 40: 160, 48: 96, 96: 96} {
		f := newSelectorFixture(2000)
		f.getLag = func(attestor protocol.ValidatorIndex) time.Duration {
			if slices.Index(f.order, attestor) < silentCount {
				return -1
			}
			return 0
		}
		f.measurePayments(2)
		require.Len(t, f.listChosen(false), expectedCount, "%d of the first 96 are silent", silentCount)
	}
}
