package governance

import (
	"fmt"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	operationDomain = "voltra/operation/1"
	// Version 2 adds ExpiresAtMillis.
	operationVersion1, operationVersion2 = 1, 2
	// MaxOperationBytes limits one encoded operation.
	MaxOperationBytes = 16 << 10
	// MaxProposalOperations limits the operations of one proposal.
	MaxProposalOperations = 64
	// MaxProposalOperationBytes limits their total size.
	MaxProposalOperationBytes = 32 << 10
)

// Kind selects the effect of an Operation, and the meaning of its Body.
type Kind uint8

// The operator key of the seat signs each kind except KindReady and KindDeclareVersion. A council member can sign KindPropose and KindApprove.
const (
	// KindPropose opens a motion, and approves it. The body is Motion.Content.
	KindPropose Kind = 1 + iota
	// KindApprove has Motion.ID as its body.
	KindApprove
	// KindLeave removes the seat, and has no body.
	KindLeave
	// KindReplaceKeys has a Descriptor as its body, which becomes a candidate for the seat.
	KindReplaceKeys
	// KindReady declares that the candidate for the seat has caught up. That candidate's voting key signs it, with AdmittedAt as the counter. It has no body.
	KindReady
	// KindSetAddress has the seat's new host:port as its body.
	KindSetAddress
	// KindSetOperatorKey has the seat's new operator key as its body.
	KindSetOperatorKey
	// KindVeto has the Motion.ID of a motion of the Council as its body.
	KindVeto
	// KindDeclareVersion has the highest wire version of the seat's binary as its body. The voting key signs it, with Declaration.DeclarationCount as the counter.
	KindDeclareVersion
)

// handlers modify a clone of the State, which is discarded after an error. State.findAuthor has accepted the operation.
var handlers = map[Kind]func(s *State, number uint64, operation *Operation) error{
	KindPropose: (*State).proposeMotion, KindApprove: (*State).approveMotion, KindVeto: (*State).vetoMotion, KindLeave: (*State).leaveSeat,
	KindReplaceKeys: (*State).replaceKeys, KindSetAddress: (*State).setAddress, KindSetOperatorKey: (*State).setOperatorKey,
}

// Signer returns the Ed25519 signature of digest.
type Signer func(digest protocol.Hash) payment.Signature

// Operation is a signed request to change the State.
type Operation struct {
	Kind   Kind
	SeatID membership.SeatID
	// Counter prevents a replay. LastEpoch is the last checkpoint that can apply the operation regardless of its time.
	Counter, LastEpoch uint64
	// ExpiresAtMillis is 0, or a Unix time before which later checkpoints can apply it too. It needs State.HasTimedDurations.
	ExpiresAtMillis uint64
	Body            []byte
	Signature       payment.Signature
}

// CounterID identifies the counter of an operation. Of the operations that are valid in one State, only one for each can apply.
type CounterID struct {
	seatID membership.SeatID
	// kind is 0 for the counter of the operator key.
	kind Kind
}

// GetCounterID returns the counter that o uses.
func (o *Operation) GetCounterID() CounterID {
	if o.Kind == KindReady || o.Kind == KindDeclareVersion {
		return CounterID{o.SeatID, o.Kind}
	}
	return CounterID{seatID: o.SeatID}
}

func (o *Operation) encodeSignedPart() []byte {
	encoded := wire.AppendUvarint([]byte{operationVersion1, byte(o.Kind)}, o.SeatID)
	encoded = wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(encoded, o.Counter), o.LastEpoch), o.Body)
	if o.ExpiresAtMillis == 0 {
		return encoded
	}
	encoded[0] = operationVersion2
	return wire.AppendUvarint(encoded, o.ExpiresAtMillis)
}

// ComputeDigest returns what Signature signs. It identifies the operation.
func (o *Operation) ComputeDigest(network payment.NetworkID) protocol.Hash {
	return protocol.ComputeDigest(operationDomain, network, o.encodeSignedPart())
}

// SignAndEncode sets Signature, and returns the encoding of o.
func (o *Operation) SignAndEncode(network payment.NetworkID, signDigest Signer) []byte {
	o.Signature = signDigest(o.ComputeDigest(network))
	return append(o.encodeSignedPart(), o.Signature[:]...)
}

// DecodeOperation is the inverse of Operation.SignAndEncode. Body aliases encoded.
func DecodeOperation(encoded []byte) (*Operation, error) {
	reader := wire.NewReader(encoded)
	version := reader.ReadUint8()
	if version != operationVersion1 && version != operationVersion2 || len(encoded) > MaxOperationBytes {
		return nil, fmt.Errorf("operation has version %d and %d bytes, expected version %d or %d and at most %d bytes",
			version, len(encoded), operationVersion1, operationVersion2, MaxOperationBytes)
	}
	o := &Operation{Kind: Kind(reader.ReadUint8()), SeatID: readSeatID(&reader), Counter: reader.ReadUvarint(), LastEpoch: reader.ReadUvarint(), Body: reader.ReadBytes()}
	if version == operationVersion2 {
		if o.ExpiresAtMillis = reader.ReadUvarint(); o.ExpiresAtMillis == 0 {
			reader.Fail()
		}
	}
	if reader.ReadInto(o.Signature[:]); reader.Finish() != nil {
		return nil, fmt.Errorf("decode operation: %w", wire.ErrMalformed)
	}
	return o, nil
}

// ApplyOperation returns the State after one operation in checkpoint number, or the reason why that is invalid.
// timeMillis is the time of the previous checkpoint.
func (s *State) ApplyOperation(number, timeMillis uint64, encoded []byte) (*State, error) {
	operation, err := DecodeOperation(encoded)
	if err != nil {
		return nil, err
	}
	if operation.ExpiresAtMillis != 0 && !s.HasTimedDurations() {
		return nil, fmt.Errorf("operation has version %d, which needs wire version %d", operationVersion2, wire.Version10)
	}
	if operation.LastEpoch < number && operation.ExpiresAtMillis <= timeMillis || operation.LastEpoch > number+LifetimeEpochs {
		return nil, fmt.Errorf("last_epoch is %d, expected %d to %d", operation.LastEpoch, number, number+LifetimeEpochs)
	}
	if (operation.Kind == KindLeave || operation.Kind == KindReady) && len(operation.Body) > 0 {
		return nil, fmt.Errorf("operation of kind %d has a body of %d bytes, expected none", operation.Kind, len(operation.Body))
	}
	if operation.Kind == KindReady {
		return s.markReady(number, operation)
	}
	if operation.Kind == KindDeclareVersion {
		return s.declareVersion(operation)
	}
	handleOperation := handlers[operation.Kind]
	if handleOperation == nil {
		return nil, fmt.Errorf("operation kind %d is unknown", operation.Kind)
	}
	key, progress := s.findAuthor(operation)
	if progress == nil && s.Council.FindMember(operation.SeatID) != nil {
		return nil, fmt.Errorf("council member %d can only propose and approve motions", operation.SeatID)
	} else if progress == nil {
		return nil, fmt.Errorf("configuration %d has no seat %d", s.Current.Number, operation.SeatID)
	}
	if err := s.authenticateOperation(operation, key, progress.Counter); err != nil {
		return nil, err
	}
	next := s.cloneState()
	_, progress = next.findAuthor(operation)
	progress.Counter++
	progress.LastOperation = operation.ComputeDigest(s.Current.NetworkID)
	if err := handleOperation(next, number, operation); err != nil {
		return nil, err
	}
	return next, nil
}

func (s *State) authenticateOperation(operation *Operation, key [32]byte, counter uint64) error {
	if operation.Counter != counter {
		return fmt.Errorf("counter is %d, expected %d for seat %d", operation.Counter, counter, operation.SeatID)
	}
	if !edverify.Verify(&edverify.Item{PublicKey: key, Message: operation.ComputeDigest(s.Current.NetworkID), Signature: operation.Signature}) {
		return fmt.Errorf("operation is not signed by the key %x of seat %d for network %s", key, operation.SeatID, s.Current.NetworkID)
	}
	return nil
}
