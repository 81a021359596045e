// Package attestation holds both sides of the exchange that proves an outcome to a terminal: the Attestor signs
// outcomes, and a gateway's Collector requests and verifies them. It does no I/O and reads no clock.
package attestation

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	// watchLifetime is how long an attestor waits for an outcome. A gateway asks again before it ends.
	watchLifetime = 8 * time.Second
	// expiryInterval is the time between two passes over all watches.
	expiryInterval = 500 * time.Millisecond
	// Each gateway can hold guaranteedWatches, and more while the total is below maxSharedWatches.
	guaranteedWatches = 1 << 10
	maxSharedWatches  = 1 << 17
	// An entry takes few bytes of a request, so the transport's rate limits bound neither the work nor the answers.
	// Each gateway can name an equal share of maxEntriesPerPeriod in each entryPeriod.
	maxEntriesPerPeriod = 80_000
	entryPeriod         = 500 * time.Millisecond
	// A payment needs at most maxAskedCount attestors, so a larger network asks each of them less often.
	maxAskedCount = 96
	// Of the named entries that have not arrived, each gateway can hold its share of maxSharedEntries,
	// at least minGuaranteedEntries, and more while the total is below maxSharedEntries.
	minGuaranteedEntries = 64
	maxSharedEntries     = 1 << 13
	// missingEntryTicks is how long a named entry can take to arrive.
	missingEntryTicks = 8
	// lateAnswerInterval bounds the signatures for requests that arrive after the outcome.
	lateAnswerInterval = 10 * time.Millisecond
)

// Config holds the dependencies of an Attestor.
type Config struct {
	Members         *membership.Configuration
	Keyring         protocol.Keyring
	Actions         *protocol.Actions
	Watcher         *finality.Watcher
	MaxMessageBytes int
	// GetHeader returns the header of the applied checkpoint.
	GetHeader func() *ledger.Header
	// GetPayer returns the payer's account after all final payments.
	GetPayer func(candidate *lane.Payment) ledger.Account
	// IsSettled reports whether the final payments have settled the request of a ranged payment.
	IsSettled func(candidate *lane.Payment) bool
	// FindPayment returns the payment of a live entry, or nil.
	FindPayment func(epoch uint64, laneIndex, height, index int) *lane.Payment
	// HoldsFinalEntries reports whether this validator provably holds every entry that was final anywhere at a time. If not, it requests that proof.
	HoldsFinalEntries func(at time.Time) bool
	// FindDecisionAge is nil, or returns at most the time since this validator has made a payment final.
	FindDecisionAge func(payment.ID) time.Duration
}

// Attestor signs the outcomes that gateways ask for.
type Attestor struct {
	config           Config
	watches, entries *peerbudget.Budget
	// settledWatches counts those beyond watches whose outcome needs at most a lookup, so that no pending payment can fill it.
	settledWatches *peerbudget.Budget
	// missingEntries counts the elements of missing.
	missingEntries *peerbudget.Budget
	// queue is in order of arrival. It holds resolved requests until nextExpiry.
	queue        []*attestorRequest
	nextExpiry   time.Time
	lateAnswerAt time.Time
	missing      []missingEntry
	// probes is in order of arrival, and probeBudget counts it.
	probes      []positionProbe
	probeBudget *peerbudget.Budget
	// due holds the unsent outcomes. dueGateways lists their gateways, and dueCounts counts them by gateway.
	due         []dueOutcome
	dueGateways []protocol.ValidatorIndex
	dueCounts   []int32
	// The following fields are scratch space.
	found   []*lane.Payment
	grouped []payment.Outcome
}

type dueOutcome struct {
	payment.Outcome
	gateway protocol.ValidatorIndex
}

// attestorRequest holds the watches of one message. All of them count against the quota until the last one ends.
type attestorRequest struct {
	attestor    *Attestor
	gateway     protocol.ValidatorIndex
	budget      *peerbudget.Budget
	expiresAt   time.Time
	watches     []finality.Watch
	activeCount int
}

// missingEntry is a named entry that this validator does not have yet.
type missingEntry struct {
	location  EntryLocation
	gateway   protocol.ValidatorIndex
	tickCount int
}

// NewAttestor returns an Attestor.
func NewAttestor(config Config) *Attestor {
	validatorCount := len(config.Members.Validators)
	return &Attestor{
		config: config, dueCounts: make([]int32, validatorCount),
		watches:        peerbudget.New(peerbudget.Limits{Reserved: guaranteedWatches, Shared: maxSharedWatches}),
		settledWatches: peerbudget.New(peerbudget.Limits{Reserved: guaranteedWatches}),
		probeBudget:    peerbudget.New(peerbudget.Limits{Reserved: maxProbesPerGateway}),
		entries:        peerbudget.New(getEntryLimits(validatorCount)),
		missingEntries: peerbudget.New(peerbudget.Limits{Reserved: max(minGuaranteedEntries, maxSharedEntries/validatorCount), Shared: maxSharedEntries}),
	}
}

// getEntryLimits lets a busy gateway exceed its share while all together name less than an attestor gets at
// maxEntriesPerPeriod payments in the network, or less than the shares of a fifth.
func getEntryLimits(validatorCount int) peerbudget.Limits {
	sharedCount := max(maxEntriesPerPeriod/5, maxEntriesPerPeriod*maxAskedCount/max(validatorCount, maxAskedCount))
	return peerbudget.Limits{Reserved: maxEntriesPerPeriod / validatorCount, Shared: sharedCount, Period: entryPeriod}
}

// HandleRequest starts to watch payments for a gateway. It takes both forms of a request.
func (a *Attestor) HandleRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	if wire.Kind(message[0]) == wire.KindEntryAttestationRequest {
		a.handleEntryRequest(now, from, message)
		return
	}
	fields, rest, err := payment.DecodePayment(message[1:])
	if err != nil || len(rest) > 0 {
		return
	}
	watched := lane.NewPayment(a.config.Members.NetworkID, &payment.Signed{Payment: fields})
	if watched.IsPositionProbe() {
		a.queueProbe(now, from, watched.ID)
		return
	}
	existing := a.config.Watcher.FindWatch(&watched, func(watch *finality.Watch) bool {
		other, isRequest := watch.Listener.(*attestorRequest)
		return isRequest && other.gateway == from && watch.Payment.ID == watched.ID
	})
	if existing != nil {
		existing.Listener.(*attestorRequest).expiresAt = now.Add(watchLifetime)
		return
	}
	a.startWatches(now, from, &watched)
}

func (a *Attestor) handleEntryRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	if len(message) > maxEntryRequestBytes || !canNameEntries(a.config.Members.CountBudgetedValidators()) {
		return
	}
	a.entries.Renew(now)
	namedCount, availableCount := 0, a.entries.GetAvailable(from)
	for reader := wire.NewReader(message[1:]); reader.CountRemaining() > 0 && namedCount < availableCount; namedCount++ {
		location := readEntryLocation(&reader)
		if reader.HasFailed() {
			break
		}
		if candidate := a.findPayment(&location); candidate != nil {
			a.found = append(a.found, candidate)
		} else if a.missingEntries.Acquire(from, 1) {
			a.missing = append(a.missing, missingEntry{location: location, gateway: from})
		}
	}
	a.entries.Charge(from, namedCount)
	a.startWatches(now, from, a.found...)
	clear(a.found)
	a.found = a.found[:0]
}

func (a *Attestor) findPayment(location *EntryLocation) *lane.Payment {
	return a.config.FindPayment(location.Epoch, location.Lane, location.Height, location.Index)
}

// isPending reports whether the outcome of candidate needs more than a lookup.
func (a *Attestor) isPending(candidate *lane.Payment) bool {
	return !a.config.IsSettled(candidate) && !a.config.GetHeader().HasExpired(candidate) &&
		(candidate.IsRanged() || candidate.Sequence >= a.config.GetPayer(candidate).NextSequence)
}

func (a *Attestor) startWatches(now time.Time, gateway protocol.ValidatorIndex, payments ...*lane.Payment) {
	budget := a.watches
	if budget.GetAvailable(gateway) == 0 {
		budget, payments = a.settledWatches, slices.DeleteFunc(payments, a.isPending)
	}
	if len(payments) == 0 || budget.GetAvailable(gateway) == 0 {
		return
	}
	created := &attestorRequest{
		attestor: a, gateway: gateway, budget: budget, expiresAt: now.Add(watchLifetime), watches: make([]finality.Watch, len(payments)), activeCount: len(payments),
	}
	a.queue = append(a.queue, created)
	budget.Charge(gateway, len(payments))
	a.config.Watcher.PrefetchStart(payments)
	for index, candidate := range payments {
		created.watches[index] = finality.Watch{Payment: candidate, Listener: created}
		a.config.Watcher.Start(&created.watches[index])
	}
}

// HandleOutcome implements finality.Listener.
func (r *attestorRequest) HandleOutcome(_ *finality.Watch, outcome payment.Outcome) {
	r.endWatch()
	if outcome.Status != payment.StatusPending {
		r.attestor.queueOutcome(r.gateway, outcome)
	}
}

func (r *attestorRequest) endWatch() {
	if r.activeCount--; r.activeCount == 0 {
		r.budget.Release(r.gateway, len(r.watches))
	}
}

func (a *Attestor) queueOutcome(gateway protocol.ValidatorIndex, outcome payment.Outcome) {
	if a.dueCounts[gateway]++; a.dueCounts[gateway] == 1 {
		a.dueGateways = append(a.dueGateways, gateway)
	}
	a.due = append(a.due, dueOutcome{Outcome: outcome, gateway: gateway})
}

// Tick sends the outcomes since the last tick, after the write-ahead log is durable (R4), and expires watches.
func (a *Attestor) Tick(now time.Time) {
	if !now.Before(a.nextExpiry) || now.Before(a.nextExpiry.Add(-expiryInterval)) { // The clock can step back.
		a.nextExpiry = now.Add(expiryInterval)
		a.expireWatches(now)
	}
	a.watchMissingEntries(now, 1)
	a.answerProbes(now)
	a.SendOutcomes()
}

// WatchArrivedEntries starts, between two ticks, to watch the named entries that have arrived since their request.
func (a *Attestor) WatchArrivedEntries(now time.Time) { a.watchMissingEntries(now, 0) }

func (a *Attestor) watchMissingEntries(now time.Time, elapsedTicks int) {
	remaining := a.missing[:0]
	for _, entry := range a.missing {
		if candidate := a.findPayment(&entry.location); candidate != nil {
			a.startWatches(now, entry.gateway, candidate)
		} else if entry.tickCount += elapsedTicks; entry.tickCount < missingEntryTicks {
			remaining = append(remaining, entry)
			continue
		}
		a.missingEntries.Release(entry.gateway, 1)
	}
	a.missing = remaining
}

func (a *Attestor) expireWatches(now time.Time) {
	a.queue = slices.DeleteFunc(a.queue, func(queued *attestorRequest) bool {
		for index := 0; queued.activeCount > 0 && now.After(queued.expiresAt); index++ {
			if watch := &queued.watches[index]; watch.IsActive() {
				a.config.Watcher.Cancel(watch)
				queued.endWatch()
			}
		}
		return queued.activeCount == 0
	})
}

// TakeLateAnswer reports whether the caller is to call SendOutcomes ahead of the next round, because a request has arrived after its outcome.
func (a *Attestor) TakeLateAnswer(now time.Time) bool {
	if len(a.due) == 0 || now.Sub(a.lateAnswerAt).Abs() < lateAnswerInterval {
		return false
	}
	a.lateAnswerAt = now
	return true
}

// SendOutcomes cuts each gateway's outcomes into messages, and signs several messages at a time.
func (a *Attestor) SendOutcomes() {
	limit := min(MaxOutcomesPerMessage, (a.config.MaxMessageBytes-maxAttestationsOverhead)/maxOutcomeSize)
	a.groupOutcomes()
	groups, recipients := make([][]payment.Outcome, 0, 64), make([]protocol.ValidatorIndex, 0, len(a.dueGateways))
	start := int32(0)
	for _, gateway := range a.dueGateways {
		for group := range slices.Chunk(a.grouped[start:a.dueCounts[gateway]], max(limit, 1)) {
			groups, recipients = append(groups, group), append(recipients, gateway)
		}
		start, a.dueCounts[gateway] = a.dueCounts[gateway], 0
	}
	for block := range slices.Chunk(groups, chooseMessagesPerRoot(a.config.Members.Parameters.FaultyCount)) {
		signed := SignMessages(a.config.Members.NetworkID, a.config.Keyring, block)
		for index := range signed {
			signed[index].AgesMillis = a.listAges(signed[index].Outcomes)
			a.config.Actions.SendAfterSync(signed[index].Encode(), recipients[:1:1]...)
			recipients = recipients[1:]
		}
	}
	if a.due, a.dueGateways = a.due[:0], a.dueGateways[:0]; cap(a.due) > maxSharedEntries { // A burst does not keep its memory.
		a.due, a.grouped = nil, nil
	}
}

// groupOutcomes sorts due into grouped, stably and in the order of dueGateways. It turns each of dueCounts into the gateway's end offset.
func (a *Attestor) groupOutcomes() {
	offset := int32(0)
	for _, gateway := range a.dueGateways {
		offset, a.dueCounts[gateway] = offset+a.dueCounts[gateway], offset
	}
	a.grouped = slices.Grow(a.grouped[:0], len(a.due))[:len(a.due)]
	for index := range a.due {
		due := &a.due[index]
		a.grouped[a.dueCounts[due.gateway]] = due.Outcome
		a.dueCounts[due.gateway]++
	}
}
