package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
)

// stallPayment gives a new payment an entry that stays undecided past the timeout, and then decides it: in a lane
// of the retry if retryWins and there is one, or else in its first lane. It returns the count of retries.
func (f *fixture) stallPayment(sequence uint64, retryWins bool) (retryCount int) {
	spend := f.CreatePayment(1, validatortest.SetSequence(sequence))
	f.submitPayment(spend)
	winner := f.TakeRecipients(wire.KindForward)[0]
	f.AddEntry(int(winner), spend, snow.Voted)
	f.runFor(f.router.getTimeout() + 2*validatortest.TickInterval)
	retries := f.TakeRecipients(wire.KindForward)
	if index := slices.IndexFunc(retries, func(other protocol.ValidatorIndex) bool { return other != winner }); retryWins && index >= 0 {
		winner = retries[index]
	}
	f.DecidePayment(int(winner), spend)
	f.runFor(validatortest.TickInterval)
	f.ApplyCheckpoint()
	f.ApplyCheckpoint(spend)
	return len(retries)
}

func TestOnlyUsefulRetriesContinue(t *testing.T) {
	const paymentCount = 100
	for retryWins, expected := range map[bool]int{true: paymentCount * retryLaneCount, false: baseDuplicateBalance + paymentCount/10} {
		f, retryCount := newFixture(t), 0
		for sequence := range uint64(paymentCount) {
			retryCount += f.stallPayment(sequence, retryWins)
		}
		if retryCount > expected || retryCount < expected-retryLaneCount {
			t.Errorf("retryWins is %t: %d retries for %d payments, expected %d", retryWins, retryCount, paymentCount, expected)
		}
	}
}

func TestMissingEntryIsRetriedInOneLaneWithoutADuplicateBudget(t *testing.T) {
	f := newFixture(t)
	f.router.duplicateBudget.TakeRequests(baseDuplicateBalance)
	spend := f.CreatePayment(1)
	f.submitPayment(spend)
	f.runFor(validatortest.TickInterval)
	f.countForwards(spend)
	f.runFor(congestedRetryInterval - validatortest.TickInterval)
	earlyCount := f.countForwards(spend)
	f.runFor(validatortest.TickInterval)
	if count := f.countForwards(spend); earlyCount != 0 || count != 1 {
		t.Fatalf("%d retries within congestedRetryInterval and %d after it, expected 0 and 1", earlyCount, count)
	}
}

func TestEntryIsNotRetriedWhileAllLanesAreSlow(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend)
	f.AddEntry(int(f.TakeRecipients(wire.KindForward)[0]), spend, snow.Voted)
	f.DelayAllLanes()
	f.runFor(2 * maxTimeout)
	require.Zero(t, f.countForwards(spend))
	require.Len(t, f.listUsedLanes(), validatortest.LaneCount)
}

func TestVerificationDelayExtendsTheTimeoutOfAMissingEntry(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1)
	f.submitPayment(spend)
	f.SetVerificationDelay(time.Second)
	f.runFor(validatortest.TickInterval)
	f.countForwards(spend)
	f.runFor(time.Second)
	require.Zero(t, f.countForwards(spend))
	f.runFor(initialTimeout)
	require.Equal(t, retryLaneCount, f.countForwards(spend))
}

func TestEntryOfALaterEpochGetsItsOwnTimeout(t *testing.T) {
	f := newFixture(t)
	spend := f.CreatePayment(1, validatortest.SetSequence(1))
	f.submitPayment(spend)
	f.DecidePayment(0, spend)
	f.runFor(2 * time.Second)
	f.ApplyCheckpoint()
	f.ApplyCheckpoint()
	f.AddEntry(1, spend, snow.Voted) // Another gateway has submitted it again.
	f.countForwards(spend)
	if f.runFor(2 * validatortest.TickInterval); f.countForwards(spend) > 0 {
		t.Fatal("an entry of two ticks' age is retried")
	}
}

func TestRetryTimeoutCoversEightRoundsOfALargeNetwork(t *testing.T) {
	g := &Gateway{router: newRouter(8, 1)}
	for interval, expected := range map[time.Duration]time.Duration{0: initialTimeout, 100 * time.Millisecond: 800 * time.Millisecond, time.Second: maxTimeout} {
		g.SetRoundInterval(interval)
		require.Equal(t, expected, g.router.getTimeout())
	}
}
