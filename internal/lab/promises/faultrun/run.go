// Package faultrun injects faults into validator processes on this machine while package promises records.
package faultrun

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/operator"
)

const (
	startTimeout = 2 * time.Minute
	// recoveryTimeout limits each wait for validators or outcomes after a fault has ended.
	recoveryTimeout = 60 * time.Second
	warmUp          = 4 * time.Second
	// coolDown follows the last fault. The latency promise applies to it.
	coolDown = 5 * time.Second
	// inFlightTime is the part of an exemption before its fault.
	inFlightTime = promises.Millis(2000)
	// imageInterval and termEpochs are small, so that faults coincide with image writes and changes of batcher.
	imageInterval = 2
	termEpochs    = 12
	// walletsPerRate covers 10 minutes of load.
	walletsPerRate   = 600
	maxResidentBytes = 512 << 20
)

// Options configures one run.
type Options struct {
	// Executable is voltra-lab, which runs the validators.
	Executable string
	// Directory receives the validators' disks and logs, and the record.
	Directory      string
	ValidatorCount int
	Rate           int
	// SpamTime is the duration of the excess load in the scenarios spam-* and sustained-*.
	SpamTime time.Duration
	Seed     uint64
	Logger   *slog.Logger
}

// run is the state of one scenario. A failed step cancels ctx, which makes the remaining steps return at once.
type run struct {
	ctx      context.Context
	fail     context.CancelCauseFunc
	options  Options
	random   *rand.Rand
	network  *devnet.Devnet
	manifest devnet.Manifest
	recorder *promises.Recorder
	client   *http.Client

	// faulty may lie. honest holds the other validators, in random order.
	faulty, honest []int
	// running holds the validators that have a process outside of faults, and members those of them with a seat.
	running, members []int
	// snapshot is the latest certified governance state that the operators have read.
	snapshot *operator.Snapshot
	// rivalReceiver is a liar among members.
	rivalReceiver atomic.Int64
	conditions    labnode.Conditions
	expectations  promises.Expectations
	violations    []violation
	splitsRivals  atomic.Bool
	// background holds the goroutines of floods, and the waits for extra processes.
	background sync.WaitGroup
	// isSuspect marks the validators whose disk was altered since they last voted. Nobody may vouch for those.
	isSuspect map[int]bool
	// minCapacity is Scenario.capacity.
	minCapacity int
	// faultEndedAt is the start of the latest wait for validators to vote, which follows the end of a fault.
	faultEndedAt promises.Millis
}

// Run starts a network, runs the scenario under load, and checks the record.
// A step of the scenario that fails is a violation; the error is for a run without a record.
func Run(ctx context.Context, definition Scenario, options Options) (report *promises.Report, err error) {
	if err := definition.CheckCores(); err != nil {
		return nil, err
	}
	options.Rate, options.ValidatorCount = cmp.Or(definition.rate, options.Rate), cmp.Or(definition.validatorCount, options.ValidatorCount)
	r := &run{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), client: promises.NewHTTPClient(), isSuspect: map[int]bool{}, minCapacity: definition.capacity}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	defer r.client.CloseIdleConnections()
	restoreAffinity, err := monitor.StartConfined(definition.coreCount, func() error { return r.startNetwork(definition) })
	defer restoreAffinity()
	if r.network != nil {
		defer func() {
			stopError := r.network.Stop()
			if report != nil {
				r.checkProcesses(report, stopError)
			}
		}()
	}
	if err != nil {
		return nil, err
	}
	newcomerCount, rivalRate := len(r.manifest.Validators)-options.ValidatorCount, 0.0
	if definition.countNewcomers != nil {
		rivalRate = float64(options.Rate) / rivalRateDivisor
	}
	r.recorder, err = promises.Start(ctx, promises.Config{
		AbsentCount: newcomerCount, RivalRate: rivalRate,
		Genesis: r.network.Genesis, APIURLs: r.network.GetAPIURLs(), Faulty: r.faulty, Rate: float64(options.Rate), Seed: options.Seed,
		WalletCount: r.network.Genesis.Accounts.Count - definition.reservedWalletCount, PresignedCount: definition.presignedCount, DrainTimeout: recoveryTimeout, OnRivals: r.handOverRivals,
	})
	if err != nil {
		return nil, err
	}
	r.sleepFor(warmUp)
	definition.inject(r)
	r.sleepFor(coolDown)
	stepError := context.Cause(r.ctx)
	r.fail(nil)
	r.background.Wait()
	r.logStep("auditing")
	record, err := r.recorder.Finish(ctx)
	if err != nil {
		return nil, err
	}
	r.expectations.MaxResidentBytes = maxResidentBytes
	report = promises.Check(record, r.expectations)
	for _, validator := range r.running {
		if r.isArchive(definition, validator) && !slices.Contains(r.faulty, validator) {
			r.recorder.CheckArchive(ctx, validator, report)
		}
	}
	if rivalRate > 0 {
		checkBoundaries(report)
	}
	for _, found := range r.violations {
		report.AddViolation(found.promise, "%s", found.message)
	}
	if stepError != nil {
		report.AddViolation(promises.PromiseProgress, "%v", stepError)
	}
	report.OpenBugs = definition.openBugs
	return report, record.Save(filepath.Join(options.Directory, "record.gob.gz"))
}

func (r *run) startNetwork(definition Scenario) error {
	links, err := geography.Load(geography.DefaultName)
	if err != nil {
		return err
	}
	validatorCount := r.options.ValidatorCount
	order, faultyCount := r.random.Perm(validatorCount), 0
	if definition.countFaulty != nil {
		faultyCount = definition.countFaulty(validatorCount)
	}
	r.faulty, r.honest = slices.Sorted(slices.Values(order[:faultyCount])), order[faultyCount:]
	r.running, r.members = slices.Sorted(slices.Values(order)), slices.Sorted(slices.Values(order))
	r.updateRivalReceiver()
	r.conditions = labnode.Conditions{Seed: r.options.Seed, Geography: links, Faulty: scenario.FaultyNone, Split: scenario.SplitEven, FaultyValidators: convertIndexes(r.faulty)}
	if err := errors.Join(os.MkdirAll(r.options.Directory, 0o755), r.conditions.Save(r.getConditionsPath())); err != nil {
		return err
	}
	walletCount := promises.MinWalletCount + walletsPerRate*r.options.Rate + definition.extraWalletCount
	if definition.reservedWalletCount > 0 {
		walletCount += definition.reservedWalletCount + r.options.Rate*int(r.options.SpamTime/time.Second)
	}
	newcomerCount := 0
	if definition.countNewcomers != nil {
		newcomerCount, walletCount = definition.countNewcomers(validatorCount), 3*walletCount
	}
	laneCount := 0
	if definition.hasFewLanes {
		laneCount = countMinority(validatorCount)
	}
	ctx, cancel := context.WithTimeout(r.ctx, startTimeout)
	defer cancel()
	r.network, err = devnet.Start(ctx, devnet.Options{
		Directory: r.options.Directory, ValidatorCount: validatorCount, NewcomerCount: newcomerCount, WalletCount: walletCount,
		Genesis: genesis.Options{LaneCount: laneCount, ImageInterval: imageInterval, TermEpochs: termEpochs},
		EditGenesis: func(created *genesis.Genesis) {
			if definition.capacity > 0 {
				created.MaxBatchPayments = max(1, definition.capacity/(10*created.LaneCount))
			}
		},
		EditConfig: func(validator int, configuration *config.Config) {
			configuration.Storage.CacheDirectory = filepath.Join(r.options.Directory, "cache")
			configuration.API.ClientSharePercent = 100
			if definition.archiveCount > 0 {
				configuration.Storage.DiskCapMiB = definition.diskCapMiB
			}
			if r.isArchive(definition, validator) {
				configuration.Storage.ArchiveDirectory = "archive"
			}
		},
		GetCommand: func(_ int, configPath string) []string { return r.buildCommand(configPath) },
		Logger:     slog.New(slog.DiscardHandler),
	})
	if err == nil {
		r.manifest = r.network.GetManifest()
		r.snapshot, err = operator.DecodeSnapshot(r.network.Genesis, client.Governance{NetworkID: r.manifest.NetworkID})
	}
	return err
}

// isArchive includes every fourth newcomer, because the others start from an image, and the audit needs the earlier payments.
func (r *run) isArchive(definition Scenario, validator int) bool {
	offset := validator - r.options.ValidatorCount
	return slices.Contains(r.honest[:definition.archiveCount], validator) || offset >= 0 && offset%4 == 0
}

func (r *run) buildCommand(configPath string) []string {
	return labnode.Options{ConfigPath: configPath, ConditionsPath: r.getConditionsPath()}.BuildCommand(r.options.Executable)
}

func (r *run) getConditionsPath() string {
	return filepath.Join(r.options.Directory, "conditions.json")
}

// checkProcesses reports crashes, which a restart would otherwise hide.
func (r *run) checkProcesses(report *promises.Report, stopError error) {
	if stopError != nil {
		report.AddViolation(promises.PromiseProgress, "%v", stopError)
	}
	for _, validator := range r.manifest.Validators {
		if validator.Index >= r.options.ValidatorCount && r.network.GetManifest().Validators[validator.Index].PID == 0 {
			continue // It has never started.
		}
		if r.countLogLines(validator.Index, "\npanic: ")+r.countLogLines(validator.Index, "\nfatal error: ") > 0 {
			report.AddViolation(promises.PromiseProgress, "validator %d has crashed; see %s", validator.Index, validator.LogPath)
		}
	}
}

func (r *run) countLogLines(validator int, text string) int {
	content, err := os.ReadFile(r.manifest.Validators[validator].LogPath)
	r.requireSuccess(err)
	return bytes.Count(content, []byte(text))
}

func (r *run) requireSuccess(err error) {
	if err != nil {
		r.fail(fmt.Errorf("at %s: %w", r.recorder.GetElapsed(), err))
	}
}

func (r *run) logStep(format string, arguments ...any) {
	r.options.Logger.Info(fmt.Sprintf(format, arguments...), "at", r.recorder.GetElapsed())
}

func (r *run) sleepFor(duration time.Duration) { promises.SleepFor(r.ctx, duration) }

// waitUntil polls isDone, and fails the run if that takes longer than timeout.
func (r *run) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	const pollInterval = 100 * time.Millisecond
	for deadline := time.Now().Add(timeout); !isDone() && promises.SleepFor(r.ctx, pollInterval); {
		if time.Now().After(deadline) {
			r.requireSuccess(fmt.Errorf("timeout of %s while waiting until %s", timeout, description))
		}
	}
}

// exemptFromLatency runs faults that exceed the conditions of the latency promise. The exemption starts with
// the payments that are in flight, and ends drainTime after inject returns, but at most settleTime after the fault.
// So the time that restarted validators take to vote does not extend it.
func (r *run) exemptFromLatency(drainTime time.Duration, inject func()) {
	from := r.recorder.GetElapsed() - inFlightTime
	r.faultEndedAt = 0
	inject()
	endedAt := cmp.Or(r.faultEndedAt, r.recorder.GetElapsed())
	r.sleepFor(drainTime)
	to := min(r.recorder.GetElapsed(), endedAt+promises.ConvertToMillis(settleTime))
	r.expectations.Exemptions = append(r.expectations.Exemptions, promises.Period{From: from, To: to})
}

// countFifth returns f.
func countFifth(validatorCount int) int { return validatorCount / 5 }

// countMinority returns the most validators without which a quorum remains.
func countMinority(validatorCount int) int {
	return validatorCount - (validatorCount+countFifth(validatorCount))/2 - 1
}

func (r *run) listFifth() []int { return r.honest[:countFifth(r.options.ValidatorCount)] }

func (r *run) listMinority() []int { return r.honest[:countMinority(r.options.ValidatorCount)] }

// listAllExcept returns the running validators that are not in excluded.
func (r *run) listAllExcept(excluded ...int) (others []int) {
	for _, validator := range r.running {
		if !slices.Contains(excluded, validator) {
			others = append(others, validator)
		}
	}
	return others
}
