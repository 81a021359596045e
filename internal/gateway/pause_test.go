package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseOfTheGatewayIsNoQueueDelay(t *testing.T) {
	f := newFixture(t)
	f.runFor(3 * time.Second)
	f.submitBacklog(2 * minOverdueCount)
	f.runFor(testTick)
	f.now = f.now.Add(2 * time.Second)
	f.runFor(time.Second)
	require.EqualValues(t, maxTrackedPayments, f.controller.limit, "limit 1 s after the pause")
	f.runFor(3 * time.Second)
	require.True(t, f.isNewPaymentDeclined(), "the payments still have no entry")
}
