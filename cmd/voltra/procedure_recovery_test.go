//go:build procedures

package main

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
)

const acceptLostVotes, skipOffline = "--accept-lost-votes", "--accept-lost-votes --skip-offline"

// recoveryProcedures are those of "Recover" in docs/operations.md.
var recoveryProcedures = map[string]procedureBuilder{
	"lost disks":              buildLostDisks,
	"lost machines":           buildLostMachines,
	"skip offline":            buildSkipOffline,
	"copied disk":             buildCopiedDisk,
	"restore":                 buildRestore,
	"conflicting checkpoints": buildConflict,
}

// vouchWithoutAbsent vouches while the absent validator is stopped, which must block the recovery.
func (f *procedureFixture) vouchWithoutAbsent(hosts ...*validatorHost) {
	f.startHosts(hosts...)
	f.waitUntilStaleAndCurrent(0, hosts...)
	f.vouchForHosts(acceptLostVotes, hosts...)
	waitForDiagnosisCode(f.t, hosts[0].url, "checkpoint_blocked")
}

func buildLostDisks(f *procedureFixture) []procedureStep {
	lost := []*validatorHost{f.rotated, f.moved}
	return []procedureStep{
		{name: "lose two disks", lacksQuorum: true, run: func() { f.eraseDisks(lost...) }},
		{name: "start every validator", lacksQuorum: true, run: func() { f.startHosts(f.members...) }, makeMistake: func() { f.vouchWithoutAbsent(lost...) }},
		{name: "wait for the highest checkpoint, and vouch", run: func() {
			if lost[0].vouchFlags == "" {
				f.waitUntilStaleAndCurrent(0, lost...)
				f.vouchForHosts(acceptLostVotes, lost[0])
			}
		}},
	}
}

// buildLostMachines replaces the absent validator's machine and another one, at addresses that no quorum has certified.
func buildLostMachines(f *procedureFixture) []procedureStep {
	var hosts []*validatorHost
	return []procedureStep{
		{name: "lose two machines", lacksQuorum: true, run: func() {
			f.killHosts(f.rotated)
			hosts = []*validatorHost{f.createReplacementHost("first replacement", f.rotated), f.createReplacementHost("second replacement", f.absent)}
		}},
		{name: "start every validator", lacksQuorum: true, run: func() { f.startHosts(hosts...) }},
		{name: "wait for the highest checkpoint", lacksQuorum: true, run: func() { f.waitUntilStaleAndCurrent(0, hosts...) }},
		{
			name: "vouch", lacksQuorum: true, run: func() { f.vouchForHosts(acceptLostVotes, hosts[0]) },
			makeMistake: func() { runNodeCommand(f.t, hosts[0].configPath, "vouch "+acceptLostVotes, "stop the validator first") },
		},
		{name: "set the addresses", run: func() {
			f.makePayment()
			for _, host := range hosts {
				f.applyOperation(host.operatorKeyPath, "set-address", host.address)
			}
		}},
	}
}

func buildSkipOffline(f *procedureFixture) []procedureStep {
	return []procedureStep{
		{name: "lose a disk", lacksQuorum: true, run: func() { f.eraseDisks(f.rotated) }},
		{name: "start it", lacksQuorum: true, run: func() { f.startHosts(f.rotated) }},
		{name: "wait for the highest checkpoint", lacksQuorum: true, run: func() { f.waitUntilStaleAndCurrent(0, f.rotated) }},
		{name: "vouch", run: func() { f.vouchForHosts(skipOffline, f.rotated) }, makeMistake: func() { f.vouchWithoutAbsent(f.rotated) }},
	}
}

// buildCopiedDisk copies the data directory of a validator that has crashed.
func buildCopiedDisk(f *procedureFixture) []procedureStep {
	host, copyPath, checksum := f.moved, filepath.Join(f.t.TempDir(), "data"), ""
	return []procedureStep{
		{name: "copy the data directory", lacksQuorum: true, run: func() {
			f.killHosts(host)
			checksum = decodeOutput[map[string]string](f.t, runVoltra(f.t, "node", "checksum", "--config", host.configPath, "--json"))["checksum"]
			require.NoError(f.t, os.CopyFS(copyPath, os.DirFS(f.loadConfig(host).Storage.DataDirectory)))
			f.editConfig(host, func(edited *config.Config) { edited.Storage.DataDirectory = copyPath })
		}},
		{name: "start on the copy", lacksQuorum: true, run: func() { f.startHosts(host); f.waitUntilStaleAndCurrent(0, host) }},
		{
			name: "vouch", run: func() { f.vouchForHosts("--disk-is-current --original-checksum "+checksum, host) },
			makeMistake: func() { f.expectRefusedVouch(host, "--disk-is-current", "--original-checksum") },
		},
	}
}

// buildRestore has the mistake of a start without the archive's join URL, after which the vouch must be refused.
func buildRestore(f *procedureFixture) []procedureStep {
	var archivedNumber uint64
	return []procedureStep{
		{name: "lose all data directories", lacksQuorum: true, run: func() {
			archivedNumber = f.waitUntilPaymentsArchived()
			f.eraseDisks(f.members...)
		}},
		{name: "start every validator", lacksQuorum: true, run: func() { f.addJoinURL(f.admitted); f.startHosts(f.members...) }, makeMistake: func() {
			f.startHosts(f.members...)
			waitUntilCheckpoint(f.t, f.admitted.url, archivedNumber)
			waitForStatus(f.t, f.gateway.url, "is stale", func(status *api.Status) bool { return status.IsStale })
			f.expectRefusedVouch(f.gateway, acceptLostVotes, "it has no checkpoint")
			f.stopHosts(f.members...)
		}},
		{name: "wait for the archive's checkpoint", lacksQuorum: true, run: func() { f.waitUntilStaleAndCurrent(archivedNumber, f.members...) }},
		{name: "vouch", run: func() { f.vouchForHosts(acceptLostVotes, f.gateway, f.absent, f.rotated, f.moved) }},
	}
}

// forkWithoutAbsent restores a backup of the archive while the absent validator, which has later checkpoints, is stopped.
func (f *procedureFixture) forkWithoutAbsent() {
	archivePath, backupPath := f.loadConfig(f.admitted).Storage.ArchiveDirectory, filepath.Join(f.t.TempDir(), "backup")
	archivedNumber, restored := f.waitUntilPaymentsArchived(), f.listRunningMembers()
	f.startHosts(f.absent)
	f.waitUntilHostsVote(f.absent)
	f.stopHosts(f.admitted)
	require.NoError(f.t, os.CopyFS(backupPath, os.DirFS(archivePath)))
	_, _, lostEpoch := f.finalizePayment(0, 2, newTestPayment(0, 3, 1))
	waitUntilCheckpoint(f.t, f.absent.url, lostEpoch+1)
	f.eraseDisks(restored...)
	lostNumber := waitForStatus(f.t, f.absent.url, "answers", func(*api.Status) bool { return true }).HighestCertificate
	f.stopHosts(f.absent)

	f.editConfig(f.admitted, func(edited *config.Config) { edited.Storage.ArchiveDirectory = backupPath })
	f.addJoinURL(f.admitted)
	f.startHosts(restored...)
	f.waitUntilStaleAndCurrent(archivedNumber, restored...)
	f.vouchForHosts(skipOffline, restored...)
	f.waitUntilRecovered()
	waitUntilCheckpoint(f.t, f.gateway.url, lostNumber+3)
}

// buildConflict has the mistake of applying the step for the kept history to the validator of the other one.
func buildConflict(f *procedureFixture) []procedureStep {
	host, dataPath := f.absent, f.loadConfig(f.absent).Storage.DataDirectory
	waitForConflict := func() { f.startHosts(host); waitForDiagnosisCode(f.t, host.url, "conflicting_checkpoint") }
	f.forkWithoutAbsent()
	f.removeMember(host)
	return []procedureStep{
		{name: "start the validator of the other history", run: waitForConflict},
		{name: "stop it", run: func() { waitForConflict(); f.stopHosts(host) }, makeMistake: func() {
			f.stopHosts(host)
			require.NoError(f.t, os.Rename(filepath.Join(dataPath, "conflict.json"), f.getPath("conflict.json")))
		}},
		{name: "start it on an empty directory", run: func() {
			require.NoError(f.t, os.Rename(dataPath, dataPath+".evidence"))
			f.members = slices.Concat(f.members, []*validatorHost{host})
			f.startHosts(host)
		}},
	}
}
