package simulator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/payment"
)

// tillPollInterval is the time for which the SDK waits after each failure but the first.
const tillPollInterval = 250 * time.Millisecond

// till models client.WatchPayments, and tillRequest the handler of GET /v1/sales. A faulty or silent gateway never
// answers. The model changes gateways after each status 503, but only once after a timeout, and has no fallback to a receipt.
type till struct {
	// gateways starts with the collector, if that is known.
	gateways  []protocol.ValidatorIndex
	collector failover.Collector
}

// tillWait is a till's wait for the payment of a sale. It runs on the shard of that sale.
type tillWait struct {
	sale *sale
	// order is one of the configuration of owner.
	owner            *terminal
	order            *failover.Order
	initialCollector failover.Collector
	// idleGateways have no request. The one that has had none for longest is first.
	idleGateways []protocol.ValidatorIndex
	// These are offsets of the run. reportOffset is 0 until the first report.
	startOffset, reportOffset, endOffset time.Duration
	isEnded, isVerified                  bool
}

// tillRequest has no attestors if it only asks for a report.
type tillRequest struct {
	wait *tillWait
	// owner is that of wait at the time of the request.
	owner      *terminal
	gateway    protocol.ValidatorIndex
	attestors  []protocol.ValidatorIndex
	proofDelay time.Duration
	// retryDelay is the time from status 503 until the request to the next gateway.
	retryDelay time.Duration
}

// tillRequests holds the open requests of one process.
type tillRequests struct {
	byPayment   map[payment.ID][]*tillRequest
	byRequestID map[uint64]*tillRequest
}

func (s *sale) scheduleTill() {
	owner, home := s.terminal, s.terminal.shard
	if owner.till == nil { // It is at the site of the terminal, and has gateways of its own.
		siteCount := len(home.plan.Links.Sites)
		owner.till = &till{}
		for _, index := range scenario.ChooseGateways(home.plan.Seed, home.plan.TerminalCount*siteCount+int(s.record.Terminal), len(owner.members.Validators), siteCount) {
			owner.till.gateways = append(owner.till.gateways, owner.members.Validators[index].PeerID)
		}
	}
	wait := &tillWait{sale: s, owner: owner}
	s.till = wait
	home.scheduleCall(roundToSteps(home.plan.Tills.Start), wait.startRequests)
	home.scheduleCall(roundToSteps(home.plan.Tills.Start+home.plan.Timeout), func() { wait.endWait(false) })
}

func (w *tillWait) startRequests() {
	owner, home := w.owner, w.owner.shard
	w.startOffset, w.order = home.GetOffset(), owner.policy.GetOrder(home.getTime())
	gateways := slices.Clone(owner.till.gateways) // Other waits reorder them.
	fanout := min(owner.till.collector.ChooseFanout(), len(gateways))
	w.idleGateways = gateways[fanout:]
	w.initialCollector = owner.till.collector
	proofDelay := owner.policy.ChooseProofDelay(&owner.till.collector)
	for rank, index := range gateways[:fanout] {
		switch {
		case rank == 0 && home.config.HasSilentCollector:
		case owner.till.collector.IsKnown, rank >= failover.WaitFanout:
			w.sendRequest(index, time.Duration(rank)*proofDelay, 0)
		default:
			w.sendRequest(index, 0, 0)
		}
	}
	home.scheduleCall(roundToSteps(failover.WaitSliceTimeout), func() {
		for rank := 0; rank < min(failover.WaitFanout, len(w.idleGateways)) && !w.isEnded; rank++ {
			w.sendRequest(w.idleGateways[rank], 0, 0)
		}
	})
}

func (w *tillWait) sendRequest(index protocol.ValidatorIndex, proofDelay, retryDelay time.Duration) {
	request := &tillRequest{wait: w, owner: w.owner, gateway: index, proofDelay: proofDelay, retryDelay: retryDelay}
	if proofDelay == 0 {
		_, attestorCount := params.ChooseAttestorCount(len(w.owner.members.Validators))
		request.attestors = w.order.GetPrefix(attestorCount)
	}
	w.sale.sendToGateway(index, func(target *validator) { target.receiveTillRequest(request) })
}

func (w *tillWait) endWait(isVerified bool) {
	if !w.isEnded {
		w.isEnded, w.isVerified, w.endOffset = true, isVerified, w.sale.terminal.shard.GetOffset()
		w.sale.storeResult()
	}
}

func (r *tillRequest) handleReport() {
	r.wait.reportOffset = cmp.Or(r.wait.reportOffset, r.wait.sale.terminal.shard.GetOffset())
	r.wait.sale.terminal.shard.scheduleCall(roundToSteps(r.proofDelay), func() {
		if !r.wait.isEnded {
			r.wait.sendRequest(r.gateway, 0, r.retryDelay)
		}
	})
}

// handleUnavailable replaces a gateway that has answered with status 503.
func (r *tillRequest) handleUnavailable() {
	wait := r.wait
	wait.idleGateways = append(wait.idleGateways, r.gateway)
	next := wait.idleGateways[0]
	wait.idleGateways = wait.idleGateways[1:]
	wait.sale.terminal.shard.scheduleCall(roundToSteps(r.retryDelay), func() {
		if !wait.isEnded {
			wait.sendRequest(next, r.proofDelay, tillPollInterval)
		}
	})
}

// repeatAfterUpdate downloads the proof of members if the till lacks it, and repeats the request with a new order (R22).
func (r *tillRequest) repeatAfterUpdate(members *membership.Configuration) {
	const signatureBytes = len(payment.Signature{})
	wait, home := r.wait, r.owner.shard
	repeatRequest := func() {
		if updated := wait.sale.updateTerminal(members); updated != wait.owner {
			wait.owner, wait.order = updated, updated.policy.GetOrder(home.getTime())
		}
		wait.sendRequest(r.gateway, 0, r.retryDelay)
	}
	if wait.owner.members.Number >= members.Number {
		repeatRequest()
		return
	}
	wait.sale.sendToGateway(r.gateway, func(target *validator) {
		target.sendToTerminal(wait.sale, members.Parameters.Quorum*signatureBytes, repeatRequest)
	})
}

func (r *tillRequest) handleProof(reply gateway.Reply, members *membership.Configuration) {
	if reply.Decline == gateway.DeclineNotReady {
		r.handleUnavailable()
		return
	}
	wait, owner := r.wait, r.wait.owner
	if !wait.isEnded && (members.Number > r.owner.members.Number || r.owner != owner) {
		r.repeatAfterUpdate(members)
		return
	}
	outcome := payment.Outcome{ID: wait.sale.payment.ID, Status: payment.StatusFinal, Epoch: reply.Outcome.Epoch}
	if wait.isEnded || failover.VerifyProof(owner.verifier, wait.order, owner.shard.getTime(), outcome, reply.GetProof()) != nil {
		if members.Number < owner.members.Number {
			r.handleUnavailable()
		}
		return
	}
	others := slices.DeleteFunc(owner.till.gateways, func(index protocol.ValidatorIndex) bool { return index == r.gateway })
	owner.till.gateways = slices.Insert(others, 0, r.gateway)
	offset := owner.shard.GetOffset()
	owner.till.collector.RecordProof(wait.initialCollector, int(r.gateway), offset-cmp.Or(wait.reportOffset, offset))
	wait.endWait(true)
}

func (v *validator) receiveTillRequest(request *tillRequest) {
	running, awaited := v.process, request.wait.sale.payment
	if running == nil || running.isPaused || v.isByzantine {
		return
	}
	if running.isBusy {
		running.deferCall(func() { v.receiveTillRequest(request) })
		return
	}
	if running.tills.byPayment == nil {
		running.tills = tillRequests{byPayment: map[payment.ID][]*tillRequest{}, byRequestID: map[uint64]*tillRequest{}}
	}
	facts := v.shard.checker.payments[awaited.ID] // It has the coin that a final payment has taken.
	if payer, _ := running.machine.GetAccount(awaited.Payer); facts.hasCoin && payer.NextSequence > facts.sequence {
		v.serveTillRequest(request)
	} else {
		running.tills.byPayment[awaited.ID] = append(running.tills.byPayment[awaited.ID], request)
	}
}

// endTillWaits runs after each tick, and models api.Server.SetSaleWaitsEnabled.
func (v *validator) endTillWaits() {
	open := v.process.tills.byPayment
	if len(open) == 0 {
		return
	}
	if status := v.process.unwrapped.GetStatus(); status.IsReady && !status.IsIsolated {
		return
	}
	for _, id := range slices.SortedFunc(maps.Keys(open), func(first, second payment.ID) int { return slices.Compare(first[:], second[:]) }) {
		for _, request := range open[id] {
			v.sendToTerminal(request.wait.sale, 0, request.handleUnavailable)
		}
	}
	clear(open)
}

func (v *validator) matchOutput(output *replica.Output) {
	if len(v.process.tills.byPayment) == 0 {
		return
	}
	for _, batch := range output.Batches {
		for index := range batch.Payments {
			v.matchTillRequests(&batch.Payments[index], false)
		}
	}
	for _, transition := range output.Applied {
		for _, applied := range transition.Applied {
			v.matchTillRequests(applied, true)
		}
	}
}

// matchTillRequests serves the requests that wait for matched. A live payment is not reported.
func (v *validator) matchTillRequests(matched *lane.Payment, isFinal bool) {
	open := v.process.tills.byPayment
	if len(open[matched.ID]) == 0 {
		return
	}
	open[matched.ID] = slices.DeleteFunc(open[matched.ID], func(request *tillRequest) bool {
		isServed := isFinal || len(request.attestors) > 0
		if isServed { // The Output is still in use, so the Machine gets the observation later.
			v.scheduleCall(0, func() { v.serveTillRequest(request) })
		}
		return isServed
	})
	if len(open[matched.ID]) == 0 {
		delete(open, matched.ID)
	}
}

func (v *validator) serveTillRequest(request *tillRequest) {
	running, target := v.process, request.wait.sale
	if len(request.attestors) == 0 {
		v.sendToTerminal(target, 0, request.handleReport)
		return
	}
	running.lastRequestID++
	running.tills.byRequestID[running.lastRequestID] = request
	v.markTouched()
	now := v.getClock()
	running.machine.Submit(now, gateway.Submission{
		RequestID: running.lastRequestID, Payment: target.payment, Attestors: request.attestors, Deadline: now.Add(v.shard.plan.Timeout), IsObservation: true,
		CertificateClock: v.shard.getCertificateClock(),
	})
}

// sendTillReply reports whether reply answers an observation.
func (v *validator) sendTillReply(reply gateway.Reply) bool {
	request := v.process.tills.byRequestID[reply.RequestID]
	if request != nil && !reply.IsInterim {
		delete(v.process.tills.byRequestID, reply.RequestID)
		members := v.process.ledger.GetGovernance().Current
		v.sendToTerminal(request.wait.sale, countProofBytes(&reply), func() { request.handleProof(reply, members) })
	}
	return request != nil
}
