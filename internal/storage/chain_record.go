package storage

import (
	"slices"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/wal"
	"voltra.dev/voltra/internal/wire"
)

// If every disk has lost some checkpoints, the network forms others with the same numbers, and the write-ahead log can outlast that.
// A chain record therefore precedes the votes after each checkpoint. Its epoch is the open one, so it lasts as long as they do.
//
//	chain record: the roots of the checkpoints Epoch-3 and Epoch-2
const liveEpochCount = 2

func newChainRecord(header *ledger.Header, root protocol.Hash) *protocol.Record {
	return &protocol.Record{Epoch: header.Number + liveEpochCount, Kind: wire.RecordChain, Payload: slices.Concat(header.PreviousRoot[:], root[:])}
}

// prependChainRecord requires walMutex.
func (s *Store) prependChainRecord(records []protocol.Record) []protocol.Record {
	current := s.chainRecord.Load()
	if current == s.loggedChainRecord || !slices.ContainsFunc(records, wal.IsVote) {
		return records
	}
	s.loggedChainRecord = current
	return slices.Concat([]protocol.Record{*current}, records)
}

// selectRecordsOfChain omits the chain records, and the votes after one that has another root for header or its predecessor.
// It keeps the votes after a checkpoint that the disk has only lost, because a peer can still supply that.
func selectRecordsOfChain(records []protocol.Record, header *ledger.Header) (selected []protocol.Record) {
	roots := map[uint64]protocol.Hash{header.Number - 1: header.PreviousRoot, header.Number: header.ComputeRoot()}
	isOtherChain := false
	for _, record := range records {
		if record.Kind != wire.RecordChain {
			if !isOtherChain || !wal.IsVote(record) {
				selected = append(selected, record)
			}
			continue
		}
		isOtherChain = false
		reader := wire.NewReader(record.Payload)
		for _, number := range []uint64{record.Epoch - liveEpochCount - 1, record.Epoch - liveEpochCount} {
			var named protocol.Hash
			reader.ReadInto(named[:])
			if root, isKnown := roots[number]; isKnown && root != named {
				isOtherChain = true
			}
		}
	}
	return selected
}
