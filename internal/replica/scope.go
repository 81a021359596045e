package replica

import (
	"bytes"
	"slices"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R20. Epochs separate the votes of two configurations. The messages and records without an epoch of their own, and the
// reservations file, are *scoped*: after the genesis they carry the number of a configuration, and no other series reads them.
// A message has the sender's latest number, so that a validator learns of a handover. The disk has the first number of the series.

var isScopedKind = [256]bool{
	wire.KindLease: true, wire.KindLeaseAck: true, wire.KindReadPoll: true, wire.KindReadPollReply: true,
	wire.KindProgressRequest: true, wire.KindProgress: true, wire.KindCertificateRequest: true,
	wire.KindReservation: true, wire.KindReservationAck: true, wire.KindReservationTableRequest: true, wire.KindReservationTable: true,
}

// scopedReservationsTag starts no reservations file of configuration 0.
const scopedReservationsTag = 1

// scope converts between the host's view and that of one configuration. A peer that is no member gets an index above those of the members.
type scope struct {
	// series is the first configuration of the series of members.
	members, series *membership.Configuration
	// indexes is by peer ID. It is nil if each member's index is its peer ID.
	indexes []protocol.ValidatorIndex
}

func newScope(members, series *membership.Configuration) *scope {
	s, isIdentity := &scope{members: members, series: series}, true
	for index, validator := range members.Validators {
		for len(s.indexes) <= int(validator.PeerID) {
			s.indexes = append(s.indexes, protocol.ValidatorIndex(len(members.Validators)+len(s.indexes)))
		}
		s.indexes[validator.PeerID], isIdentity = protocol.ValidatorIndex(index), isIdentity && int(validator.PeerID) == index
	}
	if isIdentity {
		s.indexes = nil
	}
	return s
}

func (s *scope) getIndex(peerID membership.PeerID) protocol.ValidatorIndex {
	switch {
	case s.indexes == nil:
		return peerID
	case int(peerID) < len(s.indexes):
		return s.indexes[peerID]
	default:
		return protocol.ValidatorIndex(len(s.members.Validators)) + peerID
	}
}

func (s *scope) listPeerIDs(indexes []protocol.ValidatorIndex) []membership.PeerID {
	if s.indexes == nil {
		return indexes
	}
	peerIDs, validators := make([]membership.PeerID, len(indexes)), s.members.Validators
	for position, index := range indexes {
		if peerIDs[position] = index - membership.PeerID(len(validators)); int(index) < len(validators) {
			peerIDs[position] = validators[index].PeerID
		}
	}
	return peerIDs
}

// exportActions converts actions to the host's view, in place.
func (s *scope) exportActions(actions *protocol.Actions) {
	number := s.members.Number
	if number == 0 {
		return
	}
	for _, messages := range [...][]protocol.Message{actions.Messages, actions.SyncedMessages} {
		for index := range messages {
			message := &messages[index]
			if message.To = s.listPeerIDs(message.To); len(message.Payload) > 0 && isScopedKind[message.Payload[0]] {
				message.Payload = append(wire.NewMessage(wire.KindScoped, number), message.Payload...)
			}
		}
	}
	for index := range actions.Records {
		if record := &actions.Records[index]; record.Kind.IsScoped() && s.series.Number > 0 {
			record.Kind, record.Payload = wire.RecordScoped, append(append(wire.AppendUvarint(nil, s.series.Number), byte(record.Kind)), record.Payload...)
		}
	}
}

// unwrapMessage returns the configuration number and the content of a scoped message, which must not be empty.
func unwrapMessage(message []byte) (number uint64, content []byte, isScoped bool) {
	if wire.Kind(message[0]) != wire.KindScoped {
		return 0, message, isScopedKind[message[0]]
	}
	reader := wire.NewReader(message[1:])
	number, content = reader.ReadUvarint(), reader.ReadRemaining()
	return number, content, len(content) > 0 && isScopedKind[content[0]]
}

// GetMessageKind returns the kind of a message in a Supervisor's output, or of its content if it is scoped.
func GetMessageKind(message []byte) wire.Kind {
	_, content, _ := unwrapMessage(message)
	return wire.Kind(content[0])
}

// importRecords returns records without the scoped ones of other series.
func (s *scope) importRecords(records []protocol.Record) (imported []protocol.Record) {
	for _, record := range records {
		var number uint64
		if record.Kind == wire.RecordScoped {
			reader := wire.NewReader(record.Payload)
			number, record.Kind, record.Payload = reader.ReadUvarint(), wire.RecordKind(reader.ReadUint8()), reader.ReadRemaining()
		}
		if !record.Kind.IsScoped() || number == s.series.Number {
			imported = append(imported, record)
		}
	}
	return imported
}

// importConfig converts the host's config, whose Self is a peer ID.
func (s *scope) importConfig(config Config) Config {
	config.Self, config.Records = s.getIndex(config.Self), s.importRecords(config.Records)
	isOwnFile := !bytes.HasPrefix(config.Reservations, []byte{scopedReservationsTag})
	if s.series.Number > 0 {
		prefix := wire.AppendUvarint([]byte{scopedReservationsTag}, s.series.Number)
		config.Reservations, isOwnFile = bytes.CutPrefix(config.Reservations, prefix)
		if config.Store = (scopedStore{config.Store, prefix}); config.Cache != nil {
			config.Cache = scopedCache{config.Cache, s.series.Hash}
		}
	}
	if !isOwnFile {
		config.Reservations, config.HasStoppedCleanly = nil, false
	}
	return config
}

type scopedStore struct {
	Store
	reservationsPrefix []byte
}

func (s scopedStore) SaveReservations(encoded []byte) error {
	return s.Store.SaveReservations(slices.Concat(s.reservationsPrefix, encoded))
}

// scopedCache separates the results that depend on the configuration, such as samples.
type scopedCache struct {
	protocol.Cache
	configurationHash protocol.Hash
}

func (c scopedCache) Load(namespace string, key protocol.Hash, compute func() any) any {
	for index := range key {
		key[index] ^= c.configurationHash[index]
	}
	return c.Cache.Load(namespace, key, compute)
}
