package simulator

import (
	"encoding/base64"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/gateway"
)

func (v *validator) receiveRequest(request *terminalRequest) {
	switch running := v.process; {
	case running == nil:
		if v.refusesConnections {
			v.failRequest(request, failover.AnswerUnavailable)
		}
	case running.isBlocked():
		running.deferCall(func() { v.receiveRequest(request) })
	default:
		running.lastRequestID++
		running.requests[running.lastRequestID] = request
		v.markTouched()
		now := v.getClock()
		running.machine.Submit(now, gateway.Submission{
			RequestID: running.lastRequestID, Payment: request.sale.payment, Attestors: request.Attestors, Deadline: now.Add(request.Wait),
			CertificateClock: v.shard.getCertificateClock(), Void: request.sale.void, IsLowPriority: request.IsLowPriority,
		})
	}
}

func (v *validator) sendReply(reply gateway.Reply) {
	if v.sendTillReply(reply) {
		return
	}
	request := v.process.requests[reply.RequestID]
	if request == nil {
		if !v.isByzantine {
			v.shard.recordFailure(v, fmt.Errorf("replied to request %d, which is unknown or already answered", reply.RequestID))
		}
		return
	}
	if reply.IsInterim { // as if the terminal looked the payment up at this moment
		if reply.IsContested {
			v.sendToTerminal(request.sale, 0, request.sale.recordContested)
		}
		return
	}
	delete(v.process.requests, reply.RequestID)
	if !v.isByzantine {
		v.shard.observeOutcome(v.index, request.sale.payment, reply.Outcome.Status, reply.Outcome.Epoch)
	}
	if reply.Stages != nil && request.sale.isAttested && !v.isByzantine && request.sale.record.Offset >= 0 {
		v.shard.stages = append(v.shard.stages, *reply.Stages)
	}
	retryAfter := defaultRetryAfter
	if reply.Overload != gateway.OverloadNone {
		retryAfter = v.process.unwrapped.GetStatus().Admission.RetryAfter
		if !v.isByzantine {
			v.shard.overloadDeclineCount++
		}
	}
	members := v.process.ledger.GetGovernance().Current
	v.sendToTerminal(request.sale, countProofBytes(&reply), func() {
		request.handleReply(reply, retryAfter)
		request.sale.followConfiguration(members)
	})
}

func (v *validator) failRequest(request *terminalRequest, kind failover.AnswerKind) {
	v.sendToTerminal(request.sale, 0, func() { request.handleAnswer(failover.Answer{Kind: kind}) })
}

// getCertificateClock returns the value of gateway.Submission.CertificateClock. The clocks of terminals are right.
func (s *shard) getCertificateClock() time.Time {
	if s.config.UsesAttestationsOnly {
		return time.Time{}
	}
	return s.getTime()
}

func countProofBytes(reply *gateway.Reply) int {
	return len(reply.Attestations)*attestationBytes + base64.StdEncoding.EncodedLen(len(reply.BatchCertificate))
}

func (v *validator) sendToTerminal(target *sale, proofBytes int, call func()) {
	delay := roundToSteps(v.shard.plan.Links.DrawTerminalDelay(v.random))
	if v.machine != nil && target.isAttested {
		queueDelay, _ := v.machine.enqueuePacket(getStreamSize(terminalReplyBytes + proofBytes))
		delay += queueDelay
	}
	v.shard.sendEvent(target.terminal.shard, delay, event{call: call})
}
