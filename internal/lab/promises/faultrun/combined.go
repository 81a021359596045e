package faultrun

import (
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/wire"
)

// combinedNewcomerCount covers three new keys and one new seat.
const combinedNewcomerCount = 4

// listCombinedScenarios runs the retail workload while a fifth lies, the validators change, and the protocol is upgraded.
func listCombinedScenarios() []Scenario {
	small := Scenario{
		Name: "combined", inject: injectCombined, countFaulty: countFifth, countNewcomers: func(int) int { return combinedNewcomerCount }, reservedWalletCount: retailWalletCount,
	}
	large := small
	large.Name, large.validatorCount, large.rate = "combined-large", largeValidatorCount, largeRate
	return []Scenario{small, large}
}

// injectCombined has three rounds, each with a fault at its boundaries. Above 128 validators, the first and the last change are handovers.
func injectCombined(r *run) {
	active := uint8(r.snapshot.Current.ProtocolVersion)
	versions := wire.VersionRange{Min: active, Max: active + 1}
	for offset := range combinedNewcomerCount {
		r.setVersions(r.options.ValidatorCount+offset, versions)
	}
	if r.options.ValidatorCount > maxCompleteCount {
		r.setFaultyMode(scenario.FaultyMixedBasic)
	} else {
		r.setFaultyMode(scenario.FaultyMixed)
	}
	// readRecentHeader needs r.honest[0].
	replaced, leaving, restored, replacedLast, erased := r.honest[1], r.honest[2], r.honest[3], r.honest[4], r.honest[5]
	r.runRetail([]retailRound{
		func(takeFares, captureFares func(func())) { // The old key misses its replacement, and so runs beside its successor.
			r.exemptFromLatency(0, func() {
				var reconnect func()
				takeFares(func() {
					r.replaceKeys(replaced)
					reconnect = interruptByPartition(r, replaced)
				})
				r.captureAcrossChanges(captureFares, func(r *run, _ boundary) func() { return interruptByPause(r, restored) })
				r.holdFault(0, reconnect)
			})
		},
		func(takeFares, captureFares func(func())) { // The restored disk precedes the upgrade, the admission and the departure.
			var backup string
			r.exemptFromLatency(0, func() {
				takeFares(func() {
					backup = r.backUpDisk(restored)
					r.upgradeMembers(versions, max(1, r.options.ValidatorCount/8))
					r.stopRetired()
					r.admitValidators(1)
					r.applyOperations(governance.KindLeave, nil, leaving)
				})
			})
			r.captureAcrossChanges(captureFares, killAllAtBoundary)
			r.requireActiveVersion(versions.Max)
			r.exemptFromLatency(0, func() {
				restart := interruptByKill(r, restored)
				r.rollBackDisk(restored, backup)
				r.holdFault(0, restart)
			})
		},
		func(takeFares, captureFares func(func())) {
			r.stopRetired()
			takeFares(func() { r.replaceKeys(replacedLast, r.faulty[0]) })
			r.captureAcrossChanges(captureFares, func(r *run, change boundary) func() {
				restart, reconnect := interruptByErasure(r, erased), splitAtBoundary(r, change)
				return func() {
					restart()
					reconnect()
				}
			})
			r.stopRetired()
		},
	})
	if slices.ContainsFunc(r.members, func(member int) bool { return member == replaced || member == leaving || member == replacedLast }) {
		r.requireSuccess(fmt.Errorf("the members are %v, expected none of %d, %d and %d", r.members, replaced, leaving, replacedLast))
	}
}

// captureAcrossChanges starts captureFares one checkpoint before the next boundary, and passes all requested changes with fault.
func (r *run) captureAcrossChanges(captureFares func(meanwhile func()), fault boundaryFault) {
	change := r.waitForSchedule()
	r.waitForMember(change, change.number-1)
	captureFares(func() {
		r.passBoundary(change, fault)
		r.completeChanges(fault)
	})
}
