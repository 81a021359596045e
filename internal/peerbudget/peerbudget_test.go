package peerbudget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

const faultyCount, honestPeer = 400, 400

var startTime = time.Unix(1000, 0)

func TestFaultyPeersCannotTakeTheReserveOfAnother(t *testing.T) {
	limits := Limits{Reserved: 10, Shared: 1000, PerPeer: 300}
	budget := New(limits)
	for peer := range protocol.ValidatorIndex(faultyCount) {
		usedAmount := 0
		for budget.Acquire(peer, 1) {
			usedAmount++
		}
		require.LessOrEqual(t, usedAmount, limits.PerPeer)
	}
	require.LessOrEqual(t, budget.GetTotalUsed(), limits.Shared+faultyCount*limits.Reserved)
	require.False(t, budget.Acquire(honestPeer, limits.Reserved+1))
	require.True(t, budget.Acquire(honestPeer, limits.Reserved))
	budget.Release(honestPeer, 4)
	require.Equal(t, 4, budget.GetAvailable(honestPeer))
}

func TestBudgetIsRenewedOncePerPeriod(t *testing.T) {
	budget := New(Limits{Reserved: 10, Period: time.Second})
	for _, step := range []struct {
		offset            time.Duration
		expectedAvailable int
	}{{0, 10}, {999 * time.Millisecond, 0}, {time.Second, 10}, {1500 * time.Millisecond, 0}, {-time.Hour, 10}} {
		budget.Renew(startTime.Add(step.offset))
		require.Equal(t, step.expectedAvailable, budget.GetAvailable(1), "at %v", step.offset)
		budget.Charge(1, step.expectedAvailable)
	}
}

func TestUseBeyondTheLimitsOutlastsItsPeriod(t *testing.T) {
	budget := New(Limits{Reserved: 10, Period: time.Second})
	budget.Renew(startTime)
	budget.Charge(1, 37)
	for index, expectedAvailable := range []int{0, 0, 3, 10} {
		budget.Renew(startTime.Add(time.Duration(index+1) * time.Second))
		require.Equal(t, expectedAvailable, budget.GetAvailable(1), "after %d periods", index+1)
	}
	require.Zero(t, budget.GetTotalUsed())
}
