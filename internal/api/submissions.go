package api

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// The replica reports a refusal only in the reply to a submission. So when a request ends with a
// pending payment, the server asks for its outcome on its own behalf: a follow-up, which never submits the payment. Each
// follow-up waits as long as the payment has been pending, within the following limits.
const (
	minFollowUpWait     = 200 * time.Millisecond
	maxFollowUpWait     = 10 * time.Second
	maxFollowUpDuration = time.Minute
)

// openPayment is a payment with at least one submission that awaits its reply.
type openPayment struct {
	payment         *lane.Payment
	startTime       time.Time
	submissionCount int
	isContested     bool
	isBehindGap     bool // by the latest reply
	hasFollowUp     bool
	isMeasured      bool
}

func (p *openPayment) recordObstacles(reply *gateway.Reply) {
	p.isContested, p.isBehindGap = p.isContested || reply.IsContested, reply.IsBehindGap
}

// openSubmission is a submission that awaits its reply.
type openSubmission struct {
	payment *openPayment
	// The following fields are nil for a follow-up.
	reply       chan gateway.Reply // capacity 1
	slot        *httplimit.ClientReservation
	isCancelled *atomic.Bool
	batch       *batchWait
}

// submissionTable holds the submissions that await a reply. The quota limits those of requests,
// and maxFollowUps the others.
type submissionTable struct {
	maxFollowUps int

	mutex         sync.Mutex
	lastRequestID uint64
	followUpCount int
	submissions   map[uint64]openSubmission
	payments      map[payment.ID]*openPayment
}

func newSubmissionTable(maxFollowUps int) *submissionTable {
	return &submissionTable{maxFollowUps: maxFollowUps, submissions: map[uint64]openSubmission{}, payments: map[payment.ID]*openPayment{}}
}

// addRequest registers the submission of a request.
func (t *submissionTable) addRequest(now time.Time, submitted *lane.Payment, submission openSubmission) (requestID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if submission.payment = t.payments[submitted.ID]; submission.payment == nil {
		submission.payment = &openPayment{payment: submitted, startTime: now}
		t.payments[submitted.ID] = submission.payment
	}
	return t.addSubmission(submission)
}

func (t *submissionTable) addSubmission(submission openSubmission) uint64 {
	submission.payment.submissionCount++
	t.lastRequestID++
	t.submissions[t.lastRequestID] = submission
	return t.lastRequestID
}

// closedSubmission is the result of submissionTable.closeSubmission.
type closedSubmission struct {
	openSubmission
	// finalityTime is positive for the first reply that shows a payment as final.
	finalityTime time.Duration
	// followUp is registered, and must be submitted, if its Payment is not nil.
	followUp gateway.Submission
}

// closeSubmission removes the submission that reply answers.
func (t *submissionTable) closeSubmission(now time.Time, reply *gateway.Reply, allowsFollowUp bool) (closed closedSubmission, isOpen bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if closed.openSubmission, isOpen = t.submissions[reply.RequestID]; !isOpen {
		return closed, false
	}
	delete(t.submissions, reply.RequestID)
	open := closed.payment
	age := now.Sub(open.startTime)
	if closed.reply == nil {
		open.hasFollowUp = false
		t.followUpCount--
	}
	open.recordObstacles(reply)
	if reply.Outcome.Status == payment.StatusFinal && !open.isMeasured {
		open.isMeasured, closed.finalityTime = true, age
	}
	isPending := reply.Outcome.Status == payment.StatusPending && reply.Decline == "" && !reply.IsForgotten && !reply.IsAbandoned
	if allowsFollowUp && isPending && !open.hasFollowUp && t.followUpCount < t.maxFollowUps && age < maxFollowUpDuration {
		open.hasFollowUp = true
		t.followUpCount++
		closed.followUp = gateway.Submission{
			RequestID:  t.addSubmission(openSubmission{payment: open}),
			Payment:    open.payment,
			IsFollowUp: true,
			Deadline:   now.Add(min(max(age, minFollowUpWait), maxFollowUpWait)),
		}
	}
	if open.submissionCount--; open.submissionCount == 0 {
		delete(t.payments, open.payment.ID)
	}
	return closed, true
}

func (t *submissionTable) recordInterim(reply *gateway.Reply) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if submission, isOpen := t.submissions[reply.RequestID]; isOpen {
		if submission.payment.recordObstacles(reply); reply.IsBehindGap {
			submission.batch.recordGap(submission.isCancelled)
		}
	}
}

// findPayment returns the response about a pending payment.
func (t *submissionTable) findPayment(id payment.ID) (response payment.Response, isOpen bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := t.payments[id]
	if open == nil {
		return payment.Response{PaymentID: id}, false
	}
	return payment.Response{PaymentID: id, IsContested: open.isContested, IsBehindGap: open.isBehindGap}, true
}

func (t *submissionTable) listRequestIDs() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	requestIDs := make([]uint64, 0, len(t.submissions))
	for requestID := range t.submissions {
		requestIDs = append(requestIDs, requestID)
	}
	return requestIDs
}

// PublishReplies completes submissions. The state behind the replies must be durable (R4).
func (s *Server) PublishReplies(replies []gateway.Reply) {
	now := time.Now()
	for index := range replies {
		reply := &replies[index]
		if reply.RequestID&observationBit != 0 {
			s.completeObservation(reply)
			continue
		}
		if reply.IsInterim {
			s.submissions.recordInterim(reply)
			continue
		}
		if reply.Outcome.Status != payment.StatusPending || reply.IsForgotten {
			s.outcomes.recordOutcome(extractOutcome(reply))
		}
		s.metrics.observeStages(reply)
		s.completeSubmission(now, reply, true)
	}
}

// PublishFinalized records payments that are final by rounds. The state behind them must be durable (R4).
func (s *Server) PublishFinalized(finalized []finality.Finalized) {
	for block := range slices.Chunk(finalized, finalBlockLength) {
		s.outcomes.recordFinals(block)
		s.sales.recordFinals(block)
	}
}

// PublishBatches makes the payments of verified batches read as pending. It does not block.
func (s *Server) PublishBatches(batches []*lane.Batch) {
	for _, batch := range batches {
		s.batches.addBatch(batch)
	}
}

// PublishApplied answers the lookups that wait for payments of a stored checkpoint. Later ones read the store.
func (s *Server) PublishApplied(transition *ledger.Transition) {
	s.missed.recordApplied(transition.Header.Number)
	s.applied.Store(&appliedCheckpoint{header: transition.Header, appliedAt: time.Now()})
	s.batches.dropThrough(transition.Header.Number)
	s.outcomes.dropOldFinals(transition.Header.Number)
	hasWaiters := true
	for block := range lane.PrefetchBlocks(transition.Applied) {
		hasWaiters = hasWaiters && s.outcomes.wakeApplied(block, transition.Header.Number)
		s.sales.recordApplied(block, &s.sales.applied, transition.Header.Number)
	}
	s.sales.completeCheckpoint(transition.Header.Number)
}

// AbandonSubmissions completes all submissions when their replica has stopped. They end as pending
// and not as declined, because their payments may have left this validator.
func (s *Server) AbandonSubmissions() {
	now := time.Now()
	for _, requestID := range s.submissions.listRequestIDs() {
		s.completeSubmission(now, &gateway.Reply{RequestID: requestID}, false)
	}
	for _, requestID := range s.observations.listRequestIDs() {
		s.completeObservation(&gateway.Reply{RequestID: requestID})
	}
}

func (s *Server) completeSubmission(now time.Time, reply *gateway.Reply, allowsFollowUp bool) {
	closed, isOpen := s.submissions.closeSubmission(now, reply, allowsFollowUp)
	if !isOpen {
		return
	}
	if closed.finalityTime > 0 {
		s.metrics.finalitySeconds.Observe(closed.finalityTime.Seconds())
	}
	if closed.followUp.Payment != nil && !s.config.Backend.Submit(closed.followUp) {
		s.completeSubmission(now, &gateway.Reply{RequestID: closed.followUp.RequestID}, false)
	}
	if reply.Decline != "" {
		closed.batch.recordFailure()
	}
	if closed.reply != nil {
		closed.slot.ReleaseAmount()
		closed.reply <- *reply
	}
}
