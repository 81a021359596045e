package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// replaceKeys gives the first seatCount seats candidates that are ready.
func (c *chain) replaceKeys(seatCount int) {
	var operations [][]byte
	for index := range seatCount {
		descriptor := governancetest.NewReplacement(c.Current.NetworkID, getSeed(c.NextPeerID+membership.PeerID(index)), "host:2", membership.SeatID(index))
		operations = append(operations, operators.SignOperation(c.State, index, governance.KindReplaceKeys, descriptor.AppendTo(nil)))
	}
	c.applyOperations(operations...)
	c.declareCandidatesReady()
}

func TestKeysAreHandedOverAtAnyLoadWithinTheChurnLimit(t *testing.T) {
	for _, paymentCount := range []int{0, 30_000} {
		c := newChain(t, 500)
		c.paymentCount = paymentCount
		maxCount := c.Current.GetMaxHandoverCount()
		c.replaceKeys(maxCount + 1)
		require.Len(t, c.Current.ListHandedOver(c.Pending), maxCount)
		for c.Current.Number == 0 {
			c.applyOperations()
		}
		require.Equal(t, []protocol.ValidatorIndex{protocol.ValidatorIndex(maxCount)}, c.Current.ListHandedOver(c.Pending))
	}
}

func TestNewKeysJoinADrainButDoNotWaitForOne(t *testing.T) {
	c := newChain(t, 130)
	c.paymentCount = 30_000
	c.applyOperations(operators.SignOperation(c.State, 100, governance.KindLeave, nil))
	c.replaceKeys(5)
	require.NotEmpty(t, c.Current.ListHandedOver(c.Pending))
	for c.paymentCount = 0; c.Current.Number == 0; {
		c.applyOperations()
	}
	require.Len(t, c.Pending.Validators, 129)
	c.completeChanges()
	require.EqualValues(t, 2, c.Current.Number)
	require.Empty(t, c.Candidates)
}
