package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

func getSeed(peerID membership.PeerID) [32]byte { return [32]byte{1, byte(peerID), byte(peerID >> 8)} }

var operators = governancetest.Operators(getSeed)

// chain applies checkpoints, and checks the invariants of each State.
type chain struct {
	*governance.State
	t                  *testing.T
	number, timeMillis uint64
	paymentCount       int
}

func newChain(t *testing.T, validatorCount int) *chain {
	validators := make([]genesis.Validator, validatorCount)
	for index := range validators {
		validators[index] = governancetest.NewDescriptor(payment.NetworkID{}, getSeed(membership.PeerID(index)), "host:1").Validator.Validator
	}
	network, err := genesis.NewWithTestWallets(genesis.Options{Validators: validators, WireVersion: currentVersion}, 1)
	require.NoError(t, err)
	return &chain{State: governance.NewState(network), t: t}
}

func (c *chain) applyOperations(operations ...[]byte) {
	previous := c.State
	previousEncoding := previous.Encode()
	c.number++
	c.State = previous.ApplyCheckpoint(governance.Checkpoint{Number: c.number, PreviousTimeMillis: c.timeMillis, PreviousPaymentCount: c.paymentCount, Operations: operations})
	require.Equal(c.t, previousEncoding, previous.Encode(), "ApplyCheckpoint has modified its receiver")
	if c.State == previous {
		return
	}
	decoded, err := governance.DecodeState(c.Current.NetworkID, c.Encode())
	require.NoError(c.t, err)
	require.Equal(c.t, c.Encode(), decoded.Encode())
	require.Equal(c.t, c.Current, decoded.Current)
	require.Same(c.t, previous.GetConfiguration(c.number+1), c.Current)
	if previous.Pending != c.Pending && c.Pending != nil {
		c.checkSchedule()
	}
}

func (c *chain) checkSchedule() {
	require.NoError(c.t, c.Current.CheckSuccessor(c.Pending))
	require.NoError(c.t, c.Pending.Parameters.Validate())
	keptCount, count := 0, len(c.Seats)
	for _, seat := range c.Seats {
		if c.Pending.FindIndex(seat.PeerID) >= 0 {
			keptCount++
		}
	}
	require.LessOrEqual(c.t, count-keptCount, max(1, count/5))
	require.LessOrEqual(c.t, len(c.Pending.Validators)-keptCount, max(1, count/4))
	require.GreaterOrEqual(c.t, keptCount, c.Pending.Parameters.Quorum)
	expectedNotice := uint64(8)
	if len(c.Current.ListHandedOver(c.Pending)) > 0 {
		expectedNotice = 12
	} else if len(c.Pending.Validators) > 128 {
		expectedNotice = 24
	}
	require.Equal(c.t, c.number+expectedNotice+1, c.Pending.FirstEpoch)
}

func (c *chain) completeChanges() {
	for c.applyOperations(); c.Pending != nil; {
		c.applyOperations()
	}
}

func (c *chain) newDescriptor(offset int) governance.Descriptor {
	return governancetest.NewDescriptor(c.Current.NetworkID, getSeed(c.NextPeerID+membership.PeerID(offset)), "host:2")
}

func (c *chain) signAdmission(count int) [][]byte {
	var descriptors []governance.Descriptor
	for offset := range count {
		descriptors = append(descriptors, c.newDescriptor(offset))
	}
	return operators.SignMotion(c.State, governance.EncodeAdmission(descriptors))
}

func (c *chain) declareCandidatesReady() {
	var operations [][]byte
	for _, candidate := range c.Candidates {
		operation := governance.Operation{Kind: governance.KindReady, SeatID: candidate.SeatID, Counter: candidate.AdmittedAt, LastEpoch: c.number + 1}
		operations = append(operations, operation.SignAndEncode(c.Current.NetworkID, governancetest.NewSigner(getSeed(candidate.PeerID))))
	}
	c.applyOperations(operations...)
}

func TestAdmissionNeedsAQuorumAndAReadyCandidate(t *testing.T) {
	c := newChain(t, 5)
	operations := c.signAdmission(1)
	c.applyOperations(operations[:3]...)
	c.applyOperations(operators.SignOperation(c.State, 1, governance.KindApprove, c.Motions[0].ID[:]))
	require.Empty(t, c.Candidates)
	c.applyOperations(operations[3])
	c.completeChanges()
	require.Len(t, c.Candidates, 1)
	require.Len(t, c.Seats, 5)
	c.declareCandidatesReady()
	c.completeChanges()
	require.Len(t, c.Seats, 6)
	require.Empty(t, c.Candidates)
}

func TestNetworkGrowsPast128AndShrinksWithinTheChurnLimits(t *testing.T) {
	c := newChain(t, 5)
	for range 3 {
		c.applyOperations(c.signAdmission(45)...)
	}
	c.declareCandidatesReady()
	c.completeChanges()
	require.Len(t, c.Seats, 140)
	require.Equal(t, 8, c.Current.LaneCount)
	require.False(t, c.Current.Parameters.IsSampleComplete())

	var operations [][]byte
	for index := range c.Seats {
		operations = append(operations, operators.SignOperation(c.State, index, governance.KindLeave, nil))
	}
	c.paymentCount = 30_000
	c.applyOperations(operations...)
	require.Nil(t, c.Pending, "a change of size waits for a low load")
	c.paymentCount = 0
	c.completeChanges()
	require.Len(t, c.Seats, governance.MinValidatorCount)
	require.Equal(t, 5, c.Current.LaneCount)
}

func TestReplacedKeysKeepTheSeatAndItsIndex(t *testing.T) {
	c := newChain(t, 5)
	descriptor := governancetest.NewReplacement(c.Current.NetworkID, getSeed(5), "host:2", 2)
	c.applyOperations(operators.SignOperation(c.State, 2, governance.KindReplaceKeys, descriptor.AppendTo(nil)))
	signedByOldKey := operators.SignOperation(c.State, 2, governance.KindLeave, nil)
	c.declareCandidatesReady()
	c.completeChanges()
	descriptor.SeatID, descriptor.PeerID = 2, 5
	require.Equal(t, descriptor.Validator, c.Seats[2].Validator)
	require.EqualValues(t, 1, c.Seats[2].Counter)
	require.Equal(t, membership.PeerID(2), c.Retired[0].PeerID)
	_, err := c.ApplyOperation(c.number+1, 0, signedByOldKey)
	require.ErrorContains(t, err, "is not signed by")
}

func TestInvalidOperationHasAnErrorAndNoEffect(t *testing.T) {
	c := newChain(t, 5)
	admission := c.signAdmission(1)
	c.applyOperations(admission...)
	signReplacement := func(seed [32]byte, address string, editDescriptor func(*governance.Descriptor)) []byte {
		descriptor := governancetest.NewReplacement(c.Current.NetworkID, seed, address, 0)
		editDescriptor(&descriptor)
		return operators.SignOperation(c.State, 0, governance.KindReplaceKeys, descriptor.AppendTo(nil))
	}
	signAsSeat4 := func(operation governance.Operation) []byte {
		return operation.SignAndEncode(c.Current.NetworkID, governancetest.NewSigner(getSeed(4)))
	}
	for _, test := range []struct {
		expectedError string
		operation     []byte
	}{
		{"counter is 0, expected 1", admission[0]},
		{"malformed", admission[0][:40]},
		{"last_epoch is 1", signAsSeat4(governance.Operation{Kind: governance.KindLeave, SeatID: 4, LastEpoch: 1})},
		{"has no seat 5", signAsSeat4(governance.Operation{Kind: governance.KindLeave, SeatID: 5, LastEpoch: 9})},
		{"not signed by the key", signAsSeat4(governance.Operation{Kind: governance.KindLeave, SeatID: 3, Counter: 1, LastEpoch: 9})},
		{"not signed by the key", signAsSeat4(governance.Operation{Kind: governance.KindReady, SeatID: 5, Counter: 1, LastEpoch: 9})},
		{"kind 99 is unknown", operators.SignOperation(c.State, 0, 99, nil)},
		{"no open motion", operators.SignOperation(c.State, 0, governance.KindApprove, make([]byte, 32))},
		{"already belongs to seat 1", signReplacement(getSeed(1), "host:1", func(*governance.Descriptor) {})},
		{"expected host:port", signReplacement(getSeed(9), "host:65536", func(*governance.Descriptor) {})},
		{"not signed by its public_key", signReplacement(getSeed(9), "host:1", func(descriptor *governance.Descriptor) { descriptor.Name = "other" })},
	} {
		_, err := c.ApplyOperation(2, 0, test.operation)
		require.ErrorContains(t, err, test.expectedError)
		require.Same(t, c.State, c.ApplyCheckpoint(governance.Checkpoint{Number: 2, Operations: [][]byte{test.operation}}))
	}
}

func TestMotionsAndAbsentCandidatesExpire(t *testing.T) {
	c := newChain(t, 5)
	c.applyOperations(c.signAdmission(1)...)
	c.applyOperations(c.signAdmission(1)[0])
	require.Equal(t, 2, len(c.Motions)+len(c.Candidates))
	c.number += governance.LifetimeEpochs
	c.applyOperations()
	require.Zero(t, len(c.Motions)+len(c.Candidates))
}
