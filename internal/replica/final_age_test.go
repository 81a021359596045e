package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// recordFinalTimes returns the time that each validator gives spend, once it is final there by rounds.
func (n *testNetwork) recordFinalTimes(spend *lane.Payment) map[int]time.Time {
	times := map[int]time.Time{}
	n.onFinalized = func(index int, final finality.Finalized) {
		if final.Payment.ID == spend.ID {
			times[index] = n.now.Add(-final.Age)
		}
	}
	return times
}

// runWithEachPhase starts at different times after a refresh, with payers of different lanes.
func runWithEachPhase(t *testing.T, run func(n *testNetwork, spend *lane.Payment, times map[int]time.Time)) {
	for index := range uint64(12) {
		n := startTestNetwork(t, 5, 3)
		n.runFor(time.Duration(index%4) * 100 * time.Millisecond)
		spend := n.createPayment(1+index%(testWalletCount-1), 350)
		run(n, spend, n.recordFinalTimes(spend))
	}
}

// KB1506. One validator receives nothing for 0.7 s. As a batcher, it can give the payment a second entry, for which the others vote afterwards.
func TestPaymentThatBecameFinalDuringACutIsDatedBeforeALaterSubmission(t *testing.T) {
	for cut := 1; cut < 5; cut++ {
		runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
			cutTime := n.now
			n.isLost = func(next delivery) bool { return int(next.to) == cut && next.from != next.to }
			n.submitPayment(0, spend)
			n.waitUntil("a final payment", func() bool { return len(times) == 4 })
			n.runFor(300 * time.Millisecond)
			n.submitPayment(cut, spend)
			n.runFor(400 * time.Millisecond)
			n.isLost = nil
			n.runFor(3 * time.Second)
			if finalTime, isFinal := times[cut]; isFinal || cut == 4 { // Another can learn of it from the checkpoint.
				require.WithinRange(t, finalTime, cutTime.Add(-maxRefreshAge), times[0], "validator %d", cut)
			}
		})
	}
}

// KB1980. After a cut, the statuses arrive at once, and the missed batch only after batchDelay. The validator gives the payment a second entry meanwhile.
func TestSecondEntryAfterACutDatesNoPaymentLater(t *testing.T) {
	for _, batchDelay := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		for cut := 1; cut < 5; cut++ {
			runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
				n.isLost = func(next delivery) bool { return int(next.to) == cut && next.from != next.to }
				n.submitPayment(0, spend)
				n.runFor(700 * time.Millisecond)
				n.isLost = func(next delivery) bool {
					return int(next.to) == cut && next.from != next.to && wire.Kind(next.payload[0]) != wire.KindStatus
				}
				n.submitPayment(cut, spend)
				n.runFor(batchDelay)
				n.isLost = nil
				n.runFor(time.Second)
				require.False(t, times[cut].After(times[0]), "validator %d: %v after validator 0", cut, times[cut].Sub(times[0]))
			})
		}
	}
}

const maxRefreshAge = 450 * time.Millisecond

// KB1506.
func TestPaymentThatWasFinalBeforeARestartKeepsAnEarlierTime(t *testing.T) {
	runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
		n.submitPayment(0, spend)
		n.waitUntil("a final payment", func() bool { return len(times) == 5 })
		finalTime := times[4]
		n.runFor(100 * time.Millisecond)
		clear(n.replicas)
		clear(times)
		n.now = n.now.Add(7 * time.Second)
		n.startValidator(4)
		n.waitUntil("the outcome at validator 4", func() bool { return len(times) == 1 })
		require.WithinRange(t, times[4], finalTime.Add(-5*time.Second), finalTime)
	})
}

// Validator 4 forwards a payment, and then gets all messages 0.7 s late.
func TestPauseDatesNoPaymentBeforeItsSubmission(t *testing.T) {
	runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
		submissionTime, paused := n.now, n.replicas[4]
		n.submitPayment(4, spend)
		var queued []delivery
		n.replicas[4], n.isLost = nil, func(next delivery) bool {
			if next.to == 4 {
				queued = append(queued, next)
			}
			return false
		}
		n.runFor(700 * time.Millisecond)
		n.replicas[4], n.isLost, n.queue = paused, nil, queued
		n.deliverMessages()
		n.runFor(time.Second)
		require.False(t, times[4].Before(submissionTime) && !times[4].IsZero(), "%v before the submission", submissionTime.Sub(times[4]))
		require.GreaterOrEqual(t, len(times), 4)
	})
}

func TestNewPaymentIsNotDatedBeforeItsSubmission(t *testing.T) {
	for _, outage := range []time.Duration{0, 700 * time.Millisecond, 1500 * time.Millisecond} {
		runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
			n.isLost = func(next delivery) bool { return next.to != next.from }
			n.runFor(outage)
			submissionTime := n.now
			n.isLost = nil
			n.waitUntil("validator 4 admits the payment", func() bool {
				n.replies = nil
				n.submitPayment(4, spend)
				return len(n.replies) == 0
			})
			n.runFor(5 * time.Second)
			require.GreaterOrEqual(t, len(times), 4) // A validator can learn of it from the checkpoint.
			for index, finalTime := range times {
				require.False(t, finalTime.Before(submissionTime), "validator %d after an outage of %v", index, outage)
			}
		})
	}
}

// KB1821. A restarted validator receives statuses and batches for a checkpoint or two before it runs rounds.
func TestPaymentThatBecameFinalBeforeVotingResumedIsNotDatedLater(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 1200 * time.Millisecond} {
		runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
			restarted := n.startValidator(4)
			n.runFor(delay)
			n.submitPayment(0, spend)
			n.waitUntil("validator 4 votes", func() bool {
				require.True(t, restarted.isVoting() || restarted.reads.MeasureSilenceAge() > 0, "a checkpoint would date its payments by its arrival")
				return restarted.isVoting()
			})
			n.runFor(3 * time.Second)
			require.Contains(t, times, 0)
			require.False(t, times[4].After(times[0].Add(maxRefreshAge)), "%v after validator 0", times[4].Sub(times[0]))
		})
	}
}

// KB1826. Validator 4 receives only statuses for 1 s, so it detects no silence, and gets the batch afterwards.
func TestPaymentOfALateBatchIsNotDatedByItsArrival(t *testing.T) {
	runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
		n.isLost = func(next delivery) bool {
			return next.to == 4 && next.from != next.to && wire.Kind(next.payload[0]) != wire.KindStatus
		}
		n.submitPayment(0, spend)
		n.waitUntil("a final payment", func() bool { return !times[0].IsZero() })
		n.runFor(time.Second)
		n.isLost = nil
		n.runFor(3 * time.Second)
		require.False(t, times[4].After(times[0].Add(600*time.Millisecond)), "%v after validator 0", times[4].Sub(times[0]))
	})
}

// KB1826. During a stream of payments, validator 4 receives statuses every 400 ms, which prevent a silence, and no refresh.
func TestCheckpointUnderHeavyLossCountsAsMissed(t *testing.T) {
	n, step := startTestNetwork(t, 5, 3), uint64(0)
	n.runFor(2 * time.Second)
	require.Zero(t, n.replicas[4].reads.MeasureSilenceAge())
	n.isLost = func(next delivery) bool {
		status, err := snow.DecodeStatus(next.payload)
		return next.to == 4 && next.from != next.to && (step%8 != 7 || err != nil || status.IsRefresh)
	}
	for key := payment.NewKey(genesis.DeriveTestWalletSeed(1)); step < 30; step++ {
		signed, _ := key.Sign(n.genesis.NetworkID, payment.Payment{Sequence: step, Payee: getTestAccounts().GetKey(0), Amount: 1, ExpiresAt: uint64(n.now.Add(time.Minute).Unix())})
		n.submitPayment(0, new(lane.NewPayment(n.genesis.NetworkID, &signed)))
		n.runFor(50 * time.Millisecond)
	}
	require.Greater(t, n.replicas[4].reads.MeasureSilenceAge(), time.Second, "age of the payments of the next checkpoint")
}

// KB1826. A validator lacks the batch of a final payment. As a batcher, it gives the payment a second entry, for which the others vote.
func TestSecondEntryDatesNoPaymentLater(t *testing.T) {
	for lagging := 1; lagging < 5; lagging++ {
		runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
			n.isLost = func(next delivery) bool {
				return int(next.to) == lagging && next.from != next.to && wire.Kind(next.payload[0]) != wire.KindStatus
			}
			n.submitPayment(0, spend)
			n.waitUntil("a final payment", func() bool { return !times[0].IsZero() })
			n.runFor(700 * time.Millisecond)
			n.submitPayment(lagging, spend)
			n.runFor(time.Second)
			require.False(t, times[lagging].After(times[0].Add(600*time.Millisecond)), "%v after validator 0", times[lagging].Sub(times[0]))
		})
	}
}

// Validator 4 still sends its forward during the cut, and cannot tell the payment from an earlier one.
func TestNewPaymentDuringACutIsNotDatedBeforeItsSubmission(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1506", "before the submission") {
		return
	}
	runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
		n.isLost = func(next delivery) bool { return next.to == 4 && next.from != next.to }
		n.runFor(300 * time.Millisecond)
		submissionTime := n.now
		n.submitPayment(4, spend)
		n.runFor(600 * time.Millisecond)
		n.isLost = nil
		n.runFor(time.Second)
		require.False(t, times[4].Before(submissionTime) && !times[4].IsZero(), "%v before the submission", submissionTime.Sub(times[4]))
	})
}

func TestPaymentThatBecameFinalDuringAShortCutIsDatedBeforeALaterSubmission(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1506", "after the second submission") {
		return
	}
	runWithEachPhase(t, func(n *testNetwork, spend *lane.Payment, times map[int]time.Time) {
		n.isLost = func(next delivery) bool { return next.to == 4 && next.from != next.to }
		n.submitPayment(0, spend)
		n.waitUntil("a final payment", func() bool { return !times[0].IsZero() })
		n.runFor(25 * time.Millisecond)
		submissionTime := n.now
		n.submitPayment(4, spend)
		n.isLost = nil
		n.runFor(time.Second)
		require.False(t, times[4].After(submissionTime), "%v after the second submission", times[4].Sub(submissionTime))
	})
}
