package promises

import (
	"net/http"
	"slices"
)

const (
	windowLength    = Millis(10_000)
	maxP99          = Millis(2000)
	maxRecoveryTime = Millis(30_000)
	// maxOverloadedP99 limits the time of a 429 answer.
	maxOverloadedP99 = Millis(1000)
)

// getQuantile returns the nearest-rank percentile of sorted values, or nil if it is infinite.
func getQuantile(sorted []Millis, percent int) *Millis {
	if value := sorted[(len(sorted)*percent+99)/100-1]; value != never {
		return &value
	}
	return nil
}

// listWindows cuts the load at the ends of the exemptions, and each part into windows of at most windowLength.
func (c *checker) listWindows() (windows []Window) {
	for from := Millis(0); from < c.record.Duration; {
		window := Window{From: from, To: min(from+windowLength, c.record.Duration)}
		for _, exemption := range c.expectations.Exemptions {
			window.IsExempt = window.IsExempt || (exemption.From <= from && from < exemption.To)
			for _, boundary := range []Millis{exemption.From, exemption.To} {
				if boundary > from {
					window.To = min(window.To, boundary)
				}
			}
		}
		windows, from = append(windows, window), window.To
	}
	return windows
}

func (c *checker) checkLatency() {
	for _, window := range c.listWindows() {
		var latencies []Millis
		for _, current := range c.outcomes {
			switch {
			case current.Kind != KindValid || current.ScheduledAt < window.From || current.ScheduledAt >= window.To:
			case current.attestedAt == never:
				latencies = append(latencies, never)
			default:
				latencies = append(latencies, current.attestedAt-current.ScheduledAt)
			}
		}
		if len(latencies) == 0 {
			continue
		}
		slices.Sort(latencies)
		window.PaymentCount, window.P50, window.P99 = len(latencies), getQuantile(latencies, 50), getQuantile(latencies, 99)
		c.Windows = append(c.Windows, window)
		if !window.IsExempt && (window.P99 == nil || *window.P99 > maxP99) {
			c.AddViolation(PromiseLatency, "p99 is %s from %s to %s, expected at most %s", formatQuantile(window.P99), window.From, window.To, maxP99)
		}
	}
}

// checkProgress checks that everything completes once the faults have ended.
func (c *checker) checkProgress() {
	for _, validator := range c.record.Unavailable {
		c.AddViolation(PromiseProgress, "validator %d does not serve checkpoint %d at the end", validator, c.record.AuditNumber)
	}
	finalTimes := []Millis{0, c.record.Duration}
	for index := range c.outcomes {
		current := &c.outcomes[index]
		if current.Kind == KindValid && current.attestedAt == never {
			c.AddViolation(PromiseProgress, "%s: no attested final answer among %d answers", current, len(current.Answers))
		}
		if current.Kind == KindRival && !isSettled(current.Payment) {
			c.AddViolation(PromiseRivalProgress, "%s: a rival without an attested outcome among %d answers", current, len(current.Answers))
		}
		if current.Kind == KindRepeat && !isSettled(current.Payment) {
			c.AddViolation(PromiseProgress, "%s: a repeat without an attested outcome among %d answers", current, len(current.Answers))
		}
		if current.Kind == KindOverdraft && current.Sequence == 0 && !isSettled(current.Payment) {
			c.AddViolation(PromiseProgress, "%s: the funded payment of an overdraft has no attested outcome among %d answers", current, len(current.Answers))
		}
		finalTimes = append(finalTimes, min(current.attestedAt, c.record.Duration))
	}
	slices.Sort(finalTimes)
	for index := 1; index < len(finalTimes); index++ {
		c.LongestGap = max(c.LongestGap, finalTimes[index]-finalTimes[index-1])
	}
	for _, restartedAt := range c.expectations.Restarts {
		recoveredAt := never
		for _, current := range c.outcomes {
			if current.ScheduledAt >= restartedAt {
				recoveredAt = min(recoveredAt, current.attestedAt)
			}
		}
		if recoveredAt != never {
			c.RecoveryTimes = append(c.RecoveryTimes, recoveredAt-restartedAt)
		}
		if recoveredAt > restartedAt+maxRecoveryTime {
			c.AddViolation(PromiseRecovery, "no new payment is final within %s of the restart at %s", maxRecoveryTime, restartedAt)
		}
	}
}

// isSettled reports whether the terminal had an attested outcome, or enough declines to give up.
func isSettled(spend *Payment) bool {
	declineCount := 0
	for _, answer := range spend.Answers {
		if answer.IsAttested {
			return true
		}
		if answer.HTTPStatus == http.StatusUnprocessableEntity {
			declineCount++
		}
	}
	return declineCount >= declineLimit
}

// checkOverload checks that excess load is either rejected quickly or completed, within the memory limit.
// A request of the surge that got no answer, or status 503, counts as an infinitely slow 429.
func (c *checker) checkOverload() {
	var delays []Millis
	for index := range c.outcomes {
		current := &c.outcomes[index]
		if current.Kind == KindSurge {
			c.countSurgePayment(current)
		}
		for _, answer := range current.Answers {
			switch {
			case answer.IsAudit || slices.Contains(c.record.Faulty, answer.Validator):
			case answer.HTTPStatus == http.StatusTooManyRequests:
				c.OverloadedCount++
				delays = append(delays, answer.ReceivedAt-answer.SentAt)
			case (answer.HTTPStatus == 0 || answer.HTTPStatus == http.StatusServiceUnavailable) && current.Kind == KindSurge:
				c.Surge.UnansweredCount++
				delays = append(delays, never)
			case answer.HTTPStatus == http.StatusAccepted && current.Kind == KindSurge && current.firstFinal == nil:
				c.AddViolation(PromiseOverload, "%s: validator %d accepted it, but it is not final at the end", current, answer.Validator)
			}
		}
	}
	slices.Sort(delays)
	if len(delays) > 0 {
		p99 := getQuantile(delays, 99)
		if p99 == nil || *p99 > maxOverloadedP99 {
			c.AddViolation(PromiseOverload, "the p99 of status 429 is %s, expected at most %s", formatQuantile(p99), maxOverloadedP99)
		}
		if c.Surge != nil {
			c.Surge.OverloadedP99 = p99
		}
	}
	if c.Surge != nil && c.OverloadedCount == 0 {
		c.AddViolation(PromiseOverload, "no submission got status 429 during the surge")
	}
	if limit := c.expectations.MaxResidentBytes; limit > 0 && c.MaxResidentBytes > limit {
		c.AddViolation(PromiseOverload, "a validator had %d resident bytes, expected at most %d", c.MaxResidentBytes, limit)
	}
	if c.expectations.MaxResidentBytes > 0 && len(c.record.Unmeasured) > 0 {
		c.AddViolation(PromiseEvidence, "validators %v never served process_resident_memory_bytes", c.record.Unmeasured)
	}
	for _, answer := range c.record.SlowRejections {
		c.AddViolation(PromiseOverload, "validator %d took %s for status 503 at %s, expected at most %s", answer.Validator, answer.ReceivedAt-answer.SentAt, answer.SentAt, maxRejectionTime)
	}
}

func (c *checker) countSurgePayment(current *outcome) {
	if c.Surge == nil {
		c.Surge = &Surge{}
	}
	c.Surge.PaymentCount++
	if current.attestedAt != never {
		c.Surge.AttestedCount++
	}
}
