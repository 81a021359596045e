package governance

import (
	"cmp"
	"fmt"
	"math"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const stateVersion = 1

// Encode returns the only encoding of s.
func (s *State) Encode() []byte {
	encoded := wire.AppendBool(wire.AppendBytes([]byte{stateVersion}, s.Current.Encode()), s.Pending != nil)
	if s.Pending != nil {
		encoded = wire.AppendBytes(encoded, s.Pending.Encode())
	}
	encoded = wire.AppendUvarint(wire.AppendUvarint(encoded, s.NextSeatID), s.NextPeerID)
	encoded = appendList(encoded, s.Seats, func(seat *Seat, encoded []byte) []byte {
		return wire.AppendUvarint(wire.AppendUvarint(seat.AppendTo(encoded), seat.Counter), seat.LeavingSince)
	})
	encoded = appendList(encoded, s.Candidates, func(candidate *Candidate, encoded []byte) []byte {
		return wire.AppendUvarint(wire.AppendUvarint(candidate.AppendTo(encoded), candidate.AdmittedAt), candidate.ReadySince)
	})
	return appendList(appendList(encoded, s.Retired, (*membership.Validator).AppendTo), s.Motions, (*Motion).appendTo)
}

// DecodeState is the inverse of State.Encode. The caller has compared encoded with a certified governance root.
func DecodeState(network payment.NetworkID, encoded []byte) (*State, error) {
	reader, s := wire.NewReader(encoded), &State{}
	if version := reader.ReadUint8(); version != stateVersion {
		return nil, fmt.Errorf("governance state has version %d, expected %d", version, stateVersion)
	}
	var currentError, pendingError error
	if s.Current, currentError = membership.DecodeConfiguration(network, reader.ReadBytes()); reader.ReadBool() {
		s.Pending, pendingError = membership.DecodeConfiguration(network, reader.ReadBytes())
	}
	s.NextSeatID, s.NextPeerID = readSeatID(&reader), membership.PeerID(reader.ReadInt(membership.PeerIDCount-1))
	s.Seats = readList(&reader, func(reader *wire.Reader) Seat {
		return Seat{Validator: membership.ReadValidator(reader), Counter: reader.ReadUvarint(), LeavingSince: reader.ReadUvarint()}
	})
	s.Candidates = readList(&reader, func(reader *wire.Reader) Candidate {
		return Candidate{Validator: membership.ReadValidator(reader), AdmittedAt: reader.ReadUvarint(), ReadySince: reader.ReadUvarint()}
	})
	s.Retired, s.Motions = readList(&reader, membership.ReadValidator), readList(&reader, readMotion)
	if err := cmp.Or(currentError, pendingError, reader.Finish()); err != nil {
		return nil, fmt.Errorf("decode governance state: %w", err)
	}
	return s, nil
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
