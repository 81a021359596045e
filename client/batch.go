package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

const (
	// A request has so few payments that their longest proofs fit maxResponseBytes. The TypeScript SDK has the same sizes.
	smallProofGroupSize, largeProofGroupSize = 64, maxResponseBytes / unthrottledBytes
	maxConcurrentGroups                      = 32
	typicalPaymentBytes                      = 512
	// maxResumeDelay is the Retry-After of an overload that has lasted for a second.
	maxResumeDelay = 500 * time.Millisecond
)

// problemPrefix follows the payment ID in a payment.BatchProblem.
var problemPrefix = []byte(`","problem":`)

// BatchEntry holds the arguments of one call of Submit.
type BatchEntry struct {
	Signed   *payment.Signed
	Expected Sale
}

// BatchResult holds the results of one call of Submit.
type BatchResult struct {
	Result
	Err error
}

// SubmitBatch is Submit for any number of payments, in any order, at a fraction of the cost. The result has one element for each
// entry, at the same index. A payment that fails affects only the later sequence numbers of its payer.
// An unfunded payment is refused only once the entries that can fund it have outcomes, and stays unknown with one of them; of two that wait for each other, the first is.
// One that is too small to create its payee waits for the entries that pay that. A second copy of a paid payment has Result.IsRepeat.
//
// Up to 64 payments share a request, and up to 32 requests are open. Without a deadline of ctx, each gets Config.Timeout.
// Config.OnDeclined and Config.OnContested are called, concurrently, only for the payments that a gateway declines or reports behind a gap.
func (c *Client) SubmitBatch(ctx context.Context, entries []BatchEntry) []BatchResult {
	results := make([]BatchResult, len(entries))
	payments := make([]*batchPayment, 0, len(entries))
	for index, entry := range entries {
		added := &batchPayment{submission: c.newSubmission(entry.Signed), output: &results[index]}
		added.sale = entry.Expected
		if err := added.checkSale(); err != nil {
			results[index] = BatchResult{added.result, err}
		} else {
			payments = append(payments, added)
		}
	}
	groupSize := smallProofGroupSize
	if c.config.Network.getValidatorCount() > maxSmallValidatorCount && !c.config.TrustGateways {
		groupSize = largeProofGroupSize
	}
	call := &batchCall{client: c, ctx: ctx, schedule: newBatchSchedule(payments), changed: sync.NewCond(&c.mutex), aloneSlots: make(chan struct{}, maxConcurrentGroups*groupSize)}
	checkContext, cancelChecks := context.WithCancel(ctx)
	call.checkContext, call.readSlots = checkContext, make(chan struct{}, maxConcurrentGroups)
	call.findFundedPayers()
	call.dispatchGroups(groupSize)
	cancelChecks()
	call.running.Wait()
	markCopies(results)
	return results
}

// markCopies marks each paid entry as a repeat if an earlier one has the same payment.
func markCopies(results []BatchResult) {
	isPaid := make(map[payment.ID]bool, len(results))
	for index := range results {
		if result := &results[index]; result.Err == nil && isPaid[result.PaymentID] {
			result.IsRepeat, result.IsRepeatVerified = true, result.Evidence != EvidenceTrust
		} else if result.Err == nil {
			isPaid[result.PaymentID] = true
		}
	}
}

// batchCall is one call of SubmitBatch.
type batchCall struct {
	client  *Client
	ctx     context.Context
	running sync.WaitGroup
	// aloneSlots bounds the payments that have submissions of their own.
	aloneSlots chan struct{}
	// readSlots bounds the reads of checkCreditDependence, and checkContext ends them once each payment is settled.
	readSlots    chan struct{}
	checkContext context.Context

	// client.mutex guards the following fields.
	changed    *sync.Cond
	schedule   *batchSchedule
	groupCount int
}

// findFundedPayers reads the balance of each payer whose debits can be deferred.
func (b *batchCall) findFundedPayers() {
	ctx, cancel := context.WithTimeout(b.ctx, walletstate.QueryTimeout)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentGroups)
	for address, payer := range b.schedule.accounts {
		if len(payer.credits) == 0 || len(payer.debits) < 2 || !slices.ContainsFunc(payer.debits[1:], func(debit *batchPayment) bool { return debit.signed.IsRanged() }) {
			continue
		}
		reads.Go(func() error {
			balance := b.client.readLeastBalance(ctx, address)
			payer.defersNothing = !slices.ContainsFunc(payer.debits, func(debit *batchPayment) bool {
				isUnfunded := debit.signed.Amount > balance
				balance -= debit.signed.Amount
				return isUnfunded
			})
			return nil
		})
	}
	_ = reads.Wait() // No read returns an error.
}

// readLeastBalance returns the lower one of the claimed present balance and that of a recent checkpoint, or 0. It waits for no checkpoint.
func (c *Client) readLeastBalance(ctx context.Context, address payment.Address) uint64 {
	claimed, err := c.GetUnverifiedAccount(ctx, address)
	if err != nil || c.config.TrustGateways {
		return claimed.Balance
	}
	if certified, err := c.GetCertifiedAccount(ctx, address, 0); err == nil && certified.hasCurrentCheckpoint {
		return min(claimed.Balance, certified.Balance)
	}
	return 0
}

// dispatchGroups returns once each payment is settled.
func (b *batchCall) dispatchGroups(groupSize int) {
	b.client.mutex.Lock()
	defer b.client.mutex.Unlock()
	for b.schedule.unsettledCount > 0 {
		if b.groupCount == 0 && len(b.schedule.queue) == 0 {
			b.schedule.breakCycles()
		}
		if b.groupCount == maxConcurrentGroups || len(b.schedule.queue) == 0 {
			b.changed.Wait()
			continue
		}
		group, behindGap := b.schedule.takeGroup(groupSize)
		for _, blocked := range behindGap {
			*blocked.output = BatchResult{blocked.result, &OutcomeUnknownError{PaymentID: blocked.id, Cause: errBehindGap}}
			b.schedule.settlePayment(blocked, true)
		}
		if len(group) > 0 {
			b.groupCount++
			b.running.Go(func() { b.submitGroup(group) })
		}
	}
}

// submitAlone gives a payment that has left its group a submission with its own timeout.
func (b *batchCall) submitAlone(alone *batchPayment) {
	b.aloneSlots <- struct{}{}
	result, err := alone.awaitOutcome(b.ctx)
	<-b.aloneSlots
	*alone.output = alone.finishCall(b.ctx, result, err)
	b.client.mutex.Lock()
	defer b.client.mutex.Unlock()
	b.schedule.settlePayment(alone, errors.Is(err, errBehindGap))
	b.changed.Signal()
}

// paymentGroup holds payments that share their requests and one failover.Attempt. A payment leaves
// it if it needs a void, a receipt or a check of its signature, or is blocked.
//
// A short overload rejects a few payments of almost every group. As failures, those answers would make the client hold back all retries,
// for which other groups wait. So the first such answer of each gateway is a success, and the other payments get a new attempt.
type paymentGroup struct {
	call *batchCall
	// endAttempt ends the attempts of the group.
	endAttempt context.CancelFunc

	// client.mutex guards the following fields. open holds the members without an outcome that have not left.
	open            []*groupMember
	partialGateways []int
	resumeDelay     time.Duration
}

// groupMember is a payment in one group. One that has left can join a later group.
type groupMember struct {
	*batchPayment
	// client.mutex guards these two fields.
	isClosed, hasLeft bool
}

func (b *batchCall) submitGroup(payments []*batchPayment) {
	c := b.client
	ctx, cancel := c.limitContext(b.ctx)
	defer cancel()
	attemptContext, endAttempt := context.WithCancel(ctx)
	defer endAttempt()
	members, startTime := make([]*groupMember, len(payments)), time.Now()
	for index, added := range payments {
		members[index], added.startTime = &groupMember{batchPayment: added}, cmp.Or(added.startTime, startTime)
	}
	group := &paymentGroup{call: b, endAttempt: endAttempt, open: slices.Clone(members)}
	for {
		leader := c.newSubmission(&members[0].signed)
		leader.sale, leader.group = ExpectAnySale(), group
		_, _ = leader.awaitOutcome(attemptContext) // Each member has its own result.
		delay, isResumed := group.getResumeDelay(leader)
		if !isResumed {
			break
		}
		sleepFor(attemptContext, delay)
	}
	c.mutex.Lock()
	for _, member := range group.open {
		if member.isClosed = true; errors.Is(member.cause, errNoAnswer) && ctx.Err() != nil && !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			member.cause = context.Cause(ctx)
		}
		b.schedule.settlePayment(member.batchPayment, false)
	}
	group.open = nil
	b.groupCount--
	b.changed.Signal()
	c.mutex.Unlock()
	for _, member := range members {
		if !member.hasLeft {
			*member.output = member.finishCall(ctx, member.result, member.getError())
		}
	}
}

// getResumeDelay reports whether the attempt of leader has succeeded for only some of the payments.
func (g *paymentGroup) getResumeDelay(leader *submission) (delay time.Duration, isResumed bool) {
	leader.client.mutex.Lock()
	defer leader.client.mutex.Unlock()
	return g.resumeDelay, len(g.open) > 0 && leader.attempt != nil && leader.attempt.GetVerdict() == failover.VerdictVerified
}

func (p *batchPayment) finishCall(ctx context.Context, result Result, err error) BatchResult {
	if err == nil {
		err = p.client.checkPaidWithTime(ctx, p.sale, &p.signed.Payment, &result)
	}
	return BatchResult{result, err}
}

// runRequest sends the open payments to one gateway, for the attempt of leader.
func (g *paymentGroup) runRequest(ctx context.Context, leader *submission, request failover.Request) {
	c := leader.client
	c.mutex.Lock()
	members := slices.Clone(g.open)
	c.mutex.Unlock()
	if len(members) == 0 {
		return
	}
	body := make([]byte, 0, len(members)*typicalPaymentBytes)
	for _, member := range members {
		body = append(member.signed.AppendJSON(body), '\n')
	}
	gateway := c.config.Gateways[request.Gateway]
	content, attestors, err := c.requestOutcomes(ctx, gateway+"/v1/payments/batch?"+request.FormatQuery(), body, true)
	lines := bytes.SplitN(bytes.TrimSuffix(content, []byte("\n")), []byte("\n"), len(members)+1)
	if err == nil && len(lines) != len(members) {
		err = fmt.Errorf("response does not have one line for each of the %d payments", len(members))
	}
	replies := make([]reply, len(members))
	for index, member := range members {
		if err != nil {
			replies[index] = classifyRequestError(err)
		} else if bytes.Contains(lines[index][:min(len(lines[index]), 128)], problemPrefix) {
			replies[index] = classifyProblem(lines[index])
		} else {
			replies[index] = member.classifyResponse(ctx, attestors, member.id, lines[index])
		}
	}
	failure, hasStatus := errors.AsType[*statusError](err) // One malformed payment fails the whole request.
	g.recordReplies(leader, request, members, replies, err == nil || hasStatus && failure.Code == "malformed_payment")
}

func classifyProblem(line []byte) reply {
	var failure payment.BatchProblem
	if err := decodeJSON(line, &failure); err != nil {
		return reply{err: err}
	}
	return classifyRequestError(sanitizeProblem(failure.Problem, time.Duration(min(max(failure.RetryAfterMillis, 0), math.MaxUint32))*time.Millisecond))
}

// recordReplies passes the attempt the worst answer about a payment that is still open, or else about one that has left.
func (g *paymentGroup) recordReplies(leader *submission, request failover.Request, members []*groupMember, replies []reply, hasLines bool) {
	c := leader.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, answer := time.Now(), failover.Answer{Kind: failover.AnswerVerified}
	severities := [...]int{failover.AnswerDeclined: 1, failover.AnswerPending: 2, failover.AnswerUnavailable: 3, failover.AnswerUnproven: 4, failover.AnswerFailed: 5}
	for index, member := range members {
		result := &replies[index]
		kind := result.answer.Kind
		if severities[kind] > severities[answer.Kind] {
			answer = result.answer
		}
		if member.isClosed {
			continue
		}
		member.applyReply(now, request, result)
		switch schedule := g.call.schedule; {
		case kind == failover.AnswerVerified:
			schedule.settlePayment(member.batchPayment, false)
		case !hasLines || kind == failover.AnswerUnavailable:
		case kind != failover.AnswerPending || result.response.IsForgotten:
			failure, hasStatus := errors.AsType[*statusError](result.err)
			member.hasLeft, member.isTooSmall = true, hasStatus && failure.Code == "deposit_too_small"
			if schedule.separatePayment(member.batchPayment); !member.isAlone && member.payer.blocker == member.batchPayment {
				g.call.running.Go(func() { g.call.checkCreditDependence(g.call.checkContext, member.batchPayment) })
			}
		case result.response.IsBehindGap:
			member.hasLeft = schedule.recordGap(member.batchPayment)
		}
		if member.isClosed = member.hasLeft || kind == failover.AnswerVerified; member.isAlone {
			g.call.running.Go(func() { g.call.submitAlone(member.batchPayment) })
		}
	}
	g.call.changed.Signal()
	isPartial := answer.IsOverloaded && slices.ContainsFunc(replies, func(result reply) bool { return result.answer.Kind == failover.AnswerVerified })
	answer.IsRepeatedRejection = slices.Contains(g.partialGateways, request.Gateway)
	if isPartial && answer.RetryAfter <= maxResumeDelay && !answer.IsRepeatedRejection {
		g.partialGateways, g.resumeDelay = append(g.partialGateways, request.Gateway), answer.RetryAfter
		answer = failover.Answer{Kind: failover.AnswerVerified}
	}
	leader.attempt.HandleAnswer(now, request, answer)
	if g.open = slices.DeleteFunc(g.open, func(member *groupMember) bool { return member.isClosed }); len(g.open) == 0 {
		g.endAttempt()
	}
	leader.wakeCaller()
}
