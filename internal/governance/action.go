package governance

import (
	"fmt"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
)

// ActionKind is the first byte of an encoded Action.
type ActionKind uint8

// Each kind uses one field of an Action.
const (
	ActionAdmit ActionKind = 1 + iota
	ActionExpel
	ActionAppoint
)

// Action is the effect of a Motion.
type Action struct {
	Kind ActionKind
	// Admitted become the candidates for new seats.
	Admitted []Descriptor
	// Expelled identifies seats, or candidates for new ones.
	Expelled []membership.SeatID
	// Appointment replaces the Council.
	Appointment Appointment
}

// EncodeAdmission returns the Motion.Content that admits descriptors.
func EncodeAdmission(descriptors []Descriptor) []byte {
	return appendList([]byte{byte(ActionAdmit)}, descriptors, (*Descriptor).AppendTo)
}

// EncodeExpulsion returns the Motion.Content that expels the seats with ids.
func EncodeExpulsion(ids []membership.SeatID) []byte {
	return appendNumbers([]byte{byte(ActionExpel)}, ids)
}

// DecodeAction is the inverse of EncodeAdmission, EncodeExpulsion and Appointment.Encode.
func DecodeAction(content []byte) (*Action, error) {
	reader := wire.NewReader(content)
	action := &Action{Kind: ActionKind(reader.ReadUint8())}
	switch action.Kind {
	case ActionAdmit:
		action.Admitted = readList(&reader, readDescriptor)
	case ActionExpel:
		action.Expelled = readList(&reader, readSeatID)
	case ActionAppoint:
		action.Appointment = readAppointment(&reader)
	default:
		return nil, fmt.Errorf("motion kind %d is unknown", action.Kind)
	}
	if reader.Finish() != nil || action.Kind != ActionAppoint && action.countSeats() == 0 {
		return nil, fmt.Errorf("decode the motion of kind %d: %w", action.Kind, wire.ErrMalformed)
	}
	return action, nil
}

func (a *Action) countSeats() int { return len(a.Admitted) + len(a.Expelled) }

// executeAction can leave s partly modified after an error.
func (s *State) executeAction(number uint64, content []byte) error {
	action, err := DecodeAction(content)
	switch {
	case err != nil:
		return err
	case action.Kind == ActionAdmit:
		return s.admitCandidates(number, action.Admitted)
	case action.Kind == ActionExpel:
		return s.expelSeats(number, action.Expelled)
	default:
		return s.appointCouncil(&action.Appointment)
	}
}

func (s *State) admitCandidates(number uint64, descriptors []Descriptor) error {
	for index := range descriptors {
		if descriptors[index].SeatID != NewSeatID {
			return fmt.Errorf("descriptor %d replaces the keys of seat %d, expected one for a new seat", index, descriptors[index].SeatID)
		}
		if err := s.addCandidate(number, &descriptors[index], s.NextSeatID); err != nil {
			return fmt.Errorf("descriptor %d: %w", index, err)
		}
		s.NextSeatID++
	}
	return nil
}

// expelSeats skips a seat that has left, so that it cannot protect the others of the motion by leaving.
func (s *State) expelSeats(number uint64, ids []membership.SeatID) error {
	hasEffect := false
	for _, id := range ids {
		if id >= s.NextSeatID || s.Council.FindMember(id) != nil {
			return fmt.Errorf("configuration %d has no seat %d", s.Current.Number, id)
		}
		seat := s.FindSeat(id)
		if seat != nil && seat.LeavingSince == 0 {
			seat.LeavingSince, hasEffect = number, true
		}
		hasEffect = hasEffect || seat == nil && s.findCandidateIndex(id) >= 0
		if s.dropUnscheduledCandidate(id); seat == nil && s.findCandidateIndex(id) >= 0 {
			return fmt.Errorf("seat %d begins in epoch %d, and cannot be expelled before", id, s.Pending.FirstEpoch)
		}
	}
	if !hasEffect {
		return fmt.Errorf("each of the seats %v is leaving or has left", ids)
	}
	return nil
}
