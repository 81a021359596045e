package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/lab/labnode"
	"voltra.dev/voltra/internal/lab/monitor"
)

const (
	stopTimeout      = 10 * time.Second
	validatorLogName = "node.log"
)

// validatorProcesses implements faults.Processes.
type validatorProcesses struct {
	fleet       *Fleet
	executable  string
	profilePath string // for the first local validator
	children    map[int]*devnet.Process
}

// StartValidators implements faults.Processes.
func (v *validatorProcesses) StartValidators(indexes ...int) error {
	for _, index := range indexes {
		options := labnode.Options{ConfigPath: v.fleet.getValidatorPath(index, config.FileName), ConditionsPath: v.fleet.getPath(conditionsName)}
		if index == v.fleet.ListLocalValidators()[0].Index {
			options.ProfilePath = v.profilePath
		}
		started, err := devnet.StartProcess(options.BuildCommand(v.executable), v.fleet.getValidatorPath(index, validatorLogName))
		if err != nil {
			return fmt.Errorf("start validator %d: %w", index, err)
		}
		v.children[index] = started
	}
	return nil
}

// KillValidators implements faults.Processes.
func (v *validatorProcesses) KillValidators(indexes ...int) {
	v.stopValidators(indexes, syscall.SIGKILL)
}

// stopValidators sends a signal, and SIGKILL after stopTimeout. A signal fails only if the process has exited.
func (v *validatorProcesses) stopValidators(indexes []int, signal os.Signal) {
	var stopping []*devnet.Process
	for _, index := range indexes {
		if current := v.children[index]; current != nil {
			_ = current.Signal(signal)
			stopping = append(stopping, current)
			delete(v.children, index)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	for _, current := range stopping {
		current.WaitForExit(ctx)
	}
}

// restartExited starts the validators that exited by themselves again, and describes each.
func (v *validatorProcesses) restartExited() (problems []string) {
	for _, validator := range v.fleet.ListLocalValidators() {
		if current := v.children[validator.Index]; current != nil && current.HasExited() {
			problems = append(problems, fmt.Sprintf("validator %d exited: %s", validator.Index, current.DescribeExit()))
			if err := v.StartValidators(validator.Index); err != nil {
				problems = append(problems, err.Error())
			}
		}
	}
	return problems
}

var errAlreadyRunning = errors.New("this host is already running; `voltra-lab fleet stop` ends it")

// lockDirectory takes a POSIX lock, whose owner the kernel reports, so that Stop never signals a reused process ID.
func (f *Fleet) lockDirectory() (*os.File, error) {
	lock, err := os.OpenFile(f.getPath(lockName), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if syscall.FcntlFlock(lock.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}) != nil {
		return nil, errors.Join(errAlreadyRunning, lock.Close())
	}
	return lock, nil
}

// findRunningProcess returns the ID of the process that holds the lock, or 0. That process must not call it,
// because closing any descriptor of the file releases its lock.
func (f *Fleet) findRunningProcess() int {
	lock, err := os.Open(f.getPath(lockName))
	if err != nil {
		return 0
	}
	defer func() { _ = lock.Close() }()
	owner := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(lock.Fd(), syscall.F_GETLK, &owner) != nil || owner.Type == syscall.F_UNLCK {
		return 0
	}
	return max(0, int(owner.Pid))
}

// Stop ends the supervisor with its validators, or the load generator, and waits until it has exited.
func (f *Fleet) Stop(ctx context.Context) (wasRunning bool, err error) {
	processID := f.findRunningProcess()
	if processID == 0 {
		return false, nil
	}
	if err := syscall.Kill(processID, syscall.SIGTERM); err != nil {
		return true, fmt.Errorf("signal process %d: %w", processID, err)
	}
	ctx, cancel := context.WithTimeout(ctx, 3*stopTimeout)
	defer cancel()
	for f.findRunningProcess() == processID {
		if err := monitor.SleepUntil(ctx, time.Now().Add(pollInterval/4)); err != nil {
			return true, fmt.Errorf("process %d still runs: %w", processID, err)
		}
	}
	return true, nil
}
