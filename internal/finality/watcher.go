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
}

// Listener receives the result of a Watch, once. The status is pending only if the coin is spent
// and its spender is past retention: such a payment is never refused (R6).
type Listener interface {
	HandleOutcome(watch *Watch, outcome payment.Outcome)
}

// Watch is a request for the irrevocable outcome of one payment.
type Watch struct {
	Payment  *lane.Payment
	Listener Listener
	// position is the index in Watcher.watches plus 1, or 0 while the watch is not active.
	position       int
	coinHash       uint64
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

func (w *Watcher) getBucket(coinHash uint64) **Watch {
	return &w.buckets[coinHash&uint64(len(w.buckets)-1)]
}

func (w *Watcher) linkWatch(watch *Watch) {
	bucket := w.getBucket(watch.coinHash)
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

// FindWatch returns one of the newest maxSearchLength watches of the payment's coin that isMatch accepts, or nil.
func (w *Watcher) FindWatch(spend *lane.Payment, isMatch func(*Watch) bool) *Watch {
	coinHash, searchedCount := spend.HashCoin(), 0
	for watch := *w.getBucket(coinHash); watch != nil && searchedCount < maxSearchLength; watch = watch.next {
		if watch.coinHash == coinHash {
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
		if watch := *w.getBucket(payments[index].HashCoin()); watch != nil {
			loaded |= watch.coinHash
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
			if loaded |= spend.ExpiresAt; *w.getBucket(coinHash) != nil {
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
	if spender, isFinal := w.tracker.FindSpender(watch.Payment); isFinal {
		watch.Listener.HandleOutcome(watch, deriveOutcome(watch.Payment, spender.Payment.ID, spender.Epoch))
		return
	}
	if outcome, isProven := w.findProvenOutcome(watch.Payment); isProven {
		watch.Listener.HandleOutcome(watch, outcome)
		return
	}
	if 2*len(w.watches) >= len(w.buckets) {
		w.resizeBuckets(2 * len(w.buckets))
	}
	watch.coinHash = watch.Payment.HashCoin()
	w.linkWatch(watch)
	w.watches = append(w.watches, watch)
	watch.position = len(w.watches)
	if w.tracker.IsSpent(watch.Payment) {
		w.lookups = append(w.lookups, watch)
		w.startLookup()
	} else {
		w.refuseIfExpired(watch, w.tracker.state.GetHeader())
	}
}

// Cancel deactivates watch without a result.
func (w *Watcher) Cancel(watch *Watch) {
	if !watch.IsActive() {
		return
	}
	if watch.previous != nil {
		watch.previous.next = watch.next
	} else {
		*w.getBucket(watch.coinHash) = watch.next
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

// HandleFinal resolves the watches on the coin of a final payment. Listeners must not start or cancel other watches.
func (w *Watcher) HandleFinal(final Finalized) {
	coinHash := final.Payment.HashCoin()
	for watch := *w.getBucket(coinHash); watch != nil; {
		next := watch.next
		if watch.coinHash == coinHash && watch.Payment.HasSameCoin(final.Payment) {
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
	for position := len(w.watches) - 1; position >= 0; position-- {
		w.refuseIfExpired(w.watches[position], transition.Header)
	}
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

// refuseIfExpired applies R6: checkpoint a leaves the coin unspent, and by the time of checkpoint a-1
// no batch of a later epoch can hold the payment.
func (w *Watcher) refuseIfExpired(watch *Watch, applied *ledger.Header) {
	if lane.IsExpired(watch.Payment.ExpiresAt, applied.PreviousTimeMillis) && !w.tracker.IsSpent(watch.Payment) {
		w.resolveWatch(watch, payment.Outcome{ID: watch.Payment.ID, Status: payment.StatusRefused, Reason: payment.ReasonExpired, Epoch: applied.Number})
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
	watches := slices.Clone(w.lookups[:count])
	w.lookups, w.isLookingUp = slices.Delete(w.lookups, 0, count), true
	w.actions.StartJob(protocol.JobService, func() protocol.Completion {
		outcomes := make([]payment.Outcome, count)
		for index, watch := range watches {
			outcomes[index].ID = watch.Payment.ID
			if spender, epoch, isKnown := w.history.FindSpend(watch.Payment.GetCoin()); isKnown {
				outcomes[index] = deriveOutcome(watch.Payment, spender, epoch)
			}
		}
		return func(time.Time) {
			for index, watch := range watches {
				if watch.IsActive() {
					w.resolveWatch(watch, outcomes[index])
				}
			}
			w.isLookingUp = false
			w.startLookup()
		}
	})
}
