package faultrun

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lab/scenario"
)

const (
	randomRoundCount = 6
	faultsPerRound   = 3
)

// randomFault starts a fault on one honest validator, or on the network, and returns the function that ends it.
type randomFault func(r *run, target int) (undo func())

func convertInterruption(interrupt interruption) randomFault {
	return func(r *run, target int) func() { return interrupt(r, target) }
}

// diskFaults lose data. A round has at most one, because a network with a fifth lying needs the other disks to resume.
var diskFaults = []randomFault{
	convertInterruption(interruptByErasure),
	func(r *run, target int) func() {
		r.killValidators(target)
		r.corruptDisk(target, diskParts[r.random.IntN(len(diskParts))])
		return func() { r.startDamagedValidator(target) }
	},
	func(r *run, target int) func() {
		// A backup of less than two checkpoints ago would make the validator one more faulty one (R13).
		backup := r.backUpDisk(target)
		r.waitForCheckpoint(r.fetchStatus(target).Checkpoint+3, recoveryTimeout)
		undo := interruptByKill(r, target)
		r.rollBackDisk(target, backup)
		return undo
	},
}

var otherFaults = []randomFault{
	convertInterruption(interruptByKill), convertInterruption(interruptByPause),
	convertInterruption(interruptByPartition), convertInterruption(interruptOutbound), convertInterruption(interruptInbound),
	func(r *run, _ int) func() {
		return interruptByPartition(r, r.random.Perm(r.options.ValidatorCount)[:r.options.ValidatorCount/2]...)
	},
	func(r *run, _ int) func() {
		r.flapPartition(5 * time.Second)
		return func() {}
	},
	func(r *run, _ int) func() { return r.impairLinks(badLinks) },
	func(r *run, _ int) func() { return r.floodDatagrams(nil, 0) },
	func(r *run, _ int) func() { return r.floodQueries() },
	func(r *run, _ int) func() { return r.floodSyncRequests() },
	func(r *run, target int) func() {
		// With two wrong clocks in one direction and the liars, the median of a bare quorum could be wrong (R11).
		clear(r.conditions.ClockOffsets)
		r.setClockOffset(target, -time.Duration(60+r.random.IntN(540))*time.Second)
		return interruptByKill(r, target)
	},
}

// injectRandomFaults runs rounds of overlapping faults while a fifth lies. A third of the rounds end with
// a crash of all validators. Each round must recover completely, with the liars still lying.
func injectRandomFaults(r *run) {
	// A further mode would change the faults of every seed.
	modes := slices.DeleteFunc(listLyingModes(), func(mode scenario.FaultyMode) bool {
		return mode == scenario.FaultySilent || mode == scenario.FaultyFalseVoids
	})
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(r.random.Int64N(int64(limit))) }
	for range randomRoundCount {
		r.random.Shuffle(len(r.honest), func(first, second int) { r.honest[first], r.honest[second] = r.honest[second], r.honest[first] })
		r.setFaultyMode(modes[r.random.IntN(len(modes))])
		r.exemptFromLatency(settleTime, func() {
			var undos []func()
			for position, choice := range r.random.Perm(len(otherFaults))[:faultsPerRound] {
				fault := otherFaults[choice]
				if position == 0 && r.random.IntN(2) == 0 {
					fault = diskFaults[r.random.IntN(len(diskFaults))]
				}
				undos = append(undos, fault(r, r.honest[position]))
				r.sleepFor(drawDuration(3 * time.Second))
			}
			for _, position := range r.random.Perm(len(undos)) {
				r.sleepFor(drawDuration(3 * time.Second))
				undos[position]()
			}
			if r.random.IntN(3) == 0 {
				r.sleepFor(drawDuration(3 * time.Second))
				interruptByKill(r, r.listAllExcept()...)()
			}
			r.vouchIfStalled()
			clear(r.isSuspect)
		})
		r.sleepFor(coolDown)
	}
}

// injectLiarsWithDiskFaults runs each of diskFaults on one honest validator while a fifth lies.
func injectLiarsWithDiskFaults(r *run) {
	r.setFaultyMode(scenario.FaultyMixed)
	r.waitForCheckpoint(3*imageInterval, recoveryTimeout)
	for position, fault := range diskFaults {
		r.exemptFromLatency(settleTime, func() { r.holdFault(time.Second, fault(r, r.honest[position])) })
		r.sleepFor(coolDown)
	}
}
