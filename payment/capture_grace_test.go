package payment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGraceLastsAsLongAsTheOutages(t *testing.T) {
	require.Zero(t, CaptureGrace{}.AdvanceTime(0, 1000, 1000+MinOutageSeconds-1))
	grace := CaptureGrace{}.AdvanceTime(0, 1000, 1600)
	require.Equal(t, []uint64{1000, 2200}, []uint64{grace.GetCaptureTime(2199), grace.GetCaptureTime(2200)})
	require.Equal(t, CaptureGrace{StartsAt: 1000, EndsAt: 2400}, grace.AdvanceTime(0, 2000, 2100), "an outage within the grace")
	require.Equal(t, CaptureGrace{StartsAt: 2200, EndsAt: 2400}, grace.AdvanceTime(0, 2200, 2300), "an outage after the grace")
	const yearSeconds = 365 * 24 * 60 * 60
	grace = CaptureGrace{}.AdvanceTime(0, 1000, yearSeconds).AdvanceTime(0, yearSeconds, 1010).AdvanceTime(0, 1010, 1012)
	require.Equal(t, CaptureGrace{StartsAt: 1000, EndsAt: 1012 + MaxCaptureGraceSeconds}, grace, "corrected clocks")
}

// A validator that has applied one checkpoint more must find the same batches valid.
func TestNextGraceKeepsTheRulesOfThePreviousCheckpoint(t *testing.T) {
	random, grace, seconds := rand.New(rand.NewPCG(1, 1)), CaptureGrace{}, uint64(1<<31)
	for range 100_000 {
		span := uint64(1) << random.IntN(34)
		nextSeconds := max(seconds+random.Uint64N(2*span), span) - span
		next := DecodeCaptureGrace(grace.AdvanceTime(random.Uint64N(seconds+span), seconds, nextSeconds).EncodeRegister())
		require.Equal(t, grace.GetCaptureTime(seconds), next.GetCaptureTime(seconds), "%+v from %d to %d", grace, seconds, nextSeconds)
		grace, seconds = next, nextSeconds%(2*MaxDeadline)
	}
}

// KB2105
func TestCorrectedClocksReviveNoExpiredVoucher(t *testing.T) {
	const now, lagSeconds = 1_800_000_000, 365 * 24 * 60 * 60
	grace := CaptureGrace{}.AdvanceTime(now, now, now-lagSeconds)
	require.Zero(t, grace.AdvanceTime(now, now-lagSeconds, now+4))
	require.Equal(t, CaptureGrace{StartsAt: now, EndsAt: now + 200}, grace.AdvanceTime(now, now-lagSeconds, now+100))
}

// KB2106
func TestShortOutagesPostponeNoDeadlineForEver(t *testing.T) {
	for _, stepSeconds := range []uint64{MinOutageSeconds, minLongOutageSeconds - 1} {
		grace, maxDelaySeconds := CaptureGrace{}, uint64(0)
		for now := uint64(0); now < 15*MaxCaptureGraceSeconds; now += stepSeconds {
			maxDelaySeconds = max(maxDelaySeconds, now-grace.GetCaptureTime(now))
			grace = grace.AdvanceTime(now, now, now+stepSeconds)
		}
		require.LessOrEqual(t, maxDelaySeconds, uint64(2*MaxCaptureGraceSeconds+minLongOutageSeconds), "steps of %d s", stepSeconds)
	}
	const now = 1000 + MaxCaptureGraceSeconds
	require.Equal(t, CaptureGrace{StartsAt: 1000, EndsAt: now + 1 + 2*minLongOutageSeconds},
		CaptureGrace{StartsAt: 1000, EndsAt: now + 1}.AdvanceTime(now, now, now+minLongOutageSeconds), "a long outage extends an old grace")
}
