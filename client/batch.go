package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/failover"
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
//
// Up to 64 payments share a request, and up to 32 requests are open. Without a deadline of ctx, each gets Config.Timeout.
// Config.OnDeclined and Config.OnContested are called, concurrently, only for the payments that a gateway declines.
func (c *Client) SubmitBatch(ctx context.Context, entries []BatchEntry) []BatchResult {
	results := make([]BatchResult, len(entries))
	members := make([]*groupMember, 0, len(entries))
	for index, entry := range entries {
		member := &groupMember{submission: c.newSubmission(entry.Signed), output: &results[index]}
		member.sale = entry.Expected
		if err := member.checkSale(); err != nil {
			results[index] = BatchResult{member.result, err}
		} else {
			members = append(members, member)
		}
	}
	slices.SortStableFunc(members, func(first, second *groupMember) int {
		return payment.CompareBySequence(&first.signed.Payment, &second.signed.Payment)
	})
	groupSize := smallProofGroupSize
	if c.config.Network.getValidatorCount() > maxSmallValidatorCount && !c.config.TrustGateways {
		groupSize = largeProofGroupSize
	}
	var groups errgroup.Group
	groups.SetLimit(maxConcurrentGroups)
	for part := range slices.Chunk(members, groupSize) {
		groups.Go(func() error {
			c.submitGroup(ctx, part)
			return nil
		})
	}
	_ = groups.Wait() // Each result has its own error.
	return results
}

// paymentGroup holds payments that share their requests and one failover.Attempt. A payment leaves
// it for a submission of its own if it needs a void, a receipt or a check of its signature.
//
// A short overload rejects a few payments of almost every group. As failures, those answers would make the client hold back all retries,
// for which other groups wait. So the first such answer of each gateway is a success, and the other payments get a new attempt.
type paymentGroup struct {
	// ctx bounds the submissions that leave, and endAttempt ends the attempts of the group.
	ctx        context.Context
	endAttempt context.CancelFunc
	separated  sync.WaitGroup

	// client.mutex guards the following fields. open holds the members without an outcome that have not left.
	open            []*groupMember
	partialGateways []int
	resumeDelay     time.Duration
}

type groupMember struct {
	*submission
	output *BatchResult
	// client.mutex guards these two fields.
	isClosed, hasLeft bool
}

func (c *Client) submitGroup(ctx context.Context, members []*groupMember) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	attemptContext, endAttempt := context.WithCancel(ctx)
	defer endAttempt()
	group := &paymentGroup{ctx: ctx, endAttempt: endAttempt, open: slices.Clone(members)}
	startTime := time.Now()
	for _, member := range members {
		member.startTime = startTime
	}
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
	}
	group.open = nil
	c.mutex.Unlock()
	for _, member := range members {
		if !member.hasLeft {
			*member.output = member.finishCall(ctx, member.result, member.getError())
		}
	}
	group.separated.Wait()
}

// getResumeDelay reports whether the attempt of leader has succeeded for only some of the payments.
func (g *paymentGroup) getResumeDelay(leader *submission) (delay time.Duration, isResumed bool) {
	leader.client.mutex.Lock()
	defer leader.client.mutex.Unlock()
	return g.resumeDelay, len(g.open) > 0 && leader.attempt != nil && leader.attempt.GetVerdict() == failover.VerdictVerified
}

func (m *groupMember) finishCall(ctx context.Context, result Result, err error) BatchResult {
	if err == nil {
		err = m.client.checkPaidWithTime(ctx, m.sale, &m.signed.Payment, &result)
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
	g.recordReplies(leader, request, members, replies, err == nil)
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
		member.hasLeft = hasLines && kind != failover.AnswerVerified && kind != failover.AnswerUnavailable && (kind != failover.AnswerPending || result.response.IsForgotten)
		if member.isClosed = member.hasLeft || kind == failover.AnswerVerified; member.hasLeft {
			g.separated.Go(func() {
				result, err := member.awaitOutcome(g.ctx)
				*member.output = member.finishCall(g.ctx, result, err)
			})
		}
	}
	isPartial := answer.IsOverloaded && slices.ContainsFunc(replies, func(result reply) bool { return result.answer.Kind == failover.AnswerVerified })
	if isPartial && answer.RetryAfter <= maxResumeDelay && !slices.Contains(g.partialGateways, request.Gateway) {
		g.partialGateways, g.resumeDelay = append(g.partialGateways, request.Gateway), answer.RetryAfter
		answer = failover.Answer{Kind: failover.AnswerVerified}
	}
	leader.attempt.HandleAnswer(now, request, answer)
	if g.open = slices.DeleteFunc(g.open, func(member *groupMember) bool { return member.isClosed }); len(g.open) == 0 {
		g.endAttempt()
	}
	leader.wakeCaller()
}
