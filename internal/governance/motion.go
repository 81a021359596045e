package governance

import (
	"bytes"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const motionDomain = "voltra/motion/1"

// Motion is an Action that takes effect with the approvals of a quorum of the seats, or by the Council if a member has proposed it.
type Motion struct {
	// ID is ComputeMotionID. It is not encoded, so an unverified State cannot show an ID with another Content.
	ID protocol.Hash
	// ProposedAt is the checkpoint of its KindPropose, and ProposalCounter the counter.
	ProposedAt, ProposalCounter uint64
	// Content is an encoded Action.
	Content []byte
	// Approvals starts with the proposer. It and Vetoes can hold seats that have left, which do not count.
	Approvals, Vetoes []membership.SeatID
	// EffectiveAt is the first checkpoint that can end the notice of a motion that the Council has passed, or 0.
	EffectiveAt uint64
}

// ComputeMotionID returns the ID of the motion that an operation of KindPropose opens.
func ComputeMotionID(network payment.NetworkID, proposal *Operation) protocol.Hash {
	return protocol.ComputeDigest(motionDomain, network, append(wire.AppendUvarint(wire.AppendUvarint(nil, proposal.SeatID), proposal.Counter), proposal.Body...))
}

// proposeMotion replaces the proposer's motion that still collects approvals, if there is one.
func (s *State) proposeMotion(number uint64, operation *Operation) error {
	if err := s.cloneState().executeAction(number, operation.Body); err != nil {
		return err
	}
	if s.Council.FindMember(operation.SeatID) != nil {
		if _, err := s.checkCouncilAuthority(number, operation.Body); err != nil {
			return err
		}
	}
	s.Motions = slices.DeleteFunc(s.Motions, func(motion Motion) bool { return motion.Approvals[0] == operation.SeatID && motion.EffectiveAt == 0 })
	s.Motions = append(s.Motions, Motion{
		ID: ComputeMotionID(s.Current.NetworkID, operation), ProposedAt: number, ProposalCounter: operation.Counter, Content: bytes.Clone(operation.Body),
	})
	return s.addApproval(number, &s.Motions[len(s.Motions)-1], operation.SeatID)
}

// FindMotion returns the open motion with id.
func (s *State) FindMotion(id []byte) (*Motion, error) {
	index := slices.IndexFunc(s.Motions, func(motion Motion) bool { return bytes.Equal(motion.ID[:], id) })
	if index < 0 {
		return nil, fmt.Errorf("no open motion has the ID %.32x", id)
	}
	return &s.Motions[index], nil
}

func (s *State) closeMotion(id protocol.Hash) {
	s.Motions = slices.DeleteFunc(s.Motions, func(motion Motion) bool { return motion.ID == id })
}

func (s *State) approveMotion(number uint64, operation *Operation) error {
	motion, err := s.FindMotion(operation.Body)
	switch {
	case err != nil:
		return err
	case slices.Contains(motion.Approvals, operation.SeatID):
		return fmt.Errorf("seat %d has already approved motion %x", operation.SeatID, operation.Body)
	case s.FindSeat(operation.SeatID) == nil && !s.Council.HasProposed(*motion):
		return fmt.Errorf("council member %d cannot approve motion %x, which a seat has proposed", operation.SeatID, operation.Body)
	}
	return s.addApproval(number, motion, operation.SeatID)
}

func (s *State) addApproval(number uint64, motion *Motion, id membership.SeatID) error {
	if motion.Approvals = append(slices.Clip(motion.Approvals), id); s.CountSeats(motion.Approvals) < s.Current.Parameters.Quorum {
		return s.startNotice(number, motion)
	}
	s.executeMotion(number, *motion)
	return nil
}

// executeMotion closes a motion that has passed, and skips its entries that have become invalid since the proposal.
func (s *State) executeMotion(number uint64, motion Motion) {
	s.closeMotion(motion.ID)
	_ = s.executeAction(number, motion.Content)
}

// CountSeats returns how many of the present seats are among ids.
func (s *State) CountSeats(ids []membership.SeatID) (count int) {
	ids = slices.Sorted(slices.Values(ids))
	for index := range s.Seats {
		if _, isIncluded := slices.BinarySearch(ids, s.Seats[index].SeatID); isIncluded {
			count++
		}
	}
	return count
}
