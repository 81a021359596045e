package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/validatortest"
)

// The times are literals, so that a change to overdueTime or overdueTimeouts fails this test.
func TestLoadSheddingStartsAtTheDocumentedTime(t *testing.T) {
	for sheddingTime, runFor := range map[time.Duration]func(*fixture, time.Duration){
		400 * time.Millisecond:  (*fixture).runWithFullLanes,
		1200 * time.Millisecond: (*fixture).runFor,
	} {
		f := newFixture(t)
		f.submitBacklog(2 * minOverdueCount)
		runFor(f, sheddingTime+3*validatortest.TickInterval)
		require.EqualValues(t, maxTrackedPayments, f.controller.Limit, "limit three ticks after %v", sheddingTime)
		runFor(f, validatortest.TickInterval)
		require.True(t, f.isNewPaymentDeclined(), "no decline four ticks after %v", sheddingTime)
	}
}
