package simulator

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// observedOutcome is an irrevocable outcome that an honest validator released, or that a terminal verified.
type observedOutcome struct {
	payment *lane.Payment
	epoch   uint32
	source  protocol.ValidatorIndex
	status  payment.Status
	// hasCoin means that the outcome is final, and payment.Sequence is the spent one.
	hasCoin bool
}

type observedTransition struct {
	transition *ledger.Transition
	source     protocol.ValidatorIndex
}

// observer collects what one shard saw in a step, for the checker.
type observer struct {
	outcomes    []observedOutcome
	transitions []observedTransition
	// recent is a direct-mapped filter: all validators of a shard finalize the same shared payments.
	recent []observedOutcome
}

// observeOutcome takes the outcome of a payment as its payer signed it.
func (s *shard) observeOutcome(source protocol.ValidatorIndex, observed *lane.Payment, status payment.Status, epoch uint64) {
	if status != payment.StatusPending {
		s.queueOutcome(source, observedOutcome{payment: observed, epoch: uint32(epoch), status: status, hasCoin: status == payment.StatusFinal && !observed.IsRanged()})
	}
}

func (s *shard) observeFinalEntry(source protocol.ValidatorIndex, entry *lane.Payment, epoch uint64) {
	s.queueOutcome(source, observedOutcome{payment: entry, epoch: uint32(epoch), status: payment.StatusFinal, hasCoin: true})
}

func (s *shard) queueOutcome(source protocol.ValidatorIndex, outcome observedOutcome) {
	observed := outcome.payment
	slot := &s.observer.recent[int(binary.LittleEndian.Uint16(observed.ID[:]))&(len(s.observer.recent)-1)]
	if *slot == outcome {
		return
	}
	*slot, outcome.source = outcome, source
	// The checker is read-only during a step.
	if known := s.checker.payments[observed.ID]; !known.impliesOutcome(outcome) {
		s.observer.outcomes = append(s.observer.outcomes, outcome)
	}
}

func (s *shard) observeTransition(source protocol.ValidatorIndex, transition *ledger.Transition) {
	s.observer.transitions = append(s.observer.transitions, observedTransition{transition, source})
}

// paymentFacts is what is known about one payment.
type paymentFacts struct {
	paidEpoch, appliedEpoch uint32 // the lowest that any source named, and the checkpoint that holds it or 0
	hasStatus               [payment.StatusDuplicate + 1]bool
	hasCoin                 bool
	sequence                uint64
}

func (f paymentFacts) impliesOutcome(outcome observedOutcome) bool {
	isCoinKnown := !outcome.hasCoin || f.hasCoin && f.sequence == outcome.payment.Sequence
	return f.hasStatus[outcome.status] && isCoinKnown && (!outcome.status.IsPaid() || f.paidEpoch <= outcome.epoch)
}

// checker compares, after every step, everything that honest validators have finalized, replied and applied.
type checker struct {
	history         *history.History
	reportViolation func(history.Promise, string)

	payments map[payment.ID]paymentFacts
	spenders map[payment.Coin]payment.ID
	requests map[requestKey]requestFacts
	// unapplied holds the final and duplicate outcomes whose epoch has no snapshot yet.
	unapplied         map[uint32][]observedOutcome
	roots             []protocol.Hash // by checkpoint number, starting at 1
	highestFinalEpoch uint32
}

func newChecker(record *history.History, reportViolation func(history.Promise, string)) *checker {
	return &checker{history: record, reportViolation: reportViolation, payments: map[payment.ID]paymentFacts{},
		spenders: map[payment.Coin]payment.ID{}, requests: map[requestKey]requestFacts{}, unapplied: map[uint32][]observedOutcome{}}
}

func (c *checker) checkObservations(seen *observer) {
	for _, outcome := range seen.outcomes {
		c.checkOutcome(outcome)
	}
	for _, applied := range seen.transitions {
		c.checkTransition(applied)
	}
	clear(seen.transitions)
	seen.outcomes, seen.transitions = seen.outcomes[:0], seen.transitions[:0]
}

func (c *checker) reportOutcome(promise history.Promise, outcome observedOutcome, problem string) {
	c.reportViolation(promise, fmt.Sprintf("validator %d shows payment %x (sequence %d) as %v in epoch %d, but %s",
		outcome.source, outcome.payment.ID[:4], outcome.payment.Sequence, outcome.status, outcome.epoch, problem))
}

// checkCoin records the coin of a final payment.
func (c *checker) checkCoin(outcome observedOutcome, facts *paymentFacts) {
	spend := outcome.payment
	if rival, isSpent := c.spenders[spend.GetCoin()]; isSpent && rival != spend.ID {
		c.reportOutcome(history.PromiseUniqueness, outcome, fmt.Sprintf("its rival %x is final", rival[:4]))
	}
	if facts.hasCoin && facts.sequence != spend.Sequence {
		c.reportOutcome(history.PromisePayOnce, outcome, fmt.Sprintf("it is final with the sequence number %d", facts.sequence))
	}
	c.spenders[spend.GetCoin()], facts.hasCoin, facts.sequence = spend.ID, true, spend.Sequence
}

func (c *checker) checkOutcome(outcome observedOutcome) {
	facts := c.payments[outcome.payment.ID]
	if facts.impliesOutcome(outcome) {
		return
	}
	for status, isKnown := range facts.hasStatus {
		if isKnown && !facts.hasStatus[outcome.status] {
			c.reportOutcome(history.PromiseUniqueness, outcome, fmt.Sprint("it is ", payment.Status(status)))
		}
	}
	if facts.hasStatus[outcome.status] = true; outcome.hasCoin {
		c.checkCoin(outcome, &facts)
	}
	if outcome.status.IsPaid() {
		facts.paidEpoch = min(cmp.Or(facts.paidEpoch, outcome.epoch), outcome.epoch)
	}
	if c.payments[outcome.payment.ID] = facts; outcome.payment.IsRanged() {
		c.checkRequest(outcome)
	}
	if !outcome.status.IsPaid() {
		return
	}
	c.highestFinalEpoch = max(c.highestFinalEpoch, outcome.epoch)
	if int(outcome.epoch) > len(c.roots) {
		c.unapplied[outcome.epoch] = append(c.unapplied[outcome.epoch], outcome)
	} else {
		c.checkInclusion(outcome)
	}
}

func (c *checker) checkInclusion(outcome observedOutcome) {
	if applied := c.findAppliedEpoch(outcome); applied == 0 || applied > outcome.epoch {
		c.reportOutcome(history.PromiseSnapshot, outcome, "that snapshot does not hold it")
	}
}

// checkTransition leaves the comparison of roots and supplies to the history, which the run checks at its end.
func (c *checker) checkTransition(applied observedTransition) {
	header := applied.transition.Header
	root := header.ComputeRoot()
	c.history.AddCheckpoint(history.Checkpoint{Number: header.Number, Root: root, TotalSupply: header.TotalSupply,
		CutoffMillis: header.PreviousTimeMillis, Validators: []protocol.ValidatorIndex{applied.source}})
	if header.Number <= uint64(len(c.roots)) {
		return
	}
	number := uint32(header.Number)
	for _, spend := range applied.transition.Applied {
		outcome := observedOutcome{payment: spend, epoch: number, source: applied.source, status: payment.StatusFinal, hasCoin: true}
		c.checkOutcome(outcome)
		facts := c.payments[spend.ID]
		if facts.appliedEpoch != 0 {
			c.reportOutcome(history.PromisePayOnce, outcome, fmt.Sprintf("checkpoint %d has applied it already", facts.appliedEpoch))
		}
		facts.appliedEpoch = number
		c.payments[spend.ID] = facts
	}
	c.roots = append(c.roots, root)
	for _, outcome := range c.unapplied[number] {
		c.checkInclusion(outcome)
	}
	delete(c.unapplied, number)
}
