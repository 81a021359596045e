package snow

import (
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// The inbox is counted when it reaches either limit, which is above one tick's statuses of a full sample.
const (
	maxInboxBytes       = 192 << 10
	maxInboxStatusCount = 512 // times 2*lane.MaxLaneCount sections, it fits memberState.groupIndex
)

// inbox holds the statuses that no tally includes yet, in order of arrival.
//
// A status touches every open batch, and other work evicts those from the cache before the next one arrives.
// So the statuses wait until a tally is read, and are then counted together; see journal/status-counting.md.
type inbox struct {
	statuses []queuedStatus
	sections []byte
	// missingCount and decisionMissingCount are lower bounds on the number of further statuses before
	// IsStepReady and IsDecisionReady can be true.
	missingCount, decisionMissingCount int
}

// resetBounds follows whatever changes a tally or the set of rising batches, apart from a status.
func (i *inbox) resetBounds() { i.missingCount, i.decisionMissingCount = 0, 0 }

type queuedStatus struct {
	applied uint64
	end     int // in inbox.sections
	from    protocol.ValidatorIndex
	salt    Salt
}

// CountStatus makes the answers in a status message part of every later tally, and returns its header.
// It does not retain message. A malformed tail counts as no answer.
func (v *Voter) CountStatus(from protocol.ValidatorIndex, message []byte) (StatusHeader, bool) {
	reader := wire.NewReader(message[1:])
	header := readStatusHeader(&reader)
	if reader.HasFailed() {
		return StatusHeader{}, false
	}
	if inbox := &v.inbox; reader.CountRemaining() > 0 {
		inbox.sections = append(inbox.sections, reader.ReadRemaining()...)
		inbox.statuses = append(inbox.statuses, queuedStatus{applied: header.Applied, end: len(inbox.sections), from: from, salt: header.Salt})
		inbox.missingCount, inbox.decisionMissingCount = inbox.missingCount-1, inbox.decisionMissingCount-1
		if len(inbox.sections) >= maxInboxBytes || len(inbox.statuses) == maxInboxStatusCount {
			v.countInbox()
		}
	}
	return header, true
}

// countInbox precedes every read of a tally or a memberState.
func (v *Voter) countInbox() {
	if len(v.inbox.statuses) == 0 {
		return
	}
	start := 0
	for _, status := range v.inbox.statuses {
		v.groupSections(status, wire.NewReader(v.inbox.sections[start:status.end]))
		start = status.end
	}
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			v.countGroups(&epoch.lanes[index], epoch.lanes[index].firstOpen)
		}
	}
	v.inbox.statuses, v.inbox.sections = v.inbox.statuses[:0], v.inbox.sections[:0]
}
