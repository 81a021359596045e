package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/validatortest"
)

func TestRangedPaymentsOfOnePayerHaveFallingPrioritiesAndLeaveNoState(t *testing.T) {
	f := newFixture(t)
	var candidates []*lane.Payment
	for sequence := range uint64(8) {
		candidates = append(candidates, f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(1+sequence), validatortest.SetSequence(sequence)))
		f.submitPayment(candidates[sequence])
	}
	require.Equal(t, f.byID[candidates[0].ID].priority-3, f.byID[candidates[7].ID].priority)
	for _, candidate := range candidates[4:] { // The coins of these blocked payments change.
		f.submitVoid(f.SignPayerVoid(1, candidate))
	}
	last := f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(9), validatortest.SetSequence(8))
	f.submitVoid(f.SignPayerVoid(1, last))
	for _, candidate := range append(candidates, last) {
		f.DecidePayment(0, candidate)
		f.runFor(validatortest.TickInterval)
	}
	require.Zero(t, f.CountTracked()+len(f.payers)+len(f.exemptions)+f.pendingCount)
}

// The fixture's history has forgotten every payment.
func TestRangedPaymentThatAwaitsTheHistoryIsNotDeclined(t *testing.T) {
	for _, checkpointCount := range []int{0, 200} {
		f := newFixture(t)
		paid := f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(genesis.TestWalletBalance))
		f.ApplyCheckpoint(paid)
		for range checkpointCount {
			f.ApplyCheckpoint()
		}
		f.Now = f.Now.Add(time.Hour)
		f.submitPayment(paid)
		f.runFor(validatortest.TickInterval)
		require.True(t, f.takeOnlyReply().IsForgotten, "after %d checkpoints", checkpointCount)
	}
}

func TestOnlyARequestBeforeTheOutcomeHasANewOutcome(t *testing.T) {
	f := newFixture(t)
	candidate := f.CreatePayment(1)
	f.submitPayment(candidate)
	f.DecidePayment(0, candidate)
	f.submitPayment(candidate)
	require.Equal(t, []bool{true, false}, []bool{f.replies[0].IsNewOutcome, f.replies[1].IsNewOutcome})
}

func TestExpiredExactPaymentWithoutARefusalIsDeclined(t *testing.T) {
	f := newFixture(t)
	f.Submit(f.Now, Submission{Payment: f.CreatePayment(1, validatortest.SetSequence(1), f.setLifetime(1)), Deadline: f.Now.Add(time.Hour)})
	f.runFor(maxBlockedTime)
	f.expectNoReply()
	f.runFor(2 * time.Second)
	require.Equal(t, DeclineExpired, f.takeOnlyReply().Decline)
}
