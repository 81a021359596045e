package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
)

func TestEachLaterSnapshotIsASuccessor(t *testing.T) {
	state, random := newFixture(slices.Repeat([]uint64{20}, 8), 1).state, rand.New(rand.NewPCG(1, 2))
	var snapshots []*State
	for range 20 {
		snapshots = append(snapshots, state.Clone())
		applyPayments(state, drawPayments(random, state, 5, 30)...)
		for _, snapshot := range snapshots {
			require.NoError(t, snapshot.CheckSuccessor(state))
		}
	}
}

func TestSnapshotOfAnotherHistoryIsNoSuccessor(t *testing.T) {
	for expectedError, payments := range map[string][2][]*lane.Payment{
		"the account count falls from 4 to 3": {{newPayment(0, 0, 7, 5)}, {newPayment(0, 0, 1, 5)}},
		"the key of account 3 changes":        {{newPayment(0, 0, 7, 5)}, {newPayment(0, 0, 9, 5)}},
		"falls from 1 to 0":                   {{newPayment(0, 0, 1, 5)}, {newPayment(2, 0, 1, 5)}},
		"falls from 25 to 20 without":         {{newPayment(0, 0, 1, 5)}, {newPayment(0, 0, 2, 5)}},
	} {
		discarded := newFixture([]uint64{20, 20, 20}, 1).state
		kept := discarded.Clone()
		applyPayments(discarded, payments[0]...)
		applyPayments(kept, payments[1]...)
		require.ErrorContains(t, discarded.CheckSuccessor(kept), expectedError)
	}
}

// After the correction of clocks that were days ahead, the end of the grace is lowered.
func TestSnapshotWithALowerGraceIsASuccessor(t *testing.T) {
	state := newFixture([]uint64{20}, 1).state
	applyTimes := func(seconds ...uint64) {
		for _, next := range seconds {
			state.Commit(state.Prepare(Input{TimeMillis: 1000 * next, UpgradesHeader: true}))
		}
	}
	applyTimes(500, 502, 400_000)
	ahead := state.Clone()
	applyTimes(504, 506)
	require.Less(t, state.GetCaptureGrace().EndsAt, ahead.GetCaptureGrace().EndsAt)
	require.NoError(t, ahead.CheckSuccessor(state))
}
