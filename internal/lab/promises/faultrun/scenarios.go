package faultrun

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/protocol"
)

const (
	// ShortName is the scenario that fits two cores and a minute.
	ShortName = "short"

	// faultTime is long enough for a validator to fall more than two certificates behind, and to notice.
	faultTime = 16 * time.Second
	// settleTime follows a fault that has stopped the rounds, for the backlog.
	settleTime = 10 * time.Second
)

// badLinks is the impairment of the scenarios.
var badLinks = geography.Impairment{LossPercent: 5, ReorderPercent: 10, DuplicatePercent: 5}

// Scenario is a sequence of faults on its own network.
type Scenario struct {
	Name   string
	inject func(*run)
	// countFaulty gives the number of validators whose answers are not evidence. nil means 0.
	countFaulty func(validatorCount int) int
	// countNewcomers is nil, unless the configuration changes. It gives the number of further validators that can join.
	countNewcomers func(validatorCount int) int
	// capacity sizes the genesis caps, and rate and validatorCount replace those of Options, unless they are 0.
	capacity, rate, validatorCount int
	// extraWalletCount wallets are for a surge, and presignedCount of its payments are signed before the load.
	extraWalletCount, presignedCount int
	// The last reservedWalletCount test wallets are not the recorder's.
	reservedWalletCount int
	// Unless coreCount is 0, the validators share that many cores, and the recorder has the others.
	coreCount int
	// hasFewLanes leaves a quorum when all batchers are down. The others have the product's lane count.
	hasFewLanes bool
	// Unless archiveCount is 0, that many honest validators run an archive, and all have diskCapMiB.
	archiveCount int
	diskCapMiB   int64
	// openBugs names the open bug for each promise that is expected to fail.
	openBugs map[promises.Promise]string
}

// ListScenarios returns the long form, longest scenario first.
func ListScenarios() []Scenario {
	scenarios := []Scenario{
		{Name: "random", inject: injectRandomFaults, countFaulty: countFifth},
		{Name: "archive", inject: injectArchiveGap, archiveCount: 2, diskCapMiB: archiveDiskCapMiB, validatorCount: 10, rate: 300},
		{Name: "archive-small-cap", inject: injectArchiveGap, archiveCount: 2, diskCapMiB: 1, validatorCount: 10, rate: 300},
		{Name: "liars-and-disks", inject: injectLiarsWithDiskFaults, countFaulty: countFifth},
		{Name: "retail", inject: injectRetail, countFaulty: countFifth, reservedWalletCount: retailWalletCount},
		{Name: "sales", inject: injectSales, countFaulty: countFifth, reservedWalletCount: customerCount * walletsPerCustomer},
		{Name: "state-sync", inject: injectStateSync},
		{Name: "liars", inject: injectLiars, countFaulty: countFifth},
		{Name: "rolling-restart", inject: injectRollingRestart},
		{Name: "corrupt-disks", inject: injectCorruptDisks},
		{Name: "twin", inject: injectTwin, countFaulty: func(int) int { return 1 }},
		{Name: "clocks", inject: injectClockOffsets},
		{Name: ShortName, inject: injectShortForm, countFaulty: countFifth},
		{Name: "short-one-lane", inject: injectShortForm, countFaulty: countFifth, validatorCount: 5, rate: 100, hasFewLanes: true},
		{Name: "kill-during-image", inject: injectKillDuringImage},
		{Name: "kill-all", inject: func(r *run) {
			for range 3 {
				r.interruptAll(interruptByKill, time.Duration(1000+r.random.IntN(2000))*time.Millisecond)
			}
		}},
		{Name: "pause-all", inject: func(r *run) { r.interruptAll(interruptByPause, faultTime) }},
		{Name: "full-disk-all", inject: func(r *run) { r.interruptAll(interruptByFullDisk, 2*time.Second) }},
		{Name: "rolled-back-disks", inject: injectRollback},
		{Name: "partition-even", inject: func(r *run) {
			r.exemptFromLatency(settleTime, func() { r.holdFault(faultTime, interruptByPartition(r, r.honest[:len(r.honest)/2]...)) })
		}},
		{Name: "partition-flapping", inject: func(r *run) { r.exemptFromLatency(settleTime, func() { r.flapPartition(2 * faultTime) }) }},
		{Name: "bad-links", inject: func(r *run) { r.holdFault(faultTime, r.impairLinks(badLinks)) }},
		{Name: "malformed-datagrams", inject: injectMalformedDatagrams},
		{Name: "query-flood", inject: func(r *run) { r.holdFault(faultTime, r.floodQueries()) }},
		{Name: "sync-flood", inject: func(r *run) { r.holdFault(faultTime, r.floodSyncRequests()) }, countFaulty: countFifth},
		newOverloadScenario(2), newOverloadScenario(10),
	}
	scenarios = slices.Concat(listCombinedScenarios(), listMembershipScenarios(), scenarios, listMaintenanceScenarios(), listBatcherScenarios(), listLargeScenarios())
	for _, fault := range []struct {
		name        string
		interrupt   interruption
		listTargets func(*run) []int
	}{
		{"kill-fifth", interruptByKill, (*run).listFifth}, {"pause-fifth", interruptByPause, (*run).listFifth},
		{"erased-disks", interruptByErasure, (*run).listFifth}, {"full-disks", interruptByFullDisk, (*run).listFifth},
		{"partition-minority", interruptByPartition, (*run).listFifth},
		{"partition-outbound", interruptOutbound, (*run).listFifth}, {"partition-inbound", interruptInbound, (*run).listFifth},
	} {
		scenarios = append(scenarios, Scenario{Name: fault.name, inject: func(r *run) { r.holdFault(faultTime, fault.interrupt(r, fault.listTargets(r)...)) }})
	}
	return append(append(scenarios, listSpamScenarios()...),
		Scenario{Name: "kill-batchers", hasFewLanes: true, inject: func(r *run) { r.interruptBatchers(interruptByKill) }},
		Scenario{Name: "pause-batchers", hasFewLanes: true, inject: func(r *run) { r.interruptBatchers(interruptByPause) }},
		Scenario{Name: "kill-leaders", inject: func(r *run) { r.interruptLeaders(interruptByKill) }},
		Scenario{Name: "pause-leaders", inject: func(r *run) { r.interruptLeaders(interruptByPause) }},
		Scenario{Name: "partition-largest-minority", inject: func(r *run) {
			r.exemptFromLatency(0, func() { r.holdFault(faultTime, interruptByPartition(r, r.listMinority()...)) })
		}},
		newSaturationScenario(10, 2, 30_000), newSaturationScenario(5, 2, 35_000))
}

// FindScenario returns the scenario with the name.
func FindScenario(name string) (Scenario, error) {
	var names []string
	for _, candidate := range ListScenarios() {
		if candidate.Name == name {
			return candidate, nil
		}
		names = append(names, candidate.Name)
	}
	return Scenario{}, fmt.Errorf("scenario is %q, expected one of %v", name, names)
}

// injectShortForm has an erased disk, a partition, liars on bad links, and a crash of all validators.
func injectShortForm(r *run) {
	r.holdFault(time.Second, interruptByErasure(r, r.listFifth()...))
	r.holdFault(12*time.Second, interruptByPartition(r, r.honest[len(r.honest)-1]))
	r.exemptFromLatency(0, func() {
		undo := r.impairLinks(badLinks)
		r.setFaultyMode(scenario.FaultyLosingSide)
		r.sleepFor(6 * time.Second)
		r.setFaultyMode(scenario.FaultyNone)
		undo()
	})
	r.interruptAll(interruptByKill, time.Second)
}

func (r *run) interruptAll(interrupt interruption, duration time.Duration) {
	r.exemptFromLatency(settleTime, func() {
		undo := interrupt(r, r.listAllExcept()...)
		r.holdFault(duration, func() {
			undo()
			r.recordRestart()
		})
	})
	r.sleepFor(3 * time.Second)
}

// interruptBatchers expects new batchers to take over while the old ones are still down.
func (r *run) interruptBatchers(interrupt interruption) {
	batchers := r.findBatchers()
	var undo func()
	r.exemptFromLatency(faultTime, func() { undo = interrupt(r, batchers...) })
	r.holdFault(coolDown, undo)
}

// interruptLeaders takes out the leader of each of several successive checkpoints, at a random phase of it.
// The latency promise applies until shortly before a fifth is down.
func (r *run) interruptLeaders(interrupt interruption) {
	for range 2 {
		var down []int
		var undos []func()
		applied := r.waitForCheckpoint(0, recoveryTimeout)
		interruptUpTo := func(downCount int) {
			for len(down) < downCount {
				applied = r.waitForCheckpoint(applied+1, recoveryTimeout, down...)
				leader := r.findLeader(applied+1, down)
				r.sleepFor(time.Duration(1400+r.random.IntN(300)) * time.Millisecond) // Reports are due after 1.5 s.
				down, undos = append(down, leader), append(undos, interrupt(r, leader))
			}
		}
		interruptUpTo(countFifth(r.options.ValidatorCount))
		r.exemptFromLatency(0, func() {
			interruptUpTo(countMinority(r.options.ValidatorCount))
			r.waitForCheckpoint(applied+2, recoveryTimeout, down...)
			for _, undo := range undos {
				undo()
			}
			r.waitUntilVoting()
		})
		r.sleepFor(coolDown)
	}
}

func injectRollingRestart(r *run) {
	for group := range slices.Chunk(r.honest, countFifth(r.options.ValidatorCount)) {
		r.holdFault(0, interruptByKill(r, group...))
	}
}

func injectLiars(r *run) {
	for _, mode := range listLyingModes() {
		r.setFaultyMode(mode)
		r.sleepFor(10 * time.Second)
	}
}

func listLyingModes() []scenario.FaultyMode {
	return slices.DeleteFunc(slices.Clone(scenario.FaultyModes), func(mode scenario.FaultyMode) bool {
		return mode == scenario.FaultyNone || mode == scenario.FaultyCrash
	})
}

// injectRollback restores backups that are a fraction of a checkpoint old, and several checkpoints old.
func injectRollback(r *run) {
	for _, age := range []time.Duration{time.Second, 10 * time.Second} {
		var backups []string
		for _, validator := range r.listFifth() {
			backups = append(backups, r.backUpDisk(validator))
		}
		r.sleepFor(age)
		undo := interruptByKill(r, r.listFifth()...)
		for position, validator := range r.listFifth() {
			r.rollBackDisk(validator, backups[position])
		}
		r.holdFault(0, undo)
	}
}

func injectCorruptDisks(r *run) {
	r.waitForCheckpoint(3*imageInterval, recoveryTimeout)
	for position, part := range diskParts {
		for _, validator := range r.listFifth() {
			r.killValidators(validator)
			r.corruptDisk(validator, part)
			r.startDamagedValidator(validator)
		}
		r.waitUntilVoting()
		r.honest = slices.Concat(r.honest[1+position%2:], r.honest[:1+position%2])
	}
}

// injectKillDuringImage kills one validator, and then all, while an image file is incomplete.
func injectKillDuringImage(r *run) {
	r.waitForImageFile(r.honest[0], ".tmp")
	r.holdFault(0, interruptByKill(r, r.honest[0]))
	r.waitForImageFile(0, ".tmp")
	r.interruptAll(interruptByKill, 0)
}

// injectStateSync erases disks once only an image can restore them, and kills the first download.
func injectStateSync(r *run) {
	const logReplayLimit, installedMessage = 36, "is_installed=true"
	r.waitForCheckpoint(logReplayLimit+imageInterval, 3*recoveryTimeout)
	targets := r.listFifth()
	interruptByErasure(r, targets...)()
	r.waitForImageFile(targets[0], ".download")
	r.holdFault(0, interruptByKill(r, targets[0]))
	if r.countLogLines(targets[len(targets)-1], installedMessage)+r.countLogLines(targets[0], installedMessage) == 0 {
		r.requireSuccess(errors.New("no validator has installed an image"))
	}
	r.interruptAll(interruptByKill, time.Second)
}

// injectTwin moves the peers, a few at a time, to a second process with one key, until both processes vote.
func injectTwin(r *run) {
	original := r.manifest.Validators[r.faulty[0]]
	if output, err := exec.CommandContext(r.ctx, original.Command[0], original.Command[1:]...).CombinedOutput(); err == nil {
		r.requireSuccess(fmt.Errorf("a second process with the same configuration ran without an error: %s", output))
	}
	twinURL := r.startTwin(original.Index)
	r.exemptFromLatency(0, func() {
		for group := range slices.Chunk(r.honest[:r.network.Genesis.Parameters.Quorum], max(1, countMinority(r.options.ValidatorCount)-1)) {
			interruptByKill(r, group...)()
			r.waitUntilVoting(group...)
		}
	})
	r.waitUntil("the twin votes", recoveryTimeout, func() bool {
		status, err := api.FetchStatus(r.ctx, r.client, twinURL)
		return err == nil && status.IsReady
	})
	r.logStep("both processes vote")
	r.sleepFor(faultTime)
}

// setClockOffset takes effect at the validator's next start.
func (r *run) setClockOffset(validator int, offset time.Duration) {
	r.logStep("clock of %d is off by %s", validator, offset)
	if r.conditions.ClockOffsets == nil {
		r.conditions.ClockOffsets = map[protocol.ValidatorIndex]time.Duration{}
	}
	r.conditions.ClockOffsets[protocol.ValidatorIndex(validator)] = offset
	r.saveConditions()
}

// injectClockOffsets sets the clocks of a fifth ahead, and those of another fifth behind.
func injectClockOffsets(r *run) {
	count := countFifth(r.options.ValidatorCount)
	for position, offset := range []time.Duration{5*time.Minute + 17*time.Millisecond, -7*time.Minute - 29*time.Millisecond} {
		group := r.honest[position*count:][:count]
		for _, validator := range group {
			r.setClockOffset(validator, offset)
		}
		r.holdFault(0, interruptByKill(r, group...))
	}
	r.sleepFor(faultTime)
}

func injectMalformedDatagrams(r *run) {
	receiver := r.honest[0]
	// Restarting a second validator adds handshake packets to the capture.
	undo := interruptByKill(r, r.listFifth()...)
	others := r.listFifth()[1:]
	r.startValidators(others...)
	captured := r.captureDatagrams(receiver, 2*time.Second)
	r.killValidators(others...)
	stop := r.floodDatagrams(captured, receiver)
	r.holdFault(0, undo)
	r.holdFault(faultTime, stop)
}
