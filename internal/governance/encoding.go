package governance

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Version 2 appends the fields of timed durations. A state without any has version 1.
const stateVersion1, stateVersion2 = 1, 2

// Encode returns the only encoding of s.
func (s *State) Encode() []byte {
	encoded := wire.AppendBool(wire.AppendBytes([]byte{stateVersion1}, s.Current.Encode()), s.Pending != nil)
	if s.Pending != nil {
		encoded = wire.AppendBytes(encoded, s.Pending.Encode())
	}
	encoded = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(encoded, s.NextSeatID), s.NextPeerID), s.UpgradableSince)
	encoded = appendList(encoded, s.Seats, func(seat *Seat, encoded []byte) []byte {
		encoded = wire.AppendUvarint(wire.AppendUvarint(appendProgress(seat.AppendTo(encoded), &seat.Progress), seat.LeavingSince), seat.BurstRestoredAt)
		return wire.AppendUvarint(append(encoded, seat.MaxVersion), seat.DeclarationCount)
	})
	encoded = appendList(encoded, s.Candidates, func(candidate *Candidate, encoded []byte) []byte {
		return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(candidate.AppendTo(encoded), candidate.AdmittedAt), candidate.ReadySince), candidate.LeavingSince)
	})
	encoded = appendList(appendList(encoded, s.Retired, (*membership.Validator).AppendTo), s.Motions, appendMotion)
	encoded = appendList(s.Council.appendTo(encoded), s.Council.Members, func(member *Operator, encoded []byte) []byte {
		return appendProgress(append(wire.AppendUvarint(encoded, member.ID), member.Key[:]...), &member.Progress)
	})
	encoded = appendNumbers(encoded, s.Council.PassedAt)
	if len(s.Timestamps) == 0 && !slices.ContainsFunc(s.Seats, func(seat Seat) bool { return seat.PeerChangeCount > 0 }) {
		return encoded
	}
	encoded[0] = stateVersion2
	for index := range s.Seats {
		encoded = wire.AppendUvarint(wire.AppendUvarint(encoded, s.Seats[index].PeerChangeCount), s.Seats[index].PeerChangeDayStart)
	}
	return appendList(encoded, slices.Sorted(maps.Keys(s.Timestamps)), func(start *uint64, encoded []byte) []byte {
		return wire.AppendUvarint(wire.AppendUvarint(encoded, *start), s.Timestamps[*start])
	})
}

func (s *State) readTimedDurations(reader *wire.Reader) {
	for index := range s.Seats {
		s.Seats[index].PeerChangeCount, s.Seats[index].PeerChangeDayStart = reader.ReadUvarint(), reader.ReadUvarint()
	}
	s.Timestamps = map[uint64]uint64{}
	for range reader.ReadCount(2) {
		start := reader.ReadUvarint()
		s.Timestamps[start] = reader.ReadUvarint()
	}
}

// DecodeState is the inverse of State.Encode. It does not compare encoded with a certified governance root.
func DecodeState(network payment.NetworkID, encoded []byte) (*State, error) {
	reader, s := wire.NewReader(encoded), &State{}
	version := reader.ReadUint8()
	if version != stateVersion1 && version != stateVersion2 {
		return nil, fmt.Errorf("governance state has version %d, expected %d or %d", version, stateVersion1, stateVersion2)
	}
	var currentError, pendingError error
	if s.Current, currentError = membership.DecodeConfiguration(network, reader.ReadBytes()); reader.ReadBool() {
		s.Pending, pendingError = membership.DecodeConfiguration(network, reader.ReadBytes())
	}
	s.NextSeatID, s.NextPeerID, s.UpgradableSince = readSeatID(&reader), membership.PeerID(reader.ReadInt(membership.PeerIDCount-1)), reader.ReadUvarint()
	s.Seats = readList(&reader, func(reader *wire.Reader) Seat {
		return Seat{
			Validator: membership.ReadValidator(reader), Progress: readProgress(reader), LeavingSince: reader.ReadUvarint(), BurstRestoredAt: reader.ReadUvarint(),
			Declaration: Declaration{reader.ReadUint8(), reader.ReadUvarint()},
		}
	})
	s.Candidates = readList(&reader, func(reader *wire.Reader) Candidate {
		return Candidate{Validator: membership.ReadValidator(reader), AdmittedAt: reader.ReadUvarint(), ReadySince: reader.ReadUvarint(), LeavingSince: reader.ReadUvarint()}
	})
	s.Retired = readList(&reader, membership.ReadValidator)
	s.Motions = readList(&reader, func(reader *wire.Reader) Motion { return readMotion(network, reader) })
	s.Council.Mandate = readMandate(&reader)
	s.Council.Members = readList(&reader, func(reader *wire.Reader) Operator {
		return Operator{ID: readSeatID(reader), Key: read32Bytes(reader), Progress: readProgress(reader)}
	})
	s.Council.PassedAt = readList(&reader, (*wire.Reader).ReadUvarint)
	if version == stateVersion2 {
		s.readTimedDurations(&reader)
	}
	if err := cmp.Or(currentError, pendingError, reader.Finish()); err != nil {
		return nil, fmt.Errorf("decode governance state: %w", err)
	}
	return s, nil
}

func appendProgress(encoded []byte, progress *Progress) []byte {
	return append(wire.AppendUvarint(encoded, progress.Counter), progress.LastOperation[:]...)
}

func readProgress(reader *wire.Reader) Progress {
	return Progress{Counter: reader.ReadUvarint(), LastOperation: read32Bytes(reader)}
}

func appendMotion(motion *Motion, encoded []byte) []byte {
	encoded = wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(encoded, motion.ProposedAt), motion.ProposalCounter), motion.Content)
	return wire.AppendUvarint(appendNumbers(appendNumbers(encoded, motion.Approvals), motion.Vetoes), motion.EffectiveAt)
}

func readMotion(network payment.NetworkID, reader *wire.Reader) Motion {
	motion := Motion{
		ProposedAt: reader.ReadUvarint(), ProposalCounter: reader.ReadUvarint(), Content: bytes.Clone(reader.ReadBytes()),
		Approvals: readList(reader, readSeatID), Vetoes: readList(reader, readSeatID), EffectiveAt: reader.ReadUvarint(),
	}
	if len(motion.Approvals) == 0 {
		reader.Fail()
		return motion
	}
	motion.ID = ComputeMotionID(network, &Operation{SeatID: motion.Approvals[0], Counter: motion.ProposalCounter, Body: motion.Content})
	return motion
}

func read32Bytes(reader *wire.Reader) (value [32]byte) {
	reader.ReadInto(value[:])
	return value
}

func appendNumbers[T membership.SeatID | uint64](encoded []byte, numbers []T) []byte {
	return appendList(encoded, numbers, func(number *T, encoded []byte) []byte { return wire.AppendUvarint(encoded, *number) })
}

func readSeatID(reader *wire.Reader) membership.SeatID {
	return membership.SeatID(reader.ReadInt(math.MaxInt32))
}

func appendList[T any](encoded []byte, elements []T, appendElement func(*T, []byte) []byte) []byte {
	encoded = wire.AppendUvarint(encoded, len(elements))
	for index := range elements {
		encoded = appendElement(&elements[index], encoded)
	}
	return encoded
}

func readList[T any](reader *wire.Reader, readElement func(*wire.Reader) T) (elements []T) {
	for count := reader.ReadCount(1); len(elements) < count && !reader.HasFailed(); {
		elements = append(elements, readElement(reader))
	}
	return elements
}
