package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
)

func TestApprovalOfASeatThatHasLeftDoesNotCount(t *testing.T) {
	c := newChain(t, 6)
	operations := c.signAdmission(1)
	c.applyOperations(operations[:3]...)
	c.applyOperations(operators.SignOperation(c.State, 1, governance.KindLeave, nil))
	c.completeChanges()
	require.Len(t, c.Seats, 5)
	c.applyOperations(operations[3])
	require.Empty(t, c.Candidates)
	require.Equal(t, 3, c.CountSeats(c.Motions[0].Approvals))
}

func TestLeaveKeepsTheCandidateOfAPendingChange(t *testing.T) {
	c := newChain(t, 6)
	descriptor := governancetest.NewReplacement(c.Current.NetworkID, getSeed(c.NextPeerID), "host:2", 2)
	c.applyOperations(operators.SignOperation(c.State, 2, governance.KindReplaceKeys, descriptor.AppendTo(nil)))
	c.declareCandidatesReady()
	c.applyOperations(operators.SignOperation(c.State, 2, governance.KindLeave, nil))
	require.Len(t, c.Candidates, 1)
	c.completeChanges()
	require.Nil(t, c.FindSeat(2))
}

func TestVotingKeyHasOneSeat(t *testing.T) {
	c := newChain(t, 5)
	descriptor := governancetest.NewReplacement(c.Current.NetworkID, getSeed(c.NextPeerID), "host:2", 0)
	descriptor.PublicKey = c.Seats[1].PublicKey
	descriptor.Signature = governancetest.NewSigner(getSeed(1))(descriptor.ComputeDigest(c.Current.NetworkID))
	_, err := c.ApplyOperation(1, 0, operators.SignOperation(c.State, 0, governance.KindReplaceKeys, descriptor.AppendTo(nil)))
	require.ErrorContains(t, err, "already belongs to seat 1")
}
