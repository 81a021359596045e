package payment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGraceLastsAsLongAsTheOutages(t *testing.T) {
	require.Zero(t, CaptureGrace{}.AdvanceTime(1000, 1000+MinOutageSeconds-1))
	grace := CaptureGrace{}.AdvanceTime(1000, 1600)
	require.Equal(t, []uint64{1000, 2200}, []uint64{grace.GetCaptureTime(2199), grace.GetCaptureTime(2200)})
	require.Equal(t, CaptureGrace{StartsAt: 1000, EndsAt: 2400}, grace.AdvanceTime(2000, 2100), "an outage within the grace")
	require.Equal(t, CaptureGrace{StartsAt: 2200, EndsAt: 2400}, grace.AdvanceTime(2200, 2300), "an outage after the grace")
	const yearSeconds = 365 * 24 * 60 * 60
	grace = CaptureGrace{}.AdvanceTime(1000, yearSeconds).AdvanceTime(yearSeconds, 1010).AdvanceTime(1010, 1012)
	require.Equal(t, CaptureGrace{StartsAt: 1000, EndsAt: 1012 + MaxCaptureGraceSeconds}, grace, "corrected clocks")
}

// A validator that has applied one checkpoint more must find the same batches valid.
func TestNextGraceKeepsTheRulesOfThePreviousCheckpoint(t *testing.T) {
	random, grace, seconds := rand.New(rand.NewPCG(1, 1)), CaptureGrace{}, uint64(1<<31)
	for range 100_000 {
		span := uint64(1) << random.IntN(34)
		nextSeconds := max(seconds+random.Uint64N(2*span), span) - span
		next := DecodeCaptureGrace(grace.AdvanceTime(seconds, nextSeconds).EncodeRegister())
		require.Equal(t, grace.GetCaptureTime(seconds), next.GetCaptureTime(seconds), "%+v from %d to %d", grace, seconds, nextSeconds)
		grace, seconds = next, nextSeconds%(2*MaxDeadline)
	}
}
