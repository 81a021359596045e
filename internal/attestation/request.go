package attestation

import (
	"bytes"
	"math"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A request for attestations has two forms. In neither can a gateway pair one payment's ID with another's coin.
// KindEntryAttestationRequest names live entries, whose payments the attestor has already decoded and hashed.
// KindAttestationRequest holds the signed fields of one payment, and serves every other case and all retries.
const (
	// maxEntryRequestBytes is below the smallest datagram.
	maxEntryRequestBytes = 440
	// MaxNamingValidatorCount is the size of the largest network whose requests name entries.
	MaxNamingValidatorCount = 8 * maxAskedCount
)

// canNameEntries is false where a request datagram rarely covers more than a few payments. Names would save no
// datagram there, and would let a faulty gateway order answers of seven times the size of its requests.
func canNameEntries(validatorCount int) bool { return validatorCount <= MaxNamingValidatorCount }

// EntryLocation names an entry. After a fork, it can name different payments at different validators.
type EntryLocation struct {
	Epoch               uint64
	Lane, Height, Index int
}

// GetEntryLocation returns the name of entry.
func GetEntryLocation(entry *snow.Entry) EntryLocation {
	return EntryLocation{Epoch: entry.Epoch, Lane: entry.Lane, Height: entry.Height, Index: entry.Index}
}

func (l *EntryLocation) appendEncoding(message []byte) []byte {
	for _, value := range [...]uint64{l.Epoch, uint64(l.Lane), uint64(l.Height), uint64(l.Index)} {
		message = wire.AppendUvarint(message, value)
	}
	return message
}

func readEntryLocation(reader *wire.Reader) EntryLocation {
	return EntryLocation{
		Epoch: reader.ReadUvarint(), Lane: reader.ReadInt(math.MaxInt32), Height: reader.ReadInt(math.MaxInt32), Index: reader.ReadInt(math.MaxInt32),
	}
}

// EncodeRequest returns a request that holds the fields of candidate.
func EncodeRequest(candidate *lane.Payment) []byte {
	return candidate.AppendEncoded(append(make([]byte, 0, 1+payment.MaxEncodedSize), byte(wire.KindAttestationRequest)))
}

// entryRequests collects the entries of one tick for each attestor. Its messages wait for the log only to share
// a datagram with the status, if the attestor gets one.
type entryRequests struct {
	// messages holds the buffers of attestors, and indexes, by validator, 1 plus an index into both.
	attestors []protocol.ValidatorIndex
	messages  [][]byte
	indexes   []uint16
}

func (r *entryRequests) addEntry(actions *protocol.Actions, location *EntryLocation, attestors []protocol.ValidatorIndex) {
	var storage [32]byte
	encoded := location.appendEncoding(storage[:0])
	for _, attestor := range attestors {
		if r.indexes[attestor] == 0 {
			if r.attestors = append(r.attestors, attestor); len(r.messages) < len(r.attestors) {
				r.messages = append(r.messages, []byte{byte(wire.KindEntryAttestationRequest)})
			}
			r.indexes[attestor] = uint16(len(r.attestors))
		}
		message := &r.messages[r.indexes[attestor]-1]
		if len(*message)+len(encoded) > maxEntryRequestBytes {
			actions.SendAfterSync(bytes.Clone(*message), attestor)
			*message = (*message)[:1]
		}
		*message = append(*message, encoded...)
	}
}

// sendRequests shares one payload between consecutive attestors with the same entries.
func (r *entryRequests) sendRequests(actions *protocol.Actions) {
	recipients, first := slices.Clone(r.attestors), 0
	for index, attestor := range recipients {
		if end := index + 1; end == len(recipients) || !bytes.Equal(r.messages[index], r.messages[end]) {
			actions.SendAfterSync(bytes.Clone(r.messages[index]), recipients[first:end:end]...)
			first = end
		}
		r.messages[index], r.indexes[attestor] = r.messages[index][:1], 0
	}
	r.attestors = r.attestors[:0]
}
