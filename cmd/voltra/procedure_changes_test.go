//go:build procedures

package main

import (
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
)

// changeProcedures are the planned procedures of docs/operations.md.
var changeProcedures = map[string]procedureBuilder{
	"rolling restart":      buildRollingRestart,
	"offline operator key": buildOfflineSigning,
	"admit and leave":      buildAdmissionAndDeparture,
	"admit and expel":      buildAdmissionAndExpulsion,
	"rotate keys":          buildKeyRotation,
	"council":              buildCouncil,
	"move":                 buildMove,
	"move the absent":      buildMoveOfAbsent,
	"fencing register":     buildFencingRegister,
}

// buildMotion proposes the result of getArguments, and has one further step for each approval of a quorum.
func buildMotion(f *procedureFixture, name string, makeMistake func(), getArguments func() []string) []procedureStep {
	var motionID string
	steps := []procedureStep{{name: "propose " + name, makeMistake: makeMistake, run: func() {
		motionID = f.applyOperation(f.listApproverKeys()[0], append([]string{"propose"}, getArguments()...)...).MotionID
	}}}
	for index := 1; index < 4; index++ {
		steps = append(steps, procedureStep{name: "approve " + name, run: func() { f.applyOperation(f.listApproverKeys()[index], "approve", motionID) }})
	}
	return steps
}

// buildRollingRestart is "Upgrade" without a new binary, which the tests with the build tag upgrade have.
func buildRollingRestart(f *procedureFixture) []procedureStep {
	steps := []procedureStep{{
		name:        "start the absent validator, because no other can stop",
		makeMistake: func() { f.stopHosts(f.rotated); f.startHosts(f.rotated) },
		run: func() {
			f.waitUntilHostsVote(f.rotated)
			expectFailure(f.t, f.checkSafeToStop(f.rotated), cli.ExitFailure, "not safe")
			f.startHosts(f.absent)
		},
	}}
	for _, host := range f.listRunningMembers() {
		steps = append(steps, procedureStep{name: "restart " + host.name, run: func() {
			f.waitUntilSafeToStop(host)
			f.stopHosts(host)
			f.startHosts(host)
		}})
	}
	return steps
}

func buildOfflineSigning(f *procedureFixture) []procedureStep {
	host, statePath, operationPath := f.absent, f.getPath("state.json"), f.getPath("operation.json")
	firstKeyPath, firstAddress := f.createKey("first.key")
	_, secondAddress := f.createKey("second.key")
	saveState := func(path string) { require.Zero(f.t, f.runValidatorCommand("list", "--save", path).exitCode) }
	saveState(f.getPath("old-state.json"))
	return []procedureStep{
		{name: "replace the operator key", run: func() { f.applyOperation(host.operatorKeyPath, "set-operator-key", firstAddress) }},
		{name: "save the state", run: func() { saveState(statePath) }, makeMistake: func() {
			f.expectFailure(cli.ExitRefused, "is the operator key of no seat",
				"set-operator-key", secondAddress, "--key", firstKeyPath, "--state", f.getPath("old-state.json"), "--output", operationPath)
		}},
		{name: "sign offline", run: func() {
			f.applyOperation(firstKeyPath, "set-operator-key", secondAddress, "--state", statePath, "--output", operationPath)
		}},
		{name: "submit", run: func() {
			decodeOutput[operationResult](f.t, f.runValidatorCommand("submit", operationPath, "--json"))
			host.operatorAddress = secondAddress
		}},
	}
}

// buildAdmission has the mistake of a newcomer that listens at another port than its request names.
func buildAdmission(f *procedureFixture) []procedureStep {
	host := f.createCandidate("newcomer", nil)
	setListenAddress := func(address string) {
		f.editConfig(host, func(edited *config.Config) { edited.Transport.ListenAddress = address })
		f.stopHosts(host)
		f.startHosts(host)
	}
	start := procedureStep{name: "start the newcomer", run: func() { f.startHosts(host) }}
	motion := buildMotion(f, "the admission", func() { setListenAddress(reserveAddresses(f.t, 1)[0]) }, func() []string { return []string{"admit", host.requestPath} })
	return slices.Concat([]procedureStep{start}, motion, []procedureStep{{name: "wait for its seat", run: func() { f.waitUntilSeated(host) }, makeMistake: func() {
		waitUntilCheckpoint(f.t, f.gateway.url, f.getStatus(0).Checkpoint+16)
		require.Len(f.t, f.listValidators().Seats, 5, "an unreachable candidate has a seat")
		setListenAddress(host.address)
	}}})
}

func buildAdmissionAndDeparture(f *procedureFixture) []procedureStep {
	steps := append(buildAdmission(f), procedureStep{
		name: "leave", run: func() { f.applyOperation(f.moved.operatorKeyPath, "leave"); f.removeMember(f.moved) },
		makeMistake: func() {
			f.expectFailure(cli.ExitRefused, "is the operator key of no seat", "leave", "--key", f.loadConfig(f.rotated).KeyPath)
		},
	})
	return append(steps, procedureStep{name: "stop the validator without a seat", run: func() { f.retireHost(f.moved) }})
}

func buildAdmissionAndExpulsion(f *procedureFixture) []procedureStep {
	proposeWrongSeat := func() { f.applyOperation(f.gateway.operatorKeyPath, "propose", "expel", f.findSeatID(f.rotated)) }
	motion := buildMotion(f, "the expulsion", proposeWrongSeat, func() []string { return []string{"expel", f.findSeatID(f.absent)} })
	return slices.Concat(buildAdmission(f), motion, []procedureStep{{name: "wait for the removal", run: func() {
		waitUntil(f.t, "five seats remain", func() bool { return len(f.listValidators().Seats) == 5 })
		f.removeMember(f.absent)
	}}})
}

// buildKeyRotation has the mistake of a request for a machine that never starts.
func buildKeyRotation(f *procedureFixture) []procedureStep {
	successor := f.createCandidate("successor", f.moved)
	rotateTo := func(host *validatorHost) { f.applyOperation(host.operatorKeyPath, "rotate-key", host.requestPath) }
	return []procedureStep{
		{name: "start the successor", run: func() { f.startHosts(successor) }},
		{name: "rotate", run: func() { rotateTo(successor); f.removeMember(f.moved) }, makeMistake: func() { rotateTo(f.createCandidate("unused", f.moved)) }},
		{name: "wait for its seat", run: func() { f.waitUntilSeated(successor) }},
		{name: "stop the validator without a seat", run: func() { f.retireHost(f.moved) }},
	}
}

func buildCouncil(f *procedureFixture) []procedureStep {
	firstKeyPath, firstAddress := f.createKey("first.key")
	secondKeyPath, secondAddress := f.createKey("second.key")
	appointOneMember := func() { f.passMotion(f.listApproverKeys(), "council", secondAddress, "--threshold", "1") }
	var motionID string
	return slices.Concat(
		buildMotion(f, "the council", appointOneMember, func() []string { return []string{"council", firstAddress, secondAddress, "--threshold", "2"} }),
		[]procedureStep{
			{name: "propose as a member", run: func() { motionID = f.applyOperation(firstKeyPath, "propose", "expel", f.findSeatID(f.absent)).MotionID }},
			{name: "approve as a member", run: func() {
				require.Contains(f.t, f.applyOperation(secondKeyPath, "approve", motionID).Tally, "the council has passed it")
			}},
			{name: "veto", run: func() { f.applyOperation(f.absent.operatorKeyPath, "veto", motionID) }},
			{name: "veto again", run: func() {
				require.Equal(f.t, "closed", f.applyOperation(f.rotated.operatorKeyPath, "veto", motionID).Tally)
			}},
			{name: "dissolve", run: func() {
				f.passMotion(f.listApproverKeys(), "council", "--dissolve")
				require.Nil(f.t, f.listValidators().Council)
			}},
		})
}

// buildMove stops a second validator, so "set-address" lacks a quorum until the absent one returns.
func buildMove(f *procedureFixture) []procedureStep {
	var host *validatorHost
	return []procedureStep{
		{name: "stop the validator", lacksQuorum: true, run: func() { f.stopHosts(f.rotated) }},
		{name: "start it on the new machine", lacksQuorum: true, run: func() {
			host = f.createReplacementHost("moved again", f.rotated)
			f.startHosts(host)
			f.waitUntilStaleAndCurrent(0, host)
		}},
		{name: "start the absent validator, and set the address", run: func() {
			f.startHosts(f.absent)
			f.waitUntilHostsVote(f.gateway)
			f.applyOperation(host.operatorKeyPath, "set-address", host.address)
		}, makeMistake: func() { f.expectRefusedVouch(host, "--disk-is-current", "found it empty") }},
	}
}

func buildMoveOfAbsent(f *procedureFixture) []procedureStep {
	host := f.createReplacementHost("replacement", f.absent)
	return []procedureStep{
		{name: "set the address", run: func() { f.applyOperation(host.operatorKeyPath, "set-address", host.address) }, makeMistake: func() {
			f.applyOperation(host.operatorKeyPath, "set-address", reserveAddresses(f.t, 1)[0])
			f.startHosts(host)
			f.makePayment()
		}},
		{name: "start it on the new machine", run: func() { f.startHosts(host) }},
	}
}

func buildFencingRegister(f *procedureFixture) []procedureStep {
	host, cluster := f.rotated, startEtcd(f.t, 1, "http", http.DefaultClient)
	return []procedureStep{
		{name: "stop the validator, and add the endpoints", lacksQuorum: true, run: func() {
			f.stopHosts(host)
			f.editConfig(host, func(edited *config.Config) { edited.Fencing.Endpoints = cluster.endpoints })
		}},
		{
			name: "create the register", lacksQuorum: true, run: func() { runNodeCommand(f.t, host.configPath, "register init", "") },
			makeMistake: func() { runNodeCommand(f.t, host.configPath, "run", "voltra node register init") },
		},
		{name: "start the validator", run: func() { f.startHosts(host) }},
	}
}
