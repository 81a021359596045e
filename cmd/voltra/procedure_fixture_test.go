//go:build procedures

package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/statement"
)

// validatorHost is one machine. Its Process is nil while the validator is stopped.
type validatorHost struct {
	*newcomer
	name, operatorKeyPath, operatorAddress string
	// vouchFlags is not empty from a vouch until the validator votes, because a crash in that time needs the vouch again.
	vouchFlags string
}

// procedureFixture is a network of five seats after a key replacement, an admission, a departure and a move.
type procedureFixture struct {
	*membershipFixture
	// hosts holds every machine, and members those whose key has a seat.
	hosts, members []*validatorHost
	// gateway and absent are in the genesis. absent is stopped when a procedure starts, and admitted has the only archive.
	gateway, absent, rotated, moved, admitted *validatorHost
	paymentCount, lastPaymentEpoch            uint64
}

// changeValidators takes over the processes of the devnet, changes its validators, and stops one.
func (f *procedureFixture) changeValidators() {
	seats := f.listValidators().Seats
	for index, validator := range f.GetManifest().Validators {
		require.NoError(f.t, f.StopValidators(index))
		f.hosts = append(f.hosts, &validatorHost{
			newcomer: &newcomer{directory: filepath.Dir(validator.ConfigPath), configPath: validator.ConfigPath, address: seats[index].Address, url: validator.APIURL},
			name:     fmt.Sprint("genesis-", index), operatorKeyPath: f.keyPaths[index], operatorAddress: seats[index].OperatorKey.String(),
		})
	}
	f.members, f.gateway, f.absent = slices.Clone(f.hosts), f.hosts[0], f.hosts[4]
	replaced, moving, leaving := f.hosts[1], f.hosts[2], f.hosts[3]
	f.addJoinURL(f.gateway)
	f.startHosts(f.members...)

	f.replaceOperatorKey(replaced)
	f.replaceOperatorKey(moving)
	f.admitted = f.createCandidate("admitted", nil)
	f.editConfig(f.admitted, func(edited *config.Config) { edited.Storage.ArchiveDirectory = "archive" })
	f.startHosts(f.admitted)
	f.passMotion(f.listApproverKeys(), "admit", f.admitted.requestPath)
	f.waitUntilSeated(f.admitted)
	f.rotated = f.createCandidate("rotated", replaced)
	f.startHosts(f.rotated)
	f.applyOperation(replaced.operatorKeyPath, "rotate-key", f.rotated.requestPath)
	f.waitUntilSeated(f.rotated)
	f.retireHost(replaced)
	f.applyOperation(leaving.operatorKeyPath, "leave")
	f.retireHost(leaving)
	f.stopHosts(moving)
	f.moved = f.createReplacementHost("moved", moving)
	f.applyOperation(f.moved.operatorKeyPath, "set-address", f.moved.address)
	f.startHosts(f.moved)
	f.waitUntilHostsVote(f.members...)

	f.makePayment()
	f.waitUntilSafeToStop(f.absent)
	f.stopHosts(f.absent)
	f.makePayment()
}

func (f *procedureFixture) replaceOperatorKey(host *validatorHost) {
	keyPath, address := f.createKey(host.name + ".key")
	f.applyOperation(host.operatorKeyPath, "set-operator-key", address)
	host.operatorKeyPath, host.operatorAddress = keyPath, address
}

func (h *validatorHost) getLogPath() string { return filepath.Join(h.directory, "procedure.log") }

func (f *procedureFixture) killAndReportHosts() {
	for _, host := range f.hosts {
		if f.t.Failed() {
			status, err := api.FetchStatus(context.Background(), &http.Client{Timeout: maxRejectionTime}, host.url)
			log, _ := os.ReadFile(host.getLogPath()) // A host that has never started has none.
			f.t.Logf("%s has the status %+v (%v), and the log:\n%s", host.name, status, err, log)
		}
	}
	f.killHosts(f.hosts...)
}

func (f *procedureFixture) listRunningHosts() []*validatorHost {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(host *validatorHost) bool { return host.Process == nil })
}

func (f *procedureFixture) listRunningMembers() []*validatorHost {
	return slices.DeleteFunc(slices.Clone(f.members), func(host *validatorHost) bool { return host.Process == nil })
}

// listApproverKeys returns the operator keys of four seats, which are a quorum of five or six.
func (f *procedureFixture) listApproverKeys() (keyPaths []string) {
	for _, host := range f.listRunningMembers()[:4] {
		keyPaths = append(keyPaths, host.operatorKeyPath)
	}
	return keyPaths
}

// startHosts skips the hosts that run.
func (f *procedureFixture) startHosts(hosts ...*validatorHost) {
	for _, host := range hosts {
		if host.Process == nil {
			var err error
			host.Process, err = devnet.StartProcess(newVoltraCommand(f.t, fastNodeCommandName, host.configPath).Args, host.getLogPath())
			require.NoError(f.t, err)
		}
	}
}

func (f *procedureFixture) signalHosts(signal os.Signal, hosts []*validatorHost) {
	for _, host := range hosts {
		if host.Process != nil {
			_ = host.Signal(signal) // It can have exited.
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout) // The test's context ends before its cleanup.
	defer cancel()
	for _, host := range hosts {
		if host.Process != nil {
			host.WaitForExit(ctx)
			host.Process = nil
		}
	}
}

// stopHosts stops the validators cleanly. It first waits for their API, because SIGTERM kills a process without a signal handler.
func (f *procedureFixture) stopHosts(hosts ...*validatorHost) {
	for _, host := range hosts {
		if host.Process != nil {
			waitForStatus(f.t, host.url, "answers", func(*api.Status) bool { return true })
		}
	}
	f.signalHosts(syscall.SIGTERM, hosts)
}

func (f *procedureFixture) killHosts(hosts ...*validatorHost) { f.signalHosts(os.Kill, hosts) }

// crashRunningHosts kills every validator at once, and starts it again.
func (f *procedureFixture) crashRunningHosts() {
	running := f.listRunningHosts()
	f.killHosts(running...)
	for _, host := range running {
		if host.vouchFlags != "" {
			runNodeCommand(f.t, host.configPath, "vouch "+host.vouchFlags, "")
		}
	}
	f.startHosts(running...)
}

func (f *procedureFixture) editConfig(host *validatorHost, edit func(*config.Config)) {
	editConfigFile(f.t, host.configPath, edit)
}

func (f *procedureFixture) loadConfig(host *validatorHost) *config.Config {
	configuration, err := config.Load(host.configPath)
	require.NoError(f.t, err)
	return configuration
}

// addJoinURL adds the API of source to transport.join_urls of the other members.
func (f *procedureFixture) addJoinURL(source *validatorHost) {
	for _, host := range f.members {
		if host != source {
			f.editConfig(host, func(edited *config.Config) { edited.Transport.JoinURLs = append(edited.Transport.JoinURLs, source.url) })
		}
	}
}

func (f *procedureFixture) eraseDisks(hosts ...*validatorHost) {
	f.killHosts(hosts...)
	for _, host := range hosts {
		require.NoError(f.t, os.RemoveAll(f.loadConfig(host).Storage.DataDirectory))
	}
}

// createCandidate signs a request for the seat of replaced, or for a new seat if that is nil.
func (f *procedureFixture) createCandidate(name string, replaced *validatorHost) *validatorHost {
	host := &validatorHost{newcomer: f.initializeNode(""), name: name}
	host.requestPath, f.hosts = filepath.Join(host.directory, "request.json"), append(f.hosts, host)
	arguments := []string{"validator", "join", "--config", host.configPath, "--output", host.requestPath}
	if replaced == nil {
		host.operatorKeyPath, host.operatorAddress = f.createKey(name + ".key")
	} else {
		host.operatorKeyPath, host.operatorAddress = replaced.operatorKeyPath, replaced.operatorAddress
		arguments = append(arguments, "--seat", f.findSeatID(replaced))
	}
	result := runVoltra(f.t, append(arguments, "--operator-key", host.operatorAddress)...)
	require.Zero(f.t, result.exitCode, result.stderr)
	return host
}

// createReplacementHost prepares a new machine for the key of the stopped member previous.
func (f *procedureFixture) createReplacementHost(name string, previous *validatorHost) *validatorHost {
	host := &validatorHost{newcomer: f.initializeNode(""), name: name, operatorKeyPath: previous.operatorKeyPath, operatorAddress: previous.operatorAddress}
	key, err := os.ReadFile(f.loadConfig(previous).KeyPath)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(f.loadConfig(host).KeyPath, key, 0o600))
	f.hosts, f.members[slices.Index(f.members, previous)] = append(f.hosts, host), host
	return host
}

func (f *procedureFixture) findSeatID(host *validatorHost) string {
	for _, seat := range f.listValidators().Seats {
		if seat.OperatorKey.String() == host.operatorAddress {
			return fmt.Sprint(seat.SeatID)
		}
	}
	require.FailNow(f.t, "no seat has the operator key of "+host.name)
	return ""
}

func (f *procedureFixture) waitUntilHostsVote(hosts ...*validatorHost) {
	for _, host := range hosts {
		waitForStatus(f.t, host.url, "of "+host.name+" votes", func(status *api.Status) bool { return status.IsReady && status.State == "voting" })
	}
}

func (f *procedureFixture) waitUntilSeated(host *validatorHost) {
	f.waitUntilHostsVote(host)
	f.members = append(f.members, host)
}

// retireHost stops a validator once its status says that it has no seat.
func (f *procedureFixture) retireHost(host *validatorHost) {
	waitForStatus(f.t, host.url, "of "+host.name+" has no seat", func(status *api.Status) bool { return strings.Contains(status.Detail, "no seat in configuration") })
	f.stopHosts(host)
	f.removeMember(host)
}

func (f *procedureFixture) removeMember(host *validatorHost) {
	f.members = slices.DeleteFunc(f.members, func(member *validatorHost) bool { return member == host })
}

func (f *procedureFixture) checkSafeToStop(host *validatorHost) commandResult {
	return runVoltra(f.t, "node", "status", "--config", host.configPath, "--safe-to-stop")
}

func (f *procedureFixture) waitUntilSafeToStop(host *validatorHost) {
	waitUntil(f.t, host.name+" can stop", func() bool { return f.checkSafeToStop(host).exitCode == 0 })
}

// waitUntilStaleAndCurrent returns once the hosts are stale, and show minNumber and the checkpoint of every running member.
func (f *procedureFixture) waitUntilStaleAndCurrent(minNumber uint64, hosts ...*validatorHost) {
	for _, member := range f.listRunningMembers() {
		minNumber = max(minNumber, waitForStatus(f.t, member.url, "has a checkpoint", func(status *api.Status) bool { return status.Checkpoint > 0 }).Checkpoint)
	}
	for _, host := range hosts {
		waitForStatus(f.t, host.url, fmt.Sprintf("of %s is stale at checkpoint %d", host.name, minNumber), func(status *api.Status) bool {
			return status.IsStale && status.Checkpoint >= minNumber
		})
	}
}

// vouchForHosts stops the validators, runs 'voltra node vouch' with flags, and starts them.
func (f *procedureFixture) vouchForHosts(flags string, hosts ...*validatorHost) {
	f.stopHosts(hosts...)
	for _, host := range hosts {
		host.vouchFlags = flags
		runNodeCommand(f.t, host.configPath, "vouch "+flags, "")
	}
	f.startHosts(hosts...)
}

// expectRefusedVouch leaves the validator running.
func (f *procedureFixture) expectRefusedVouch(host *validatorHost, flags, expectedError string) {
	f.stopHosts(host)
	runNodeCommand(f.t, host.configPath, "vouch "+flags, expectedError)
	f.startHosts(host)
}

// waitUntilRecovered ends the vouches.
func (f *procedureFixture) waitUntilRecovered() {
	f.waitUntilHostsVote(f.listRunningMembers()...)
	for _, host := range f.listRunningMembers() {
		waitUntilCheckpoint(f.t, host.url, f.getStatus(0).Checkpoint+3)
		host.vouchFlags = ""
	}
}

// waitUntilPaymentsArchived returns the last checkpoint of the archive.
func (f *procedureFixture) waitUntilPaymentsArchived() uint64 {
	var coverage statement.Coverage
	waitUntil(f.t, "the archive has every payment", func() bool {
		sendRequest("GET", f.admitted.url+"/v1/archive", nil, &coverage)
		return len(coverage.Ranges) > 0 && coverage.Ranges[len(coverage.Ranges)-1].LastCheckpoint > f.lastPaymentEpoch
	})
	return coverage.Ranges[len(coverage.Ranges)-1].LastCheckpoint
}

// makePayment uses the next sequence number of one payer, so it becomes final only if no earlier payment is lost.
func (f *procedureFixture) makePayment() {
	body, _ := f.signPayment(0, newTestPayment(f.paymentCount, 1, 1))
	waitUntil(f.t, fmt.Sprintf("payment %d is final", f.paymentCount), func() bool {
		var answer paymentAnswer
		answer.httpStatus = sendRequest("POST", f.gateway.url+"/v1/payments?wait_ms=1000", body, &answer)
		require.NotEqual(f.t, "refused", answer.Status, "%+v", answer)
		f.lastPaymentEpoch = answer.Epoch
		return answer.isFinal()
	})
	f.paymentCount++
}

// expectConsistentMembers starts every member, and checks that exactly those have the seats, vote, and hold every payment.
func (f *procedureFixture) expectConsistentMembers() {
	f.startHosts(f.members...)
	f.waitUntilHostsVote(f.members...)
	f.makePayment()
	var urls, expectedSeats, actualSeats []string
	for _, host := range f.members {
		urls, expectedSeats = append(urls, host.url), append(expectedSeats, host.address+" "+host.operatorAddress)
	}
	for _, seat := range f.listValidators().Seats {
		actualSeats = append(actualSeats, seat.Address+" "+seat.OperatorKey.String())
	}
	require.ElementsMatch(f.t, expectedSeats, actualSeats)
	f.urls = urls
	f.expectSameSnapshot(f.lastPaymentEpoch)
	for index := range f.members {
		f.expectAccount(index, 0, genesis.TestWalletBalance-f.paymentCount, f.paymentCount)
	}
}
