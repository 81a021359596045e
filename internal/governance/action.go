package governance

import (
	"cmp"
	"fmt"
	"slices"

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

// executeAction applies each valid descriptor or seat ID of content, and returns the error of the first invalid one. Only a proposal fails
// with that error. A motion that has passed ignores it, so that nobody whom it lists can change its effect on the others.
func (s *State) executeAction(number uint64, content []byte) error {
	action, err := DecodeAction(content)
	switch {
	case err != nil:
		return err
	case action.Kind == ActionAppoint:
		return s.appointCouncil(&action.Appointment)
	}
	for index := range action.Admitted {
		if admitError := s.admitCandidate(number, &action.Admitted[index]); admitError != nil && err == nil {
			err = fmt.Errorf("descriptor %d: %w", index, admitError)
		}
	}
	for _, id := range action.Expelled {
		err = cmp.Or(err, s.expelSeat(number, id))
	}
	return err
}

func (s *State) admitCandidate(number uint64, descriptor *Descriptor) error {
	if descriptor.SeatID != NewSeatID {
		return fmt.Errorf("it replaces the keys of seat %d, expected one for a new seat", descriptor.SeatID)
	}
	retired := s.Retired
	if s.Current.ProtocolVersion >= wire.Version10 { // A key that has lost its seat can return at once, with a new peer ID.
		s.Retired = slices.DeleteFunc(slices.Clone(retired), func(peer membership.Validator) bool { return peer.PublicKey == descriptor.PublicKey })
	}
	if err := s.addCandidate(number, descriptor, s.NextSeatID); err != nil {
		s.Retired = retired
		return err
	}
	s.NextSeatID++
	return nil
}

// expelSeat requests the removal of a seat, or drops the candidate for a new one. A scheduled candidate begins as a leaving seat, because Pending is irrevocable.
func (s *State) expelSeat(number uint64, id membership.SeatID) error {
	var leavingSince *uint64
	switch seat, index := s.FindSeat(id), s.findCandidateIndex(id); {
	case seat != nil:
		leavingSince = &seat.LeavingSince
	case index >= 0:
		leavingSince = &s.Candidates[index].LeavingSince
	default:
		return fmt.Errorf("configuration %d has no seat %d", s.Current.Number, id)
	}
	if err := checkNotLeaving(id, *leavingSince); err != nil {
		return err
	}
	*leavingSince = number
	s.dropUnscheduledCandidate(id)
	return nil
}
