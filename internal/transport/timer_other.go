//go:build !linux

package transport

import "time"

// slotTimer signals expired at a time on the transport's clock. It can also signal spuriously.
type slotTimer struct {
	expired   chan struct{}
	startTime time.Time
	timer     *time.Timer
}

func newSlotTimer(startTime time.Time) (*slotTimer, error) {
	expired := make(chan struct{}, 1)
	return &slotTimer{expired: expired, startTime: startTime, timer: time.AfterFunc(0, func() { signalChannel(expired) })}, nil
}

func (t *slotTimer) setDeadline(uptime time.Duration) {
	t.timer.Reset(uptime - time.Since(t.startTime))
}

func (t *slotTimer) close() error {
	t.timer.Stop()
	return nil
}
