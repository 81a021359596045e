package node

// A validator whose archive is ahead of its data directory normally catches up from its peers. If they supply nothing,
// the archive can hold the only copy of those checkpoints. The validator then restores its data directory from it, and the
// peers catch up from that directory. Until then it blocks a recovery with lost votes, which would replace them (R16).

import (
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/storage"
)

const (
	// archiveRestoreDelay is the time for which the peers must have supplied no checkpoint. A running network thus
	// normally decides the history first, and an archive of a discarded one fails instead of restoring it.
	archiveRestoreDelay = heardWindow
	// archivePollCount measures that delay in steps, because a pause of the process ends any single timer.
	archivePollCount = 10
)

// getArchivedNumber implements replica.Config.GetArchivedNumber. An archive that is opening or has failed can hold any checkpoint.
func (n *node) getArchivedNumber() uint64 {
	if n.archive == nil {
		return 0
	}
	isAvailable := n.archive.CheckAvailable() == nil
	switch health := n.archive.GetHealth(); {
	case isAvailable:
		return health.LastCheckpoint
	case health.Failure != nil:
		return recovery.ArchiveFailed
	default:
		return recovery.ArchiveOpening
	}
}

// watchArchive returns a context that also ends once the data directory needs restoreFromArchive.
func (n *node) watchArchive(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if n.archive != nil && n.health.restoreFailure.Load() == nil {
		go func() {
			defer cancel()
			n.waitUntilStalledBehindArchive(ctx)
		}()
	}
	return ctx, cancel
}

func (n *node) waitUntilStalledBehindArchive(ctx context.Context) {
	var lastStoredNumber uint64
	for stalledPollCount := 0; stalledPollCount < archivePollCount; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(archiveRestoreDelay / archivePollCount):
		}
		n.readStore(func(store *storage.Store) {
			stored, archived := store.GetStoredNumber(), n.archive.GetHealth()
			stalledPollCount++
			if stored != lastStoredNumber || stored >= archived.LastCheckpoint || archived.Failure != nil || n.health.status.Load().Conflict != nil {
				lastStoredNumber, stalledPollCount = stored, 0
			}
		})
	}
}

// restoreFromArchive runs between two sessions. After a failure the validator continues, and keeps blocking a recovery.
func (n *node) restoreFromArchive(ctx context.Context, options storage.Options) {
	n.health.recordLoading()
	n.health.setUnavailable("restoring the data directory from the archive")
	startTime, number := time.Now(), n.archive.GetHealth().LastCheckpoint
	n.logger.Warn("no peer supplies the checkpoints of the archive, so the data directory is restored from it", "checkpoint", number)
	if err := n.archive.RestoreDirectory(ctx, options); err == nil {
		n.logger.Info("restored the data directory from the archive", "checkpoint", number, "duration", time.Since(startTime))
	} else if ctx.Err() == nil {
		n.health.restoreFailure.Store(&err)
		n.logger.Error("the restore from the archive has failed", "error", err)
	}
}

// diagnoseLostCheckpoints replaces the diagnosis while the archive can hold checkpoints that the network lacks. restoreFailure can be nil.
func diagnoseLostCheckpoints(status *api.Status, health archive.Health, restoreFailure *error) api.Diagnosis {
	const reference = `see "Restore from an archive" in docs/operations.md`
	isStalled := status.CheckpointAgeMillis > maxCheckpointAge.Milliseconds()
	switch {
	case health.Failure != nil && isStalled && status.Diagnosis.Fault == api.FaultNetwork:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "archive_failed", Message: fmt.Sprintf(
			"%s; this validator blocks a recovery with lost votes, because its archive can hold later checkpoints: %v; %s", status.Diagnosis.Message, health.Failure, reference)}
	case restoreFailure == nil || health.LastCheckpoint <= status.Checkpoint:
		return status.Diagnosis
	}
	remedy := "restart it with a backup of the archive"
	if errors.Is(*restoreFailure, archive.ErrUnproven) {
		remedy = "stop it and run 'voltra archive discard-unproven'"
	}
	return api.Diagnosis{Fault: api.FaultValidator, Code: "archive_failed", Message: fmt.Sprintf(
		"this validator blocks a recovery with lost votes, because its archive has checkpoint %d and the restore has failed: %v; "+
			"start a validator whose data directory or archive has that checkpoint, or else %s; %s", health.LastCheckpoint, *restoreFailure, remedy, reference)}
}
