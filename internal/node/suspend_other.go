//go:build !linux

package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// readContinuousClock reads a monotonic clock that also advances during a suspend.
func readContinuousClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}
