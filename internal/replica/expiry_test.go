package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/networktime"
	"voltra.dev/voltra/payment"
)

// getFloorLead returns the time floor of validator 0's checkpoint less the real time.
func (n *testNetwork) getFloorLead() time.Duration {
	return time.UnixMilli(int64(n.replicas[0].header.GetTimeFloorMillis(1))).Sub(n.now)
}

// completeConfirmationPeriod also skips the time in which a steady clock closes a lag of an hour.
func (n *testNetwork) completeConfirmationPeriod() {
	n.skipObservedTime(networktime.ConfirmationPeriod + time.Hour + time.Minute)
}

// skipObservedTime gives each steady clock the observations of duration at its present network clock, and skips that time.
func (n *testNetwork) skipObservedTime(duration time.Duration) {
	n.waitUntil("the members' clocks at every validator", func() bool {
		return !slices.ContainsFunc(n.replicas, func(machine *Replica) bool {
			_, isKnown := machine.networkClock.ReadSupportedMillis(n.now)
			return !isKnown
		})
	})
	for end := n.now.Add(duration); n.now.Before(end); n.now = n.now.Add(maxMeasuredEpochDuration) {
		for index, machine := range n.replicas {
			machine.observeNetworkClock(n.getClock(index))
		}
	}
	n.runCheckpointCount(0, 3)
}

// packInLiveEpochs acts as a faulty batcher of lane 0 in each live epoch whose rules permit spend. It returns the number of those epochs.
func (n *testNetwork) packInLiveEpochs(spend *lane.Payment) (epochCount int) {
	header := n.replicas[0].header
	for offset, timeMillis := range []uint64{header.PreviousTimeMillis, header.TimeMillis} {
		if !lane.IsExpired(spend.ExpiresAt, timeMillis) {
			n.deliverToAll(header.Number+1+uint64(offset), 0, *spend)
			epochCount++
		}
	}
	return epochCount
}

// The first epochs after an outage have the checkpoint times from before it. behindCount clocks have missed the outage.
func TestFaultyBatcherChargesNoExpiredPaymentAfterAnOutage(t *testing.T) {
	for _, test := range []struct{ validatorCount, behindCount int }{{5, 0}, {10, 0}, {5, 2}, {10, 3}, {10, 4}, {sampledValidatorCount, sampledValidatorCount * 2 / 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			n := startSettledNetwork(t, test.validatorCount)
			expired := n.createPayment(1, 10)
			n.restartWithOffsets(time.Hour, test.validatorCount, test.behindCount, -time.Hour)
			for n.packInLiveEpochs(expired) > 0 {
				require.Less(t, n.replicas[0].header.Number, uint64(8), "checkpoint whose time lacks the outage")
				n.runCheckpointCount(0, 1)
				n.runFor(100 * time.Millisecond)
			}
			valid := n.createPayment(2, 10)
			n.submitPayment(test.validatorCount-1, valid)
			require.Equal(t, payment.StatusFinal, n.waitForReply(valid).Outcome.Status)
			for index, machine := range n.replicas {
				require.False(t, machine.tracker.IsSpent(expired), "validator %d", index)
			}
		})
	}
}

// isChargedByFalseLock lets liar report a lock on a payment that has expired during a restart of all validators.
func (n *testNetwork) isChargedByFalseLock(liar int) bool {
	expired := n.createPayment(1, 10)
	n.logConfidence([]int{liar}, n.sealBatch(n.replicas[0], 4, 0, *expired), n.genesis.Parameters.LockConfidence)
	n.stopValidators()
	n.restartWithOffsets(time.Hour, len(n.replicas), 0, 0)
	n.runCheckpointCount(0, 3)
	return n.replicas[0].tracker.IsSpent(expired)
}

func TestFalseLockChargesNoExpiredPaymentAfterAnOutage(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB330", "the expired payment is final") {
		return
	}
	for offset := 1; offset < 5; offset++ {
		n := startSettledNetwork(t, 5)
		liar := (int(n.replicas[0].header.Schedule.Leaders[0]) + offset) % 5
		require.False(t, n.isChargedByFalseLock(liar), "the expired payment is final by the lock of validator %d", liar)
	}
}

func TestFaultyLeaderChargesNoExpiredPaymentAfterAnOutage(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB330", "the expired payment is final") {
		return
	}
	n := startSettledNetwork(t, 5)
	require.False(t, n.isChargedByFalseLock(int(n.replicas[0].header.Schedule.Leaders[0])), "the expired payment is final")
}

// R15: with registers, neither a leader nor any other liar charges it, and the checkpoints go on.
func TestNoLiarChargesAnExpiredPaymentWithRegisters(t *testing.T) {
	for offset := range 5 {
		n := startSettledNetwork(t, 5)
		n.hasRegisters = true
		liar := (int(n.replicas[0].header.Schedule.Leaders[0]) + offset) % 5
		require.False(t, n.isChargedByFalseLock(liar), "the expired payment is final by the lock of validator %d", liar)
	}
}

// R15: f false locks leave the entry undetermined in a bare quorum, so the checkpoint waits for a further honest report.
func TestFalseLocksInABareQuorumChargeNoExpiredPaymentWithRegisters(t *testing.T) {
	n := startSettledNetwork(t, 20)
	n.hasRegisters = true
	p, expired := n.genesis.Parameters, n.createPayment(1, 10)
	n.logConfidence(listRange(1, 1+p.FaultyCount), n.sealBatch(n.replicas[0], 4, 0, *expired), p.LockConfidence)
	n.stopValidators()
	n.restartWithOffsets(time.Hour, p.Quorum, 0, 0)
	n.runFor(15 * time.Second)
	require.False(t, n.replicas[0].tracker.IsSpent(expired), "the expired payment is final in a bare quorum")
	for index := p.Quorum; index < p.Quorum+p.FaultyCount; index++ {
		n.startValidator(index)
	}
	n.runCheckpointCount(0, 3)
	require.False(t, n.replicas[0].tracker.IsSpent(expired), "the expired payment is final")
}

// R15: the least votes and locks that a decided entry has in a quorum confirm it.
func TestPaymentDecidedBeforeAnOutageIsKeptWithRegisters(t *testing.T) {
	n := startSettledNetwork(t, 10)
	n.hasRegisters = true
	p, spend := n.genesis.Parameters, n.createPayment(1, 10)
	batch := n.sealBatch(n.replicas[0], 4, 0, *spend)
	n.logConfidence(listRange(0, p.EligibleLocks-1), batch, p.LockConfidence)
	n.logConfidence(listRange(p.EligibleLocks-1, p.FaultyCount+1), batch, 1)
	n.stopValidators()
	n.restartWithOffsets(time.Hour, p.Quorum, 0, 0)
	n.requireSpender(listRange(0, p.Quorum), 5, spend)
}

// Only one validator keeps its disk, with a lock on a payment that can have been final on the lost ones.
func TestRecoveryWithLostVotesKeepsAnExpiredLock(t *testing.T) {
	for _, hasRegisters := range []bool{false, true} {
		n := startSettledNetwork(t, 5)
		n.hasRegisters = hasRegisters
		spend, survivor := n.createPayment(1, 10), (int(n.replicas[0].header.Schedule.Leaders[0])+1)%5
		n.logConfidence([]int{survivor}, n.sealBatch(n.replicas[0], 4, 0, *spend), n.genesis.Parameters.LockConfidence)
		n.stopValidators()
		n.restartWithOffsets(time.Hour, 5, 0, 0)
		n.vouchWithLostVotes(slices.Delete(listRange(0, 5), survivor, survivor+1))
		n.requireSpender(listRange(0, 5), 5, spend)
	}
}

// Only the validators that stay down have decided the payment, and too few of the others have locked it to make it eligible.
func TestPaymentDecidedBeforeAnOutageIsKeptAfterItsExpiry(t *testing.T) {
	n := startSettledNetwork(t, 10)
	p, spend := n.genesis.Parameters, n.createPayment(1, 10)
	n.logConfidence(listRange(0, p.EligibleLocks-1), n.sealBatch(n.replicas[0], 4, 0, *spend), p.LockConfidence)
	n.stopValidators()
	n.restartWithOffsets(time.Hour, p.Quorum, 0, 0)
	n.requireSpender(listRange(0, p.Quorum), 5, spend)
}

func TestClocksAheadRefuseNoPayment(t *testing.T) {
	for _, test := range []struct {
		validatorCount, aheadCount int
		duration                   time.Duration
	}{{5, 3, time.Minute}, {5, 5, longClockFault + time.Minute}, {sampledValidatorCount, sampledValidatorCount * 3 / 5, 10 * time.Second}} {
		t.Run(fmt.Sprintf("%d of %d", test.aheadCount, test.validatorCount), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, test.validatorCount)
			n.now = n.now.Add(test.duration)
			spend := n.createPayment(1, 10)
			n.now = n.now.Add(-test.duration)
			n.restartWithOffsets(0, test.validatorCount, test.aheadCount, 24*time.Hour)
			n.runFor(test.duration)
			require.Greater(t, n.getCheckpointLead(n.now), 23*time.Hour)
			require.LessOrEqual(t, n.getFloorLead(), time.Duration(0))
			require.False(t, n.replicas[0].header.HasExpired(spend))

			n.restartWithOffsets(0, test.validatorCount, 0, 0)
			n.requireCheckpointLead(0)
			n.submitPayment(4, spend)
			require.Equal(t, payment.StatusFinal, n.waitForReply(spend).Outcome.Status)
		})
	}
}

func TestPaymentIsDeclinedDuringAStepOfAllClocksAndFinalAfterIt(t *testing.T) {
	n := startNetworkWithMonotonicClock(t, 5)
	spend := n.createPayment(1, 10)
	n.now = stepWallClock(t, n.now, 24*time.Hour)
	n.requireCheckpointLead(0)
	n.runCheckpointCount(0, 2)
	n.submitPayment(4, spend)
	require.Equal(t, payment.StatusPending, n.waitForReply(spend).Outcome.Status)

	n.now = stepWallClock(t, n.now, -24*time.Hour)
	n.requireCheckpointLead(0)
	n.submitPayment(4, spend)
	require.Equal(t, payment.StatusFinal, n.waitForReply(spend).Outcome.Status)
}

func TestClocksAheadForTheConfirmationPeriodRefuseNoPayment(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB34", "a new payment is past its deadline") {
		return
	}
	n := startSettledNetwork(t, 5)
	n.restartWithOffsets(0, 5, 5, time.Hour)
	n.completeConfirmationPeriod()
	n.restartWithOffsets(0, 5, 0, 0)
	n.requireCheckpointLead(0)
	require.False(t, n.replicas[0].header.HasExpired(n.createPayment(1, 10)), "a new payment is past its deadline")
}

func TestNetworkRecoversAnHourAfterClocksWereAYearAheadFor25Hours(t *testing.T) {
	n := startSettledNetwork(t, 5)
	n.restartWithOffsets(0, 5, 5, 365*24*time.Hour)
	n.completeConfirmationPeriod()
	n.restartWithOffsets(0, 5, 0, 0)
	n.requireCheckpointLead(0)
	require.Less(t, n.getFloorLead(), 62*time.Minute)
	n.skipObservedTime(62 * time.Minute)
	spend := n.createPayment(1, 10)
	n.submitPayment(4, spend)
	require.Equal(t, payment.StatusFinal, n.waitForReply(spend).Outcome.Status)
}

func TestMinorityOfClocksNeverMovesTheTimeFloor(t *testing.T) {
	n := startNetworkWithMinorityOfReports(t)
	n.restartWithOffsets(0, 10, 4, time.Hour)
	n.requireCheckpointLead(0)
	for range 2 {
		n.completeConfirmationPeriod()
		require.InDelta(t, -2.5, n.getFloorLead().Seconds(), 2.5)
	}
}

func TestExpiredPaymentIsRefusedWithoutAnOutage(t *testing.T) {
	n := startSettledNetwork(t, 5)
	behindGap := n.signTransfer(1, 5, 0, 10)
	for index := range n.replicas {
		n.startValidator(index)
		n.runFor(10 * time.Second)
	}
	n.runFor(time.Unix(int64(behindGap.ExpiresAt), 0).Sub(n.now) + 6*time.Second)
	n.submitPayment(4, behindGap)
	require.Equal(t, payment.ReasonExpired, n.waitForReply(behindGap).Outcome.Reason)
}

func TestOutageDelaysARefusalAsExpiredButNoCancellation(t *testing.T) {
	n := startSettledNetwork(t, 5)
	cancelled := n.signTransfer(1, 0, 0, 10)
	n.restartWithOffsets(time.Hour, 5, 0, 0)
	n.requireCheckpointLead(0)
	require.InDelta(t, -time.Hour.Seconds(), n.getFloorLead().Seconds(), 5)
	void, err := testSecret.SignVoid(n.genesis.NetworkID, &cancelled.Signed)
	require.NoError(t, err)
	n.submitVoid(3, void)
	n.expectOutcome(cancelled, payment.StatusRefused, time.Second)

	n.completeConfirmationPeriod()
	require.InDelta(t, -2.5, n.getFloorLead().Seconds(), 2.5)
}

func TestPauseOfAllValidatorsDelaysNoRefusal(t *testing.T) {
	n := startSettledNetwork(t, 5)
	expired := n.createPayment(1, 10)
	n.now = n.now.Add(time.Hour)
	n.runTick()
	require.Positive(t, n.packInLiveEpochs(expired))
	n.runCheckpointCount(0, 4)
	n.submitPayment(4, expired)
	require.Equal(t, payment.ReasonExpired, n.waitForReply(expired).Outcome.Reason)
}
