package failover

import (
	"maps"
	"time"

	"voltra.dev/voltra/payment"
)

// A request uses the validators' links before a gateway can decline it, so repeated requests can displace all useful traffic.
// Once several gateways have reported an overload, a terminal therefore repeats a payment only while it has verified as many
// payments as it has seen payers declined or repeated. Each success permits two more, so a backlog drains exponentially.
// It counts payers, because gateways decline one payer's later payments until the first of them is repeated.
// See journal/bugs/kb24-collapse-under-overload.md.
const (
	// minOverloadedGateways, or all of a shorter list, must have reported an overload within overloadDuration. One or two can be faulty.
	minOverloadedGateways = 3
	overloadDuration      = 5 * time.Second
	// A gateway rejects a request at once, so a rejection that takes over maxRejectionLatency has waited in a queue.
	maxRejectionLatency = retryDelay
	// The counts cover overloadWindow, and expire in steps of expiryInterval.
	overloadWindow = time.Second
	expiryInterval = overloadWindow / 16
)

type overloadMeter struct {
	// payerTimes holds the latest decline or repetition of each payer that has had no verified payment since.
	payerTimes    map[payment.Address]time.Time
	gatewayTimes  map[int]time.Time
	verifiedTimes []time.Time
	expiryTime    time.Time
	failureTime   time.Time // of the latest answer without a verified outcome, unless it reports a gap
	// slowTimes holds the latest rejection of each gateway that took over maxRejectionLatency.
	slowTimes map[int]time.Time
}

func newOverloadMeter() overloadMeter {
	return overloadMeter{payerTimes: map[payment.Address]time.Time{}, gatewayTimes: map[int]time.Time{}, slowTimes: map[int]time.Time{}}
}

func (m *overloadMeter) dropExpired(now time.Time) {
	if now.Sub(m.expiryTime) < expiryInterval {
		return
	}
	m.expiryTime = now
	maps.DeleteFunc(m.payerTimes, func(_ payment.Address, at time.Time) bool { return now.Sub(at) > overloadWindow })
	maps.DeleteFunc(m.gatewayTimes, func(_ int, at time.Time) bool { return now.Sub(at) > overloadDuration })
	maps.DeleteFunc(m.slowTimes, func(_ int, at time.Time) bool { return now.Sub(at) > overloadDuration })
	for len(m.verifiedTimes) > 0 && now.Sub(m.verifiedTimes[0]) > overloadWindow {
		m.verifiedTimes = m.verifiedTimes[1:]
	}
}

func (m *overloadMeter) recordVerified(now time.Time, payer payment.Address) {
	m.dropExpired(now)
	m.verifiedTimes = append(m.verifiedTimes, now)
	delete(m.payerTimes, payer)
}

// isRetryHeld reports whether an overload forbids a request to gateway, unless it is a payment's first.
func (a *Attempt) isRetryHeld(now time.Time, gateway int) bool {
	t, meter := a.terminal, &a.terminal.overload
	if meter.dropExpired(now); t.hasOverloadEnded(now) {
		clear(meter.gatewayTimes)
	}
	return len(meter.gatewayTimes) >= min(minOverloadedGateways, len(t.gateways)) && len(meter.payerTimes) > len(meter.verifiedTimes)+1 &&
		(t.areLinksFull() || !t.mayHaveCapacity(now, gateway) && !a.isBudgetedFailover(now, gateway))
}

// isBudgetedFailover reports whether the budget pays for a request to a gateway without a report, while no silence suggests full links.
func (a *Attempt) isBudgetedFailover(now time.Time, gateway int) bool {
	_, hasReported := a.terminal.overload.gatewayTimes[gateway]
	return !hasReported && a.mayCharge(&a.terminal.budget) && !a.terminal.suspectsFullLinks(now)
}

// isReservedFailover is isBudgetedFailover for the reserve, which pays for leaving a silent gateway.
func (a *Attempt) isReservedFailover(now time.Time, gateway int) bool {
	_, hasReported := a.terminal.overload.gatewayTimes[gateway]
	return !hasReported && a.mayTakeReserve(now) && !a.terminal.suspectsFullLinks(now)
}

// hasOverloadEnded reports whether no request has failed for overloadWindow, and no gateway is silent.
// On full links, gateways also lose their contact, and their answers wait in queues.
func (t *Terminal) hasOverloadEnded(now time.Time) bool {
	return len(t.overload.gatewayTimes) > 0 && now.Sub(t.overload.failureTime) >= overloadWindow && !t.isAnyGatewaySilent(now)
}

func (t *Terminal) isAnyGatewaySilent(now time.Time) bool {
	for gateway := range t.gateways {
		if t.isSilent(now, gateway) {
			return true
		}
	}
	return false
}

// suspectsFullLinks reports whether a gateway is silent. One that has never answered counts only if a report of the overload
// was slow too. Otherwise it is more likely down than behind a full link.
func (t *Terminal) suspectsFullLinks(now time.Time) bool {
	hasSlowReport := len(t.overload.slowTimes) > 0
	for gateway := range t.gateways {
		if (hasSlowReport || !t.gateways[gateway].answerTime.IsZero()) && t.isSilent(now, gateway) {
			return true
		}
	}
	return t.areLinksFull()
}

// areLinksFull reports whether the rejections of several gateways have waited in queues. Every further request then displaces useful traffic.
func (t *Terminal) areLinksFull() bool {
	return len(t.overload.slowTimes) >= min(minOverloadedGateways, len(t.gateways))
}

// mayHaveCapacity reports whether only other gateways have reported an overload, while gateway has no open request or has just delivered
// an outcome promptly. So faulty gateways cannot keep a terminal from the others.
func (t *Terminal) mayHaveCapacity(now time.Time, gateway int) bool {
	_, hasReported := t.overload.gatewayTimes[gateway]
	_, hasRequest := t.findOldestUnanswered(now, gateway)
	return len(t.overload.gatewayTimes) > 0 && !hasReported && (!hasRequest || now.Sub(t.gateways[gateway].promptTime) <= 2*retryDelay)
}

// chooseTrialGateway returns the gateway for a rejected payment without a budget. That is the best one, or one of the
// next two while the best has never answered, because it can be down.
func (t *Terminal) chooseTrialGateway(now time.Time) int {
	for _, gateway := range t.GetBestGateways(coldFanout) {
		if !t.gateways[gateway].answerTime.IsZero() || len(t.overload.slowTimes) > 0 || t.mayHaveCapacity(now, gateway) {
			return gateway
		}
	}
	return int(t.ranking[0])
}

// SetPayer names the payer of the payment. Call it before the first Poll.
func (a *Attempt) SetPayer(payer payment.Address) { a.payer = payer }

// recordOverload ignores probes, which reach every faulty gateway of the list in turn.
func (a *Attempt) recordOverload(now time.Time, request Request, latency time.Duration) {
	if a.probeRank == 0 || request.Number != 1 {
		a.terminal.overload.payerTimes[a.payer], a.terminal.overload.gatewayTimes[request.Gateway] = now, now
		if latency > maxRejectionLatency {
			a.terminal.overload.slowTimes[request.Gateway] = now
		}
	}
}
