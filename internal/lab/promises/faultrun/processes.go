package faultrun

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/payment"
)

const probeTimeout = time.Second

func (r *run) killValidators(validators ...int) {
	r.logStep("SIGKILL %v", validators)
	r.network.KillValidators(validators...)
}

func (r *run) startValidators(validators ...int) {
	r.logStep("start %v", validators)
	r.requireSuccess(r.network.StartValidators(validators...))
}

func (r *run) signalValidators(signal syscall.Signal, validators ...int) {
	r.logStep("signal %q to %v", signal, validators)
	for _, validator := range validators {
		r.requireSuccess(r.network.SignalValidator(validator, signal))
	}
}

// interruption takes validators out of service and returns the function that brings them back.
type interruption func(r *run, validators ...int) (undo func())

func interruptByKill(r *run, validators ...int) func() {
	r.killValidators(validators...)
	return func() { r.startValidators(validators...) }
}

func interruptByPause(r *run, validators ...int) func() {
	r.signalValidators(syscall.SIGSTOP, validators...)
	return func() { r.signalValidators(syscall.SIGCONT, validators...) }
}

// holdFault keeps a fault for duration, ends it, and waits until every validator votes.
func (r *run) holdFault(duration time.Duration, undo func()) {
	r.sleepFor(duration)
	undo()
	r.waitUntilVoting()
}

// recordRestart starts the clock of the recovery promise.
func (r *run) recordRestart() {
	r.expectations.Restarts = append(r.expectations.Restarts, r.recorder.GetElapsed())
}

// fetchStatus returns the zero status if the validator does not answer.
func (r *run) fetchStatus(validator int) api.Status {
	ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
	defer cancel()
	if status, err := api.FetchStatus(ctx, r.client, r.manifest.Validators[validator].APIURL); err == nil {
		return *status
	}
	return api.Status{}
}

// waitUntilVoting waits for the given validators, or for all members if none is given.
func (r *run) waitUntilVoting(validators ...int) {
	if len(validators) == 0 {
		validators = r.members
	}
	r.faultEndedAt = r.recorder.GetElapsed()
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	r.requireSuccess(r.network.WaitUntilVoting(ctx, validators...))
	r.logStep("voting")
}

// vouchIfStalled follows docs/operations.md: while no quorum exists without stale validators, the operators
// of the disks that nobody has altered vouch for them.
func (r *run) vouchIfStalled() {
	var stalled []int
	r.faultEndedAt = r.recorder.GetElapsed()
	r.waitUntil("all validators vote, or stale ones report a stall", recoveryTimeout, func() bool {
		readyCount := 0
		for validator := range r.options.ValidatorCount {
			status := r.fetchStatus(validator)
			if status.IsReady {
				readyCount++
			} else if status.Diagnosis.Code == "stalled_stale" && !r.isSuspect[validator] {
				stalled = append(stalled, validator)
			}
		}
		return readyCount == r.options.ValidatorCount || len(stalled) > 0
	})
	for _, validator := range stalled {
		r.vouchForValidator(validator, storage.Vouch)
	}
	if len(stalled) > 0 {
		r.vouchIfStalled()
		return
	}
	r.expectations.Restarts = append(r.expectations.Restarts, r.faultEndedAt)
}

// findBatchers returns the batchers that the receipt of a recent payment names.
func (r *run) findBatchers() (batchers []int) {
	if header := r.readRecentHeader(); header != nil {
		for _, batcher := range header.Schedule.Batchers[1] {
			batchers = append(batchers, int(batcher))
		}
	}
	return batchers
}

// readRecentHeader returns the header in the receipt of a recent payment, or nil if the run fails.
func (r *run) readRecentHeader() (header *ledger.Header) {
	id := r.recorder.GetLastFinalID()
	if id == nil {
		r.requireSuccess(errors.New("no payment is final yet"))
		return nil
	}
	r.waitUntil("a receipt exists", recoveryTimeout, func() bool {
		var receipt payment.Receipt
		r.sendRequest(r.ctx, r.honest[0], "/v1/payments/"+id.String()+"/receipt", nil, func(response *http.Response) {
			_ = json.NewDecoder(response.Body).Decode(&receipt) // DecodeHeader rejects the empty header of a failure.
		})
		header, _ = ledger.DecodeHeader(receipt.Header)
		return header != nil
	})
	return header
}

// findLeader returns the first leader of a checkpoint that is not in excluded. The scheduled leaders are the
// reporters at the start of the permutation whose end starts the rotation.
func (r *run) findLeader(number uint64, excluded []int) int {
	order := checkpoint.NewLeaderOrder(membership.NewGenesisConfiguration(r.network.Genesis), &ledger.Header{Number: number - 1})
	for view := r.options.ValidatorCount - 1; ; view-- {
		if leader := int(order.GetLeader(uint32(view))); !slices.Contains(excluded, leader) {
			return leader
		}
	}
}

// waitForCheckpoint returns the highest applied checkpoint as soon as it is at least number.
func (r *run) waitForCheckpoint(number uint64, timeout time.Duration, excluded ...int) (applied uint64) {
	r.waitUntil(fmt.Sprintf("checkpoint %d is applied", number), timeout, func() bool {
		for _, validator := range r.listAllExcept(excluded...) {
			applied = max(applied, r.fetchStatus(validator).Checkpoint)
		}
		return applied >= number
	})
	return applied
}

// startTwin starts a second process with the key and a copy of the disk of a validator, at other ports, and
// moves the validator's address in the genesis file there. A peer follows the move at its next start.
func (r *run) startTwin(validator int) (apiURL string) {
	original := r.manifest.Validators[validator]
	configuration, loadError := config.Load(original.ConfigPath)
	addresses, addressError := r.network.Ports.ChooseAddresses(2)
	if err := errors.Join(loadError, addressError); err != nil {
		r.requireSuccess(err)
		return ""
	}
	configuration.Storage.DataDirectory, configuration.API.ListenAddress = r.backUpDisk(validator), addresses[1]
	moved := *r.network.Genesis
	moved.Validators = slices.Clone(moved.Validators)
	moved.Validators[validator].Address = addresses[0]
	configPath := filepath.Join(r.options.Directory, "twin.toml")
	encoded, err := configuration.Encode()
	r.requireSuccess(errors.Join(err, os.WriteFile(configPath, encoded, 0o644), moved.Save(r.manifest.GenesisPath)))

	arguments := r.buildCommand(configPath)
	twin := exec.CommandContext(r.ctx, arguments[0], arguments[1:]...)
	r.logStep("start a twin of %d", validator)
	r.background.Go(func() {
		output, err := twin.CombinedOutput()
		r.requireSuccess(fmt.Errorf("the twin exited: %w\n%s", err, output)) // It has no effect once the scenario has ended.
	})
	return configuration.API.GetLocalURL()
}
