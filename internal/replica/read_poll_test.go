package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// waitForRead asks at each tick for as long as a node does, and reports whether the read is served.
func (n *testNetwork) waitForRead(reader *Replica, isCurrent func(requestedAt time.Time) bool) bool {
	const maxQueryWait = 600 * time.Millisecond
	for requestedAt := n.now; n.now.Sub(requestedAt) <= maxQueryWait; n.runTick() {
		isServed := reader.isReady() && isCurrent(requestedAt)
		if n.drainOutput(int(reader.config.Self)); isServed {
			return true
		}
	}
	return false
}

func (n *testNetwork) readAccount(reader *Replica, address payment.Address) bool {
	return n.waitForRead(reader, func(requestedAt time.Time) bool { return reader.IsAccountCurrent(requestedAt, address) })
}

func TestSampledNetworkPollsOnlyForReadsAndServesThemWithoutAFifth(t *testing.T) {
	t.Parallel()
	const validatorCount = 300
	n := startTestNetwork(t, validatorCount, 1)
	reader, address, requestCount := n.replicas[0], getTestAccounts().GetKey(1), 0
	n.isLost = func(next delivery) bool {
		isPoll := wire.Kind(next.payload[0]) == wire.KindReadPoll
		if isPoll {
			requestCount++
		}
		return isPoll && int(next.to) >= n.genesis.Parameters.CountHonest()
	}
	n.runFor(time.Second)
	require.Zero(t, requestCount)
	require.True(t, n.readAccount(reader, address))
	for end := n.now.Add(4 * readPollInterval); n.now.Before(end); n.runTick() {
		require.True(t, reader.IsAccountCurrent(n.now, address), "a later read waits")
		require.True(t, reader.IsCheckpointCurrent(n.now))
	}
	require.LessOrEqual(t, requestCount, 5*validatorCount)
}

func TestPollCountsNoReplyToAnEarlierPoll(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, 130, 1)
	reader, address := n.replicas[0], getTestAccounts().GetKey(1)
	var replies []delivery
	n.isLost = func(next delivery) bool {
		if wire.Kind(next.payload[0]) == wire.KindReadPollReply {
			replies = append(replies, next)
		}
		return false
	}
	require.True(t, n.readAccount(reader, address))
	n.isLost = isKind(wire.KindReadPoll)
	n.runFor(2 * reads.MaxReadAge)
	require.False(t, n.waitForRead(reader, func(requestedAt time.Time) bool {
		n.queue = append(n.queue, replies...)
		return reader.IsAccountCurrent(requestedAt, address)
	}))
}

func TestPollGetsOneReplyAndNoneFromAFollower(t *testing.T) {
	n := startTestNetwork(t, 5, 3)
	for expectedCount, machine := range []*Replica{n.startValidator(4), n.replicas[3]} {
		machine.TakeOutput()
		for range 10 {
			machine.HandleMessage(n.now, 0, wire.NewMessage(wire.KindReadPoll, 1))
		}
		require.Len(t, machine.TakeOutput().Messages, expectedCount)
	}
}

// KB145: every message reaches validator 4 late, by a delay that grows so slowly that the statuses never pause.
func TestDelayedStatusesDoNotMakeACheckpointCurrent(t *testing.T) {
	for _, validatorCount := range []int{5, 10} {
		n := startTestNetwork(t, validatorCount, 3)
		reader, startedAt := n.replicas[4], n.now
		var queue []delivery
		var dueTimes []time.Time
		n.isLost = func(next delivery) bool {
			isDelayed := next.to == 4 && next.from != 4
			if isDelayed {
				queue, dueTimes = append(queue, next), append(dueTimes, n.now.Add(3*n.now.Sub(startedAt)))
			}
			return isDelayed
		}
		var numbers []uint64
		misledCount := 0
		for ; n.now.Sub(startedAt) < 30*time.Second; n.runTick() {
			for ; len(queue) > 0 && !n.now.Before(dueTimes[0]); queue, dueTimes = queue[1:], dueTimes[1:] {
				reader.HandleMessage(n.now, queue[0].from, queue[0].payload)
				n.drainOutput(4)
			}
			numbers = append(numbers, n.replicas[0].header.Number)
			isCurrent := reader.IsCheckpointCurrent(n.now)
			if earlier := numbers[max(0, len(numbers)-1-int(freshnessTimeout/testTiming.Tick))]; reader.isReady() && earlier > reader.header.Number+reads.MaxCertificateLag {
				misledCount++
				require.False(t, isCurrent, "checkpoint %d is current, while validator 0 had %d", reader.header.Number, earlier)
			}
		}
		require.Positive(t, misledCount)
	}
}

func TestLatestCheckpointIsServedByABareQuorum(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, 130, 2)
	clear(n.replicas[n.genesis.Parameters.Quorum:])
	n.isLost = isKind(checkpoint.KindReport)
	n.runFor(2 * freshnessTimeout)
	require.True(t, n.waitForRead(n.replicas[0], n.replicas[0].IsCheckpointCurrent))
}

// KB190
func TestAccountsAreServedWhileTheRoundsStall(t *testing.T) {
	t.Parallel()
	for validatorCount, runningCount := range map[int]int{130: 81, sampledValidatorCount: 96} {
		n := startTestNetwork(t, validatorCount, 2)
		clear(n.replicas[runningCount:])
		n.runFor(freshnessTimeout)
		for index := range 8 {
			require.True(t, n.readAccount(n.replicas[index], getTestAccounts().GetKey(1)), "validator %d of %d serves no account", index, validatorCount)
		}
	}
}

// Nobody locks the entry, and the leader withholds the certificate that applies it.
func TestEligibleBatchWithoutALockHoldsItsAccounts(t *testing.T) {
	n := startQuietNetwork(t)
	closing, spend := n.replicas[0].getClosingEpoch(), n.createPayment(1, 100)
	leader := int(checkpoint.NewLeaderOrder(n.getMembers(), n.replicas[0].header).GetLeader(0))
	n.isLost = func(next delivery) bool {
		isFrozen := !slices.ContainsFunc(n.replicas, func(machine *Replica) bool {
			return machine.header.Number < closing.GetNumber() && !machine.voter.IsFrozen(closing.GetNumber())
		})
		return wire.Kind(next.payload[0]) == wire.KindStatus && !isFrozen ||
			n.replicas[leader].downloader.GetHighestNumber() >= closing.GetNumber() && int(next.from) == leader && next.to != next.from
	}
	n.deliverToAll(closing.GetNumber(), 0, *spend)
	n.waitUntil("a final payment", func() bool { return hasSpent(n.replicas[leader], spend.Payer) })
	n.isLost = func(next delivery) bool { return int(next.from) == leader || wire.Kind(next.payload[0]).IsCheckpoint() }
	n.runFor(reads.MaxReadAge)
	reader := n.replicas[(leader+1)%5]
	require.True(t, n.readAccount(reader, getTestAccounts().GetKey(2)))
	require.False(t, n.readAccount(reader, spend.Payer))
}

func TestPollCountsNoReplyWithAForkOrALaterCertificate(t *testing.T) {
	n := startQuietNetwork(t)
	reader, spend := n.replicas[4], n.createPayment(1, 100)
	open := reader.getOpenEpoch().GetNumber()
	runPoll := func() reads.Evidence {
		reader.reads.AdvanceReadPoll(n.now, false)
		n.runFor(3 * testTiming.Tick)
		require.Zero(t, reader.reads.GetEvidence().MissingReplyCount)
		return reader.reads.GetEvidence()
	}
	require.True(t, runPoll().HasSufficientReplies)
	n.deliverToMajority(n.sealBatch(reader, open, 0, *spend))
	n.deliverBatch(4, n.sealBatch(reader, open, 0))
	n.runFor(readPollInterval)
	require.False(t, runPoll().HasSufficientReplies)

	n.waitForCheckpoint(4, open)
	n.isLost = func(next delivery) bool {
		return next.to == 4 && !isKind(wire.KindReadPoll, wire.KindReadPollReply)(next)
	}
	n.waitForCheckpoint(0, open+reads.MaxCertificateLag)
	poll := runPoll()
	require.False(t, poll.HasSufficientReplies)
	require.Less(t, poll.PollConfirmedAt, poll.PollStartedAt)
}

func TestRetryOfAReadSucceedsIfThePollOutlastsItsWait(t *testing.T) {
	t.Parallel()
	const roundTrip, retryDelay = 900 * time.Millisecond, time.Second
	n := startTestNetwork(t, 130, 1)
	reader, address := n.replicas[0], getTestAccounts().GetKey(1)
	var replies []delivery
	var dueTimes []time.Time
	n.isLost = func(next delivery) bool {
		isReply := wire.Kind(next.payload[0]) == wire.KindReadPollReply
		if isReply {
			replies, dueTimes = append(replies, next), append(dueTimes, n.now.Add(roundTrip))
		}
		return isReply
	}
	deliverReplies := func() {
		for ; len(replies) > 0 && !n.now.Before(dueTimes[0]); replies, dueTimes = replies[1:], dueTimes[1:] {
			reader.HandleMessage(n.now, replies[0].from, replies[0].payload)
		}
	}
	isCurrent := func(requestedAt time.Time) bool {
		deliverReplies()
		return reader.IsAccountCurrent(requestedAt, address)
	}
	require.False(t, n.waitForRead(reader, isCurrent))
	for end := n.now.Add(retryDelay); n.now.Before(end); n.runTick() {
		deliverReplies()
	}
	require.True(t, n.waitForRead(reader, isCurrent), "the retry is served")
	n.runFor(3 * time.Second)
	lastPollTime := reader.reads.GetEvidence().PollStartedAt
	n.runFor(2 * readPollInterval)
	require.Equal(t, lastPollTime, reader.reads.GetEvidence().PollStartedAt, "the polls end without reads")
}
