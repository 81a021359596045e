package governance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
)

const day = 24 * time.Hour

// activateTimedDurations upgrades the chain to wire version 10.
func (c *chain) activateTimedDurations() *chain {
	c.declareVersion(0, len(c.Seats), wire.Version10)
	for !c.HasTimedDurations() {
		c.applyOperations()
		require.EqualValues(c.t, 1, c.Encode()[0], "binaries of wire version 9 execute the boundary too")
	}
	return c
}

func (c *chain) advanceBy(epochCount uint64, duration time.Duration) {
	c.number, c.timeMillis = c.number+epochCount-1, c.timeMillis+uint64(duration.Milliseconds())
	c.applyOperations()
}

// requireDuration starts a duration in the first checkpoint after an outage, and requires that it ends once both its epochs and its time have passed.
func requireDuration(t *testing.T, epochCount uint64, start func(*chain) (hasEnded func() bool)) {
	duration := time.Duration(epochCount) * governance.EpochDuration
	for _, areEpochsShort := range []bool{true, false} {
		c := newCouncilChain(t).activateTimedDurations()
		hasEnded := start(c)
		c.advanceBy(1, 0)
		c.advanceBy(1, 100*day)
		if areEpochsShort {
			c.advanceBy(10*epochCount, duration-time.Millisecond)
		} else {
			c.advanceBy(epochCount-3, 10*duration)
		}
		require.False(t, hasEnded(), "areEpochsShort is %v", areEpochsShort)
		c.advanceBy(2, time.Millisecond+governance.EpochDuration)
		require.True(t, hasEnded(), "areEpochsShort is %v", areEpochsShort)
	}
}

func TestNoticeLastsItsEpochsAndItsTime(t *testing.T) {
	requireDuration(t, noticeEpochs, func(c *chain) func() bool {
		c.passExpulsion(9)
		return func() bool { return c.Seats[9].LeavingSince != 0 }
	})
}

func TestCouncilLimitLastsItsEpochsAndItsTime(t *testing.T) {
	requireDuration(t, governance.LifetimeEpochs, func(c *chain) func() bool {
		c.passExpulsion(8, 9)
		return func() bool {
			_, err := c.ApplyOperation(c.number+1, c.timeMillis, c.signAs(firstMember, governance.KindPropose, governance.EncodeExpulsion([]membership.SeatID{1})))
			return err == nil
		}
	})
}

func TestMotionAndCandidateLastTheirEpochsAndTheirTime(t *testing.T) {
	requireDuration(t, governance.LifetimeEpochs, func(c *chain) func() bool {
		c.proposeExpulsion(0, 9)
		return func() bool { return len(c.Motions) == 0 }
	})
	requireDuration(t, governance.LifetimeEpochs, func(c *chain) func() bool {
		descriptor := governancetest.NewDescriptor(c.Current.NetworkID, getSeed(20), "host:1")
		c.applyOperations(operators.SignMotion(c.State, governance.EncodeAdmission([]governance.Descriptor{descriptor}))...)
		return func() bool { return len(c.Candidates) == 0 }
	})
}

func TestDailyLimitOfASeatLastsItsEpochsAndItsTime(t *testing.T) {
	requireDuration(t, governance.EpochsPerDay, func(c *chain) func() bool {
		signMove := func() []byte { return c.signAs(1, governance.KindSetAddress, []byte("host:2")) }
		for range 3 {
			c.applyOperations(signMove())
			c.number-- // All three are in one checkpoint.
		}
		c.number++
		return func() bool {
			_, err := c.ApplyOperation(c.number+1, c.timeMillis, signMove())
			return err == nil
		}
	})
}

func TestUpgradeWaitLastsItsEpochsAndItsTime(t *testing.T) {
	requireDuration(t, governance.UpgradeWaitEpochs, func(c *chain) func() bool {
		minCount, _ := governance.GetUpgradeThresholds(c.Current)
		c.declareVersion(0, minCount, wire.Version10+1)
		return func() bool { return c.Pending != nil }
	})
}

func TestNoticeOfWireVersion9GetsItsTimeFromTheActivation(t *testing.T) {
	c := newCouncilChain(t)
	c.passExpulsion(9)
	c.activateTimedDurations().advanceBy(1, time.Second)
	c.advanceBy(noticeEpochs, noticeEpochs*governance.EpochDuration-time.Millisecond)
	require.Zero(t, c.Seats[9].LeavingSince)
	c.advanceBy(1, time.Millisecond)
	require.NotZero(t, c.Seats[9].LeavingSince)
}

func TestOperationIsValidUntilItsLastEpochAndItsTimeHavePassed(t *testing.T) {
	c := newChain(t, 10)
	operation := governance.Operation{Kind: governance.KindLeave, SeatID: 1, LastEpoch: 100, ExpiresAtMillis: 5000}
	encoded := operation.SignAndEncode(c.Current.NetworkID, governancetest.NewSigner(getSeed(1)))
	_, err := c.ApplyOperation(1, 0, encoded)
	require.ErrorContains(t, err, "needs wire version 10")
	c.activateTimedDurations()
	for position, isValid := range map[[2]uint64]bool{{100, 9000}: true, {900, 4999}: true, {101, 5000}: false} {
		_, err := c.ApplyOperation(position[0], position[1], encoded)
		require.Equal(t, isValid, err == nil, "checkpoint %d at %d ms: %v", position[0], position[1], err)
	}
}
