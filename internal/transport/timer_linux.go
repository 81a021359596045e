package transport

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// slotTimer signals expired at a time on the transport's clock. It can also signal spuriously.
//
// It is a timerfd in the Go network poller. A timer of the runtime would also wake the monitor thread and
// interrupt the poller, and be up to 2 ms late; see journal/wake-ups.md.
type slotTimer struct {
	expired chan struct{}

	descriptor int
	file       *os.File      // owns descriptor
	origin     time.Duration // uptime 0 on CLOCK_MONOTONIC
	stopped    chan struct{}
}

// newSlotTimer returns a timer that never expires before time.Since(startTime) reaches the deadline.
func newSlotTimer(startTime time.Time) (*slotTimer, error) {
	var now unix.Timespec
	uptime := time.Since(startTime)
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		return nil, os.NewSyscallError("clock_gettime", err)
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &slotTimer{
		expired: make(chan struct{}, 1), stopped: make(chan struct{}),
		descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd"), origin: time.Duration(now.Nano()) - uptime,
	}
	connection, err := t.file.SyscallConn()
	// SetReadDeadline fails if the poller has refused the descriptor.
	if err = errors.Join(err, t.file.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	go func() {
		defer close(t.stopped)
		// The poller is edge-triggered and setDeadline clears the expiry, so no read is needed. Only close ends this call.
		_ = connection.Read(func(uintptr) bool {
			signalChannel(t.expired)
			return false
		})
	}()
	return t, nil
}

// setDeadline replaces the deadline. It must not be called during or after close.
func (t *slotTimer) setDeadline(uptime time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(t.origin + uptime))}
	// It fails only for invalid arguments.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (t *slotTimer) close() error {
	err := t.file.Close()
	<-t.stopped
	return err
}
