package node

import (
	"context"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/changefile"
)

// changeRepairInterval is the time between two checks of a change file of the data directory.
const changeRepairInterval = 5 * changefile.RecheckInterval

// repairChangeFiles rewrites the damaged change files of the data directory from memory, until ctx ends.
func (n *node) repairChangeFiles(ctx context.Context) {
	repairer := &changefile.Repairer{Parent: n.options.Config.Storage.DataDirectory, History: n.Membership, Logger: n.logger}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(changeRepairInterval):
		}
		if err := repairer.RepairFiles(); err != nil {
			n.logger.Error("a change of the membership cannot be repaired on disk", "error", err)
		}
	}
}

// waitForChanges returns once the history has the configuration of header, or ctx ends. The supervisor fetches a missing change from the peers, and the archive can have it too.
func (n *node) waitForChanges(ctx context.Context, header *ledger.Header) {
	const pollInterval = 100 * time.Millisecond
	checkHistory := func() error {
		return changefile.CheckHistory(n.Membership, n.options.Config.Storage.DataDirectory, header.Number, header.ConfigurationRoot)
	}
	if err := checkHistory(); err != nil {
		n.logger.Warn("the validator votes only after a peer or its archive has supplied a change", "error", err)
	}
	for hasImported := n.archive == nil; checkHistory() != nil && ctx.Err() == nil; {
		hasImported = hasImported || n.archive.ImportChanges()
		time.Sleep(pollInterval)
	}
}
