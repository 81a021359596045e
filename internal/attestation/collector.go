package attestation

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// CollectorConfig holds the dependencies of a Collector.
type CollectorConfig struct {
	Members *membership.Configuration
	Self    protocol.ValidatorIndex
	Keyring protocol.Keyring
	Actions *protocol.Actions
	// GetHeader returns the header of the applied checkpoint.
	GetHeader func() *ledger.Header
}

// Collector is a gateway's side of the exchange: it chooses attestors, asks them, and verifies their answers.
type Collector struct {
	config     CollectorConfig
	thresholds []params.AttestationThreshold
	// forgers holds the attestors that have sent an invalid signature, which fails a whole batch verification.
	forgers       *peerbudget.Penalties
	verifiedRoots rootCache
	selector      attestorSelector
	outage        outageState
	entryRequests entryRequests
	// The following fields are scratch space.
	answers    Answers
	signatures []protocol.SignedDigest
	ages       []time.Duration
}

// Subject describes the payment of a Collection.
type Subject struct {
	Payment *lane.Payment
	// Location names the payment's entry with the highest confidence. It is the zero value if there is none.
	Location    EntryLocation
	IsContested bool
	// Outcome stays valid after the call, and its owner fills it in. The lags of attestors are measured against it.
	Outcome *LocalOutcome
}

// LocalOutcome is this validator's own outcome of a payment.
type LocalOutcome struct {
	payment.Outcome
	// ReachedAt is zero until the outcome is known.
	ReachedAt time.Time
}

// Answers is a received message, whose signature is not verified yet.
type Answers struct {
	Message
	attestor   protocol.ValidatorIndex
	receivedAt time.Time
	// retained is a copy for the collections. Most messages arrive after the threshold is met, and need none.
	retained *signedOutcomes
}

func (a *Answers) retainOutcome(index int) receivedOutcome {
	if a.retained == nil {
		a.retained = newSignedOutcomes(a.attestor, &a.Message)
		a.retained.receivedAt = a.receivedAt
	}
	return receivedOutcome{source: a.retained, leafIndex: int32(index), attestor: a.attestor}
}

// NewCollector returns a Collector.
func NewCollector(config CollectorConfig) *Collector {
	validatorCount, thresholds := len(config.Members.Validators), config.Members.SelectThresholds()
	return &Collector{
		config: config, forgers: peerbudget.NewPenalties(peerbudget.FirstExclusionDuration), entryRequests: entryRequests{indexes: make([]uint16, validatorCount)},
		thresholds: thresholds, selector: newAttestorSelector(config.Self, validatorCount, thresholds),
	}
}

// ReplaceAttestor clears the forgery of the old key of a seat (R20).
func (c *Collector) ReplaceAttestor(attestor protocol.ValidatorIndex) { c.forgers.RemovePeer(attestor) }

// ReceiveMessage returns nil for a malformed message, and for one of an attestor that has recently forged a signature.
// The next call overwrites the result.
func (c *Collector) ReceiveMessage(now time.Time, from protocol.ValidatorIndex, message []byte) *Answers {
	answers := &c.answers
	if c.forgers.AdvanceTime(now); answers.decodeMessage(message) != nil || c.forgers.HasPeer(from) {
		return nil
	}
	answers.attestor, answers.receivedAt, answers.retained = from, now, nil
	for index := range answers.Outcomes {
		c.selector.recordAnswer(now, from, &answers.Outcomes[index])
	}
	return answers
}

// RequestAhead makes the first request of a collection before the outcome, or after it in a congestion. A call of FlushRequests must follow.
func (c *Collector) RequestAhead(now time.Time, attested *Collection, subject Subject) {
	isMeasured := !subject.IsContested && !c.outage.isActive && subject.Outcome.ReachedAt.IsZero() && c.selector.isMeasurementDue(now)
	attestors := attested.setChoice(c.chooseAttestors(now, attested, subject, isMeasured))
	if attested.requestedAt, attested.isAskedAhead = now, !subject.IsContested; isMeasured {
		c.selector.startMeasurement(now, subject, attestors)
	}
	if subject.IsContested || subject.Location == (EntryLocation{}) || !canNameEntries(c.config.Members.CountBudgetedValidators()) {
		c.config.Actions.SendAfterSync(EncodeRequest(subject.Payment), attestors...)
		return
	}
	attested.namedEntry = subject.Location
	c.entryRequests.addEntry(c.config.Actions, &attested.namedEntry, attestors)
}

// FlushRequests sends each attestor the entries that RequestAhead has named for it.
func (c *Collector) FlushRequests() { c.entryRequests.sendRequests(c.config.Actions) }

// RenewRequest sends the fields of a payment without an outcome to the attestors that have not answered.
func (c *Collector) RenewRequest(now time.Time, attested *Collection, candidate *lane.Payment) {
	attested.requestedAt, attested.namedEntry = now, EntryLocation{}
	c.sendFieldsRequest(candidate, attested.listMissing())
}

// WidenRequest asks the attestors that a first request from before the present outage has omitted.
func (c *Collector) WidenRequest(attested *Collection, candidate *lane.Payment) {
	if !c.outage.isActive || attested.isForOutage || len(attested.positions) == len(attested.order) {
		return
	}
	var omitted []protocol.ValidatorIndex
	for position, attestor := range attested.order {
		if _, isAsked := slices.BinarySearch(attested.positions, position); !isAsked {
			omitted = append(omitted, attestor)
		}
	}
	attested.selectAll()
	c.config.Actions.SendAfterSync(EncodeRequest(candidate), omitted...)
}

// RequestAfterOutcome is called in each tick once the outcome is known. It makes the first request, or a retry that is due.
func (c *Collector) RequestAfterOutcome(now time.Time, attested *Collection, subject Subject, isCongested bool) {
	switch {
	case !attested.IsRequested():
		attested.requestedAt = now
		c.sendFieldsRequest(subject.Payment, attested.setChoice(c.chooseAttestors(now, attested, subject, false)))
	case !attested.sawOutcome:
		attested.requestedAt = now
	case attested.isRetryDue(now, isCongested):
		attested.startRetry(now)
		c.sendFieldsRequest(subject.Payment, attested.listMissing())
	}
	attested.sawOutcome, attested.isPositionProbe = true, subject.Payment.IsPositionProbe()
}

// RecordCompletion adapts the number of asked attestors to whether a complete collection has needed a retry.
func (c *Collector) RecordCompletion(attested *Collection) {
	if attested.isAskedAhead {
		c.selector.recordCompletion(&attested.choice, attested.retryCount > 0)
	}
}

// FinishMeasurements is called in each tick. It updates the lags of the attestors whose answers are due.
func (c *Collector) FinishMeasurements(now time.Time) { c.selector.finishMeasurements(now) }

// chooseAttestors ignores the lags for a contested payment, whose outcome comes at very different times.
func (c *Collector) chooseAttestors(now time.Time, attested *Collection, subject Subject, isMeasured bool) choice {
	if c.outage.isActive {
		return c.outage.chooseRunning(attested.order, c.thresholds)
	}
	if subject.IsContested {
		return c.selector.chooseFirst(attested.order)
	}
	return c.selector.chooseFastest(now, attested.order, isMeasured)
}

func (c *Collector) sendFieldsRequest(candidate *lane.Payment, attestors []protocol.ValidatorIndex) {
	if len(attestors) > 0 {
		c.config.Actions.Send(EncodeRequest(candidate), attestors...)
	}
}
