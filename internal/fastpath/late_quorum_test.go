package fastpath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
)

// newLateFixture returns a fixture at checkpoint 1, which lateCount members have yet to apply.
func newLateFixture(t *testing.T, lateCount *int) *fixture {
	f := newFixture(t)
	f.env.GetHeader().Number = 1
	f.env.CountMembersAt = func(number uint64) int {
		return map[uint64]int{0: *lateCount, 1: validatortest.ValidatorCount - 1 - *lateCount}[number]
	}
	return f
}

// KB1900.
func TestClosingEpochStaysOpenWhileTheQuorumIsLate(t *testing.T) {
	var lateCount int
	f := newLateFixture(t, &lateCount)
	closing, open := f.epochs[0], f.epochs[1]
	lateCount = validatortest.ValidatorCount - f.Members.Parameters.Quorum + 1
	now := open.openedAt.Add(2 * testTiming.EpochInterval)
	f.detectLateQuorum(now)
	require.Equal(t, closing, f.selectBatchEpoch(now))
	require.False(t, f.isGracePeriodOver(now, snow.Progress{IsClosingSettled: true}))
	lateCount--
	require.Equal(t, open, f.selectBatchEpoch(now))
	require.False(t, f.isGracePeriodOver(now.Add(f.getGracePeriod()-time.Millisecond), snow.Progress{IsClosingSettled: true}))
	require.True(t, f.isGracePeriodOver(now.Add(f.getGracePeriod()), snow.Progress{IsClosingSettled: true}))
}

func TestFifthCannotMakeTheQuorumLateAndTheWaitEnds(t *testing.T) {
	lateCount := validatortest.ValidatorCount / 5
	f := newLateFixture(t, &lateCount)
	require.False(t, f.isQuorumLate(f.Now))
	lateCount = validatortest.ValidatorCount - 1
	require.True(t, f.isQuorumLate(f.Now))
	require.False(t, f.isQuorumLate(f.Now.Add(maxQuorumWaitEpochs*testTiming.EpochInterval)))
}
