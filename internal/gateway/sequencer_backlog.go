package gateway

import (
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
)

// A successor numbers the coins that the sequencer is still numbering. With many pending payments that conflict delays them all,
// and their timeouts would change the sequencer again. See journal/bugs/kb1904-busy-payer-after-a-pause.md.
const (
	// minBacklogCount is half of the coins in which validators look for the sequencer, so that they still agree on a change below it.
	minBacklogCount = payerchain.MaxScannedCoins / 2
	// A sequencer with a backlog gets maxBacklogTimeouts further timeouts, and those in a stall. The limit covers one that censors.
	maxBacklogTimeouts = 8
	// A backlog counts only for maxBacklogDuration after a stall of the rounds. At other times the sequencer itself can be its cause.
	maxBacklogDuration = 8 * time.Second
	// A paused validator observes no stall, so an interval of over minPauseDuration between its ticks counts as one.
	minPauseDuration = time.Second
)

// hasSequencerBacklog reports whether the rounds have recently stalled, candidate has a running sequencer, and its payer's live run and
// ranged payments at this gateway number at least minBacklogCount. Only the statuses of a batcher tell whether it runs:
// the full batches of a backlog can be late, and no lane becomes silent while the others are idle.
func (g *Gateway) hasSequencerBacklog(candidate *lane.Payment) bool {
	if g.tickedAt.Sub(g.stalledAt) > maxBacklogDuration {
		return false
	}
	sequencer := g.chains.FindSequencer(candidate)
	if sequencer == payerchain.NoLane || g.tickedAt.Before(g.router.lanes[sequencer].suspectedUntil) {
		return false
	}
	chain := g.chains.GetChain(candidate)
	return chain.NextSequence-chain.FinalSequence+uint64(g.payers[candidate.Payer].rangedCount) >= minBacklogCount
}
