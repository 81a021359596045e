package storage

import "voltra.dev/voltra/internal/storage/history"

// discardHistoryAhead makes the recovered checkpoint the last one of the history.
// If every disk has lost the later checkpoints, the network forms others with the same numbers.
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
	return o.history.AppendSummary(header.Number, history.Summary{Header: header.Encode(), Certificate: o.recovery.Certificate})
}
