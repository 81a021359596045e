package failover

import "time"

// A gateway is silent while a request to it is older than the hedge delay, no later request has an answer, and no answer has come
// for half of that delay. Neither one slow payment nor a slow network causes that, but a power loss does. All payments then leave the gateway.

// maxSilenceTime is the longest timeout of a request. A host need not report one that ends after the verdict.
const maxSilenceTime = maxWait + timeoutMargin

func (t *Terminal) recordRequest(now time.Time, gateway int) {
	t.gateways[gateway].unanswered = append(t.gateways[gateway].unanswered, now)
}

// recordAnswer notes that the request that was sent to gateway at sendTime has ended.
func (t *Terminal) recordAnswer(now time.Time, gateway int, sendTime time.Time) {
	t.gateways[gateway].answerTime = now
	t.dropUnanswered(gateway, sendTime)
}

func (t *Terminal) dropUnanswered(gateway int, sendTime time.Time) {
	state := &t.gateways[gateway]
	for len(state.unanswered) > 0 && !state.unanswered[0].After(sendTime) {
		state.unanswered = state.unanswered[1:]
	}
}

func (t *Terminal) findOldestUnanswered(now time.Time, gateway int) (sendTime time.Time, isFound bool) {
	t.dropUnanswered(gateway, now.Add(-maxSilenceTime))
	if unanswered := t.gateways[gateway].unanswered; len(unanswered) > 0 {
		return unanswered[0], true
	}
	return time.Time{}, false
}

func (t *Terminal) isSilent(now time.Time, gateway int) bool {
	oldest, isFound := t.findOldestUnanswered(now, gateway)
	return isFound && !now.Before(t.computeSilenceTime(gateway, oldest))
}

func (t *Terminal) computeSilenceTime(gateway int, oldestSendTime time.Time) time.Time {
	return getLater(oldestSendTime.Add(t.hedgeDelay), t.gateways[gateway].answerTime.Add(t.hedgeDelay/2))
}

// demoteFailedGateways demotes the silent gateways that the payment waits for, if a later payment has finished within the
// hedge delay elsewhere. The network is then not the cause, and awaitsOnlyUnproven moves the payment without a budget.
func (a *Attempt) demoteFailedGateways(now time.Time) {
	for _, tried := range a.tried {
		terminal, gateway := a.terminal, tried.request.Gateway
		if tried.isInFlight && terminal.isSilent(now, gateway) && terminal.lastPromptStartTime.After(tried.sendTime) {
			terminal.demoteGateway(gateway)
		}
	}
}

func (a *Attempt) takeReserve(now time.Time) bool {
	return a.awaitsSilentGateway(now) && (a.chargeRequest(&a.terminal.reserve) || a.takeFirstFailover(now))
}

func (a *Attempt) mayTakeReserve(now time.Time) bool {
	return a.awaitsSilentGateway(now) && a.mayCharge(&a.terminal.reserve)
}

// awaitsSilentGateway reports whether the payment waits for a silent gateway and for at most one other.
func (a *Attempt) awaitsSilentGateway(now time.Time) bool {
	silentCount := 0
	for _, tried := range a.tried {
		if tried.isInFlight && a.terminal.isSilent(now, tried.request.Gateway) {
			silentCount++
		}
	}
	return silentCount > 0 && a.inFlightCount-silentCount <= 1
}
