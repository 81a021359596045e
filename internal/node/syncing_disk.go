package node

import (
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
)

// syncingDisk carries replica.Status.IsKnownCurrent across one state sync, which keeps the disk and loses no vote (R13).
type syncingDisk struct {
	isKnownCurrent bool
	// seriesNumber identifies the series of configurations for which isKnownCurrent holds.
	seriesNumber uint64
}

// recordStatus receives the last status before a state sync.
func (d *syncingDisk) recordStatus(status replica.Status, history *membership.History) {
	*d = syncingDisk{isKnownCurrent: status.IsKnownCurrent, seriesNumber: history.GetSeriesStart(history.GetLatest().Number)}
}

// recordOpen returns replica.Config.IsKnownCurrent for this Open. It is false for any later one.
func (d *syncingDisk) recordOpen(recovery *storage.Recovery, history *membership.History) bool {
	isKnownCurrent := d.isKnownCurrent && !recovery.IsStale && d.seriesNumber == history.GetSeriesStart(history.GetLatest().Number)
	*d = syncingDisk{}
	return isKnownCurrent
}
