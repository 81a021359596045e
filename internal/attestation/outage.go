package attestation

import (
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// In an outage, outcomes come with checkpoints, so the lags of the rounds predict nothing, and a retry costs a period's worth of
// requests at the busiest moment. A gateway then asks once, and only validators that have taken part in the last checkpoint.
const (
	// The first checkpoint that is applied in an outage can have been formed before it.
	minOutageCheckpointCount = 2
	// One of each spareDivisor asked attestors is spare, so that no threshold waits for the slowest executions.
	spareDivisor = 4
)

type outageState struct {
	isActive        bool
	checkpointCount int
	// isRunning is by validator.
	isRunning []bool
}

// RecordOutage tells whether an outage stalls the rounds.
func (c *Collector) RecordOutage(isOutage bool) {
	if isOutage != c.outage.isActive {
		c.outage = outageState{isActive: isOutage}
	}
}

// RecordCheckpoint takes the reporters and the signers of each applied checkpoint. A faulty leader that omits some causes a retry.
func (c *Collector) RecordCheckpoint(reporters, signers []protocol.ValidatorIndex) {
	if !c.outage.isActive {
		return
	}
	c.outage.checkpointCount, c.outage.isRunning = c.outage.checkpointCount+1, make([]bool, len(c.config.Members.Validators))
	for _, validators := range [...][]protocol.ValidatorIndex{reporters, signers} {
		for _, validator := range validators {
			c.outage.isRunning[validator] = true
		}
	}
}

// chooseRunning returns the first running attestors that meet one of thresholds without their spares.
// It returns all of order while the running ones are unknown or too few.
func (s *outageState) chooseRunning(order []protocol.ValidatorIndex, thresholds []params.AttestationThreshold) choice {
	var positions []int
	isRunning, isCounted := make([]bool, len(order)), make([]bool, len(order))
	for position, attestor := range order {
		if s.checkpointCount < minOutageCheckpointCount || !s.isRunning[attestor] {
			continue
		}
		positions = append(positions, position)
		isRunning[position], isCounted[position] = true, len(positions)%spareDivisor != 1
		if params.MeetsAttestationThreshold(thresholds, isCounted[:position+1]) {
			break
		}
	}
	if !params.MeetsAttestationThreshold(thresholds, isRunning) {
		positions = chooseAll(order).positions
	}
	return choice{positions: positions, isForOutage: true}
}
