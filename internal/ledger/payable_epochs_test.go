package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// The history shows a request as unpaid only if it has every checkpoint from this epoch on (R6).
func TestFirstPayableEpochIsTheFirstThatCanApplyARequest(t *testing.T) {
	for lastEpoch := uint64(1); lastEpoch <= 2*payment.MaxLifetimeEpochs; lastEpoch++ {
		firstEpoch := GetFirstPayableEpoch(payment.RequestKey{LastEpoch: lastEpoch})
		require.True(t, isPayableIn(firstEpoch, lastEpoch), "last epoch %d", lastEpoch)
		require.True(t, firstEpoch == 1 || !isPayableIn(firstEpoch-1, lastEpoch), "last epoch %d", lastEpoch)
	}
}
