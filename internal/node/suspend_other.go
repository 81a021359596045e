//go:build !linux

package node

import "golang.org/x/sys/unix"

// continuousClockID is a monotonic clock that also advances during a suspend.
const continuousClockID = unix.CLOCK_MONOTONIC_RAW
