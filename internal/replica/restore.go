package replica

import (
	"fmt"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// restoreRecords rebuilds the chains, votes, freeze, report, view and lock of the live epochs (R4), and the reservations.
// Other records are obsolete, or belong to a stale disk, which never votes in their epochs.
func (r *Replica) restoreRecords(records []protocol.Record) error {
	claims := map[snow.BatchKey]snow.Claim{}
	for _, record := range records {
		if record.Kind == wire.RecordConfidence && r.findEpoch(record.Epoch) != nil {
			if err := snow.ReadRecord(record, claims); err != nil {
				return fmt.Errorf("confidence record of epoch %d: %w", record.Epoch, err)
			}
		}
		if record.Kind == wire.RecordProvisional && r.findEpoch(record.Epoch) != nil {
			if err := r.voter.RestoreProvisional(record); err != nil {
				return fmt.Errorf("record of provisional entries of epoch %d: %w", record.Epoch, err)
			}
		}
	}
	isFrozen := false
	for _, record := range records {
		isClosing := record.Epoch == r.epochs[0].number
		var err error
		switch {
		case record.Kind == wire.RecordBatch && r.findEpoch(record.Epoch) != nil:
			err = r.restoreBatch(record, claims)
		case record.Kind == wire.RecordFreeze && isClosing:
			isFrozen = true
		case wire.RecordFirstCheckpoint <= record.Kind && record.Kind <= wire.RecordLastCheckpoint && isClosing:
			err = r.coordinator.Restore(record)
		default:
			err = r.recovery.RestoreRecord(record)
		}
		if err != nil {
			return fmt.Errorf("record of kind %d in epoch %d: %w", record.Kind, record.Epoch, err)
		}
	}
	if isFrozen {
		r.voter.RestoreFreeze()
	}
	return nil
}

func (r *Replica) restoreBatch(record protocol.Record, claims map[snow.BatchKey]snow.Claim) error {
	epoch := r.findEpoch(record.Epoch)
	sealed, err := lane.ParseSealed(epoch.rules.NetworkID, record.Payload)
	if err != nil {
		return err
	}
	batch, err := sealed.Decode(epoch.rules.NetworkID, r.config.Ledger, epoch.rules.AccountCount)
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
		r.voter.RestoreBatch(linked, claim)
	}
	return nil
}
