package simulator

import (
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// defaultRetryAfter is the Retry-After of the HTTP statuses 429 and 503, unless the admission limit is the cause.
const defaultRetryAfter = time.Second

// terminal runs the gateway policy and the verification of the SDK. It has no receipt fallback.
type terminal struct {
	shard    *shard
	random   *rand.Rand
	gateways []protocol.ValidatorIndex
	policy   *failover.Terminal
	members  *membership.Configuration
	verifier *failover.Verifier
	till     *till // nil until a payment is awaited
}

// sale is one payment at one terminal.
type sale struct {
	// isDeclined ends an unfunded row of a trace without a void, because workload.Replay reuses its coin.
	isDeclined bool
	terminal   *terminal
	payment    *lane.Payment
	void       *payment.Void // nil unless the item is a cancellation
	record     history.Payment
	deadline   time.Time
	attempt    *failover.Attempt
	pollStep   step // of the earliest pending poll, or 0
	outcome    payment.Outcome
	isReported bool
	till       *tillWait // nil unless a till waits for the payment
	// isAttested is false for the background load of a reduced run, which trusts honest gateways and no others.
	isAttested bool
}

// terminalRequest is one request of a sale to a gateway.
type terminalRequest struct {
	failover.Request
	sale *sale
}

// terminalResult is the end of a sale.
type terminalResult struct {
	record history.Payment
	id     payment.ID
}

// startSale runs on the shard of the item's terminal.
func (s *shard) startSale(item workload.Item) {
	owner := s.terminals[item.Terminal]
	if owner == nil {
		owner = s.newTerminal(int(item.Terminal), s.changes.members, s.newRandom(streamTerminals+uint64(item.Terminal)))
	}
	signed, _ := s.signer.Sign(item)
	spend := lane.NewPayment(s.genesis.NetworkID, &signed)
	started := &sale{terminal: owner, payment: &spend, record: history.Payment{Item: item}, deadline: s.getTime().Add(item.LimitTimeout(s.plan.Timeout))}
	if item.IsCancellation {
		void, _ := payment.NewKey(genesis.DeriveTestWalletSeed(uint64(item.Payer))).SignVoid(s.genesis.NetworkID, &signed) // The key is the payer's.
		started.void = &void
	}
	started.isAttested = s.isAttested(&item)
	if started.isAttested && item.Index != probeIndex && s.plan.Tills.IsAwaited(&item) {
		started.scheduleTill()
	}
	if started.isAttested && item.IsInShare(s.config.ReadPercent) {
		started.startAccountRead()
	} else {
		started.startSubmission()
	}
}

func (s *sale) startSubmission() {
	s.attempt = s.terminal.policy.Begin(s.terminal.shard.getTime(), s.deadline)
	s.attempt.SetPayer(s.payment.Payer)
	s.pollAttempt()
}

// sendToGateway runs receive on the shard of a gateway, after the terminal link and the queue of its machine.
func (s *sale) sendToGateway(index protocol.ValidatorIndex, receive func(*validator)) {
	home := s.terminal.shard
	target := home.validators[index]
	packet := event{call: func() { receive(target) }, to: index}
	if s.isAttested && target.machine != nil {
		packet.stage, packet.size = stageReceiverQueue, getStreamSize(terminalRequestBytes)
	}
	home.sendEvent(target.shard, roundToSteps(home.plan.Links.DrawTerminalDelay(s.terminal.random)), packet)
}

func (s *sale) measureLatency() time.Duration { return s.terminal.shard.GetOffset() - s.record.Offset }

func (s *sale) recordContested() {
	if s.record.ContestedAfter == 0 {
		s.record.ContestedAfter = s.measureLatency()
	}
}

func (s *sale) pollAttempt() {
	owner, home := s.terminal, s.terminal.shard
	now := home.getTime()
	if s.isDeclined {
		s.reportResult(s.attempt.GetVerdict())
		return
	}
	requests, next := s.attempt.Poll(now)
	for _, request := range requests {
		sent := &terminalRequest{Request: request, sale: s}
		if !s.isAttested || home.config.TrustsGateways {
			sent.Attestors = nil
		}
		s.sendToGateway(owner.gateways[request.Gateway], func(target *validator) { target.receiveRequest(sent) })
	}
	if verdict := s.attempt.GetVerdict(); verdict != failover.VerdictOpen {
		s.reportResult(verdict)
		return
	}
	if delay := max(roundUpToSteps(next.Sub(now)), 1); s.pollStep <= home.now || home.now+delay < s.pollStep {
		s.pollStep = home.now + delay
		home.scheduleCall(delay, s.pollAttempt)
	}
}

func (s *sale) reportResult(verdict failover.Verdict) {
	if s.isReported {
		return
	}
	s.isReported, s.record.Latency, s.record.Epoch = true, s.measureLatency(), uint32(s.outcome.Epoch)
	name := "unknown"
	switch {
	case s.isDeclined && verdict != failover.VerdictVerified:
		s.record.Result, name = workload.ResultDeclined, "declined"
	case verdict == failover.VerdictVerified && s.outcome.Status == payment.StatusFinal:
		s.record.Result, name = workload.ResultFinal, "final"
	case verdict == failover.VerdictVerified && s.outcome.Status == payment.StatusDuplicate:
		s.record.Result, name = workload.ResultDuplicate, "duplicate"
	case verdict == failover.VerdictVerified:
		s.record.Result, name = workload.ResultRefused, "refused"
	}
	home := s.terminal.shard
	s.storeResult()
	if home.config.EventLog != nil {
		home.logEvent("payment %d (%x, wallet %d, sequence %d, group %d) is %s in epoch %d after %v", s.record.Index, s.payment.ID[:4],
			s.record.Payer, s.record.Sequence, s.record.Group, name, s.record.Epoch, s.record.Latency.Round(time.Millisecond))
	}
}

// storeResult ends the sale once both the customer and the till have a result.
func (s *sale) storeResult() {
	if !s.isReported || s.till != nil && !s.till.isEnded {
		return
	}
	if s.till != nil {
		s.record.SetTillWait(s.till.startOffset-s.record.Offset, s.till.endOffset-s.record.Offset, s.till.isVerified)
	}
	s.terminal.shard.results = append(s.terminal.shard.results, terminalResult{s.record, s.payment.ID})
}

func (r *terminalRequest) handleReply(reply gateway.Reply, retryAfter time.Duration) {
	current, home := r.sale, r.sale.terminal.shard
	if home.config.LogsMessages {
		home.logEvent("payment %d gets status %v, decline %q and %d attestations from %d", current.record.Index,
			reply.Outcome.Status, reply.Decline, len(reply.Attestations), current.terminal.gateways[r.Gateway])
	}
	if reply.IsContested {
		current.recordContested()
	}
	answer := failover.Answer{Kind: failover.AnswerUnproven}
	reply.Outcome.ID = current.payment.ID
	switch {
	case reply.Decline == gateway.DeclineOverloaded || reply.Decline == gateway.DeclineNotReady:
		answer = failover.Answer{Kind: failover.AnswerUnavailable, RetryAfter: retryAfter, IsOverloaded: reply.Decline == gateway.DeclineOverloaded}
	case reply.Decline != "":
		answer.Kind, current.isDeclined = failover.AnswerDeclined, current.record.Class == workload.ClassUnfunded
	case reply.Outcome.Status == payment.StatusPending:
		answer.Kind = failover.AnswerPending
	case r.isProven(&reply):
		answer.Kind, current.outcome = failover.AnswerVerified, reply.Outcome
		home.observeOutcome(current.terminal.gateways[r.Gateway], current.payment, reply.Outcome.Status, reply.Outcome.Epoch)
	}
	r.handleAnswer(answer)
}

func (r *terminalRequest) isProven(reply *gateway.Reply) bool {
	owner := r.sale.terminal
	if !r.sale.isAttested || owner.shard.config.TrustsGateways {
		return !owner.shard.validators[owner.gateways[r.Gateway]].isByzantine
	}
	return failover.VerifyProof(owner.verifier, r.sale.attempt.GetOrder(), owner.shard.getTime(), reply.Outcome, reply.GetProof()) == nil
}

func (r *terminalRequest) handleAnswer(answer failover.Answer) {
	r.sale.attempt.HandleAnswer(r.sale.terminal.shard.getTime(), r.Request, answer)
	r.sale.pollAttempt()
}
