// Package governancetest signs governance operations for tests and simulations. Each validator's voting key is also its operator key.
package governancetest

import (
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

// NewSigner returns the signer with the Ed25519 key of seed.
func NewSigner(seed [32]byte) governance.Signer { return keyring.New(seed, nil).Sign }

// NewDescriptor returns the signed descriptor for the admission of the validator with seed.
func NewDescriptor(network payment.NetworkID, seed [32]byte, address string) governance.Descriptor {
	return NewReplacement(network, seed, address, governance.NewSeatID)
}

// NewReplacement returns the signed descriptor with which the validator with seed replaces the keys of a seat.
func NewReplacement(network payment.NetworkID, seed [32]byte, address string, seatID membership.SeatID) (descriptor governance.Descriptor) {
	descriptor.SeatID = seatID
	_, descriptor.TransportKey = genesis.DeriveTransportKey(seed)
	descriptor.PublicKey, descriptor.OperatorKey, descriptor.Address = keyring.DerivePublicKey(seed), keyring.DerivePublicKey(seed), address
	descriptor.Signature = NewSigner(seed)(descriptor.ComputeDigest(network))
	return descriptor
}

// Operators returns the seed of the validator with a peer ID.
type Operators func(membership.PeerID) [32]byte

// SignOperation returns the next operation of the seat at seatIndex of state.
func (getSeed Operators) SignOperation(state *governance.State, seatIndex int, kind governance.Kind, body []byte) []byte {
	seat := &state.Seats[seatIndex]
	operation := governance.Operation{Kind: kind, SeatID: seat.SeatID, Counter: seat.Counter, LastEpoch: governance.LifetimeEpochs, Body: body}
	return operation.SignAndEncode(state.Current.NetworkID, NewSigner(getSeed(seat.PeerID)))
}

// SignMotion returns the operations with which the first quorum of the seats of state passes a motion with content. The proposal is first.
func (getSeed Operators) SignMotion(state *governance.State, content []byte) [][]byte {
	operations := [][]byte{getSeed.SignOperation(state, 0, governance.KindPropose, content)}
	proposal, err := governance.DecodeOperation(operations[0])
	if err != nil {
		panic(err)
	}
	id := governance.ComputeMotionID(state.Current.NetworkID, proposal)
	for len(operations) < state.Current.Parameters.Quorum {
		operations = append(operations, getSeed.SignOperation(state, len(operations), governance.KindApprove, id[:]))
	}
	return operations
}
