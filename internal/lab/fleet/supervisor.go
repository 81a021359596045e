package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/lab/faults"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/scenario"
)

const (
	// recordLead is the part of the recovery in which a host reads its last checkpoints and writes its record.
	recordLead = time.Second
	// While no phase follows, a host adds new checkpoints to its last record every extensionInterval, for maxExtension.
	extensionInterval = 3 * time.Second
	maxExtension      = time.Minute
)

// Start runs the command line of a supervisor in the background, and returns once it holds the lock.
func (f *Fleet) Start(ctx context.Context, supervisorCommand []string) error {
	if f.findRunningProcess() != 0 {
		return errAlreadyRunning
	}
	logFile, err := os.OpenFile(f.getPath(logName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }() // The supervisor has its own descriptor.
	command := exec.Command(supervisorCommand[0], supervisorCommand[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		_ = command.Wait() // ProcessState holds the result.
		fail(fmt.Errorf("the supervisor exited (%s); see %s", command.ProcessState, f.getPath(logName)))
	}()
	for f.findRunningProcess() != command.Process.Pid {
		if monitor.SleepUntil(ctx, time.Now().Add(pollInterval/10)) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

type supervisor struct {
	fleet  *Fleet
	logger *slog.Logger

	waitingCount atomic.Int32 // phases that wait for the mutex

	mutex      sync.Mutex // held for a whole phase
	processes  *validatorProcesses
	host       *faults.Host
	successors successors
}

// Supervise runs the local validators as `executable node` and follows the schedule, until ctx ends.
// Until the first phase they emulate links.
// If profilePath is set, the first local validator writes a CPU profile of each measured period there.
func (f *Fleet) Supervise(ctx context.Context, executable, profilePath string, links *geography.Geography, logger *slog.Logger) error {
	lock, err := f.lockDirectory()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	idle := labnode.Conditions{Seed: f.Seed, Geography: links, Faulty: scenario.FaultyNone, Split: scenario.SplitEven}
	if err := idle.Save(f.getPath(conditionsName)); err != nil {
		return err
	}
	s := &supervisor{fleet: f, logger: logger, processes: &validatorProcesses{fleet: f, executable: executable, profilePath: profilePath, children: map[int]*devnet.Process{}}}
	validators := f.ListLocalValidators()
	var indexes []int
	for _, validator := range validators {
		indexes = append(indexes, validator.Index)
	}
	defer s.processes.stopValidators(indexes, syscall.SIGTERM)
	if err := s.processes.StartValidators(indexes...); err != nil {
		return err
	}
	logger.Info("validators started", "indexes", indexes)
	s.host = faults.NewHost(s.processes, validators, f.getPath(conditionsName))
	defer s.host.Close()
	defer s.successors.stopProcesses()
	follower{fleet: f, logger: logger, runPhase: s.runPhase}.followSchedule(ctx)
	return nil
}

func (s *supervisor) runPhase(ctx context.Context, phase ScheduledPhase, _ int) {
	s.waitingCount.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitingCount.Add(-1)
	s.logger.Info("phase started", "phase", phase.getKey())
	plan := phase.buildFaultPlan(s.fleet.Network)
	var problems []string
	addProblem := func(err error) {
		if err != nil {
			problems = append(problems, fmt.Sprintf("host %d: %v", s.fleet.HostIndex, err))
		}
	}
	replaced := make(chan error)
	go func() {
		ctx, cancel := context.WithDeadline(ctx, phase.GetEnd().Add(-recordLead))
		defer cancel()
		replaced <- s.successors.replaceKeys(ctx, s.fleet, s.processes.executable, plan)
	}()
	faultContext, cancel := context.WithDeadline(ctx, phase.getRecoveryStart())
	usage, err := s.host.RunPlan(faultContext, plan)
	cancel()
	addProblem(err)

	recovered := faults.State{Conditions: plan.Conditions}
	recovered.Conditions.Faulty, recovered.Conditions.FaultyValidators = scenario.FaultyNone, nil
	addProblem(s.host.ApplyState(recovered))
	problems = append(problems, s.processes.restartExited()...)
	isInterrupted := monitor.SleepUntil(ctx, phase.GetEnd().Add(-recordLead)) != nil // An interrupted phase is recorded too.

	collectContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout/2)
	defer cancel()
	addProblem(<-replaced)
	observation := s.host.TakeObservation(collectContext, plan)
	observation.TimesToReplace, problems = s.successors.timesToVote, append(problems, s.successors.problems...)
	observation.Usage, observation.Problems = usage, append(problems, s.host.ListProblems(collectContext, plan)...)
	result := s.fleet.newRecord(phase, isInterrupted)
	result.Observation = &observation
	path, err := result.save(s.fleet.OutputDirectory)
	s.logger.Info("phase ended", "phase", phase.getKey(), "record", path, "problems", observation.Problems, "error", err)
	if !result.IsInterrupted {
		s.extendRecord(ctx, plan, result)
	}
}

// extendRecord covers checkpoints that were certified after the phase, until the next phase, a stop or maxExtension.
// It reads them once more after a stop.
func (s *supervisor) extendRecord(ctx context.Context, plan *faults.Plan, result *record) {
	for end, isStopped := time.Now().Add(maxExtension), false; !isStopped && time.Now().Before(end); {
		for next := time.Now().Add(extensionInterval); ctx.Err() == nil && time.Now().Before(next); time.Sleep(pollInterval / 4) {
			if s.waitingCount.Load() > 0 {
				return
			}
		}
		isStopped = ctx.Err() != nil
		collectContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordLead)
		result.Observation.Checkpoints = append(result.Observation.Checkpoints, s.host.TakeCheckpoints(collectContext, plan)...)
		cancel()
		if _, err := result.save(s.fleet.OutputDirectory); err != nil {
			s.logger.Error("cannot extend the record", "error", err)
		}
	}
}
