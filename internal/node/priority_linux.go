package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// backgroundNiceIncrement leaves a thread a quarter of a core that it shares with one other busy thread.
// That exceeds the share of checkpoints in a validator's work, so they keep up on a saturated machine.
const backgroundNiceIncrement = 5

// lowerThreadPriority gives the calling goroutine a thread of its own, which the kernel runs after the others.
// The thread ends with the goroutine, and no other thread inherits its priority. A failure only costs latency.
func lowerThreadPriority() {
	runtime.LockOSThread()
	// On Linux, these calls concern only the calling thread, and getpriority returns 20 minus the nice value.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+backgroundNiceIncrement)
	}
}
