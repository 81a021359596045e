package gateway

import (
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
)

// hasSequencerBacklog reports whether candidate has a running sequencer, and its payer's live run and ranged payments at this
// gateway number at least minBacklogCount. A silent lane runs while its batcher sends statuses, because the full batches of a backlog can be late.
func (g *Gateway) hasSequencerBacklog(candidate *lane.Payment) bool {
	sequencer := g.chains.FindSequencer(candidate)
	if sequencer == payerchain.NoLane || g.router.isSilent(sequencer) && g.tickedAt.Before(g.router.lanes[sequencer].suspectedUntil) {
		return false
	}
	chain := g.chains.GetChain(candidate)
	return chain.NextSequence-chain.FinalSequence+uint64(g.payers[candidate.Payer].rangedCount) >= minBacklogCount
}
