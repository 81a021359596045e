package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readContinuousClock reads a monotonic clock that also advances during a suspend.
// Each iteration of the event loop does so, and unix.ClockGettime would wake the runtime's monitor thread.
func readContinuousClock() time.Duration {
	var reading unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}
