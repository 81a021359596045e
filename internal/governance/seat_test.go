package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
)

// signWithKey returns the next operation of the seat or council member id, signed with getSeed(keyNumber).
func (c *chain) signWithKey(keyNumber membership.PeerID, id membership.SeatID, kind governance.Kind, body []byte) []byte {
	operation := governance.Operation{Kind: kind, SeatID: id, LastEpoch: c.number + 100, Body: body}
	for _, operator := range c.ListOperators() {
		if operator.ID == id {
			operation.Counter = operator.Counter
		}
	}
	return operation.SignAndEncode(c.Current.NetworkID, governancetest.NewSigner(getSeed(keyNumber)))
}

func (c *chain) signAs(id membership.SeatID, kind governance.Kind, body []byte) []byte {
	return c.signWithKey(membership.PeerID(id), id, kind, body)
}

func (c *chain) applyValid(operation []byte) {
	c.t.Helper()
	_, err := c.ApplyOperation(c.number+1, 0, operation)
	require.NoError(c.t, err)
	c.applyOperations(operation)
}

func (c *chain) expectRejection(operation []byte, expectedError string) {
	c.t.Helper()
	encoded := c.Encode()
	_, err := c.ApplyOperation(c.number+1, 0, operation)
	require.ErrorContains(c.t, err, expectedError)
	require.Equal(c.t, encoded, c.Encode())
}

func TestNewOperatorKeyRevokesThePreviousOne(t *testing.T) {
	c := newChain(t, 5)
	key := keyring.DerivePublicKey(getSeed(99))
	c.applyValid(c.signAs(2, governance.KindReplaceKeys, new(governancetest.NewReplacement(c.Current.NetworkID, getSeed(5), "host:2", 2)).AppendTo(nil)))
	c.expectRejection(c.signAs(2, governance.KindSetOperatorKey, key[:31]), "has 31 bytes")
	c.expectRejection(c.signAs(2, governance.KindSetOperatorKey, make([]byte, 32)), "is not an Ed25519 public key")
	c.expectRejection(c.signWithKey(1, 2, governance.KindSetOperatorKey, key[:]), "is not signed by")
	c.applyValid(c.signAs(2, governance.KindSetOperatorKey, key[:]))
	c.expectRejection(c.signAs(2, governance.KindLeave, nil), "is not signed by")
	c.declareCandidatesReady()
	c.completeChanges()
	c.expectRejection(c.signWithKey(5, 2, governance.KindLeave, nil), "is not signed by")
	c.applyValid(c.signWithKey(99, 2, governance.KindLeave, nil))
}

func TestAddressChangesAtOnceAndAtALimitedRate(t *testing.T) {
	c := newChain(t, 5)
	c.expectRejection(c.signAs(1, governance.KindSetAddress, []byte("host")), "expected host:port")
	for _, address := range []string{"first:1", "[::1]:2"} {
		c.applyValid(c.signAs(1, governance.KindSetAddress, []byte(address)))
		require.Equal(t, address, c.ListPeers()[1].Address)
	}
	require.Nil(t, c.Pending)
	c.applyValid(c.signAs(1, governance.KindReplaceKeys, new(governancetest.NewReplacement(c.Current.NetworkID, getSeed(5), "host:2", 1)).AppendTo(nil)))
	c.number = governance.EpochsPerDay - 1
	c.expectRejection(c.signAs(1, governance.KindSetAddress, []byte("host:4")), "possible at checkpoint 43201")
	c.number++
	c.applyValid(c.signAs(1, governance.KindSetAddress, []byte("host:4")))
	c.expectRejection(c.signAs(1, governance.KindSetAddress, []byte("host:5")), "too often")
}

func TestDescriptorIsValidOnlyForItsSeat(t *testing.T) {
	c := newChain(t, 5)
	replacement := governancetest.NewReplacement(c.Current.NetworkID, getSeed(5), "host:2", 1)
	c.expectRejection(c.signAs(4, governance.KindReplaceKeys, new(c.newDescriptor(0)).AppendTo(nil)), "not signed for seat 4")
	c.expectRejection(c.signAs(4, governance.KindReplaceKeys, replacement.AppendTo(nil)), "not signed for seat 4")
	c.expectRejection(c.signAs(4, governance.KindPropose, governance.EncodeAdmission([]governance.Descriptor{replacement})), "replaces the keys of seat 1")
}

func TestQuorumExpelsSeatsAndCandidates(t *testing.T) {
	c := newChain(t, 7)
	c.applyOperations(c.signAdmission(1)...)
	c.expectRejection(c.signAs(0, governance.KindPropose, governance.EncodeExpulsion([]membership.SeatID{6, 8})), "has no seat 8")
	operations := operators.SignMotion(c.State, governance.EncodeExpulsion([]membership.SeatID{5, 6, 7}))
	c.applyOperations(operations[0], c.signAs(5, governance.KindLeave, nil))
	c.completeChanges()
	lastIndex := c.Current.Parameters.Quorum - 1
	c.applyOperations(operations[1:lastIndex]...)
	require.Zero(t, c.FindSeat(6).LeavingSince)
	c.applyValid(operations[lastIndex])
	require.Empty(t, c.Candidates)
	c.expectRejection(c.signAs(6, governance.KindReplaceKeys, new(governancetest.NewReplacement(c.Current.NetworkID, getSeed(9), "host:2", 6)).AppendTo(nil)), "is leaving")
	c.completeChanges()
	require.Nil(t, c.FindSeat(6))
	c.expectRejection(c.signAs(0, governance.KindPropose, governance.EncodeExpulsion([]membership.SeatID{6})), "has no seat 6")
}
