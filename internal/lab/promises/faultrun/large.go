package faultrun

import (
	"fmt"
	"time"

	"voltra.dev/voltra/internal/lab/scenario"
)

const (
	// largeValidatorCount is above 128, so the samples are partial.
	largeValidatorCount, largeRate = 130, 30
	// minKilledBatchers to productLaneCount batchers are killed, at batcherScenarioRate payments per second.
	minKilledBatchers, productLaneCount = 3, 8
	batcherScenarioRate                 = 100
)

// listBatcherScenarios kills batchers in networks of which they are a fifth, so the latency promise applies throughout.
func listBatcherScenarios() (scenarios []Scenario) {
	for killedCount := minKilledBatchers; killedCount <= productLaneCount; killedCount++ {
		scenarios = append(scenarios, Scenario{
			Name: fmt.Sprintf("kill-%d-batchers", killedCount), validatorCount: 5 * killedCount, rate: batcherScenarioRate,
			inject: func(r *run) {
				if batchers := r.findBatchers(); batchers != nil { // It is nil only after a failed step.
					r.holdFault(faultTime, interruptByKill(r, batchers[:killedCount]...))
				}
			},
		})
	}
	return scenarios
}

func listLargeScenarios() []Scenario {
	scenarios := []Scenario{
		{Name: "large-outages", inject: func(r *run) {
			r.holdFault(faultTime, interruptByKill(r, r.listFifth()...))
			r.holdFault(faultTime, interruptByPartition(r, r.listFifth()...))
			r.interruptAll(interruptByKill, time.Second)
		}},
		{Name: "large-liars", countFaulty: countFifth, inject: func(r *run) {
			r.setFaultyMode(scenario.FaultyMixedBasic)
			r.sleepFor(faultTime)
			r.exemptFromLatency(settleTime, func() { r.holdFault(faultTime/2, interruptByKill(r, r.listFifth()[1:]...)) })
		}},
	}
	for index := range scenarios {
		scenarios[index].validatorCount, scenarios[index].rate = largeValidatorCount, largeRate
	}
	return scenarios
}
