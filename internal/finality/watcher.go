package finality

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	// maxLookupsPerJob keeps one history job short.
	maxLookupsPerJob = 256
	minBucketCount   = 64
	// maxSearchLength keeps FindWatch fast for a coin that a faulty gateway has given many watches.
	maxSearchLength = 32
)

// History finds the spenders of coins that applied checkpoints have spent. It is called inside jobs.
type History interface {
	FindSpend(coin payment.Coin) (id payment.ID, epoch uint64, isKnown bool)
	// FindSettlement returns the applied payment or void of a request. If there is none, isKnown reports
	// whether the history has every checkpoint up to lastNumber that can have applied one.
	FindSettlement(key payment.RequestKey, lastNumber uint64) (settlement ledger.Settlement, isKnown bool)
}

// Listener receives the result of a Watch, once. The status is pending only if the outcome
// depends on a checkpoint that is past retention: such a payment is never refused (R6).
type Listener interface {
	HandleOutcome(watch *Watch, outcome payment.Outcome)
}

// Watch is a request for the irrevocable outcome of one payment.
type Watch struct {
	Payment  *lane.Payment
	Listener Listener
	// Settlement is set before a ranged payment gets the status final or duplicate.
	Settlement ledger.Settlement
	// position is the index in Watcher.watches plus 1, or 0 while the watch is not active.
	position       int
	keyHash        uint64 // the result of hashWatched
	awaitsLookup   bool
	previous, next *Watch // in the same bucket, newest first
}

// IsActive reports whether the watch is started and has neither a result nor been cancelled.
func (w *Watch) IsActive() bool { return w.position != 0 }

// Watcher resolves watches from final payments, applied checkpoints and the history (R6).
type Watcher struct {
	tracker *Tracker
	history History
	actions *protocol.Actions

	watches []*Watch
	// buckets is a hash table by coin, at most half full. Unlike a map, it can be prefetched.
	buckets     []*Watch
	lookups     []*Watch
	isLookingUp bool
	proven      provenSpends
}

// NewWatcher returns a Watcher. The caller passes every result of tracker to HandleFinal.
func NewWatcher(tracker *Tracker, history History, actions *protocol.Actions) *Watcher {
	return &Watcher{tracker: tracker, history: history, actions: actions, buckets: make([]*Watch, minBucketCount)}
}

func (w *Watcher) getBucket(keyHash uint64) **Watch {
	return &w.buckets[keyHash&uint64(len(w.buckets)-1)]
}

func (w *Watcher) linkWatch(watch *Watch) {
	bucket := w.getBucket(watch.keyHash)
	if watch.previous, watch.next = nil, *bucket; watch.next != nil {
		watch.next.previous = watch
	}
	*bucket = watch
}

// resizeBuckets keeps the order of each coin's watches, so that no behavior depends on the hash.
func (w *Watcher) resizeBuckets(count int) {
	old := w.buckets
	w.buckets = make([]*Watch, count)
	for _, watch := range old {
		for watch != nil && watch.next != nil {
			watch = watch.next
		}
		for watch != nil {
			newer := watch.previous
			w.linkWatch(watch)
			watch = newer
		}
	}
}

// FindWatch returns one of the newest maxSearchLength watches of the payment's coin, or of a ranged payment's request,
// that isMatch accepts, or nil.
func (w *Watcher) FindWatch(spend *lane.Payment, isMatch func(*Watch) bool) *Watch {
	keyHash, searchedCount := hashWatched(spend), 0
	for watch := *w.getBucket(keyHash); watch != nil && searchedCount < maxSearchLength; watch = watch.next {
		if watch.keyHash == keyHash {
			if searchedCount++; isMatch(watch) {
				return watch
			}
		}
	}
	return nil
}

// PrefetchFinal loads into the cache what HandleFinal reads first for the payments, so that the misses overlap.
func (w *Watcher) PrefetchFinal(payments []lane.Payment) {
	var loaded uint64
	for index := range payments {
		if watch := *w.getBucket(hashWatched(&payments[index])); watch != nil {
			loaded |= watch.keyHash
		}
	}
	runtime.KeepAlive(loaded)
}

// PrefetchStart does the same for Start.
func (w *Watcher) PrefetchStart(payments []*lane.Payment) {
	var loaded uint64
	for block := range lane.PrefetchBlocks(payments) {
		for _, spend := range block {
			coinHash := spend.HashCoin()
			if loaded |= spend.ExpiresAt; *w.getBucket(hashWatched(spend)) != nil {
				loaded++
			}
			for _, live := range w.tracker.epochs {
				live.spendIndex.Prefetch(coinHash)
			}
		}
		for _, spend := range block {
			w.tracker.prefetchPayer(spend)
		}
	}
	runtime.KeepAlive(loaded)
}

// Start activates watch. If the outcome is at hand, the listener gets it before Start returns.
func (w *Watcher) Start(watch *Watch) {
	if w.resolveFromMemory(watch) {
		return
	}
	if 2*len(w.watches) >= len(w.buckets) {
		w.resizeBuckets(2 * len(w.buckets))
	}
	watch.keyHash, watch.awaitsLookup = hashWatched(watch.Payment), false
	w.linkWatch(watch)
	w.watches = append(w.watches, watch)
	watch.position = len(w.watches)
	switch {
	case watch.Payment.IsRanged():
		w.checkAppliedRequest(watch, w.tracker.state.GetHeader())
	case w.tracker.IsSpent(watch.Payment):
		w.queueLookup(watch)
	default:
		w.refuseIfExpired(watch, w.tracker.state.GetHeader())
	}
	w.startLookup()
}

// resolveFromMemory resolves an inactive watch by a payment that is final in a live epoch or proven by a receipt.
func (w *Watcher) resolveFromMemory(watch *Watch) (isResolved bool) {
	if watch.Payment.IsRanged() {
		settler, isFinal := w.tracker.findLiveSettler(&watch.Payment.Payer, watch.Payment.GetRequestKey())
		if !isFinal {
			settler, isFinal = w.proven.byRequest[newPayerRequest(watch.Payment)]
		}
		if isFinal {
			w.resolveBySettler(watch, settler)
		}
		return isFinal
	}
	if spender, isFinal := w.tracker.FindSpender(watch.Payment); isFinal {
		watch.Listener.HandleOutcome(watch, deriveOutcome(watch.Payment, spender.Payment.ID, spender.Epoch))
		return true
	}
	outcome, isProven := w.findProvenOutcome(watch.Payment)
	if isProven {
		watch.Listener.HandleOutcome(watch, outcome)
	}
	return isProven
}

// Cancel deactivates watch without a result.
func (w *Watcher) Cancel(watch *Watch) {
	if !watch.IsActive() {
		return
	}
	if watch.previous != nil {
		watch.previous.next = watch.next
	} else {
		*w.getBucket(watch.keyHash) = watch.next
	}
	if watch.next != nil {
		watch.next.previous = watch.previous
	}
	last := w.watches[len(w.watches)-1]
	w.watches[watch.position-1], last.position = last, watch.position
	w.watches[len(w.watches)-1] = nil
	w.watches = w.watches[:len(w.watches)-1]
	watch.position, watch.previous, watch.next = 0, nil, nil
}

func (w *Watcher) resolveWatch(watch *Watch, outcome payment.Outcome) {
	w.Cancel(watch)
	watch.Listener.HandleOutcome(watch, outcome)
}

// deriveOutcome applies R6: a conflict needs the ID of a final rival.
func deriveOutcome(watched *lane.Payment, spender payment.ID, epoch uint64) payment.Outcome {
	if watched.ID == spender {
		return payment.Outcome{ID: watched.ID, Status: payment.StatusFinal, Epoch: epoch}
	}
	return payment.Outcome{ID: watched.ID, Status: payment.StatusRefused, Reason: payment.ReasonConflict, Epoch: epoch}
}

// HandleFinal resolves the watches on the coin and the requests of a final payment. Listeners must not start or cancel other watches.
func (w *Watcher) HandleFinal(final Finalized) {
	if final.Payment.IsRanged() {
		w.handleFinalRanged(final)
	}
	coinHash := final.Payment.HashCoin()
	for watch := *w.getBucket(coinHash); watch != nil; {
		next := watch.next
		if watch.keyHash == coinHash && !watch.Payment.IsRanged() && watch.Payment.HasSameCoin(final.Payment) {
			w.resolveWatch(watch, deriveOutcome(watch.Payment, final.Payment.ID, final.Epoch))
		}
		watch = next
	}
}

// HandleCheckpoint resolves the watches that a committed checkpoint settles.
func (w *Watcher) HandleCheckpoint(transition *ledger.Transition) {
	if len(w.buckets) > max(minBucketCount, 16*len(w.watches)) {
		w.resizeBuckets(len(w.buckets) / 2)
	}
	for _, position := range w.findWatchedPositions(transition.Applied) {
		w.HandleFinal(Finalized{Payment: transition.Applied[position], Epoch: transition.Header.Number})
	}
	w.handleAppliedRequests(transition)
	for position := len(w.watches) - 1; position >= 0; position-- {
		if watch := w.watches[position]; watch.Payment.IsRanged() {
			w.checkAppliedRequest(watch, transition.Header)
		} else {
			w.refuseIfExpired(watch, transition.Header)
		}
	}
	w.startLookup()
}

// findWatchedPositions returns the ascending positions of the applied payments whose coin has a watch.
// The rounds have settled nearly all applied payments before, so it starts from the watches.
func (w *Watcher) findWatchedPositions(applied []*lane.Payment) (positions []int) {
	watched := make([]*lane.Payment, len(w.watches))
	for index, watch := range w.watches {
		watched[index] = watch.Payment
	}
	compareCoins := func(first, second *lane.Payment) int {
		return cmp.Or(cmp.Compare(w.tracker.resolvePayer(first).index, w.tracker.resolvePayer(second).index), cmp.Compare(first.Sequence, second.Sequence))
	}
	for spend := range w.tracker.iterateSpent(watched) {
		if position, isFound := slices.BinarySearchFunc(applied, spend, compareCoins); isFound {
			positions = append(positions, position)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// refuseIfExpired applies R6: checkpoint a leaves the coin unspent, and by the time floor of checkpoint a-1
// no batch of a later epoch can hold the payment.
func (w *Watcher) refuseIfExpired(watch *Watch, applied *ledger.Header) {
	if applied.HasExpired(watch.Payment) && !w.tracker.IsSpent(watch.Payment) {
		w.resolveWatch(watch, newExpiredOutcome(watch.Payment, applied.Number))
	}
}

func newExpiredOutcome(watched *lane.Payment, epoch uint64) payment.Outcome {
	return payment.Outcome{ID: watched.ID, Status: payment.StatusRefused, Reason: payment.ReasonExpired, Epoch: epoch}
}

func (w *Watcher) queueLookup(watch *Watch) {
	if !watch.awaitsLookup {
		watch.awaitsLookup, w.lookups = true, append(w.lookups, watch)
	}
}

func (w *Watcher) startLookup() {
	if w.isLookingUp {
		return
	}
	w.lookups = slices.DeleteFunc(w.lookups, func(watch *Watch) bool { return !watch.IsActive() })
	count := min(len(w.lookups), maxLookupsPerJob)
	if count == 0 {
		return
	}
	watches, appliedNumber := slices.Clone(w.lookups[:count]), w.tracker.state.GetHeader().Number
	w.lookups, w.isLookingUp = slices.Delete(w.lookups, 0, count), true
	states := make([]ledger.RequestState, count)
	for index, watch := range watches {
		states[index] = w.getAppliedState(watch.Payment)
	}
	w.actions.StartJob(protocol.JobService, func() protocol.Completion {
		outcomes, settlements := make([]payment.Outcome, count), make([]ledger.Settlement, count)
		for index, watch := range watches {
			outcomes[index].ID = watch.Payment.ID
			if watch.Payment.IsRanged() {
				outcomes[index], settlements[index] = w.lookUpRequest(watch.Payment, states[index], appliedNumber)
			} else if spender, epoch, isKnown := w.history.FindSpend(watch.Payment.GetCoin()); isKnown {
				outcomes[index] = deriveOutcome(watch.Payment, spender, epoch)
			}
		}
		return func(time.Time) {
			for index, watch := range watches {
				if watch.IsActive() {
					watch.Settlement = settlements[index]
					w.resolveWatch(watch, outcomes[index])
				}
			}
			w.isLookingUp = false
			w.startLookup()
		}
	})
}
