package checkpoint

import (
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// With stalled rounds a validator reports the next epoch while it executes a checkpoint, or right afterwards.
// The next leader can still be executing it too, and a dropped report would cost a retry interval.

// SendNextReport signs the report of the frozen epoch after this one, and sends it to the first leader that the
// certified proposal schedules (R28). The next Coordinator signs another report for any further leader.
func (c *Coordinator) SendNextReport(certified *Proposal, report Report) {
	config := &c.config
	signed := SignReport(config.Members, config.Keyring, config.Self, c.epoch+1, report)
	c.sendReportMessage(ReportMessage{Epoch: c.epoch + 1, Report: signed}, computeSchedule(config.Members, config.Previous, certified).Leaders[0])
}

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
