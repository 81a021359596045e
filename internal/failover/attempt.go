package failover

import (
	"slices"
	"strconv"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	// maxFanout bounds the concurrent requests of one payment, and maxTriedCount its gateways.
	maxFanout     = 4
	maxTriedCount = 16
	// After the first maxFanout requests, the gap between two doubles from minRequestGap to maxRequestGap.
	minRequestGap = 50 * time.Millisecond
	maxRequestGap = time.Second

	// lateAge is the promised latency.
	lateAge = 2 * time.Second

	maxWait = 3 * time.Second
	// responseMargin is the part of the remaining time that is left for the response to travel.
	responseMargin = 100 * time.Millisecond
	// timeoutMargin exceeds the second for which a gateway can hold an unfunded payment.
	timeoutMargin = 1500 * time.Millisecond
	// retryDelay separates an unhelpful answer from the next request to that gateway.
	retryDelay    = 250 * time.Millisecond
	maxRetryAfter = 2 * time.Second
	// maxOverloadGap limits a Retry-After that delays requests to all gateways. A gateway can stall a request for longer.
	maxOverloadGap = 4 * time.Second
)

// AnswerKind classifies the result of one request.
type AnswerKind uint8

// Answer kinds.
const (
	AnswerFailed      AnswerKind = iota // timeout, broken connection or malformed response; the gateway may have the payment
	AnswerVerified                      // final or refused, with valid evidence
	AnswerUnproven                      // final or refused, without valid evidence
	AnswerPending                       // the gateway has the payment and no outcome
	AnswerDeclined                      // HTTP 422, which has no evidence and so never ends the Attempt
	AnswerUnavailable                   // not admitted: no connection, overloaded or not ready
)

// Answer is the result of one request.
type Answer struct {
	Kind       AnswerKind
	RetryAfter time.Duration
	// IsOverloaded tells that an AnswerUnavailable is HTTP 429.
	IsOverloaded bool
	// IsRepeatedRejection tells that this gateway has rejected some of the same payments before, in an answer that counted as verified.
	IsRepeatedRejection bool
	// IsForgotten tells that an AnswerPending is for a payment beyond the gateway's retention.
	IsForgotten bool
	// IsBehindGap tells that an AnswerPending is for a payment that waits for an earlier one of its payer.
	IsBehindGap bool
}

// Verdict is the result of an Attempt.
type Verdict uint8

// Verdicts.
const (
	VerdictOpen     Verdict = iota
	VerdictVerified         // the first AnswerVerified holds the outcome
	VerdictUnknown          // the deadline passed, and the payment can still become final
)

// Request tells the host to submit the payment to one gateway.
type Request struct {
	Number    int // unique in the Attempt
	Gateway   int
	Attestors []protocol.ValidatorIndex // read-only
	Wait      time.Duration             // the wait_ms parameter
	// Timeout is when the Attempt counts the request as failed, so the host need not report that.
	Timeout time.Time
	// IsLowPriority marks a hedge or a late retry, which a gateway near its limit declines first.
	IsLowPriority bool
}

// FormatQuery returns the query string of the request, without its attestors.
func (r *Request) FormatQuery() string {
	query := "wait_ms=" + strconv.FormatInt(r.Wait.Milliseconds(), 10)
	if r.IsLowPriority {
		return query + "&" + payment.LowPriorityParameter
	}
	return query
}

// ParseRetryAfter takes the values of the headers Retry-After and payment.RetryAfterMillisHeader. It returns 0 if both are invalid.
func ParseRetryAfter(secondsText, millisText string) time.Duration {
	if millis, err := strconv.ParseUint(millisText, 10, 32); err == nil {
		return time.Duration(millis) * time.Millisecond
	}
	if seconds, err := strconv.ParseUint(secondsText, 10, 16); err == nil {
		return time.Duration(seconds) * time.Second
	}
	return 0
}

// triedGateway is the state of one gateway in one Attempt.
type triedGateway struct {
	request    Request // the latest
	sendTime   time.Time
	retryTime  time.Time
	isInFlight bool
	isOverdue  bool // the request was in flight at a hedge
	endedEarly bool // it declined, answered 429, or answered pending before the wait was over
}

// Attempt is the submission of one payment.
type Attempt struct {
	terminal            *Terminal
	order               *Order
	payer               payment.Address
	paymentID           payment.ID // zero without SetPaymentID
	chargeCount         int        // the payment's requests at the cost of the budget or the reserve
	startTime, deadline time.Time
	verdict             Verdict

	tried                       []triedGateway
	requestCount, inFlightCount int
	forgottenCount              int // the answers with IsForgotten since the last Poll

	fanout                     int
	probeRank                  int // the rank of the second gateway, or 0 for the best untried one
	hedgeTime                  time.Time
	hedgeInterval              time.Duration
	lastSendTime, nextSendTime time.Time
	overloadGap                time.Duration // the Retry-After of an AnswerUnavailable since the last request
	isOverloaded               bool          // that answer was HTTP 429
	wasRejected                bool          // any answer was HTTP 429
}

// GetOrder returns the order against which to verify the answers. It is fixed for the Attempt.
func (a *Attempt) GetOrder() *Order { return a.order }

// GetVerdict returns the result so far.
func (a *Attempt) GetVerdict() Verdict { return a.verdict }

// Poll returns the requests to send now and, while the verdict is open, the time of the next call.
func (a *Attempt) Poll(now time.Time) (requests []Request, next time.Time) {
	if a.verdict != VerdictOpen {
		return nil, time.Time{}
	}
	for index := range a.tried {
		if tried := &a.tried[index]; tried.isInFlight && !now.Before(tried.request.Timeout) {
			a.HandleAnswer(now, tried.request, Answer{Kind: AnswerFailed})
		}
	}
	if !now.Before(a.deadline) {
		a.verdict = VerdictUnknown
		return nil, time.Time{}
	}
	next = a.deadline
	if a.fanout < maxFanout {
		if !now.Before(a.hedgeTime) {
			a.hedgeRequest(now)
		}
		next = getEarlier(next, a.hedgeTime)
	}
	if silenceTime, isPossible := a.getSilenceTime(now); isPossible && !now.Before(silenceTime) {
		a.fanout = coldFanout // The next gateway can have failed too.
	}
	for _, gateway := range a.terminal.ranking {
		if a.forgottenCount == 0 {
			break
		}
		if a.findTried(int(gateway)) == nil { // Any gateway can be an archive, so neither maxTriedCount nor the budget applies.
			requests = append(requests, a.startRequest(now, int(gateway)))
			a.forgottenCount--
		}
	}
	a.forgottenCount = 0
	if isRejected := a.inFlightCount == 0 && a.overloadGap > 0 && len(a.tried) < maxTriedCount; isRejected || a.awaitsOnlyUnproven() {
		// This request needs no budget: it is sent at most once for each gateway that becomes proven.
		// A rejected payment gets it if the gateway may have capacity, because faulty ones can have taken the whole budget.
		best := int(a.terminal.ranking[0])
		if isRejected {
			best = a.terminal.chooseTrialGateway(now)
		}
		isUsable := !isRejected && a.terminal.gateways[best].isProven || isRejected && a.terminal.mayHaveCapacity(now, best)
		if isUsable && a.findTried(best) == nil && !a.isRetryHeld(now, best) {
			requests = append(requests, a.startRequest(now, best))
		} else {
			next = getEarlier(next, now.Add(retryDelay))
		}
	}
	for a.inFlightCount < a.fanout {
		gateway, readyTime, isFound := a.chooseGateway(now)
		if !isFound {
			break
		}
		if readyTime = getLater(readyTime, a.nextSendTime); readyTime.After(now) {
			next = getEarlier(next, readyTime)
			break
		}
		if a.requestCount > 0 && a.isRetryHeld(now, gateway) && !a.isReservedFailover(now, gateway) {
			next = getEarlier(next, now.Add(retryDelay))
			break
		}
		if a.requestCount > 0 && !a.chargeRequest(&a.terminal.budget) && !a.takeReserve(now) {
			// Without a budget, a payment has one request at a time, and one per maxRequestGap or overloadGap.
			if a.inFlightCount > 0 {
				a.demoteFailedGateways(now)
				next = getEarlier(next, now.Add(retryDelay))
				break
			}
			gap := maxRequestGap
			if a.isOverloaded && a.overloadGap > 0 { // The backoff is exponential, so a short overload costs little time.
				gap = min(gap, a.lastSendTime.Sub(a.startTime))
			}
			if a.isOverloaded || a.findTried(gateway) != nil || !a.terminal.gateways[gateway].isProven { // A 503 says nothing about a gateway that delivers.
				gap = max(gap, a.overloadGap)
			}
			if readyTime = a.lastSendTime.Add(gap); readyTime.After(now) {
				next = getEarlier(next, readyTime)
				break
			}
		}
		requests = append(requests, a.startRequest(now, gateway))
	}
	if silenceTime, isPossible := a.getSilenceTime(now); isPossible && now.Before(silenceTime) {
		next = getEarlier(next, silenceTime)
	}
	for index := range a.tried {
		if a.tried[index].isInFlight {
			next = getEarlier(next, a.tried[index].request.Timeout)
		}
	}
	return requests, next
}

// getSilenceTime returns when an earlier payment makes this payment's only gateway silent.
func (a *Attempt) getSilenceTime(now time.Time) (silenceTime time.Time, isPossible bool) {
	if len(a.tried) != 1 || !a.tried[0].isInFlight || a.fanout > 1 {
		return time.Time{}, false
	}
	oldest, isFound := a.terminal.findOldestUnanswered(now, a.tried[0].request.Gateway)
	// A payment that has waited for half of the hedge delay leaves even if earlier requests are still answered.
	delay := a.terminal.hedgeDelay
	latestTime := getLater(oldest.Add(delay), a.tried[0].sendTime.Add(delay/2))
	return getEarlier(a.terminal.computeSilenceTime(a.tried[0].request.Gateway, oldest), latestTime), isFound && oldest.Before(a.tried[0].sendTime)
}

// awaitsOnlyUnproven reports whether the payment is overdue and waits only for gateways that have never delivered.
func (a *Attempt) awaitsOnlyUnproven() bool {
	isOverdue := false
	for _, tried := range a.tried {
		if tried.isInFlight && a.terminal.gateways[tried.request.Gateway].isProven {
			return false
		}
		isOverdue = isOverdue || (tried.isInFlight && tried.isOverdue)
	}
	return isOverdue && len(a.tried) < maxTriedCount
}

func (a *Attempt) hedgeRequest(now time.Time) {
	for index := range a.tried {
		if tried := &a.tried[index]; tried.isInFlight {
			tried.isOverdue, a.terminal.gateways[tried.request.Gateway].isOverdue = true, true
			if !a.terminal.gateways[a.terminal.ranking[0]].isProven {
				a.terminal.demoteGateway(tried.request.Gateway) // so that the next payments start at other gateways
			}
		}
	}
	a.fanout++
	a.hedgeTime = now.Add(a.hedgeInterval)
	a.hedgeInterval *= 2
}

// chooseGateway returns the best gateway that is untried, if possible one that is not silent, or else the idle one that is ready first.
func (a *Attempt) chooseGateway(now time.Time) (gateway int, readyTime time.Time, isFound bool) {
	if probed := int(a.terminal.ranking[a.probeRank]); a.probeRank > 0 && len(a.tried) == 1 && a.findTried(probed) == nil {
		return probed, time.Time{}, true
	}
	if len(a.tried) < maxTriedCount {
		for _, candidate := range a.terminal.ranking {
			switch isUntried := a.findTried(int(candidate)) == nil; {
			case isUntried && !a.terminal.isSilent(now, int(candidate)):
				return int(candidate), time.Time{}, true
			case isUntried && !isFound:
				gateway, isFound = int(candidate), true
			}
		}
		if isFound {
			return gateway, time.Time{}, true
		}
	}
	for index := range a.tried {
		if tried := &a.tried[index]; !tried.isInFlight && (!isFound || tried.retryTime.Before(readyTime)) {
			gateway, readyTime, isFound = tried.request.Gateway, tried.retryTime, true
		}
	}
	return gateway, readyTime, isFound
}

func (a *Attempt) findTried(gateway int) *triedGateway {
	for index := range a.tried {
		if a.tried[index].request.Gateway == gateway {
			return &a.tried[index]
		}
	}
	return nil
}

func (a *Attempt) startRequest(now time.Time, gateway int) Request {
	wait := min(max(a.deadline.Sub(now)-responseMargin, 0), maxWait)
	request := Request{
		Number: a.requestCount, Gateway: gateway, Attestors: a.order.GetAttestors(),
		Wait: wait, Timeout: now.Add(wait + timeoutMargin), IsLowPriority: a.inFlightCount > 0 || now.Sub(a.startTime) > lateAge,
	}
	tried := a.findTried(gateway)
	if tried == nil {
		a.tried = append(a.tried, triedGateway{})
		tried = &a.tried[len(a.tried)-1]
	}
	tried.request, tried.sendTime, tried.isInFlight = request, now, true
	a.terminal.recordRequest(now, gateway)
	a.lastSendTime, a.overloadGap = now, 0
	if a.requestCount > 0 {
		a.terminal.overload.payerTimes[a.payer] = now
	}
	a.requestCount++
	a.inFlightCount++
	if excess := a.requestCount - maxFanout; excess >= 0 {
		a.nextSendTime = now.Add(min(minRequestGap<<min(excess, 8), maxRequestGap))
	}
	return request
}

// HandleAnswer records the result of a request. AnswerVerified also counts for a request that is
// already answered or timed out, so that a host can report a receipt that it fetched afterwards.
func (a *Attempt) HandleAnswer(now time.Time, request Request, answer Answer) {
	tried := a.findTried(request.Gateway)
	if tried == nil {
		return
	}
	isCurrent := tried.isInFlight && tried.request.Number == request.Number
	if isCurrent {
		tried.isInFlight = false
		a.inFlightCount--
		a.terminal.recordAnswer(now, request.Gateway, tried.sendTime)
		a.rankGateway(now, tried, answer)
		a.wasRejected = a.wasRejected || answer.IsOverloaded
		if answer.Kind == AnswerVerified && now.Sub(tried.sendTime) <= min(a.terminal.hedgeDelay, overloadWindow) {
			a.terminal.gateways[request.Gateway].promptTime = now
		}
	}
	if a.verdict != VerdictOpen {
		return
	}
	if answer.Kind == AnswerVerified {
		a.rankGateways(now, tried)
		return
	}
	if !isCurrent {
		return
	}
	if !answer.IsBehindGap { // It would prolong the overload, which holds the retry that closes its gap.
		a.terminal.overload.failureTime = now
	}
	tried.retryTime = now.Add(min(max(answer.RetryAfter, retryDelay), maxRetryAfter))
	switch answer.Kind {
	case AnswerDeclined:
		tried.endedEarly = true
	case AnswerPending:
		if answer.IsForgotten {
			a.forgottenCount++
		}
		if tried.endedEarly = now.Sub(tried.sendTime) < request.Wait/2; !tried.endedEarly && request.Wait >= retryDelay {
			tried.retryTime = now
		}
	case AnswerUnavailable:
		a.overloadGap, a.isOverloaded = min(answer.RetryAfter, maxOverloadGap), answer.IsOverloaded
		if latency := now.Sub(tried.sendTime); answer.IsOverloaded || answer.RetryAfter > 0 && latency > maxRejectionLatency { // Full links also cause 503.
			a.recordOverload(now, request, latency)
		}
	case AnswerVerified, AnswerFailed, AnswerUnproven:
	}
}

func (a *Attempt) rankGateway(now time.Time, tried *triedGateway, answer Answer) {
	terminal, gateway, kind := a.terminal, tried.request.Gateway, answer.Kind
	switch {
	case answer.IsOverloaded && !answer.IsRepeatedRejection && terminal.gateways[gateway].isProven:
		// In an overload all running gateways answer 429, and their demotion would give the first ranks to the silent ones.
		terminal.deferGateway(gateway)
		tried.endedEarly = true
	case kind == AnswerVerified && a.verdict == VerdictVerified:
		// A late answer proves the gateway only if it meets the deadline that finish set.
		isOnTime := slices.ContainsFunc(terminal.lateRequests, func(late lateRequest) bool {
			return late.attempt == a && late.gateway == gateway && !now.After(late.deadline)
		})
		if isOnTime {
			terminal.removeLateRequest(a, gateway)
			terminal.promoteGateway(gateway, tried.isOverdue)
		}
	case kind == AnswerVerified:
		terminal.promoteGateway(gateway, tried.isOverdue)
	case kind == AnswerFailed, kind == AnswerUnproven, kind == AnswerUnavailable, kind == AnswerDeclined && !terminal.gateways[gateway].isProven:
		terminal.demoteGateway(gateway)
	}
}

// rankGateways compares the other gateways with the one that delivered the outcome.
func (a *Attempt) rankGateways(now time.Time, winner *triedGateway) {
	a.verdict = VerdictVerified
	delete(a.terminal.chargeCounts, a.paymentID)
	a.terminal.overload.recordVerified(now, a.payer)
	if now.Sub(a.startTime) <= a.terminal.hedgeDelay {
		a.terminal.lastPromptStartTime = getLater(a.terminal.lastPromptStartTime, a.startTime)
	}
	latency := now.Sub(winner.sendTime)
	if a.wasRejected { // The wait for the admission would delay the hedges of later payments.
		a.terminal.recordLatency(now, latency)
	} else {
		a.terminal.recordLatency(now, now.Sub(a.startTime))
	}
	if now.Sub(a.startTime) <= min(onTimeFactor*a.terminal.hedgeDelay, maxHedgeDelay) {
		a.terminal.budget.RecordOnTime(now)
		a.terminal.reserve.RecordOnTime(now)
	}
	lag := computeLag(latency)
	for index := range a.tried {
		switch tried := &a.tried[index]; {
		case index == 0 && (a.detectWithholding(now.Sub(a.startTime)) || a.isFirstGatewaySuspect()):
			a.terminal.demoteGateway(tried.request.Gateway)
		case tried == winner:
		case tried.isInFlight:
			deadline := getLater(now, tried.sendTime.Add(latency)).Add(lag)
			a.terminal.addLateRequest(lateRequest{attempt: a, gateway: tried.request.Gateway, winner: winner.request.Gateway, deadline: deadline})
		case tried.endedEarly:
			a.terminal.demoteGateway(tried.request.Gateway)
		}
	}
}

// isFirstGatewaySuspect reports whether the best gateway had the payment alone until a hedge, and a proven one can replace it.
// The time of its answer is no evidence: a gateway that withholds the payment learns the outcome as early as the one that submits it.
func (a *Attempt) isFirstGatewaySuspect() bool {
	first, terminal := &a.tried[0], a.terminal
	return first.isOverdue && len(a.tried) > 1 && a.tried[1].sendTime.After(a.startTime) &&
		int(terminal.ranking[0]) == first.request.Gateway && terminal.gateways[terminal.ranking[1]].isProven
}

func getEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

func getLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
