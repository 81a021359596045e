package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
)

func TestLastEpochOfAnOperationIsWithinItsLifetime(t *testing.T) {
	const number = 7
	c := newChain(t, 6)
	applyLeave := func(lastEpoch uint64) error {
		operation := governance.Operation{Kind: governance.KindLeave, SeatID: 4, LastEpoch: lastEpoch}
		_, err := c.ApplyOperation(number, 0, operation.SignAndEncode(c.Current.NetworkID, governancetest.NewSigner(getSeed(4))))
		return err
	}
	require.NoError(t, applyLeave(number+governance.LifetimeEpochs))
	require.ErrorContains(t, applyLeave(number+governance.LifetimeEpochs+1), "last_epoch is")
}

// One change adds one validator to five, so the second candidate waits although it is ready.
func TestReadyCandidateOutlastsTheLifetime(t *testing.T) {
	c := newChain(t, 5)
	c.applyOperations(c.signAdmission(2)...)
	c.applyOperations()
	c.applyOperations()
	c.timeMillis += 2 * governance.LifetimeEpochs * uint64(governance.EpochDuration.Milliseconds())
	c.number += governance.LifetimeEpochs - 4
	c.declareCandidatesReady()
	c.completeChanges()
	require.Len(t, c.Seats, 7)
}
