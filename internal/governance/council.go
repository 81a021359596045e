package governance

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/wire"
)

// MaxCouncilSize limits the members of a Council.
const MaxCouncilSize = 64

// Mandate is the authority that a quorum of the seats has delegated to a Council.
type Mandate struct {
	// Threshold is the number of members that pass a motion.
	Threshold int
	// NoticeEpochs is the duration from then to its effect. Meanwhile, f+1 seats can veto it.
	NoticeEpochs uint64
	// MaxSeatCount limits the admissions and expulsions, vetoed ones included, that it passes within any LifetimeEpochs.
	MaxSeatCount int
}

func (m Mandate) appendTo(encoded []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(encoded, m.Threshold), m.NoticeEpochs), m.MaxSeatCount)
}

func readMandate(reader *wire.Reader) Mandate {
	return Mandate{Threshold: reader.ReadInt(math.MaxInt32), NoticeEpochs: reader.ReadUvarint(), MaxSeatCount: reader.ReadInt(math.MaxInt32)}
}

// Appointment describes a new Council. The zero value dissolves the present one.
type Appointment struct {
	Mandate
	// Keys has the Ed25519 key of each member.
	Keys [][32]byte
}

// Encode returns the Motion.Content of a.
func (a *Appointment) Encode() []byte {
	return appendList(a.appendTo([]byte{byte(ActionAppoint)}), a.Keys, func(key *[32]byte, encoded []byte) []byte { return append(encoded, key[:]...) })
}

func readAppointment(reader *wire.Reader) Appointment {
	return Appointment{Mandate: readMandate(reader), Keys: readList(reader, read32Bytes)}
}

// Validate checks the limits of a.
func (a *Appointment) Validate() error {
	switch {
	case len(a.Keys) == 0 && a.Mandate == Mandate{}:
		return nil
	case len(a.Keys) > MaxCouncilSize:
		return fmt.Errorf("council has %d members, expected at most %d", len(a.Keys), MaxCouncilSize)
	case a.Threshold < 1 || a.Threshold > len(a.Keys):
		return fmt.Errorf("threshold is %d, expected 1 to the member count %d", a.Threshold, len(a.Keys))
	case a.NoticeEpochs < MinNoticeEpochs || a.NoticeEpochs > LifetimeEpochs:
		return fmt.Errorf("notice is %d epochs, expected %d to %d", a.NoticeEpochs, MinNoticeEpochs, LifetimeEpochs)
	case a.MaxSeatCount < 1 || a.MaxSeatCount > params.MaxTabulatedCount:
		return fmt.Errorf("seat limit is %d, expected 1 to %d", a.MaxSeatCount, params.MaxTabulatedCount)
	}
	for index, key := range a.Keys {
		if firstIndex := slices.Index(a.Keys, key); firstIndex != index {
			return fmt.Errorf("members %d and %d have the same key", firstIndex, index)
		}
		if err := checkOperatorKey(key); err != nil {
			return err
		}
	}
	return nil
}

// Council admits and expels on behalf of the seats. The zero value has no members.
type Council struct {
	Mandate
	// Members take their IDs from State.NextSeatID, so no operation of an earlier council or of a seat is valid for one.
	Members []Operator
	// PassedAt has a checkpoint for each seat of the motions that the council has recently passed, oldest first.
	PassedAt []uint64
}

// FindMember returns nil if no member has id.
func (c *Council) FindMember(id membership.SeatID) *Operator {
	if index := slices.IndexFunc(c.Members, func(member Operator) bool { return member.ID == id }); index >= 0 {
		return &c.Members[index]
	}
	return nil
}

// HasProposed reports whether a member has proposed motion.
func (c *Council) HasProposed(motion Motion) bool { return c.FindMember(motion.Approvals[0]) != nil }

// CountMembers returns how many members are among ids.
func (c *Council) CountMembers(ids []membership.SeatID) (count int) {
	for _, member := range c.Members {
		if slices.Contains(ids, member.ID) {
			count++
		}
	}
	return count
}

// checkCouncilAuthority returns the value of PassedAt after the council passes a motion with content in checkpoint number, or the reason why it cannot.
func (s *State) checkCouncilAuthority(number uint64, content []byte) (passedAt []uint64, err error) {
	c := &s.Council
	action, err := DecodeAction(content)
	if err != nil {
		return nil, err
	}
	if action.Kind == ActionAppoint {
		return nil, errors.New("only a seat can propose a council")
	}
	passedAt = slices.DeleteFunc(slices.Clone(c.PassedAt), func(checkpoint uint64) bool { return !s.HasTimedDurations() && checkpoint+LifetimeEpochs <= number })
	if len(passedAt)+action.countSeats() > c.MaxSeatCount {
		return nil, fmt.Errorf("motion has %d seats, and the council has used %d of its limit of %d in 30 days", action.countSeats(), len(passedAt), c.MaxSeatCount)
	}
	return append(passedAt, slices.Repeat([]uint64{number}, action.countSeats())...), nil
}

// startNotice sets motion.EffectiveAt if the approvals have just reached Threshold.
func (s *State) startNotice(number uint64, motion *Motion) (err error) {
	if c := &s.Council; c.HasProposed(*motion) && motion.EffectiveAt == 0 && c.CountMembers(motion.Approvals) >= c.Threshold {
		motion.EffectiveAt = number + c.NoticeEpochs
		c.PassedAt, err = s.checkCouncilAuthority(number, motion.Content)
	}
	return err
}

// appointCouncil also closes the motions of the previous council, including those that it has passed.
func (s *State) appointCouncil(appointment *Appointment) error {
	if err := appointment.Validate(); err != nil {
		return err
	}
	s.Motions = slices.DeleteFunc(s.Motions, s.Council.HasProposed)
	s.Council = Council{Mandate: appointment.Mandate}
	for _, key := range appointment.Keys {
		s.Council.Members = append(s.Council.Members, Operator{ID: s.NextSeatID, Key: key})
		s.NextSeatID++
	}
	return nil
}

func (s *State) vetoMotion(_ uint64, operation *Operation) error {
	motion, err := s.FindMotion(operation.Body)
	switch {
	case err != nil:
		return err
	case !s.Council.HasProposed(*motion):
		return fmt.Errorf("motion %x is not the council's, so it has no veto; it fails without a quorum of approvals", operation.Body)
	case slices.Contains(motion.Vetoes, operation.SeatID):
		return fmt.Errorf("seat %d has already vetoed motion %x", operation.SeatID, operation.Body)
	}
	if motion.Vetoes = append(slices.Clip(motion.Vetoes), operation.SeatID); s.isVetoed(motion) {
		s.closeMotion(motion.ID)
	}
	return nil
}

func (s *State) isVetoed(motion *Motion) bool {
	return s.CountSeats(motion.Vetoes) > s.Current.Parameters.FaultyCount
}

// GetNoticeStart returns the checkpoint in which the council has passed motion, or 0.
func (s *State) GetNoticeStart(motion *Motion) uint64 {
	return max(motion.EffectiveAt, s.Council.NoticeEpochs) - s.Council.NoticeEpochs
}

// executeDueMotions closes the motions whose notice ends with checkpoint. One has no effect if f has fallen below its vetoes.
func (s *State) executeDueMotions(checkpoint Checkpoint) *State {
	for _, motion := range s.Motions {
		if motion.EffectiveAt == 0 || !s.hasElapsed(s.GetNoticeStart(&motion), s.Council.NoticeEpochs, checkpoint) {
			continue
		}
		if s = s.cloneState(); s.isVetoed(&motion) {
			s.closeMotion(motion.ID)
		} else {
			s.executeMotion(checkpoint.Number, motion)
		}
	}
	return s
}
