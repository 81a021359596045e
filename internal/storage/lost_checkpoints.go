package storage

import (
	"errors"
	"fmt"

	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/history"
	"voltra.dev/voltra/internal/wire"
)

// If every disk has lost some checkpoints, the network forms others with the same numbers.
// So recovery keeps neither the history of a checkpoint that it cannot replay, nor the votes that follow it.

// cutRecordsAhead ends the recovered records before the first vote beyond the live epochs. Only reservations can be further ahead.
func (o *opener) cutRecordsAhead() {
	number := o.recovery.State.GetHeader().Number
	for index, record := range o.recovery.Records {
		if record.Epoch > number+2 && record.Kind != wire.RecordReservation && record.Kind != wire.RecordEarlierReply {
			o.recovery.Records = o.recovery.Records[:index]
			o.walDamage = errors.Join(o.walDamage, fmt.Errorf("a record of epoch %d follows checkpoint %d: %w", record.Epoch, number, disk.ErrDamaged))
			return
		}
	}
}

// discardHistoryAhead makes the recovered checkpoint the last one of the history.
func (o *opener) discardHistoryAhead() error {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	if err := o.history.DiscardFrom(o.recovery.State.GetHeader().Number + 1); err != nil {
		return err
	}
	return o.appendRecoveredHeader()
}

func (o *opener) appendRecoveredHeader() error {
	header := o.recovery.State.GetHeader()
	return o.history.Append(header.Number, history.Summary{Header: header.Encode(), Certificate: o.recovery.Certificate}, nil)
}
