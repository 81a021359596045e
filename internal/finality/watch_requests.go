package finality

import (
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// The outcome of a ranged payment follows from the settlement of its request, whatever coin it was offered (R17).

// hashWatched returns the hash under which the watches of a payment are stored.
func hashWatched(spend *lane.Payment) uint64 {
	if spend.IsRanged() {
		return lane.HashRequest(&spend.RequestID)
	}
	return spend.HashCoin()
}

// deriveRequestOutcome applies R6 to a ranged payment or its void entry, whose request is settled.
func deriveRequestOutcome(watched *lane.Payment, settlement ledger.Settlement) payment.Outcome {
	outcome := payment.Outcome{ID: watched.ID, Status: payment.StatusRefused, Epoch: settlement.Epoch}
	switch {
	case watched.ID == settlement.ID:
		outcome.Status = payment.StatusFinal
	case settlement.State == ledger.RequestCancelled:
		outcome.Reason = payment.ReasonCancelled
	case watched.IsVoid():
		outcome.Reason = payment.ReasonConflict
	default:
		outcome.Status = payment.StatusDuplicate
	}
	return outcome
}

func (w *Watcher) resolveBySettler(watch *Watch, settler Finalized) {
	watch.Settlement = ledger.NewSettlement(settler.Payment, settler.Epoch)
	if !settler.Payment.HasSameRequest(watch.Payment) { // The settler has replaced the request.
		watch.Settlement.State = ledger.RequestCancelled
	}
	w.resolveWatch(watch, deriveRequestOutcome(watch.Payment, watch.Settlement))
}

// resolveRequestWatches resolves the watches on a request that settler has paid or cancelled.
func (w *Watcher) resolveRequestWatches(key payment.RequestKey, settler Finalized) {
	requestHash := lane.HashRequest(&key.ID)
	for watch := *w.getBucket(requestHash); watch != nil; {
		next := watch.next
		if watch.keyHash == requestHash && watch.Payment.GetRequestKey() == key && watch.Payment.Payer == settler.Payment.Payer {
			w.resolveBySettler(watch, settler)
		}
		watch = next
	}
}

func (w *Watcher) handleFinalRanged(final Finalized) {
	w.resolveRequestWatches(final.Payment.GetRequestKey(), final)
	for replaced := range final.Payment.Replaced.IterateKeys() {
		if settler, isFinal := w.tracker.findLiveSettler(&final.Payment.Payer, replaced); isFinal { // It can have been paid before.
			w.resolveRequestWatches(replaced, settler)
		}
	}
}

func (w *Watcher) getAppliedState(spend *lane.Payment) ledger.RequestState {
	return w.tracker.state.GetRequestState(w.tracker.resolvePayer(spend).index, spend.GetRequestKey())
}

// handleAppliedRequests resolves the watches on the requests of the payments that a checkpoint has applied.
func (w *Watcher) handleAppliedRequests(transition *ledger.Transition) {
	isSettled := func(watch *Watch) bool {
		return watch.Payment.IsRanged() && w.getAppliedState(watch.Payment) != ledger.RequestUnsettled
	}
	if !slices.ContainsFunc(w.watches, isSettled) { // The rounds have usually resolved them all.
		return
	}
	for block := range lane.PrefetchBlocks(transition.Applied) {
		for _, applied := range block {
			if applied.IsRanged() {
				w.resolveRequestWatches(applied.GetRequestKey(), Finalized{Payment: applied, Epoch: transition.Header.Number})
			}
		}
	}
}

// checkAppliedRequest resolves the watch of a ranged payment if the applied snapshot shows a refusal. It queues a lookup if only the history can tell.
func (w *Watcher) checkAppliedRequest(watch *Watch, applied *ledger.Header) {
	switch state := w.getAppliedState(watch.Payment); {
	case state == ledger.RequestCancelled && !watch.Payment.IsVoid():
		w.resolveWatch(watch, deriveRequestOutcome(watch.Payment, ledger.Settlement{State: state, Epoch: applied.Number}))
	case !applied.RetainsRequest(watch.Payment) && w.isProvenUnpaid(watch.Payment):
		w.resolveWatch(watch, newExpiredOutcome(watch.Payment, watch.Payment.LastEpoch))
	case state != ledger.RequestUnsettled || !applied.RetainsRequest(watch.Payment):
		w.queueLookup(watch)
	case applied.HasExpired(watch.Payment):
		w.resolveWatch(watch, newExpiredOutcome(watch.Payment, applied.Number))
	}
}

// lookUpRequest runs inside a job. state is that of the request in snapshot appliedNumber.
// The status is pending if the history lacks a checkpoint that can have settled the request.
func (w *Watcher) lookUpRequest(watched *lane.Payment, state ledger.RequestState, appliedNumber uint64) (payment.Outcome, ledger.Settlement) {
	settlement, isKnown := w.history.FindSettlement(watched.GetRequestKey(), min(watched.LastEpoch, appliedNumber))
	switch {
	case isKnown && settlement.State != ledger.RequestUnsettled:
	case !isKnown || state == ledger.RequestPaid:
		return payment.Outcome{ID: watched.ID}, ledger.Settlement{}
	case state == ledger.RequestCancelled: // The history has no row for a replaced request.
		settlement = ledger.Settlement{State: state, Epoch: appliedNumber}
	default:
		return newExpiredOutcome(watched, watched.LastEpoch), settlement
	}
	return deriveRequestOutcome(watched, settlement), settlement
}
