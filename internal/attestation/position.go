package attestation

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// maxProbesPerGateway bounds the position probes that wait for evidence.
const maxProbesPerGateway = 256

// positionProbe is a request for the outcome of a payment.NewPositionProbe.
type positionProbe struct {
	id         payment.ID
	gateway    protocol.ValidatorIndex
	receivedAt time.Time
}

func (a *Attestor) queueProbe(now time.Time, gateway protocol.ValidatorIndex, id payment.ID) {
	if a.probeBudget.Acquire(gateway, 1) {
		a.probes = append(a.probes, positionProbe{id, gateway, now})
	}
}

// answerProbes attests the applied checkpoint, once evidence from after the request shows that no later epoch than its live ones had a final payment (R24).
func (a *Attestor) answerProbes(now time.Time) {
	for ; len(a.probes) > 0; a.probes = a.probes[1:] {
		probe := &a.probes[0]
		if now.Sub(probe.receivedAt).Abs() <= watchLifetime {
			if !a.config.HoldsFinalEntries(probe.receivedAt) {
				return
			}
			a.queueOutcome(probe.gateway, payment.Outcome{ID: probe.id, Status: payment.StatusRefused, Epoch: a.config.GetHeader().Number})
		}
		a.probeBudget.Release(probe.gateway, 1)
	}
}
