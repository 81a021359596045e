package replica

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// The statuses of the last round arrive in the tick that sends them, and the terminal gets its reply then (R4).
func TestDecisionPrecedesTheNextTickAndIsLogged(t *testing.T) {
	n := startTestNetwork(t, 5, 1)
	n.runFor(300 * time.Millisecond)
	spend, beta := n.createPayment(1, 1), snow.Confidence(n.genesis.Parameters.Beta)
	n.submitPayment(0, spend)
	n.waitUntil("an entry", func() bool { return len(listConfidences(n.replicas[0], spend)) > 0 })
	n.waitUntil("the last round", func() bool { return listConfidences(n.replicas[0], spend)[0] >= beta-1 })
	require.Len(t, n.replies, 1)
	require.Equal(t, payment.StatusFinal, n.replies[0].Outcome.Status)
	require.NotEmpty(t, n.replies[0].Attestations)
	require.Equal(t, []snow.Confidence{beta}, listConfidences(n.restoreReplica(0, n.disks[0].copyAfterPowerLoss()), spend))
}

// A restored batch can be one round short of beta, and a validator that only follows must not decide it (R13).
func TestFollowerDoesNotDecideBetweenTicks(t *testing.T) {
	n := startTestNetwork(t, 5, 1)
	n.runFor(300 * time.Millisecond)
	spend, beta := n.createPayment(1, 1), snow.Confidence(n.genesis.Parameters.Beta)
	var withheld []delivery
	n.isLost = func(sent delivery) bool {
		confidences := listConfidences(n.replicas[0], spend)
		if sent.to != 0 || len(confidences) == 0 || confidences[0] < beta-1 {
			return false
		}
		withheld = append(withheld, sent)
		return true
	}
	n.submitPayment(0, spend)
	n.runFor(900 * time.Millisecond)
	follower := n.restoreReplica(0, n.disks[0].copyAfterPowerLoss())
	follower.Tick(n.now)
	for _, sent := range withheld {
		if wire.Kind(sent.payload[0]) == wire.KindStatus {
			follower.HandleMessage(n.now, sent.from, sent.payload)
		}
	}
	require.True(t, follower.voter.IsDecisionReady())
	require.Equal(t, []snow.Confidence{beta - 1}, listConfidences(follower, spend))
}

func TestEveryStatusHasANewSalt(t *testing.T) {
	n, statusesBySalt := startTestNetwork(t, 5, 1), map[snow.Salt]string{}
	n.isLost = func(sent delivery) bool {
		if status, err := snow.DecodeStatus(sent.payload); err == nil {
			identity := fmt.Sprintf("%d %x", sent.from, sent.payload)
			require.Equal(t, cmp.Or(statusesBySalt[status.Salt], identity), identity, "two statuses have the salt %x", status.Salt)
			statusesBySalt[status.Salt] = identity
		}
		return false
	}
	n.runFor(2 * time.Second)
	require.Greater(t, len(statusesBySalt), 10)
}

func TestLateReportAfterARestartIsNoClockOffset(t *testing.T) {
	const delay = 20 * time.Second
	for _, hasRestarted := range []bool{false, true} {
		r := startTestNetwork(t, 5, 2).replicas[0]
		r.clockOffset, r.reportedAt = 0, time.UnixMilli(int64(r.header.TimeMillis)).Add(delay)
		r.lastReportOffset = delay
		if hasRestarted {
			r.votingSince = r.reportedAt
		}
		r.measureClockOffset()
		require.Equal(t, hasRestarted, r.GetStatus().ClockOffset != delay)
	}
}
