// Package operator is the client of the governance: it reads the certified state, signs operations against it, and submits them.
// Signing needs only a [Snapshot], so the operator key can stay on a machine without a network.
package operator

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

// Snapshot is the governance state after one checkpoint.
type Snapshot struct {
	*governance.State
	// Source is the form for a file.
	Source  client.Governance
	network *genesis.Genesis
}

// DecodeSnapshot does not verify source; client.Client.GetGovernance does.
func DecodeSnapshot(network *genesis.Genesis, source client.Governance) (*Snapshot, error) {
	if source.NetworkID != network.NetworkID {
		return nil, fmt.Errorf("governance state has the network_id %s, expected %s as in the genesis", source.NetworkID, network.NetworkID)
	}
	if len(source.State) == 0 {
		return &Snapshot{governance.NewState(network), source, network}, nil
	}
	state, err := governance.DecodeState(network.NetworkID, source.State)
	return &Snapshot{state, source, network}, err
}

// RejectedError means that an operation is invalid after the checkpoint, and has had no effect.
type RejectedError struct {
	Checkpoint uint64
	Cause      error
}

// Error implements error.
func (e *RejectedError) Error() string {
	return fmt.Sprintf("the operation is invalid after checkpoint %d: %v", e.Checkpoint, e.Cause)
}

func (s *Snapshot) newRejection(format string, arguments ...any) error {
	return &RejectedError{s.Source.Checkpoint, fmt.Errorf(format, arguments...)}
}

// Request is an operation without the fields that follow from a Snapshot.
type Request struct {
	Kind governance.Kind
	Body []byte
	// AuthorID is nil for the only seat or council member that has the signing key.
	AuthorID *membership.SeatID
	// ValidEpochs is the duration in which the operation can apply. Its epochs count from the Snapshot, and its time from now.
	ValidEpochs uint64
}

// SignRequest returns the author's next operation, signed with the key of seed, or a *RejectedError.
func (s *Snapshot) SignRequest(seed [32]byte, request Request) ([]byte, error) {
	key := keyring.DerivePublicKey(seed)
	authors := slices.DeleteFunc(s.ListOperators(), func(author governance.Operator) bool {
		return author.Key != key || request.AuthorID != nil && author.ID != *request.AuthorID
	})
	switch {
	case len(authors) == 0 && request.AuthorID != nil:
		return nil, s.newRejection("key %s is not the operator key of seat %d", payment.Address(key), *request.AuthorID)
	case len(authors) == 0:
		return nil, s.newRejection("key %s is the operator key of no seat and no council member", payment.Address(key))
	case len(authors) > 1:
		return nil, s.newRejection("key %s belongs to %s and to %s; select one with --seat", payment.Address(key), s.describeSeat(authors[0].ID), s.describeSeat(authors[1].ID))
	}
	operation := governance.Operation{
		Kind: request.Kind, SeatID: authors[0].ID, Counter: authors[0].Counter, LastEpoch: s.Source.Checkpoint + request.ValidEpochs, Body: request.Body,
	}
	if s.HasTimedDurations() {
		operation.ExpiresAtMillis = uint64(time.Now().Add(time.Duration(request.ValidEpochs) * governance.EpochDuration).UnixMilli())
	}
	encoded := operation.SignAndEncode(s.network.NetworkID, keyring.New(seed, nil).Sign)
	return encoded, s.checkOperation(encoded)
}

func (s *Snapshot) checkOperation(encoded []byte) error {
	if _, err := s.ApplyOperation(s.Source.Checkpoint+1, uint64(time.Now().UnixMilli()), encoded); err != nil {
		return s.newRejection("%w", err)
	}
	// The ledger allows it, but the validator would then hand its seat to first_operator_key, which can be the replaced key.
	if operation, _ := governance.DecodeOperation(encoded); operation.Kind == governance.KindSetOperatorKey && [32]byte(operation.Body) == s.FindSeat(operation.SeatID).PublicKey {
		return s.newRejection("%s is the voting key of seat %d, expected another key as its operator key; run 'voltra key create'", payment.Address(operation.Body), operation.SeatID)
	}
	return nil
}

// findProgress returns nil if no seat or council member has id.
func (s *Snapshot) findProgress(id membership.SeatID) *governance.Progress {
	for _, author := range s.ListOperators() {
		if author.ID == id {
			return &author.Progress
		}
	}
	return nil
}

// GetMotionID returns the ID of the motion that operation proposes, approves or vetoes, in hex. It is empty for the other kinds.
func GetMotionID(network payment.NetworkID, operation *governance.Operation) string {
	switch operation.Kind {
	case governance.KindPropose:
		return payment.Hash(governance.ComputeMotionID(network, operation)).String()
	case governance.KindApprove, governance.KindVeto:
		return hex.EncodeToString(operation.Body)
	default:
		return ""
	}
}
