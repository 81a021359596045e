package faultrun

import (
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// setVersions takes effect at the validator's next start.
func (r *run) setVersions(validator int, versions wire.VersionRange) {
	if r.conditions.Versions == nil {
		r.conditions.Versions = map[protocol.ValidatorIndex]wire.VersionRange{}
	}
	r.conditions.Versions[protocol.ValidatorIndex(validator)] = versions
	r.saveConditions()
}

// injectRollingUpgrades activates three wire versions. The binary of each lacks the version before the active one.
func injectRollingUpgrades(r *run) {
	for step, fault := range []boundaryFault{nil, killAllAtBoundary, splitAtBoundary} {
		active := uint8(r.snapshot.Current.ProtocolVersion)
		versions := wire.VersionRange{Min: active, Max: active + 1}
		r.drawLyingMode()
		r.setVersions(int(r.snapshot.NextPeerID), versions)
		if step == 2 { // The newcomer's binary lacks the version of the genesis.
			r.replaceKeys(r.honest[0])
			r.completeChanges(nil)
			r.stopRetired()
		}
		r.upgradeMembers(versions, 1)
		r.passBoundary(r.waitForSchedule(), fault)
		r.requireActiveVersion(versions.Max)
	}
}

// upgradeMembers restarts the members that lack versions, groupSize at a time.
func (r *run) upgradeMembers(versions wire.VersionRange, groupSize int) {
	outdated := slices.DeleteFunc(slices.Clone(r.members), func(member int) bool { return r.conditions.Versions[protocol.ValidatorIndex(member)] == versions })
	for group := range slices.Chunk(outdated, groupSize) {
		r.logStep("%v get %s", group, versions)
		for _, validator := range group {
			r.setVersions(validator, versions)
		}
		interruptByKill(r, group...)()
		r.waitUntilVoting(group...)
	}
}

func (r *run) requireActiveVersion(expected uint8) {
	if actual := r.snapshot.Current.ProtocolVersion; actual != int(expected) {
		r.requireSuccess(fmt.Errorf("wire version %d is active, expected %d", actual, expected))
	}
}
