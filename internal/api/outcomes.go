package api

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

const (
	// A final payment stays in the table for at least finalRetention checkpoints, by when the
	// store holds it, unless maxRecentFinals later ones arrive first.
	finalRetention  = 3
	maxRecentFinals = 400_000
	// The store holds no refusals. One that has left the table is found again by a submission.
	maxRecentRefusals = 50_000
	// finalBlockLength bounds the time for which recordFinals holds the mutex.
	finalBlockLength = 64
)

// recentMap holds at least the last capacity keys that were set, and at most twice as many.
// It stores entries in order of arrival, so that a new key costs one random memory access, in a small index.
type recentMap[V any] struct {
	capacity          int
	seed              maphash.Seed
	current, previous recentHalf[V]
}

type recentHalf[V any] struct {
	index   hashindex.Index
	entries []recentEntry[V]
}

type recentEntry[V any] struct {
	id    payment.ID
	value V
}

func newRecentMap[V any](capacity int) recentMap[V] {
	return recentMap[V]{capacity: capacity, seed: maphash.MakeSeed()}
}

func (h *recentHalf[V]) findPosition(hash uint64, id *payment.ID) (int, bool) {
	return h.index.Find(hash, func(position int) bool { return h.entries[position].id == *id })
}

func (m *recentMap[V]) getValue(id payment.ID) (value V, isKnown bool) {
	hash := maphash.Bytes(m.seed, id[:])
	for _, half := range [2]*recentHalf[V]{&m.current, &m.previous} {
		if position, isFound := half.findPosition(hash, &id); isFound {
			return half.entries[position].value, true
		}
	}
	return value, false
}

// prefetchKey loads into the cache what setValue reads first for id.
func (m *recentMap[V]) prefetchKey(id *payment.ID) {
	m.current.index.PrefetchSlots(maphash.Bytes(m.seed, id[:]))
}

func (m *recentMap[V]) setValue(id payment.ID, value V) {
	if len(m.current.entries) >= m.capacity {
		m.dropOlderHalf()
	}
	half, hash := &m.current, maphash.Bytes(m.seed, id[:])
	if position, isFound := half.findPosition(hash, &id); isFound {
		half.entries[position].value = value
		return
	}
	half.index.Insert(hash, len(half.entries))
	half.entries = append(half.entries, recentEntry[V]{id: id, value: value})
}

func (m *recentMap[V]) dropOlderHalf() {
	m.previous.index.Reset()
	m.previous.entries = m.previous.entries[:0]
	m.current, m.previous = m.previous, m.current
}

// outcomeTable holds recent irrevocable outcomes and the lookups that wait for one.
type outcomeTable struct {
	startedAt time.Time

	mutex  sync.Mutex
	finals recentMap[recentFinal]
	// refusals also holds duplicates, and with StatusPending the payments whose outcome is past retention.
	refusals recentMap[knownOutcome]
	waiters  map[payment.ID]*outcomeWaiters
	// delayed holds the time since startedAt from which others can have made a payment final that the rounds cannot here.
	delayed recentMap[time.Duration]
}

type recentFinal struct {
	epoch uint64
	// finalTime is the time since outcomeTable.startedAt at which the rounds made the payment final here or at others, or 0 if they did not.
	finalTime time.Duration
	// decisionTime is the time of the decision here, or 0. Unlike the estimate finalTime, it is never early.
	decisionTime time.Duration
}

// knownOutcome is an outcome with the ID of the first payment, if it is a duplicate.
type knownOutcome struct {
	payment.Outcome
	firstID *payment.ID
}

func (o knownOutcome) buildResponse() payment.Response {
	response := newResponse(o.Outcome)
	response.FirstPaymentID = o.firstID
	return response
}

func extractOutcome(reply *gateway.Reply) knownOutcome {
	if reply.Outcome.Status == payment.StatusDuplicate {
		return knownOutcome{Outcome: reply.Outcome, firstID: new(reply.Settlement.ID)}
	}
	return knownOutcome{Outcome: reply.Outcome}
}

// outcomeWaiters is shared by all lookups of one payment. outcome is valid once resolved is closed.
type outcomeWaiters struct {
	count    int
	resolved chan struct{}
	outcome  knownOutcome
}

func newOutcomeTable() *outcomeTable {
	return &outcomeTable{
		startedAt: time.Now(),
		finals:    newRecentMap[recentFinal](maxRecentFinals),
		refusals:  newRecentMap[knownOutcome](maxRecentRefusals),
		delayed:   newRecentMap[time.Duration](maxRecentFinals),
		waiters:   map[payment.ID]*outcomeWaiters{},
	}
}

// recordOutcome stores an outcome and, if it is irrevocable, wakes its waiters.
func (t *outcomeTable) recordOutcome(outcome knownOutcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch outcome.Status {
	case payment.StatusFinal:
		final, _ := t.finals.getValue(outcome.ID)
		final.epoch = outcome.Epoch
		t.finals.setValue(outcome.ID, final)
	case payment.StatusRefused, payment.StatusDuplicate:
		t.refusals.setValue(outcome.ID, outcome)
	default:
		if _, isKnown := t.refusals.getValue(outcome.ID); !isKnown { // R6: a refusal is never replaced.
			t.refusals.setValue(outcome.ID, outcome)
		}
		return
	}
	t.wakeWaiters(outcome)
}

// recordFinals is recordOutcome for a block of final payments, whose cache misses overlap.
func (t *outcomeTable) recordFinals(block []finality.Finalized) {
	finalTime := time.Since(t.startedAt)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, final := range block {
		t.finals.prefetchKey(&final.Payment.ID)
	}
	for _, final := range block {
		t.finals.setValue(final.Payment.ID, recentFinal{epoch: final.Epoch, finalTime: cmp.Or(finalTime-final.Age, -1), decisionTime: finalTime})
		t.wakeWaiters(knownOutcome{Outcome: newFinalOutcome(final.Payment.ID, final.Epoch)})
	}
}

// wakeApplied wakes the waiters of applied payments, and reports whether any other waiter remains.
func (t *outcomeTable) wakeApplied(block []*lane.Payment, epoch uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, applied := range block {
		t.wakeWaiters(knownOutcome{Outcome: newFinalOutcome(applied.ID, epoch)})
	}
	return len(t.waiters) > 0
}

func (t *outcomeTable) wakeWaiters(outcome knownOutcome) {
	if waiters := t.waiters[outcome.ID]; waiters != nil {
		waiters.outcome = outcome
		close(waiters.resolved)
		delete(t.waiters, outcome.ID)
	}
}

// dropOldFinals is called once per applied checkpoint.
func (t *outcomeTable) dropOldFinals(checkpoint uint64) {
	if checkpoint%finalRetention == 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.finals.dropOlderHalf()
		t.delayed.dropOlderHalf()
	}
}

func (t *outcomeTable) findOutcome(id payment.ID) (knownOutcome, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if final, isFinal := t.finals.getValue(id); isFinal {
		return knownOutcome{Outcome: newFinalOutcome(id, final.epoch)}, true
	}
	return t.refusals.getValue(id)
}

// findAge returns the time since the rounds made a recent payment final.
func (t *outcomeTable) findAge(id payment.ID) (age time.Duration, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	final, _ := t.finals.getValue(id)
	return time.Since(t.startedAt) - final.finalTime, final.finalTime != 0
}

// findFinalTime returns the time of findAge, or zero. A request keeps it, because the table can drop it during a wait for attestors.
func (t *outcomeTable) findFinalTime(id payment.ID) time.Time {
	if age, isKnown := t.findAge(id); isKnown {
		return time.Now().Add(-age)
	}
	return time.Time{}
}

// PublishDelayed takes the payments that others can make final now, and this validator only after a checkpoint.
func (s *Server) PublishDelayed(ids []payment.ID) {
	for block := range slices.Chunk(ids, finalBlockLength) {
		s.outcomes.mutex.Lock()
		for _, id := range block {
			if _, isKnown := s.outcomes.delayed.getValue(id); !isKnown {
				s.outcomes.delayed.setValue(id, time.Since(s.outcomes.startedAt))
			}
		}
		s.outcomes.mutex.Unlock()
	}
}

// findDelayedAge returns the time since PublishDelayed got a payment, or 0.
func (t *outcomeTable) findDelayedAge(id payment.ID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delayedTime, isKnown := t.delayed.getValue(id); isKnown {
		return time.Since(t.startedAt) - delayedTime
	}
	return 0
}

// FindDecisionAge returns the time since the rounds made a recent payment final at this validator, or 0.
func (s *Server) FindDecisionAge(id payment.ID) time.Duration {
	s.outcomes.mutex.Lock()
	defer s.outcomes.mutex.Unlock()
	if final, _ := s.outcomes.finals.getValue(id); final.decisionTime != 0 {
		return time.Since(s.outcomes.startedAt) - final.decisionTime
	}
	return 0
}

// addWaiter subscribes to outcomes that are recorded later. The caller must call removeWaiter.
func (t *outcomeTable) addWaiter(id payment.ID) *outcomeWaiters {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiters := t.waiters[id]
	if waiters == nil {
		waiters = &outcomeWaiters{resolved: make(chan struct{})}
		t.waiters[id] = waiters
	}
	waiters.count++
	return waiters
}

func (t *outcomeTable) removeWaiter(id payment.ID, waiters *outcomeWaiters) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if waiters.count--; waiters.count == 0 && t.waiters[id] == waiters {
		delete(t.waiters, id)
	}
}

func newFinalOutcome(id payment.ID, epoch uint64) payment.Outcome {
	return payment.Outcome{ID: id, Status: payment.StatusFinal, Epoch: epoch}
}
