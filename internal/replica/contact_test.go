package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// The tests of whole networks expect these intervals of package reads.
const pollInterval, readPollInterval = 1500 * time.Millisecond, 700 * time.Millisecond

// freshnessTimeout is the time that docs/safety.md gives a validator to notice that it is behind.
const freshnessTimeout = 5 * time.Second

// runAndCheckFreshness requires that validator index falls behind validator 0, and is never ready
// while it is more than reads.MaxCertificateLag behind what validator 0 had freshnessTimeout earlier.
func (n *testNetwork) runAndCheckFreshness(index int, duration time.Duration, beforeTick func()) {
	n.t.Helper()
	var numbers []uint64
	lagging, delayTicks := n.replicas[index], int(freshnessTimeout/testTiming.Tick)
	for end := n.now.Add(duration); n.now.Before(end); {
		beforeTick()
		n.runTick()
		numbers = append(numbers, n.replicas[0].header.Number)
		if earlier := numbers[max(0, len(numbers)-1-delayTicks)]; lagging.isReady() && earlier > lagging.header.Number+reads.MaxCertificateLag {
			n.t.Fatalf("ready at checkpoint %d, while validator 0 had %d at least %v earlier", lagging.header.Number, earlier, freshnessTimeout)
		}
	}
	require.Greater(n.t, numbers[len(numbers)-1-delayTicks], lagging.header.Number+reads.MaxCertificateLag, "validator %d did not fall behind", index)
}

func TestValidatorThatHearsStatusesButCannotPullStopsAnswering(t *testing.T) {
	// The leases last for a different number of epochs in each case.
	for start := uint64(2); start < 2+snow.PeriodEpochs; start++ {
		n := startTestNetwork(t, 5, start)
		n.isLost = func(next delivery) bool {
			return (next.from == 4 && next.to != 4) || (next.to == 4 && wire.Kind(next.payload[0]) == wire.KindShard)
		}
		n.runAndCheckFreshness(4, 20*time.Second, func() {})
	}
}

func TestOldCertificatesFromOnePeerAreNotContact(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	cutOff, deliveredAt := n.replicas[4], n.now
	n.isLost = func(next delivery) bool { return (next.from == 4) != (next.to == 4) }
	n.runAndCheckFreshness(4, 40*time.Second, func() {
		if encoded, isStored := n.disks[0].ReadCheckpoint(cutOff.header.Number + 1); isStored && n.now.Sub(deliveredAt) > 3*time.Second {
			bundle, err := checkpoint.DecodeBundle(n.getMembers(), nil, encoded)
			require.NoError(t, err)
			cutOff.downloader.AddBundle(n.now, bundle)
			deliveredAt = n.now
		}
	})
}

func TestFalseStatusesOfAFifthDoNotStopAnswers(t *testing.T) {
	n := startTestNetwork(t, 10, 3)
	forged := (&snow.Status{StatusHeader: snow.StatusHeader{Applied: 1000, HighestCertificate: 1000}}).Encode()
	n.isLost = func(next delivery) bool { return next.from >= 8 }
	for range 400 {
		for liar := protocol.ValidatorIndex(8); liar < 10; liar++ {
			n.replicas[0].HandleMessage(n.now, liar, forged)
		}
		n.runTick()
		require.True(t, n.replicas[0].isReady())
	}
	require.EqualValues(t, 1000, n.replicas[0].downloader.GetPeerApplied(9), "the false statuses were not accepted")
}

func TestCutOffValidatorStopsAnsweringUntilItIsCurrent(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	cutOff, majority := n.replicas[4], n.replicas[0]
	n.isLost = func(next delivery) bool { return (next.from == 4) != (next.to == 4) }
	n.runFor(freshnessTimeout)
	if cutOff.isReady() || !majority.isReady() {
		t.Fatalf("isReady is %t in the minority and %t in the majority", cutOff.isReady(), majority.isReady())
	}
	n.waitForCheckpoint(0, cutOff.header.Number+2*reads.MaxCertificateLag)
	n.isLost = nil
	n.waitUntil("the validator to be ready", cutOff.isReady)
	if cutOff.header.Number+reads.MaxCertificateLag < majority.header.Number {
		t.Errorf("ready at checkpoint %d, while the majority is at %d", cutOff.header.Number, majority.header.Number)
	}
}

func TestPausedValidatorAnswersOnlyOnceItIsCurrent(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	paused := n.replicas[4]
	n.replicas[4] = nil
	n.waitForCheckpoint(0, paused.header.Number+3*reads.MaxCertificateLag)
	n.replicas[4] = paused
	n.runTick()
	n.waitUntil("the validator to be ready", paused.isReady)
	if paused.header.Number+reads.MaxCertificateLag < n.replicas[0].header.Number {
		t.Errorf("ready at checkpoint %d, while the others are at %d", paused.header.Number, n.replicas[0].header.Number)
	}
}

func TestBufferedMessagesAreNotContact(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	paused := n.replicas[4]
	var buffered []delivery
	n.replicas[4], n.isLost = nil, func(next delivery) bool {
		if next.to == 4 && n.replicas[0].header.Number <= paused.header.Number+1 {
			buffered = append(buffered, next)
		}
		return false
	}
	n.waitForCheckpoint(0, paused.header.Number+4*reads.MaxCertificateLag)
	pausedNumber := paused.header.Number
	n.replicas[4], n.isLost, n.queue = paused, nil, buffered
	n.deliverMessages()
	n.isLost = func(next delivery) bool { return (next.from == 4) != (next.to == 4) }
	for range 100 {
		if n.runTick(); paused.isReady() {
			t.Fatalf("ready at checkpoint %d, while the others are at %d", paused.header.Number, n.replicas[0].header.Number)
		}
	}
	if paused.downloader.GetHighestNumber() == pausedNumber {
		t.Error("the buffered messages hold no certificate")
	}
}

// sampledValidatorCount is a network whose samples are smaller than it.
const sampledValidatorCount = 150

// The liars vote with the majority, and confirm the old checkpoint to the largest minority that leaves a quorum.
func TestLiarsCannotKeepCutOffMinorityReadyInSampledNetwork(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, sampledValidatorCount, 2)
	parameters := n.genesis.Parameters
	require.Less(t, parameters.SampleSize, sampledValidatorCount)
	firstCutOff, observed := protocol.ValidatorIndex(parameters.Quorum), n.replicas[sampledValidatorCount-1]
	require.True(t, observed.isReady())
	n.isLost = func(next delivery) bool { return (next.from >= firstCutOff) != (next.to >= firstCutOff) }
	n.runAndCheckFreshness(sampledValidatorCount-1, 20*time.Second, func() {
		number := observed.header.Number
		status := (&snow.Status{StatusHeader: snow.StatusHeader{Applied: number, HighestCertificate: number, IsConfirmed: true}}).Encode()
		for _, cutOff := range n.replicas[firstCutOff:] {
			progress := encodeProgress(cutOff, number, true)
			for liar := range protocol.ValidatorIndex(parameters.FaultyCount) {
				cutOff.HandleMessage(n.now, liar, status)
				cutOff.HandleMessage(n.now, liar, progress)
			}
		}
	})
	for index, machine := range n.replicas {
		require.Equal(t, index < int(firstCutOff), machine.isReady(), "validator %d", index)
	}
}

// The cases run in order on one validator, which hears nothing else. Each lasts until the previous confirmations have expired.
func TestOnlyAConfirmedSampleOrACoveringPollConfirms(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, sampledValidatorCount, 2)
	machine, parameters := n.replicas[0], &n.genesis.Parameters
	number, alpha, coveringCount := machine.header.Number, parameters.Alpha, parameters.CountCoveringReplies()
	require.Less(t, alpha, coveringCount)
	members := machine.leases.GetSample(machine.getOpenEpoch().GetNumber()).Members
	require.GreaterOrEqual(t, len(members), coveringCount)
	encodeStatus := func(isConfirmed bool) []byte {
		return (&snow.Status{StatusHeader: snow.StatusHeader{Applied: number, HighestCertificate: number, IsConfirmed: isConfirmed}}).Encode()
	}
	clear(n.replicas[1:])
	for _, test := range []struct {
		name          string
		senderCount   int
		message       []byte
		expectedReady bool
	}{
		{"an unconfirmed sample", alpha, encodeStatus(false), false},
		{"a confirmed sample", alpha, encodeStatus(true), true},
		{"one member too few", alpha - 1, encodeStatus(true), false},
		{"a covering poll", coveringCount, encodeProgress(machine, number, true), true},
		{"one reply too few", coveringCount - 1, encodeProgress(machine, number, true), false},
		{"replies of followers", coveringCount, encodeProgress(machine, number, false), false},
	} {
		var sentStatus []byte
		requestCounts := make([]int, sampledValidatorCount)
		n.isLost = func(next delivery) bool {
			switch wire.Kind(next.payload[0]) {
			case wire.KindStatus:
				sentStatus = next.payload
			case wire.KindProgressRequest:
				if !slices.Contains(machine.downloader.ListProviders(), next.to) { // The catch-up probes the providers too.
					requestCounts[next.to]++
				}
			default:
			}
			return true
		}
		for end := n.now.Add(freshnessTimeout); n.now.Before(end); n.runTick() {
			for _, member := range members[:test.senderCount] {
				machine.HandleMessage(n.now, member, test.message)
			}
		}
		require.Equal(t, test.expectedReady, machine.isReady(), test.name)
		status, err := snow.DecodeStatus(sentStatus)
		require.NoError(t, err)
		require.Equal(t, test.expectedReady, status.IsConfirmed, "IsConfirmed after %s", test.name)
		require.LessOrEqual(t, slices.Max(requestCounts), int(freshnessTimeout/pollInterval+1), "progress requests to one validator during %s", test.name)
	}
}

// encodeProgress returns a reply to machine's progress request from a validator at checkpoint number.
func encodeProgress(machine *Replica, number uint64, isVoting bool) []byte {
	message := wire.AppendBool(wire.NewMessage(wire.KindProgress, machine.recovery.GetNonce(), number, number), isVoting)
	return wire.AppendUvarint(wire.AppendUvarint(message, recovery.DiskNotStale), uint64(0))
}

func TestConfirmedSampleNeedsNoPoll(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, sampledValidatorCount, 3)
	clear(n.replicas[n.genesis.Parameters.CountHonest():])
	n.isLost = func(next delivery) bool {
		require.NotEqual(t, wire.KindProgressRequest, wire.Kind(next.payload[0]))
		return false
	}
	for range 100 {
		n.runTick()
		require.True(t, n.replicas[0].isReady())
	}
}

// Too few members answer to confirm, and no poll gets a reply.
func TestCertifiedReportConfirmsWithoutAPoll(t *testing.T) {
	t.Parallel()
	const unreported = 1
	n := startTestNetwork(t, sampledValidatorCount, 3)
	running := n.replicas[:n.genesis.Parameters.Quorum+2]
	clear(n.replicas[len(running):])
	pollCounts := make([]int, len(running))
	n.isLost = func(next delivery) bool {
		kind := wire.Kind(next.payload[0])
		if kind == wire.KindProgressRequest {
			pollCounts[next.from]++
		}
		// The changing samples of fast checkpoints would together cover enough validators to confirm.
		isSurplusStatus := kind == wire.KindStatus && next.to <= unreported && int(next.from) >= n.genesis.Parameters.CountCoveringReplies()-1
		return isSurplusStatus || kind == wire.KindProgress || kind == checkpoint.KindReport && next.from == unreported
	}
	// Checkpoints follow each other as under load, once the views of stopped leaders are short.
	for _, machine := range running {
		timing := machine.config.Timing
		timing.EpochInterval, timing.ViewTimeout = timing.Tick, 6*timing.Tick
		machine.SetTiming(timing)
	}
	for end := n.now.Add(freshnessTimeout); n.now.Before(end); n.runTick() {
		clear(pollCounts)
	}
	for number := running[0].header.Number + 2; running[0].header.Number < number; n.runTick() {
		require.True(t, running[0].isReady())
		require.False(t, running[unreported].isReady())
	}
	require.Less(t, running[0].reads.GetContactDuration(), reads.ContactTimeout-running[0].now.Sub(running[0].getOpenEpoch().GetOpeningTime()), "the confirmation dates from the report")
	require.Zero(t, pollCounts[0])
	require.Positive(t, pollCounts[unreported])
}

func TestIsolatedValidatorDeclinesPaymentsBeforeItsContactExpires(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	cutOff := n.replicas[4]
	n.isLost = func(next delivery) bool { return (next.from == 4) != (next.to == 4) }
	n.runFor(peerhealth.ResponseTimeout + 2*testTiming.Tick)
	require.True(t, cutOff.isReady())
	require.False(t, n.replicas[0].reads.IsIsolated())
	cutOff.Submit(n.now, gateway.Submission{Payment: &lane.Payment{}})
	replies := cutOff.TakeOutput().Replies
	require.Len(t, replies, 1)
	require.Equal(t, gateway.DeclineNotReady, replies[0].Decline)
}
