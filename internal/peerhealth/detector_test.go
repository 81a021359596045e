package peerhealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

const sampleSize = 100

var testTiming = Timing{RefreshInterval: 400 * time.Millisecond, Margin: 150 * time.Millisecond}

// fixture has the members 0 to sampleSize-1, which have all just sent a status. The last one is the validator itself.
type fixture struct {
	*Detector
	now time.Time
}

func newFixture(validatorCount int) *fixture {
	f := &fixture{now: time.Unix(100, 0)}
	f.Detector = NewDetector(f.now, &params.Parameters{ValidatorCount: validatorCount, SampleSize: sampleSize, Alpha: 70}, sampleSize-1)
	members := make([]protocol.ValidatorIndex, sampleSize)
	for index := range members {
		members[index] = protocol.ValidatorIndex(index)
	}
	f.SetMembers(members, members)
	f.runRounds(2, testTiming.RefreshInterval, 0, 0)
	return f
}

// runRounds delivers the statuses of all but the first silentCount members. The next reportCount observe an outage.
func (f *fixture) runRounds(roundCount int, interval time.Duration, silentCount, reportCount int) {
	for range roundCount {
		f.now = f.now.Add(interval)
		for member := silentCount; member < sampleSize; member++ {
			f.RecordStatus(f.now, protocol.ValidatorIndex(member), member < silentCount+reportCount)
		}
		f.UpdateCondition(f.now, testTiming)
	}
}

func TestConditionFollowsTheSuspectedMembersAndTheReportsOfTheOthers(t *testing.T) {
	for name, test := range map[string]struct {
		validatorCount, silentCount, reportCount int
		expected                                 Condition
		observesOutage, isSuspected              bool
	}{
		"a tenth":                      {1000, 10, 0, Healthy, false, true},
		"a tenth, false reports":       {1000, 10, 90, Healthy, false, true},
		"a fifth":                      {1000, 20, 31, Degraded, false, true},
		"a fifth here, more elsewhere": {1000, 20, 32, RoundsFailing, false, true},
		"a quarter":                    {1000, 24, 0, Outage, true, true},
		"fewer than alpha remain":      {1000, 31, 0, RoundsFailing, true, true},
		"most":                         {1000, 70, 0, Minority, false, false},
		"all, as after a local pause":  {1000, 100, 0, Healthy, false, false},
		"complete sample, a fifth":     {sampleSize, 20, 0, Healthy, false, true},
		"complete sample, a quarter":   {sampleSize, 25, 75, Outage, true, true},
	} {
		f := newFixture(test.validatorCount)
		f.runRounds(2, testTiming.RefreshInterval, test.silentCount, test.reportCount)
		require.Equal(t, test.expected, f.GetCondition(), name)
		require.Equal(t, test.observesOutage, f.ObservesOutage(), name)
		require.Equal(t, test.isSuspected, f.IsSuspected(0), name)
		require.False(t, f.IsSuspected(sampleSize-1), name)
		require.Equal(t, sampleSize, f.CountResponsive(f.now), name)

		f.runRounds(1, testTiming.RefreshInterval, test.silentCount, 0)
		require.Equal(t, sampleSize-test.silentCount, f.CountResponsive(f.now), name)
		f.runRounds(1, testTiming.RefreshInterval, 0, sampleSize)
		require.Equal(t, Healthy, f.GetCondition(), "%s: after the return", name)
	}
}

func TestOnlyMembersThatStopTogetherAreSuspectedBeforeARefreshIsMissing(t *testing.T) {
	const roundInterval = 100 * time.Millisecond
	for name, test := range map[string]struct {
		earlierCount, silentCount int
		isSuspected               bool
	}{
		"a quarter":           {0, 25, true},
		"a tenth":             {0, 10, false},
		"a few after a fifth": {20, 25, false},
	} {
		f := newFixture(1000)
		f.runRounds(20, roundInterval, test.earlierCount, 0)
		f.runRounds(3, roundInterval, test.silentCount, 0)
		require.Equal(t, test.isSuspected, f.IsSuspected(protocol.ValidatorIndex(test.silentCount-1)), name)
	}
}

// A member of only the closing epoch's sample has no reason to send more than refreshes.
func TestInactiveMembersAreNotSuspectedBetweenRefreshes(t *testing.T) {
	f := newFixture(1000)
	f.SetMembers(f.members, f.members[30:])
	f.runRounds(4, 100*time.Millisecond, 30, 0)
	require.Equal(t, Healthy, f.GetCondition())
}

func TestRefreshThatHasPartlyArrivedIsNoOutage(t *testing.T) {
	f := newFixture(1000)
	f.runRounds(1, testTiming.RefreshInterval, 40, 0)
	require.Equal(t, Healthy, f.GetCondition())
}

func TestStatusesBeforeTheStartAreNotMissing(t *testing.T) {
	f, timing := newFixture(1000), testTiming
	f.runRounds(5, timing.RefreshInterval, 40, 0)
	timing.ExpectedSince = f.now.Add(-timing.RefreshInterval)
	f.UpdateCondition(f.now, timing)
	require.Equal(t, Healthy, f.GetCondition())
	require.False(t, f.IsSuspected(0))
}

func TestOutageStartsBeforeItsMembersAreSuspected(t *testing.T) {
	const interval = 160 * time.Millisecond
	for silentCount, expected := range map[int]bool{23: false, 24: true, 49: true, 50: false} {
		f := newFixture(1000)
		f.runRounds(1, interval, silentCount, 0)
		require.Equal(t, expected, f.IsOutageStarting(), silentCount)
		require.False(t, f.IsOutage(), silentCount)
		require.Zero(t, f.GetOutageShare(), silentCount)
		f.runRounds(3, interval, 0, 0)
		require.False(t, f.IsOutageStarting(), "after a false alarm")
	}
	f := newFixture(1000)
	f.runRounds(2*int(ResponseTimeout/interval), interval, 30, 0)
	require.False(t, f.IsOutageStarting(), "members that are unresponsive")
	require.Equal(t, 0.3, f.GetOutageShare())
}

func TestQuorumAgeGrowsOnlyIfTooFewMembersRemain(t *testing.T) {
	const quorumPercent, interval = 61, 50 * time.Millisecond
	for _, validatorCount := range []int{sampleSize, 1000} {
		for silentCount, expectedAge := range map[int]time.Duration{sampleSize - quorumPercent: 0, sampleSize - quorumPercent + 1: 2 * interval} {
			f := newFixture(validatorCount)
			f.parameters.Quorum = quorumPercent * validatorCount / 100
			f.runRounds(2, interval, silentCount, 0)
			f.RecordStatus(f.now.Add(-time.Hour), f.self, false)
			require.Equal(t, expectedAge, f.MeasureQuorumAge(f.now), "validatorCount %d, silentCount %d", validatorCount, silentCount)
		}
	}
}
