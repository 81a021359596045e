package checkpoint

import (
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// With stalled rounds a validator reports as soon as it has applied a checkpoint, which the next leader can still be executing.
// A dropped report would cost a retry interval.

// holdEarlyReport keeps one report of the next epoch for each peer. Together they are at most as large as a proposal.
func (c *Coordinator) holdEarlyReport(from protocol.ValidatorIndex, message []byte) {
	members := c.config.Members
	if int(from) < len(members.Validators) && len(message) <= getMaxProposalSize(members)/len(members.Validators) {
		c.earlyReports[from] = message
	}
}

// HandleEarlyReports processes the reports of this epoch that previous has received. It follows EnableVoting.
func (c *Coordinator) HandleEarlyReports(now time.Time, previous *Coordinator) {
	for _, from := range slices.Sorted(maps.Keys(previous.earlyReports)) {
		c.HandleMessage(now, from, previous.earlyReports[from])
	}
}
