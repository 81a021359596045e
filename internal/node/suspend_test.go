package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/replica"
)

type suspendCounter struct {
	replica.Machine
	suspendCount int
}

func (c *suspendCounter) HandleSuspend() { c.suspendCount++ }

func TestValidatorIsNotReadyBetweenASuspendAndItsNextStatus(t *testing.T) {
	n := &node{logger: slog.New(slog.DiscardHandler), suspends: newSuspendDetector()}
	n.health = newHealth(time.Now(), newTestIdentity(&genesis.Genesis{}), n.logger)
	machine, ready := &suspendCounter{}, replica.Status{IsReady: true, ContactDuration: time.Hour}
	loop := &eventLoop{host: &session{node: n}, machine: machine}
	n.health.setStatus(time.Now(), ready)
	loop.handleSuspend()
	require.True(t, n.IsReady())

	measureSuspendedTime := n.suspends.measureSuspendedTime
	n.suspends.measureSuspendedTime = func() time.Duration { return measureSuspendedTime() + 20*time.Second }
	require.False(t, n.IsReady())
	suspendedTime := n.suspends.measureSuspendedTime()
	n.suspends.measureSuspendedTime = func() time.Duration { return suspendedTime }
	loop.handleSuspend()
	require.False(t, n.IsReady())

	n.health.setStatus(time.Now(), ready)
	loop.handleSuspend()
	require.True(t, n.IsReady())
	require.Equal(t, 1, machine.suspendCount)
}

func TestEventLoopHandlesASuspendBeforeItsNextTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLoopFixture(t)
		f.wasSuspended.Store(true)
		time.Sleep(time.Second)
		f.expectEvents("suspend", "tick")
	})
}
