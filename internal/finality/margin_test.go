package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

func createMarginBatch(epoch uint64, target *lane.Payment) *lane.Batch {
	void := payment.NewUnpayableVoid(&target.Signed)
	lane.SetWitness(&void, marginWitness)
	return createWitnessedBatch(epoch, void)
}

// KB1429
func TestVoidWithAMarginNeedsNoFinalCredit(t *testing.T) {
	f, parameters, canWitness := newFixture(t), params.Parameters{ValidatorCount: 10, Alpha: 7}, true
	guard := NewVoidGuard(f.Tracker, func(payment.Address) bool { return canWitness })
	guard.AddBatch(createBatch(1, *f.createPayment(1, 0, 0, 4)), true)
	guard.AddBatch(createBatch(2, *f.createPayment(1, 1, 0, 6)), true)
	isVoted := func(epoch, shortfall uint64) bool {
		return len(guard.AddBatch(createMarginBatch(epoch, f.createPayment(0, 0, 1, balance+shortfall)), true)) == 0
	}
	require.False(t, isVoted(2, 41), "wire version 9")
	guard.EnableMargin(&parameters)
	require.Equal(t, []bool{false, true}, []bool{isVoted(2, 40), isVoted(2, 41)})
	require.True(t, guard.AddWitness(new(payment.NewUnpayableVoid(&f.createPayment(0, 0, 1, balance+41).Signed))))
	canWitness = false
	require.False(t, isVoted(2, 41), "a locked proposal can have a further credit")
}

// The target needs several credits, each of which has the alpha - f honest votes of a decision.
func TestFundedPaymentGetsNoMoreVoidVotesThanARival(t *testing.T) {
	for validatorCount := 5; validatorCount <= 10; validatorCount++ {
		parameters, err := params.Compute(validatorCount)
		require.NoError(t, err)
		honestCount, voteCount := validatorCount-parameters.FaultyCount, 0
		maxVoteCount := validatorCount - parameters.Alpha
		// The worst case: each credit reaches just one of the first maxVoteCount + 1 validators, and all others.
		for validator := range honestCount {
			f := newFixture(t)
			guard, heldCount := newTestGuard(f), maxVoteCount+1
			if guard.EnableMargin(&parameters); validator <= maxVoteCount {
				heldCount = 1
			}
			for sequence := range uint64(heldCount) {
				guard.AddBatch(createBatch(2, *f.createPayment(1, sequence, 0, 10)), true)
			}
			if len(guard.AddBatch(createMarginBatch(2, f.createPayment(0, 0, 1, balance+10*uint64(maxVoteCount+1))), true)) == 0 {
				voteCount++
			}
		}
		require.LessOrEqual(t, voteCount, maxVoteCount, "%d validators", validatorCount)
	}
}

// KB1960
func TestVoidWithAMarginCountsTheAppliedCreditsInTheClosingEpoch(t *testing.T) {
	f := newFixture(t)
	guard := newTestGuard(f)
	guard.EnableMargin(&params.Parameters{ValidatorCount: 10, Alpha: 7})
	isVoted := func(shortfall uint64) bool {
		return len(guard.AddBatch(createMarginBatch(2, f.createPayment(0, 0, 1, balance+10+shortfall)), true)) == 0
	}
	transition := f.applyCheckpoint(2000, f.createPayment(1, 0, 0, 10))
	require.False(t, isVoted(1000), "a validator that has started since that checkpoint")
	guard.HandleCheckpoint(transition)
	require.Equal(t, []bool{false, true}, []bool{isVoted(40), isVoted(41)})
}
