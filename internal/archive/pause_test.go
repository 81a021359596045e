package archive

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const pausedChildVariable = "VOLTRA_TEST_PAUSED_CHILD"

// Virtual time cannot pause a process, so a child process runs the watchdog with a shorter timeout.
func TestPauseOfTheProcessIsNoDiskFault(t *testing.T) {
	const timeout = 3 * time.Second
	if os.Getenv(pausedChildVariable) != "" {
		faults := make(chan struct{}, 1)
		stop := startSteppedTimer(timeout, func() { faults <- struct{}{} })
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGSTOP))
		time.Sleep(timeout / 100) // The operation returns after the expired timers have run.
		time.Sleep(timeout / 100) // The stop can have fallen into the first sleep.
		stop()
		require.Empty(t, faults)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), pausedChildVariable+"=1")
	require.NoError(t, child.Start())
	var status syscall.WaitStatus
	_, err := syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.True(t, status.Stopped())
	time.Sleep(timeout + timeout/10)
	require.NoError(t, child.Process.Signal(syscall.SIGCONT))
	require.NoError(t, child.Wait(), "the child process has reported a disk fault")
}
