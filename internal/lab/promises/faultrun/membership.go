package faultrun

import (
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/lab/scenario"
)

const (
	// boundaryFaultTime exceeds the timeouts of a checkpoint's first views.
	boundaryFaultTime = 6 * time.Second
	// maxCompleteCount is the largest network whose samples are complete.
	maxCompleteCount = 128
	// largeJoinCount newcomers fill the large network up to maxCompleteCount.
	largeJoinCount = 8
	// rivalRateDivisor gives the rate of the further double spends, as a share of the load.
	rivalRateDivisor = 15
)

func listMembershipScenarios() []Scenario {
	return []Scenario{
		{
			Name: "membership", inject: injectTurnover, countFaulty: countFifth, countNewcomers: func(validatorCount int) int { return validatorCount },
			reservedWalletCount: followingWalletCount,
		},
		{Name: "rolling-upgrade", inject: injectRollingUpgrades, countFaulty: countFifth, countNewcomers: func(int) int { return 1 }},
		{
			Name: "membership-large", inject: injectGrowth, countFaulty: countFifth, countNewcomers: func(int) int { return largeJoinCount + 2 },
			validatorCount: maxCompleteCount - largeJoinCount, rate: largeRate, reservedWalletCount: followingWalletCount,
		},
		{
			Name: "handover-large", inject: injectHandovers, countFaulty: countFifth, countNewcomers: func(int) int { return 3 },
			validatorCount: largeValidatorCount, rate: largeRate, reservedWalletCount: followingWalletCount,
		},
	}
}

func killAllAtBoundary(r *run, _ boundary) func() { return interruptByKill(r, r.running...) }

func splitAtBoundary(r *run, _ boundary) func() {
	return interruptByPartition(r, r.drawRunning(len(r.running)/2)...)
}

// killBlockingSetAtBoundary leaves no quorum, so the others run on with their part of the boundary's votes.
func killBlockingSetAtBoundary(r *run, _ boundary) func() {
	return interruptByKill(r, r.drawRunning(len(r.running)-r.snapshot.Current.Parameters.Quorum+1)...)
}

// cutChangingAtBoundary hides the boundary from the validators that join or leave, and from one more.
func cutChangingAtBoundary(r *run, change boundary) func() {
	return interruptByPartition(r, append(r.drawRunning(1), change.changing...)...)
}

func (r *run) drawRunning(count int) (drawn []int) {
	for _, position := range r.random.Perm(len(r.running))[:count] {
		drawn = append(drawn, r.running[position])
	}
	return drawn
}

// drawLyingMode excludes the silent mode, in which a newcomer would never become ready.
func (r *run) drawLyingMode() {
	modes := slices.DeleteFunc(listLyingModes(), func(mode scenario.FaultyMode) bool { return mode == scenario.FaultySilent })
	r.setFaultyMode(modes[r.random.IntN(len(modes))])
}

// injectTurnover replaces every validator, a fifth at a time. Each step has the next fault at its boundaries.
func injectTurnover(r *run) {
	defer r.startFollowingTerminal()()
	faults := []boundaryFault{nil, killAllAtBoundary, splitAtBoundary, cutChangingAtBoundary, killBlockingSetAtBoundary, killAllAtBoundary, nil}
	stepCount := 0
	runStep := func(requestChange func()) {
		r.drawLyingMode()
		requestChange()
		r.completeChanges(faults[stepCount%len(faults)])
		stepCount++
	}
	groups := slices.Collect(slices.Chunk(r.honest, countFifth(r.options.ValidatorCount)))
	for index, group := range slices.Insert(groups, 2, slices.Clone(r.faulty)) {
		r.stopRetired()
		if index%2 == 0 { // That includes the liars, who must never hold more than their seats.
			runStep(func() { r.replaceKeys(group...) })
			continue
		}
		runStep(func() { r.admitValidators(len(group)) })
		if index%4 == 1 {
			runStep(func() { r.applyOperations(governance.KindLeave, nil, group...) })
		} else {
			runStep(func() { r.expelValidators(group...) })
		}
	}
	r.stopRetired()
	if first := slices.Min(r.members); first < r.options.ValidatorCount {
		r.requireSuccess(fmt.Errorf("validator %d of the genesis is still a member", first))
	}
}

// injectGrowth crosses the size at which samples become partial, in both directions.
func injectGrowth(r *run) {
	defer r.startFollowingTerminal()()
	r.setFaultyMode(scenario.FaultyMixedBasic)
	r.admitValidators(largeJoinCount)
	r.completeChanges(nil)
	r.admitValidators(1)
	r.completeChanges(killAllAtBoundary)
	r.replaceKeys(r.honest[0])
	r.completeChanges(splitAtBoundary)
	r.applyOperations(governance.KindLeave, nil, r.honest[1])
	r.completeChanges(killBlockingSetAtBoundary)
	r.stopRetired()
}

// injectHandovers replaces the keys of an honest validator and of a liar, for which the latency promise holds, and then one with a fault.
func injectHandovers(r *run) {
	defer r.startFollowingTerminal()()
	r.setFaultyMode(scenario.FaultyMixedBasic)
	r.replaceKeys(r.honest[0], r.faulty[0])
	r.completeChanges(nil)
	r.replaceKeys(r.honest[1])
	r.completeChanges(killAllAtBoundary)
	r.stopRetired()
}

// checkBoundaries requires a double spend across each change.
func checkBoundaries(report *promises.Report) {
	for index, passed := range report.Boundaries {
		if passed.RivalCount == 0 {
			report.AddViolation(promises.PromiseEvidence, "no double spend spans the start of configuration %d", index+1)
		}
	}
}
