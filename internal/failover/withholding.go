package failover

import (
	"slices"
	"time"
)

// A gateway that withholds payments can raise its delay so slowly that the hedge delay follows. It loses no race either, because it
// learns the outcome as early as the gateway that submits the payment. So a terminal compares each payment that starts at
// several gateways with those that its best gateway had alone. See journal/bugs/kb127-gradual-withholding.md.

// soloLatencies holds the latest newestLatencyCount latencies of the payments that gateway had alone.
type soloLatencies struct {
	gateway   int
	latencies []time.Duration
}

// detectWithholding takes the latency of a verified payment, and reports whether the best gateway is clearly slower alone.
func (a *Attempt) detectWithholding(latency time.Duration) bool {
	terminal, first := a.terminal, a.tried[0].request.Gateway
	solo := &terminal.solo
	if first != int(terminal.ranking[0]) {
		return false
	}
	if solo.gateway != first {
		*solo = soloLatencies{gateway: first}
	}
	if len(a.tried) == 1 {
		solo.latencies = append(solo.latencies, latency)
		solo.latencies = slices.Delete(solo.latencies, 0, max(0, len(solo.latencies)-newestLatencyCount))
		return false
	}
	var sum time.Duration
	for _, soloLatency := range solo.latencies {
		sum += soloLatency
	}
	if len(solo.latencies) == newestLatencyCount && sum/newestLatencyCount > latency+2*computeLag(latency) {
		solo.latencies = nil
		return true
	}
	return false
}

// computeLag returns the time by which a gateway must exceed latency to be slow.
func computeLag(latency time.Duration) time.Duration { return min(max(latency/3, minLag), maxLag) }
