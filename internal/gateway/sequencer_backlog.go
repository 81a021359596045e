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

// SetQuorumAge tells the gateway within which age it has the statuses of a quorum. Above suspicionTimeout the quorum is missing.
// No lane can then make a payment final, and a successor would only make rivals of the entries that the sequencer holds.
// The statuses return one by one, so the suspicions of a further suspicionTimeout say nothing about a sequencer.
func (g *Gateway) SetQuorumAge(now time.Time, age, suspicionTimeout time.Duration) {
	if g.quorumAge = min(age, suspicionTimeout); age > suspicionTimeout {
		g.stalledAt, g.quorumMissingUntil = now, now.Add(suspicionTimeout)
	}
}

// getQuorumDelay returns the extension of a timeout that changes a sequencer, so that it expires only when a quorum has sent statuses
// after its deadline, or counts as missing. At the start of a partition it would otherwise expire before either.
func (g *Gateway) getQuorumDelay(sequencer int) time.Duration {
	if sequencer == payerchain.NoLane {
		return 0
	}
	return g.quorumAge
}

// mustKeepSequencer reports whether candidate has a sequencer, and either the quorum is missing or its payer has a backlog.
// That requires a stall shortly before referenceTime, a running sequencer, and that the payer's live run and ranged payments
// at this gateway number at least minBacklogCount. Only the statuses of a batcher tell whether it runs:
// the full batches of a backlog can be late, and no lane becomes silent while the others are idle.
func (g *Gateway) mustKeepSequencer(referenceTime time.Time, candidate *lane.Payment) bool {
	if referenceTime.Sub(g.stalledAt) >= maxBacklogDuration {
		return false
	}
	switch sequencer := g.chains.FindSequencer(candidate); {
	case sequencer == payerchain.NoLane:
		return false
	case g.tickedAt.Before(g.quorumMissingUntil):
		return true
	case g.tickedAt.Before(g.router.lanes[sequencer].suspectedUntil):
		return false
	}
	chain := g.chains.GetChain(candidate)
	return chain.NextSequence-chain.FinalSequence+uint64(g.payers[candidate.Payer].rangedCount) >= minBacklogCount
}
