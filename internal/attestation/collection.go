package attestation

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/protocol"
)

const (
	// MissingRetryInterval is the time without an answer after which a validator that has the outcome asks again.
	MissingRetryInterval = 150 * time.Millisecond
	// While answers still arrive, or before 1/earlyAnswerDivisor of the attestors and two more have answered, the network is more
	// likely slow than lossy, and a repeated request would slow it further. The first retry then waits for SlowRetryInterval.
	earlyAnswerDivisor = 3
	// SlowRetryInterval is the longest time from the outcome to the first retry.
	SlowRetryInterval = 4 * MissingRetryInterval
	// congestedRetryInterval replaces both during congestion, in which most missing answers are queued and a retry would lengthen the queue.
	congestedRetryInterval = 2 * SlowRetryInterval
	// The interval between further retries doubles maxBackoffBits times.
	maxBackoffBits = 4
	// maxEpochLead is how far beyond the applied checkpoint the epoch of an honest attestation can be.
	maxEpochLead = 4
)

// Collection holds the attestations for one request of a terminal.
type Collection struct {
	order []protocol.ValidatorIndex
	// choice is empty until the attestors are asked. The first retry extends it to all of order.
	choice
	// received has one element for each of positions.
	received    []receivedOutcome
	answerCount int
	// answeredAt is the time of the latest answer.
	answeredAt time.Time
	// requestedAt is zero until the attestors are asked. The outcome and each retry renew it.
	requestedAt     time.Time
	isAskedAhead    bool
	sawOutcome      bool
	retryCount      int
	hasNewAnswer    bool
	isPositionProbe bool
	// namedEntry is zero unless the attestors have only the name of an entry.
	namedEntry EntryLocation
}

type receivedOutcome struct {
	// source is nil until the attestor answers.
	source    *signedOutcomes
	leafIndex int32
	attestor  protocol.ValidatorIndex
}

// signedOutcomes is one message of an attestor.
type signedOutcomes struct {
	Message
	receivedAt  time.Time
	tree        merkle.Tree
	signed      protocol.SignedDigest
	isVerified  bool
	pathStorage [maxSharedPathLength][32]byte
}

// newSignedOutcomes copies decoded.
func newSignedOutcomes(signer protocol.ValidatorIndex, decoded *Message) *signedOutcomes {
	source := &signedOutcomes{Message: *decoded, signed: protocol.SignedDigest{Signer: signer, Signature: decoded.Signature}}
	source.Outcomes, source.SharedPath = slices.Clone(decoded.Outcomes), append(source.pathStorage[:0], decoded.SharedPath...)
	source.AgesMillis = slices.Clone(decoded.AgesMillis)
	return source
}

// NewCollection returns an empty collection for the attestors that a terminal has named, in its order.
func NewCollection(order []protocol.ValidatorIndex) Collection { return Collection{order: order} }

// IsRequested reports whether the attestors have been asked.
func (c *Collection) IsRequested() bool { return !c.requestedAt.IsZero() }

// IsRenewalDue reports whether the attestors' watches have reached half of their lifetime.
func (c *Collection) IsRenewalDue(now time.Time) bool {
	return now.Sub(c.requestedAt) >= watchLifetime/2
}

// GetNamedEntry returns the zero value unless the attestors have only the name of an entry.
func (c *Collection) GetNamedEntry() EntryLocation { return c.namedEntry }

// CountAnswers returns the number of attestors that have answered.
func (c *Collection) CountAnswers() int { return c.answerCount }

// PrefetchAnswers loads into the cache what AddAnswer reads. The caller passes the result to runtime.KeepAlive.
func (c *Collection) PrefetchAnswers() (loaded int) {
	if len(c.received) > 0 {
		loaded = int(c.received[0].attestor)
	}
	return loaded | c.answerCount
}

// AddAnswer stores answers.Outcomes[index], if its attestor was asked and has not answered before.
func (c *Collection) AddAnswer(now time.Time, answers *Answers, index int) {
	c.storeAnswer(now, answers.retainOutcome(index))
}

// setChoice stores chosen, and returns its attestors.
func (c *Collection) setChoice(chosen choice) []protocol.ValidatorIndex {
	c.choice, c.received = chosen, make([]receivedOutcome, len(chosen.positions))
	for index, position := range chosen.positions {
		c.received[index].attestor = c.order[position]
	}
	return c.listMissing()
}

func (c *Collection) listMissing() []protocol.ValidatorIndex {
	missing := make([]protocol.ValidatorIndex, 0, len(c.received)-c.answerCount)
	for _, received := range c.received {
		if received.source == nil {
			missing = append(missing, received.attestor)
		}
	}
	return missing
}

func (c *Collection) getEarlyAnswerCount() int {
	if c.referenceCount > 0 { // Faulty attestors can be over two thirds of the fastest.
		return c.referenceCount
	}
	return len(c.received)/earlyAnswerDivisor + 2
}

// isRetryDue applies once the outcome is known.
func (c *Collection) isRetryDue(now time.Time, isCongested bool) bool {
	waitTime := now.Sub(c.requestedAt)
	if c.retryCount > 0 {
		return waitTime >= MissingRetryInterval<<min(c.retryCount, maxBackoffBits)
	}
	if isCongested {
		return waitTime >= congestedRetryInterval
	}
	return waitTime >= SlowRetryInterval || c.answerCount >= c.getEarlyAnswerCount() && min(waitTime, now.Sub(c.answeredAt)) >= MissingRetryInterval
}

func (c *Collection) startRetry(now time.Time) {
	c.requestedAt, c.retryCount, c.hasNewAnswer = now, c.retryCount+1, true
	c.selectAll()
}

func (c *Collection) selectAll() {
	positions, received := make([]int, len(c.order)), make([]receivedOutcome, len(c.order))
	for position, attestor := range c.order {
		positions[position], received[position].attestor = position, attestor
	}
	for index, position := range c.positions {
		received[position] = c.received[index]
	}
	c.positions, c.received = positions, received
}

func (c *Collection) storeAnswer(now time.Time, answer receivedOutcome) {
	index := slices.IndexFunc(c.received, func(received receivedOutcome) bool { return received.attestor == answer.attestor })
	if index < 0 || c.received[index].source != nil {
		return
	}
	c.received[index], c.hasNewAnswer, c.answeredAt = answer, true, now
	c.answerCount++
}
