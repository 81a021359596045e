package gateway

import (
	"errors"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/snow"
)

func (g *Gateway) listEntries(candidate *lane.Payment) []snow.Entry {
	g.entries = g.config.Voter.ListEntries(g.entries[:0], candidate)
	return g.entries
}

// findEntries returns the live entries of the coin of a payment. The next call, or one of listEntries, overwrites them.
//
// Batchers choose the coin of a ranged payment. It stays at a coin while its request has an entry there that can win.
// Otherwise it moves to the coin that a batcher would choose now, whose entries count only once one has its request.
func (g *Gateway) findEntries(tracked *trackedPayment) []snow.Entry {
	candidate := tracked.candidate
	if entries := g.listEntries(candidate); !candidate.IsRanged() || g.canSettleRequest(entries, candidate) {
		return entries
	}
	previousSequence := candidate.Sequence
	if g.chains.ChooseCoin(candidate); candidate.Sequence != previousSequence && g.canSettleRequest(g.listEntries(candidate), candidate) {
		return g.entries
	}
	return nil
}

// canSettleRequest reports whether one of the entries of a coin has the request of candidate, and can still spend that coin.
func (g *Gateway) canSettleRequest(entries []snow.Entry, candidate *lane.Payment) bool {
	hasRequest := false
	for _, entry := range entries {
		if entry.Payment.HasSameRequest(candidate) {
			hasRequest = true
		} else if entry.IsDecided {
			return false
		}
	}
	return hasRequest && candidate.Sequence >= g.config.Tracker.GetPayer(candidate).NextSequence
}

// isInHistory reports whether a payment whose watch has no result only awaits a lookup. Such a payment is never declined (R6).
func (g *Gateway) isInHistory(candidate *lane.Payment) bool {
	if candidate.IsRanged() {
		return g.config.Tracker.IsSettled(candidate) || g.config.Ledger.GetHeader().HasExpired(candidate)
	}
	return g.config.Tracker.IsSpent(candidate)
}

// checkEntry returns why no batch of the open epoch can hold a payment or the entry of a void.
func (g *Gateway) checkEntry(entry *lane.Payment) error {
	rules := g.getOpenRules()
	if entry.IsOfReserve() { // No other payment needs that lookup.
		rules.CaptureGrace = g.config.Ledger.GetCaptureGrace()
	}
	return rules.CheckEntry(entry, g.config.Ledger.GetHeader().Number+2)
}

// getOpenRules returns the rules of the open epoch that concern a single entry.
func (g *Gateway) getOpenRules() lane.Rules {
	header := g.config.Ledger.GetHeader()
	return lane.Rules{
		TimeMillis: header.TimeMillis, TimeFloorMillis: header.GetTimeFloorMillis(1), AccountCount: header.AccountCount, AllowsSecretVoids: !header.IsVersion2(),
		ReleasesNeedTime: true, // A gateway can decline more than a batch must.
	}
}

// isExpired reports whether a payment has expired for the open epoch or by the network clock.
func (g *Gateway) isExpired(now time.Time, candidate *lane.Payment) bool {
	return ledger.IsExpiredByClock(g.config.Ledger, g.config.Members.ProtocolVersion, candidate, g.config.ReadClockMillis(now)) ||
		errors.Is(g.checkEntry(candidate), lane.ErrExpired)
}

// canApply reports whether an entry of the payment in the open epoch could become final.
func (g *Gateway) canApply(candidate *lane.Payment) bool {
	chain := g.chains.GetChain(candidate)
	if candidate.IsRanged() && (chain.IsNextCoinHeld && candidate.Sequence == chain.NextSequence || g.chains.IsSettledEarlier(chain, candidate)) {
		return false
	}
	return chain.CanEnter(candidate) && g.config.Tracker.IsDepositAllowed(candidate) && g.checkEntry(candidate) == nil && g.checkAuthority(candidate) == ""
}
