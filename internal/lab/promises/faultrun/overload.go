package faultrun

import (
	"fmt"
	"runtime"
	"time"

	"voltra.dev/voltra/internal/lab/monitor"
)

const (
	// lowCapacity is in payments per second.
	lowCapacity = 180
	surgeTime   = 15 * time.Second
	// saturationBaseRate is the rate of the valid payments whose latency the saturation scenarios check.
	saturationBaseRate = 300
	// The recorder uses 4 to 7 cores in these surges. With fewer than minRecorderCoreCount it measures its own delay.
	minRecorderCoreCount = 8
)

// initialMaxProcs reflects a container's CPU quota, which the affinity does not. The later value follows monitor.StartConfined.
var initialMaxProcs = runtime.GOMAXPROCS(0)

// newOverloadScenario offers factor times the capacity that the genesis caps give.
func newOverloadScenario(factor int) Scenario {
	const baseRate = lowCapacity / 4
	return Scenario{
		Name: fmt.Sprintf("overload-%dx", factor), hasFewLanes: true, capacity: lowCapacity, rate: baseRate, extraWalletCount: countSurgePayments(factor * lowCapacity),
		inject: func(r *run) { r.injectSurge(factor * lowCapacity) },
	}
}

// newSaturationScenario has the product's caps, and offers more than validators on coreCount cores can finalize.
func newSaturationScenario(validatorCount, coreCount, surgeRate int) Scenario {
	return Scenario{
		Name: fmt.Sprintf("saturation-%d", validatorCount), validatorCount: validatorCount, coreCount: coreCount, rate: saturationBaseRate,
		extraWalletCount: countSurgePayments(surgeRate), presignedCount: countSurgePayments(surgeRate),
		inject: func(r *run) { r.injectSurge(surgeRate) },
	}
}

func countSurgePayments(rate int) int { return rate * int(surgeTime/time.Second) }

// injectSurge raises the load to rate, and expects the backlog to drain within settleTime.
func (r *run) injectSurge(rate int) {
	r.exemptFromLatency(settleTime, func() {
		r.logStep("load of %d payments/s", rate)
		r.recorder.SetSurgeRate(rate - r.options.Rate)
		r.sleepFor(surgeTime)
		r.logStep("load of %d payments/s", r.options.Rate)
		r.recorder.SetSurgeRate(0)
	})
	r.sleepFor(coolDown)
}

// IsExclusive reports whether the scenario sets the affinity of this process or needs all its cores, so that no other may run meanwhile.
func (s Scenario) IsExclusive() bool {
	return s.coreCount > 0 || s.validatorCount >= maxCompleteCount-largeJoinCount
}

// CheckCores returns an error if this process cannot give the scenario its cores.
func (s Scenario) CheckCores() error {
	if s.coreCount == 0 {
		return nil
	}
	cores, err := monitor.ListCores()
	if err != nil {
		return fmt.Errorf("scenario %s: %w", s.Name, err)
	}
	if count := min(len(cores), initialMaxProcs); count < s.coreCount+minRecorderCoreCount {
		return fmt.Errorf("scenario %s needs %d cores for the validators and at least %d for the recorder, but this process may use %d",
			s.Name, s.coreCount, minRecorderCoreCount, count)
	}
	return nil
}
