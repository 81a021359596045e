package trust

import (
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// step is a configuration as the difference to its predecessor. Its encoding omits what Chain.appendSteps derives.
type step struct {
	membership.Summary
	hash        protocol.Hash
	changedKeys []changedKey
}

type changedKey struct {
	index int
	key   [32]byte
}

func listChangedKeys(previous, next [][32]byte) (changed []changedKey) {
	for index, key := range next {
		if index >= len(previous) || key != previous[index] {
			changed = append(changed, changedKey{index, key})
		}
	}
	return changed
}

// updateKeys turns the voting keys of the predecessor into those of s. It modifies keys.
func (s *step) updateKeys(keys [][32]byte) [][32]byte {
	count := s.Parameters.ValidatorCount
	keys = append(keys, make([][32]byte, max(0, count-len(keys)))...)[:count]
	for _, changed := range s.changedKeys {
		keys[changed.index] = changed.key
	}
	return keys
}

// encodeSteps is described in docs/formats/membership.md.
func encodeSteps(steps []step) []byte {
	var table, encoded []byte
	tableIndexes := map[string]int{}
	for index := range steps {
		s := &steps[index]
		rules := string(s.AppendRules(nil))
		if _, isListed := tableIndexes[rules]; !isListed {
			tableIndexes[rules], table = len(tableIndexes), append(table, rules...)
		}
		encoded = wire.AppendUvarint(wire.AppendUvarint(encoded, tableIndexes[rules]), s.FirstEpoch)
		encoded = wire.AppendUvarint(append(encoded, s.DetailsHash[:]...), len(s.changedKeys))
		for _, changed := range s.changedKeys {
			encoded = append(wire.AppendUvarint(encoded, changed.index), changed.key[:]...)
		}
	}
	return append(wire.AppendUvarint(append(wire.AppendUvarint(nil, len(tableIndexes)), table...), len(steps)), encoded...)
}

// readSteps is the inverse of encodeSteps. It fails for more than maxCount steps.
func readSteps(reader *wire.Reader, maxCount int) []step {
	table := make([]membership.Summary, reader.ReadInt(maxCount))
	for index := range table {
		table[index].ReadRules(reader)
	}
	steps := make([]step, reader.ReadInt(maxCount))
	for index := range steps {
		s, tableIndex := &steps[index], reader.ReadInt(maxCount)
		if tableIndex >= len(table) {
			reader.Fail()
			return nil
		}
		s.Summary = table[tableIndex]
		s.FirstEpoch = reader.ReadUvarint()
		reader.ReadInto(s.DetailsHash[:])
		s.changedKeys = make([]changedKey, reader.ReadCount(32))
		for position := range s.changedKeys {
			changed := &s.changedKeys[position]
			if changed.index = reader.ReadInt(params.MaxValidatorCount); changed.index >= s.Parameters.ValidatorCount {
				reader.Fail()
			}
			reader.ReadInto(changed.key[:])
		}
	}
	return steps
}
