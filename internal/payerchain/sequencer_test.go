package payerchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

func TestSequencerOutlastsAConflictByOneCheckpoint(t *testing.T) {
	f := validatortest.New(t)
	findSequencer := func() int {
		cache := NewCache(f.Ledger, f.Tracker, f.Voter, validatortest.LaneCount)
		return cache.FindSequencer(f.CreatePayment(1, validatortest.SetRanged))
	}
	for _, laneIndex := range []int{2, 1} {
		f.AddEntry(laneIndex, f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(uint64(laneIndex))), snow.Preferred)
	}
	var sequencers []int
	for range 4 {
		sequencers = append(sequencers, findSequencer())
		f.ApplyCheckpoint()
	}
	require.Equal(t, []int{2, 2, 2, NoLane}, sequencers, "while the epoch of the rivals is open, closing, applied and past")
}
