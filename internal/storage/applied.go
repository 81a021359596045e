package storage

import (
	"fmt"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
)

// ReadApplied returns the payments that checkpoint number applied, while the log and the history have it.
// keys is that of any snapshot from number on.
func (s *Store) ReadApplied(number uint64, keys lane.KeySource) (applied []*lane.Payment, isStored bool) {
	leaves, hasLeaves := s.history.ListPaymentLeaves(number)
	if !hasLeaves {
		return nil, false
	} else if len(leaves) == 0 { // The checkpoint of a downloaded image has no leaves either.
		summary, _ := s.history.GetSummary(number)
		header, err := ledger.DecodeHeader(summary.Header)
		return nil, err == nil && header.PaymentCount == 0
	}
	previous, hasPrevious := s.history.GetSummary(number - 1)
	encoded, hasBundle := s.ReadCheckpoint(number)
	if !hasPrevious || !hasBundle {
		return nil, false
	}
	applied, err := s.decodeApplied(previous.Header, encoded, leaves, keys)
	if err != nil {
		s.reportReadError(fmt.Errorf("payments of checkpoint %d: %w", number, err))
	}
	return applied, err == nil
}

func (s *Store) decodeApplied(previousHeader, encoded []byte, leaves [][32]byte, keys lane.KeySource) ([]*lane.Payment, error) {
	previous, err := ledger.DecodeHeader(previousHeader)
	if err != nil {
		return nil, err
	}
	bundle, err := checkpoint.DecodeBundle(s.options.Membership.GetConfiguration(previous.Number+1), nil, encoded)
	if err != nil {
		return nil, err
	}
	isMissing, applied := make(map[[32]byte]bool, len(leaves)), make([]*lane.Payment, 0, len(leaves))
	for _, leaf := range leaves {
		isMissing[leaf] = true
	}
	for _, sealed := range bundle.Batches {
		batch, err := sealed.Decode(s.options.Genesis.NetworkID, keys, previous.PreviousAccountCount)
		if err != nil {
			return nil, err
		}
		for index := range batch.Payments {
			entry := &batch.Payments[index]
			if leaf := entry.HashLeaf(entry.ID); isMissing[leaf] {
				isMissing[leaf], applied = false, append(applied, entry)
			}
		}
	}
	return applied, nil
}
