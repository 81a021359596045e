package fastpath

import (
	"fmt"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// RestoreRecords rebuilds the chains, votes and freeze of the live epochs (R4). It passes the other records to restoreOther, in the order of the log.
func (e *Engine) RestoreRecords(records []protocol.Record, restoreOther func(protocol.Record) error) error {
	claims := map[snow.BatchKey]snow.Claim{}
	for _, record := range records {
		if record.Kind == wire.RecordConfidence && e.FindEpoch(record.Epoch) != nil {
			if err := snow.ReadRecord(record, claims); err != nil {
				return fmt.Errorf("confidence record of epoch %d: %w", record.Epoch, err)
			}
		}
		if record.Kind == wire.RecordProvisional && e.FindEpoch(record.Epoch) != nil {
			if err := e.voter.RestoreProvisional(record); err != nil {
				return fmt.Errorf("record of provisional entries of epoch %d: %w", record.Epoch, err)
			}
		}
	}
	isFrozen := false
	for _, record := range records {
		isClosing := record.Epoch == e.epochs[0].number
		var err error
		switch {
		case record.Kind == wire.RecordBatch && e.FindEpoch(record.Epoch) != nil:
			err = e.restoreBatch(record, claims)
		case record.Kind == wire.RecordFreeze && isClosing:
			isFrozen = true
		default:
			err = restoreOther(record)
		}
		if err != nil {
			return fmt.Errorf("record of kind %d in epoch %d: %w", record.Kind, record.Epoch, err)
		}
	}
	if isFrozen {
		e.voter.RestoreFreeze()
	}
	return nil
}

func (e *Engine) restoreBatch(record protocol.Record, claims map[snow.BatchKey]snow.Claim) error {
	epoch := e.FindEpoch(record.Epoch)
	sealed, err := lane.ParseSealed(epoch.rules.NetworkID, record.Payload)
	if err != nil {
		return err
	}
	batch, err := sealed.Decode(epoch.rules.NetworkID, e.config.Ledger, epoch.rules.AccountCount)
	if err != nil {
		return err
	}
	if batch.Epoch != record.Epoch || batch.Lane >= len(epoch.lanes) {
		return fmt.Errorf("the batch names epoch %d and lane %d", batch.Epoch, batch.Lane)
	}
	for _, linked := range epoch.lanes[batch.Lane].chain.Add(batch) {
		// A batch without a claim in the log has the zero Claim, which is snow.Preferred.
		claim := claims[snow.BatchKey{Epoch: linked.Epoch, Lane: linked.Lane, Height: linked.Height}]
		if count := len(claim.Exceptions); count > 0 && claim.Exceptions[count-1].Index >= len(linked.Payments) {
			return fmt.Errorf("an exception has index %d in a batch of %d payments", claim.Exceptions[count-1].Index, len(linked.Payments))
		}
		e.voter.RestoreBatch(linked, claim)
	}
	return nil
}
