package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// KB1826. After a cut of 1.2 s across the end of an epoch, the statuses arrive 300 ms before the other messages.
func TestSecondEntryAfterACutAcrossAnEpochDatesNoPaymentLater(t *testing.T) {
	datedCount := 0
	for cut := 1; cut < 5; cut++ {
		for phase := range 5 {
			n := startTestNetwork(t, 5, 3)
			n.runFor(time.Second + time.Duration(phase)*200*time.Millisecond)
			spend := n.createPayment(uint64(1+phase), 350)
			times := n.recordFinalTimes(spend)
			n.isLost = func(next delivery) bool { return int(next.to) == cut && next.from != next.to }
			n.submitPayment(0, spend)
			n.runFor(1200 * time.Millisecond)
			n.isLost = func(next delivery) bool {
				return int(next.to) == cut && next.from != next.to && wire.Kind(next.payload[0]) != wire.KindStatus
			}
			submissionTime := n.now
			n.submitPayment(cut, spend)
			n.runFor(300 * time.Millisecond)
			n.isLost = nil
			n.runFor(3 * time.Second)
			if finalTime, isFinal := times[cut]; isFinal { // Otherwise a checkpoint has brought it.
				datedCount++
				require.True(t, finalTime.Before(submissionTime), "validator %d, phase %d: %v after the second submission", cut, phase, finalTime.Sub(submissionTime))
			}
		}
	}
	require.Positive(t, datedCount)
}

// requireEarlyTimesUnderLoss lets validator 4 lose lossRate of its messages, while each payer makes a series of payments.
func requireEarlyTimesUnderLoss(t *testing.T, lossRate float64) {
	for seed := range uint64(6) {
		n, random := startTestNetwork(t, 5, 3), rand.New(rand.NewPCG(seed, 1))
		times := map[payment.ID]map[int]time.Time{}
		n.onFinalized = func(index int, final finality.Finalized) { recordFinalTime(times, index, n.now, final) }
		n.isLost = func(next delivery) bool { return next.to == 4 && next.from != next.to && random.Float64() < lossRate }
		for step := range uint64(80) {
			key := payment.NewKey(genesis.DeriveTestWalletSeed(1 + step%(testWalletCount-1)))
			signed, _ := key.Sign(n.genesis.NetworkID, payment.Payment{
				Sequence: step / (testWalletCount - 1), Payee: getTestAccounts().GetKey(0), Amount: 1, ExpiresAt: uint64(n.now.Add(time.Minute).Unix()),
			})
			n.submitPayment(0, new(lane.NewPayment(n.genesis.NetworkID, &signed)))
			n.runFor(50 * time.Millisecond)
		}
		n.isLost = nil
		n.runFor(3 * time.Second)
		for _, finalTimes := range times {
			if delay := finalTimes[4].Sub(finalTimes[0]); !finalTimes[0].IsZero() {
				require.LessOrEqual(t, delay, 700*time.Millisecond, "seed %d: time after validator 0", seed)
			}
		}
	}
}

// KB1826. A checkpoint brings the earlier payments of a payer, for which a decided one has waited.
func TestPaymentThatWaitsForACheckpointIsNotDatedByIt(t *testing.T) {
	requireEarlyTimesUnderLoss(t, 0.9)
}

// So many refreshes arrive that validator 4 detects no loss.
func TestUndetectedLossDatesNoPaymentLater(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1826", "time after validator 0") {
		return
	}
	requireEarlyTimesUnderLoss(t, 0.7)
}

// KB2266. Validator 4 receives only statuses, as if it had missed a proposal and its requests were lost.
func TestCheckpointsThatAValidatorCannotFetchCountAsMissed(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	n.runFor(4 * time.Second)
	lagging := n.replicas[4]
	require.Zero(t, lagging.reads.MeasureSilenceAge())
	n.isLost = func(next delivery) bool {
		return next.to == 4 && next.from != next.to && wire.Kind(next.payload[0]) != wire.KindStatus
	}
	n.submitPayment(0, n.createPayment(1, 350))
	n.waitUntil("a lag of two checkpoints", func() bool { return n.replicas[0].header.Number >= lagging.header.Number+2 })
	n.runFor(maxRefreshAge)
	require.Greater(t, lagging.reads.MeasureSilenceAge(), time.Second, "age of the payments of the next checkpoint")

	n.isLost = nil
	n.waitUntil("the end of the lag", func() bool { return lagging.header.Number == n.replicas[0].header.Number })
	n.waitForCheckpoint(4, lagging.header.Number+1)
	require.Greater(t, lagging.reads.MeasureSilenceAge(), time.Second, "age of the payments of the epoch that was frozen")
	n.runFor(6 * time.Second)
	require.Zero(t, lagging.reads.MeasureSilenceAge())
}

// KB2405. Validator 1 has just fetched the checkpoints that it lagged behind, and lacks a batch of the closing epoch.
// As a batcher, it gives the payment a second entry, before a refresh shows the locks of the others.
func TestSecondEntryAfterALagDatesNoPaymentLater(t *testing.T) {
	const laggingIndex = 1
	for phase := range 6 {
		n := startTestNetwork(t, 5, 3)
		n.runFor(4 * time.Second)
		n.isLost = func(next delivery) bool {
			return next.to == laggingIndex && next.from != next.to && wire.Kind(next.payload[0]) != wire.KindStatus
		}
		n.submitPayment(0, n.createPayment(7, 350))
		n.waitForCheckpoint(0, n.replicas[laggingIndex].header.Number+2)
		spend := n.createPayment(uint64(1+phase), 350)
		times, batch := n.recordFinalTimes(spend), n.sealBatch(n.replicas[0], n.replicas[0].header.Number+1, phase%2, *spend)
		for _, index := range []int{0, 2, 3, 4} {
			n.deliverBatch(index, batch)
		}
		n.waitUntilFinal(0, spend)
		n.isLost = func(next delivery) bool {
			return next.from == laggingIndex && wire.Kind(next.payload[0]) == wire.KindBatchRequest
		}
		n.waitForCheckpoint(laggingIndex, n.replicas[0].header.Number)
		n.runFor(time.Duration(phase) * 50 * time.Millisecond)
		n.submitPayment(laggingIndex, spend)
		n.runFor(time.Second)
		require.Contains(t, times, laggingIndex, "phase %d", phase)
		require.LessOrEqual(t, times[laggingIndex].Sub(times[0]), 600*time.Millisecond, "phase %d: time after validator 0", phase)
	}
}
