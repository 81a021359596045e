package governance

import (
	"bytes"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// MotionKind is the first byte of Motion.Content.
type MotionKind uint8

// MotionAdmit continues with a list of descriptors, each of which becomes the candidate for a new seat.
const MotionAdmit MotionKind = 1

// Motion is a change that takes effect with the approvals of a quorum of the seats. Each seat has at most one open motion.
type Motion struct {
	// ID is the digest of its KindPropose.
	ID         protocol.Hash
	ProposedAt uint64
	Content    []byte
	// Approvals starts with the proposer. It can hold seats that have left, which do not count.
	Approvals []membership.SeatID
}

func (m *Motion) appendTo(encoded []byte) []byte {
	encoded = wire.AppendBytes(wire.AppendUvarint(append(encoded, m.ID[:]...), m.ProposedAt), m.Content)
	return appendList(encoded, m.Approvals, func(id *membership.SeatID, encoded []byte) []byte { return wire.AppendUvarint(encoded, *id) })
}

func readMotion(reader *wire.Reader) (motion Motion) {
	reader.ReadInto(motion.ID[:])
	motion.ProposedAt, motion.Content, motion.Approvals = reader.ReadUvarint(), bytes.Clone(reader.ReadBytes()), readList(reader, readSeatID)
	return motion
}

// EncodeAdmission returns the Motion.Content that admits descriptors.
func EncodeAdmission(descriptors []Descriptor) []byte {
	return appendList([]byte{byte(MotionAdmit)}, descriptors, (*Descriptor).AppendTo)
}

// proposeMotion replaces the open motion of seat, if it has one.
func (s *State) proposeMotion(number uint64, seat *Seat, operation *Operation) error {
	if err := s.cloneState().executeMotion(number, operation.Body); err != nil {
		return err
	}
	s.Motions = slices.DeleteFunc(s.Motions, func(motion Motion) bool { return motion.Approvals[0] == seat.SeatID })
	s.Motions = append(s.Motions, Motion{ID: operation.ComputeDigest(s.Current.NetworkID), ProposedAt: number, Content: bytes.Clone(operation.Body)})
	return s.addApproval(number, len(s.Motions)-1, seat.SeatID)
}

func (s *State) approveMotion(number uint64, seat *Seat, operation *Operation) error {
	index := slices.IndexFunc(s.Motions, func(motion Motion) bool { return bytes.Equal(motion.ID[:], operation.Body) })
	if index < 0 {
		return fmt.Errorf("no open motion has the ID %.32x", operation.Body)
	}
	if slices.Contains(s.Motions[index].Approvals, seat.SeatID) {
		return fmt.Errorf("seat %d has already approved motion %x", seat.SeatID, operation.Body)
	}
	return s.addApproval(number, index, seat.SeatID)
}

func (s *State) addApproval(number uint64, motionIndex int, seatID membership.SeatID) error {
	motion := &s.Motions[motionIndex]
	if motion.Approvals = append(slices.Clip(motion.Approvals), seatID); s.CountApprovals(motion) < s.Current.Parameters.Quorum {
		return nil
	}
	content := motion.Content
	s.Motions = slices.Delete(s.Motions, motionIndex, motionIndex+1)
	return s.executeMotion(number, content)
}

// CountApprovals returns how many of the present seats have approved motion.
func (s *State) CountApprovals(motion *Motion) (count int) {
	approvals := slices.Sorted(slices.Values(motion.Approvals))
	for index := range s.Seats {
		if _, hasApproved := slices.BinarySearch(approvals, s.Seats[index].SeatID); hasApproved {
			count++
		}
	}
	return count
}

func (s *State) executeMotion(number uint64, content []byte) error {
	reader := wire.NewReader(content)
	if kind := MotionKind(reader.ReadUint8()); kind != MotionAdmit {
		return fmt.Errorf("motion kind %d is unknown", kind)
	}
	descriptors := readList(&reader, readDescriptor)
	if reader.Finish() != nil || len(descriptors) == 0 {
		return fmt.Errorf("decode the descriptors of the motion: %w", wire.ErrMalformed)
	}
	for index := range descriptors {
		if err := s.addCandidate(number, &descriptors[index], s.NextSeatID); err != nil {
			return fmt.Errorf("descriptor %d: %w", index, err)
		}
		s.NextSeatID++
	}
	return nil
}
