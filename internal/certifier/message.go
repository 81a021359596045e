package certifier

import (
	"math"
	"math/bits"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/wire"
)

// maxRequestIndexes keeps a request below the smallest datagram.
const maxRequestIndexes = 96

// positionSet has a bit for each position of a committee.
type positionSet [params.MaxCommitteeSize / 8]byte

func (s *positionSet) addPosition(position uint8) { s[position/8] |= 1 << (position % 8) }

func (s *positionSet) addPositions(other *positionSet) {
	for index := range s {
		s[index] |= other[index]
	}
}

func (s *positionSet) hasPosition(position uint8) bool { return s[position/8]>>(position%8)&1 == 1 }

func (s *positionSet) countPositions() (count int) {
	for _, octet := range s {
		count += bits.OnesCount8(octet)
	}
	return count
}

// encodePrefix returns the start of each message of this package.
func encodePrefix(kind wire.Kind, laneIndex uint8, subject *batchcert.Subject) []byte {
	return append(wire.NewMessage(kind, subject.Epoch, uint64(laneIndex), uint64(subject.LeafCount)), subject.Root[:]...)
}

func readPrefix(reader *wire.Reader) (key laneKey, subject batchcert.Subject) {
	key = laneKey{epoch: reader.ReadUvarint(), lane: uint8(reader.ReadInt(math.MaxUint8))}
	subject = batchcert.Subject{Epoch: key.epoch, LeafCount: uint16(reader.ReadInt(math.MaxUint16))}
	reader.ReadInto(subject.Root[:])
	return key, subject
}

// EncodeStatement returns the message with which a member sends its one signature in group.
func EncodeStatement(laneIndex uint8, subject *batchcert.Subject, group batchcert.Group) []byte {
	return batchcert.AppendGroups(encodePrefix(wire.KindBatchStatement, laneIndex, subject), group)
}

// DecodeStatement is the inverse of EncodeStatement, for a message that this validator has made.
func DecodeStatement(message []byte) (laneIndex uint8, subject batchcert.Subject, group batchcert.Group) {
	reader := wire.NewReader(message[1:])
	key, subject := readPrefix(&reader)
	return key.lane, subject, batchcert.ReadGroups(&reader, params.MaxCommitteeSize)[0]
}

// request asks for the signatures that cover the entries at indexes, except those of the members in held.
type request struct {
	held    positionSet
	indexes []uint16
}

func (r *request) appendEncoding(message []byte) []byte {
	message = append(message, r.held[:]...)
	for _, index := range r.indexes {
		message = wire.AppendUvarint(message, index)
	}
	return message
}

func readRequest(reader *wire.Reader) (decoded request) {
	reader.ReadInto(decoded.held[:])
	for reader.CountRemaining() > 0 && len(decoded.indexes) < maxRequestIndexes {
		decoded.indexes = append(decoded.indexes, uint16(reader.ReadInt(math.MaxUint16)))
	}
	return decoded
}

// encodeAnswers cuts groups into messages of at most maxBytes, or of one signature. Each is of use without the others.
func encodeAnswers(laneIndex uint8, subject *batchcert.Subject, groups []batchcert.Group, maxBytes int) (messages [][]byte) {
	prefix := encodePrefix(wire.KindBatchSignatures, laneIndex, subject)
	var message []byte
	for _, group := range groups {
		overhead := len(batchcert.AppendGroups(nil, batchcert.Group{Excluded: group.Excluded})) + 1
		for remaining := group.Signatures; len(remaining) > 0; {
			if message == nil || len(message)+overhead+batchcert.SignatureSize > maxBytes {
				message, messages = append(make([]byte, 0, maxBytes), prefix...), append(messages, nil)
			}
			count := min(len(remaining), max(1, (maxBytes-len(message)-overhead)/batchcert.SignatureSize))
			message = batchcert.AppendGroups(message, batchcert.Group{Excluded: group.Excluded, Signatures: remaining[:count]})
			messages[len(messages)-1], remaining = message, remaining[count:]
		}
	}
	return messages
}
