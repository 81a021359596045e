package gateway

import (
	"errors"
	"slices"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// voidForwardInterval is under half of batcher.MaxQueueTime, so that two batchers hold a void when their closing epoch takes it.
	voidForwardInterval = 250 * time.Millisecond
	// voidRetryTimeouts is the age of an undecided entry, in timeouts of the router, from which its void is forwarded again.
	voidRetryTimeouts = 2
	// maxVoidGap is how many earlier coins of the payer can lack an entry while the gateway forwards a void.
	// In the payer's window and near its run, it is batcher.MaxBatchVoids.
	maxVoidGap = 16
)

// trackedVoid is a request to void a tracked payment. The outcome and the attestations are those of that payment.
type trackedVoid struct {
	*payment.Void
	entry       lane.Payment
	forwardedAt time.Time
	enteredAt   time.Time // when its live entry was first seen or last retried, or zero
	triedLanes  uint64    // bit set
	// forwardCount counts the forwards since triedLanes last grew.
	forwardCount int
	// gapLength is the number of earlier coins without an entry at the latest forward behind a gap.
	gapLength uint64
	// wasBehindGap means that an earlier coin had no entry when the void was last followed.
	wasBehindGap bool
}

// checkVoid returns why a void of candidate cannot get an entry. An expired payment needs none for its outcome.
func (g *Gateway) checkVoid(now time.Time, candidate *lane.Payment) Decline {
	payer, exists := g.config.Tracker.GetAccount(&candidate.Payer)
	switch {
	case g.isExpired(now, candidate):
		return ""
	case errors.Is(g.checkEntry(&lane.Payment{Signed: payment.Signed{Payment: candidate.GetVoidEntry()}}), lane.ErrLastEpochTooFar):
		return DeclineLastEpochTooFar
	case !exists:
		return DeclineUnknownPayer
	case candidate.Sequence > payer.NextSequence && candidate.Sequence-payer.NextSequence > payerchain.MaxSequenceGap:
		return DeclineSequenceTooFar
	}
	return ""
}

// isVoiding reports whether the gateway forwards a void instead of the payment. A void without a proof
// never stops a payment that the payer can make.
func (g *Gateway) isVoiding(now time.Time, tracked *trackedPayment) bool {
	if tracked.void == nil {
		return false
	}
	candidate := tracked.candidate
	return tracked.void.Authority != payment.AuthorityUnpayable || g.config.Tracker.IsUnpayable(candidate) || g.isExpired(now, candidate)
}

// admitVoid counts a void as blocked and follows it. Only the first attempt can decline it.
func (g *Gateway) admitVoid(now time.Time, tracked *trackedPayment, isFirstAttempt bool) {
	candidate := tracked.candidate
	if tracked.state == stateUnadmitted && g.isInHistory(candidate) {
		return
	}
	if isFirstAttempt {
		if overload := g.checkLimits(candidate, g.chains.ChooseCoin(candidate).GetPriority(candidate)); overload != OverloadNone || !g.acquireBlockedCapacity(tracked) {
			g.declinePayment(tracked, DeclineOverloaded, overload)
			return
		}
	}
	wasUnblocked := tracked.isCounted && tracked.priority != payerchain.PriorityBlocked
	tracked.becomeAdmitted()
	if tracked.route.isBehindGap = true; tracked.isReserved {
		g.releasePayment(tracked)
	}
	g.setPriority(now, tracked, payerchain.PriorityBlocked)
	if g.followVoid(now, tracked.void); wasUnblocked {
		g.limitBlocked()
	}
}

// followVoid forwards the void to one lane after another, while it has no entry or that entry stalls.
func (g *Gateway) followVoid(now time.Time, void *trackedVoid) {
	// The payer's later payments wait for the void, so it does not wait for the interval once its gap has closed.
	isUnblocked := void.wasBehindGap && void.entry.Sequence <= g.chains.GetChain(&void.entry).NextSequence
	if !isUnblocked && now.Sub(void.forwardedAt) < voidForwardInterval || g.checkEntry(&void.entry) != nil {
		return
	}
	if void.forwardedAt, void.wasBehindGap = now, false; !g.config.Tracker.IsDepositAllowed(&void.entry) { // The payer has no account.
		return
	}
	if void.Authority == payment.AuthorityUnpayable && !g.config.Tracker.IsUnpayable(lane.NewVoidTarget(void.Void)) {
		return // Its target is funded and expired, and the request waits for that refusal.
	}
	if chain := g.chains.ChooseCoin(&void.entry); void.entry.Sequence > chain.NextSequence {
		void.wasBehindGap = true
		g.followVoidGap(now, void)
		return
	}
	entries := g.listEntries(&void.entry)
	if !slices.ContainsFunc(entries, func(entry snow.Entry) bool { return entry.Payment.ID == void.entry.ID }) {
		void.enteredAt = time.Time{}
	} else if void.enteredAt.IsZero() {
		void.enteredAt = now
	}
	isRetry := !void.enteredAt.IsZero() && now.Sub(void.enteredAt) > voidRetryTimeouts*g.router.getTimeout()
	if batcher.MustWaitForEntries(g.config.Tracker, g.config.Voter, void.Void, entries, isRetry) {
		return
	}
	if isRetry {
		void.enteredAt = now
	}
	if void.triedLanes == 1<<len(g.router.lanes)-1 {
		void.triedLanes = 0
	}
	laneIndex := g.chooseLane(now, &void.entry, void.triedLanes)
	if void.forwardCount++; void.forwardCount >= g.countVoidForwards(void) {
		void.triedLanes, void.forwardCount = void.triedLanes|1<<laneIndex, 0
	}
	g.editPayer(&void.entry, func(payer *pendingPayer) { payer.voidLane, payer.voidForwardedAt = laneIndex, now })
	g.config.Actions.Send(batcher.EncodeVoidForward(void.Void), g.router.lanes[laneIndex].batcher)
}

// countVoidForwards returns how many forwards of a void one lane gets. A sequencer gets the time that it has for a payment, and
// one more forward for the pacing of its voids. Another lane would give the void a coin that the sequencer gives to a payment.
func (g *Gateway) countVoidForwards(void *trackedVoid) int {
	if g.chains.FindSequencer(&void.entry) == payerchain.NoLane {
		return 1
	}
	return 2 + int(sequencerTimeouts*g.router.getTimeout()/voidForwardInterval)
}

// followVoidGap forwards a void behind a short gap once for each length of that gap, so that one that never closes costs nothing.
// It also follows each void that can close the gap into its lane, where they can share a batch.
func (g *Gateway) followVoidGap(now time.Time, void *trackedVoid) {
	entry := &void.entry
	chain := g.chains.GetChain(entry)
	gapLength := entry.Sequence - chain.NextSequence
	if gapLength > batcher.MaxBatchVoids || gapLength > maxVoidGap && !chain.IsInWindow(entry) && !chain.IsNearRun(entry) {
		return
	}
	payer, laneIndex := g.payers[entry.Payer], g.chooseLane(now, entry, 0)
	if now.Sub(payer.voidForwardedAt) <= voidForwardInterval {
		laneIndex = payer.voidLane
	} else if gapLength == void.gapLength {
		return
	}
	if !batcher.MustWaitForEntries(g.config.Tracker, g.config.Voter, void.Void, g.listEntries(entry), false) {
		void.gapLength = gapLength
		g.config.Actions.Send(batcher.EncodeVoidForward(void.Void), g.router.lanes[laneIndex].batcher)
	}
}
