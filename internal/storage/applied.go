package storage

import (
	"fmt"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// ReadApplied returns the payments that checkpoint number applied, while the log and the history have it.
// keys is that of any snapshot from number on.
func (s *Store) ReadApplied(number uint64, keys lane.KeySource) (applied []*lane.Payment, isStored bool) {
	ids, hasIDs := s.history.ListPaymentIDs(number)
	if !hasIDs || len(ids) == 0 {
		return nil, hasIDs
	}
	previous, hasPrevious := s.history.GetSummary(number - 1)
	encoded, hasBundle := s.ReadCheckpoint(number)
	if !hasPrevious || !hasBundle {
		return nil, false
	}
	applied, err := s.decodeApplied(previous.Header, encoded, ids, keys)
	if err != nil {
		s.reportReadError(fmt.Errorf("payments of checkpoint %d: %w", number, err))
	}
	return applied, err == nil
}

func (s *Store) decodeApplied(previousHeader, encoded []byte, ids []payment.ID, keys lane.KeySource) ([]*lane.Payment, error) {
	previous, err := ledger.DecodeHeader(previousHeader)
	if err != nil {
		return nil, err
	}
	bundle, err := checkpoint.DecodeBundle(s.options.membership.GetConfiguration(previous.Number+1), nil, encoded)
	if err != nil {
		return nil, err
	}
	isMissing, applied := make(map[payment.ID]bool, len(ids)), make([]*lane.Payment, 0, len(ids))
	for _, id := range ids {
		isMissing[id] = true
	}
	for _, sealed := range bundle.Batches {
		batch, err := sealed.Decode(s.options.Genesis.NetworkID, keys, previous.PreviousAccountCount)
		if err != nil {
			return nil, err
		}
		for index := range batch.Payments {
			if entry := &batch.Payments[index]; isMissing[entry.ID] {
				isMissing[entry.ID], applied = false, append(applied, entry)
			}
		}
	}
	return applied, nil
}
