package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
)

func TestLaggingLaneIsAvoidedBeforeAnyMarkedOne(t *testing.T) {
	f := newFixture(t)
	for laneIndex := range validatortest.LaneCount - 1 {
		f.router.avoidLane(laneIndex, f.Now.Add(avoidTime))
	}
	f.SetLaneWindow(validatortest.LaneCount-1, true, true)
	require.Equal(t, []int{0, 1, 2}, f.listUsedLanes())
}

func TestMissingEntryDoesNotMarkAFullLane(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		f := newFixture(t)
		spend := f.CreatePayment(1)
		homeLane := spend.GetHomeLane(validatortest.LaneCount)
		f.SetLaneWindow(homeLane, isFull, false)
		f.submitPayment(spend)
		f.runFor(2 * initialTimeout)
		require.Equal(t, !isFull, f.router.isAvoided(f.Now, homeLane))
	}
}

// KB1903.
func TestLateObservationsShareOneRequestWhileCreditsAreScarce(t *testing.T) {
	f := newFixture(t)
	for laneIndex := range validatortest.LaneCount / 2 {
		f.SetLaneWindow(laneIndex, true, false)
	}
	for wallet := range uint64(3) {
		observed := f.CreatePayment(wallet)
		f.DecidePayment(0, observed)
		f.observeUnsigned(observed, time.Second)
	}
	f.runFor(validatortest.TickInterval)
	require.Empty(t, f.Actions.Messages)
	require.Equal(t, firstAttestors, f.TakeRecipients(wire.KindEntryAttestationRequest))
}
