package governance

import (
	"cmp"
	"fmt"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// A new address or candidate makes every validator reopen its transport. A seat can request peerChangeBurstCount at once, and then one in peerChangeEpochs.
const peerChangeBurstCount, peerChangeEpochs = 3, EpochsPerDay

// Progress records the applied operations of one seat or council member.
type Progress struct {
	// Counter is the Operation.Counter of the next one.
	Counter uint64
	// LastOperation is the digest of the last one, from which its author learns that it has been applied.
	LastOperation protocol.Hash
}

// Seat is one operator's position in the current configuration. Its Address and OperatorKey can be newer than those of the configuration.
type Seat struct {
	membership.Validator
	Progress
	Declaration
	// LeavingSince is the checkpoint that has requested the removal of the seat, or 0.
	LeavingSince uint64
	// BurstRestoredAt is the checkpoint from which the seat can request peerChangeBurstCount changes again, under wire version 9.
	BurstRestoredAt uint64
	// PeerChangeCount replaces it in later versions. It falls by one when peerChangeEpochs have elapsed since checkpoint PeerChangeDayStart.
	PeerChangeCount, PeerChangeDayStart uint64
}

// Operator is a seat or a council member as the author of operations.
type Operator struct {
	ID  membership.SeatID
	Key [32]byte
	Progress
}

// ListOperators returns the seats and then the council members.
func (s *State) ListOperators() []Operator {
	operators := make([]Operator, 0, len(s.Seats)+len(s.Council.Members))
	for index := range s.Seats {
		operators = append(operators, Operator{s.Seats[index].SeatID, s.Seats[index].OperatorKey, s.Seats[index].Progress})
	}
	return append(operators, s.Council.Members...)
}

// findAuthor returns the key that must sign operation, and a nil Progress if nobody with its SeatID has the authority for its Kind.
func (s *State) findAuthor(operation *Operation) (key [32]byte, progress *Progress) {
	if seat := s.FindSeat(operation.SeatID); seat != nil {
		return seat.OperatorKey, &seat.Progress
	}
	if member := s.Council.FindMember(operation.SeatID); member != nil && (operation.Kind == KindPropose || operation.Kind == KindApprove) {
		return member.Key, &member.Progress
	}
	return key, nil
}

// IsControlledByVotingKey reports whether the seat's operator key is its voting key, as in the genesis.
func (s *Seat) IsControlledByVotingKey() bool { return s.OperatorKey == s.PublicKey }

func checkOperatorKey(key [32]byte) error {
	if !edverify.AllHavePrimeOrder([][32]byte{key}) {
		return fmt.Errorf("operator key %x is not an Ed25519 public key", key)
	}
	return nil
}

func checkNotLeaving(id membership.SeatID, leavingSince uint64) error {
	if leavingSince != 0 {
		return fmt.Errorf("seat %d is leaving since checkpoint %d", id, leavingSince)
	}
	return nil
}

func (s *State) chargePeerChange(seat *Seat, number uint64) error {
	if !s.HasTimedDurations() {
		return seat.chargeEpochs(number)
	}
	if seat.PeerChangeCount >= peerChangeBurstCount {
		return fmt.Errorf("seat %d has changed its address or keys too often; the next change is possible a day after checkpoint %d", seat.SeatID, seat.PeerChangeDayStart)
	}
	seat.PeerChangeCount, seat.PeerChangeDayStart = seat.PeerChangeCount+1, cmp.Or(seat.PeerChangeDayStart, number)
	return nil
}

func (s *Seat) chargeEpochs(number uint64) error {
	s.BurstRestoredAt = max(s.BurstRestoredAt, number) + peerChangeEpochs
	if limit := number + peerChangeBurstCount*peerChangeEpochs; s.BurstRestoredAt > limit {
		return fmt.Errorf("seat %d has changed its address or keys too often; the next change is possible at checkpoint %d", s.SeatID, number+s.BurstRestoredAt-limit)
	}
	return nil
}

func (s *State) leaveSeat(number uint64, operation *Operation) error {
	return s.expelSeat(number, operation.SeatID)
}

func (s *State) setAddress(number uint64, operation *Operation) error {
	seat := s.FindSeat(operation.SeatID)
	if err := CheckAddress(string(operation.Body)); err != nil {
		return err
	}
	seat.Address = string(operation.Body)
	return s.chargePeerChange(seat, number)
}

// setOperatorKey also applies to the seat's candidate, whose descriptor would otherwise restore a key that the previous one has chosen.
func (s *State) setOperatorKey(_ uint64, operation *Operation) error {
	seat := s.FindSeat(operation.SeatID)
	if len(operation.Body) != len(seat.OperatorKey) {
		return fmt.Errorf("operator key has %d bytes, expected %d", len(operation.Body), len(seat.OperatorKey))
	}
	seat.OperatorKey = [32]byte(operation.Body)
	if index := s.findCandidateIndex(seat.SeatID); index >= 0 {
		s.Candidates[index].OperatorKey = seat.OperatorKey
	}
	return checkOperatorKey(seat.OperatorKey)
}
