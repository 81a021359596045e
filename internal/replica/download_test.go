package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const laggingIndex = 1

// The tests of whole networks expect these values of package catchup.
const (
	bundleWindow              = 8
	bundleHedgeDelay          = 700 * time.Millisecond
	prunedAnswerCount         = 12
	snapshotMarginCheckpoints = 32
)

// startLaggingNetwork returns a network in which validator laggingIndex is about to return from a cut of lag checkpoints.
func startLaggingNetwork(t *testing.T, validatorCount int, lag uint64) (n *testNetwork, lagging *Replica) {
	n = startTestNetwork(t, validatorCount, 2)
	lagging = n.replicas[laggingIndex]
	n.isLost = func(next delivery) bool { return (next.from == laggingIndex) != (next.to == laggingIndex) }
	for range lag {
		n.waitForCheckpoint(0, n.replicas[0].header.Number+1)
	}
	n.isLost = nil
	return n, lagging
}

// sharedLink divides a download rate equally among the bundles in transit to validator laggingIndex, as TCP does.
type sharedLink struct {
	getSize   func(number uint64) int
	transfers []*transfer
	// copyCounts holds the number of transfers by checkpoint.
	copyCounts map[uint64]int
}

type transfer struct {
	delivery
	remainingBytes int
}

// interceptMessage is a testNetwork.isLost that gives bundles and their notices the sizes of getSize.
func (l *sharedLink) interceptMessage(n *testNetwork, next delivery) bool {
	reader := wire.NewReader(next.payload[1:])
	number, kind := reader.ReadUvarint(), wire.Kind(next.payload[0])
	switch {
	case next.to == laggingIndex && kind == wire.KindBundle:
		l.transfers = append(l.transfers, &transfer{next, l.getSize(number)})
		l.copyCounts[number]++
	case next.to == laggingIndex && kind == wire.KindBundleNotice:
		n.replicas[laggingIndex].HandleMessage(n.now, next.from, wire.NewMessage(kind, number, uint64(l.getSize(number))))
	default:
		// The other way to a checkpoint is in parts, through the coordinator.
		return next.to == laggingIndex && kind.IsCheckpoint()
	}
	return true
}

func (l *sharedLink) transferBytes(n *testNetwork, byteCount int) {
	share := byteCount / max(1, len(l.transfers))
	l.transfers = slices.DeleteFunc(l.transfers, func(open *transfer) bool {
		if open.remainingBytes -= share; open.remainingBytes > 0 {
			return false
		}
		n.replicas[laggingIndex].HandleMessage(n.now, open.from, open.payload)
		n.drainOutput(laggingIndex)
		return true
	})
}

// The two large bundles alone take 12 s on this link.
func TestLargeBundlesArriveOverACongestedLink(t *testing.T) {
	const linkBytesPerTick = (1 << 20) / 20
	n, lagging := startLaggingNetwork(t, 40, 5)
	first, startedAt := lagging.header.Number+1, n.now
	link := &sharedLink{copyCounts: map[uint64]int{}, getSize: func(number uint64) int {
		if number <= first+1 {
			return 6 << 20
		}
		return 200 << 10
	}}
	n.isLost = func(next delivery) bool { return link.interceptMessage(n, next) }
	n.waitUntil("the two large checkpoints", func() bool {
		link.transferBytes(n, linkBytesPerTick)
		return lagging.header.Number > first
	})
	t.Logf("%v with %d and %d copies", n.now.Sub(startedAt), link.copyCounts[first], link.copyCounts[first+1])
	require.Less(t, n.now.Sub(startedAt), 30*time.Second)
	require.LessOrEqual(t, link.copyCounts[first]+link.copyCounts[first+1], 5)
}

func TestLateAnswerIsAcceptedAfterManyOtherRequests(t *testing.T) {
	n, lagging := startLaggingNetwork(t, 40, 4)
	number := lagging.header.Number + 1
	var firstAnswer *delivery
	sources := map[protocol.ValidatorIndex]bool{}
	n.isLost = func(next delivery) bool {
		reader, kind := wire.NewReader(next.payload[1:]), wire.Kind(next.payload[0])
		if next.to == laggingIndex && kind == wire.KindBundle && reader.ReadUvarint() == number {
			if sources[next.from] = true; firstAnswer == nil {
				firstAnswer = &next
			}
		}
		return next.to == laggingIndex && kind >= wire.KindFirstCheckpoint && kind != wire.KindProgress && kind != wire.KindCertificate && kind != wire.KindReservationAck
	}
	n.waitUntil("answers from 20 peers", func() bool { return len(sources) >= 20 })
	require.Less(t, lagging.header.Number, number)
	lagging.HandleMessage(n.now, firstAnswer.from, firstAnswer.payload)
	n.drainOutput(laggingIndex)
	require.GreaterOrEqual(t, lagging.header.Number, number)
}

func TestProvidersThatAreDownGetNoBundleRequest(t *testing.T) {
	n, lagging := startLaggingNetwork(t, 40, 10)
	for _, stopped := range lagging.downloader.ListProviders()[:8] {
		n.replicas[stopped] = nil
	}
	n.isLost = func(next delivery) bool {
		require.False(t, wire.Kind(next.payload[0]) == wire.KindBundleRequest && n.replicas[next.to] == nil, "validator %d is down", next.to)
		return false
	}
	target := lagging.header.Number + 10
	n.runFor(1500 * time.Millisecond)
	require.GreaterOrEqual(t, lagging.header.Number, target)
}

func TestValidatorCatchesUpFromBackupsIfAllProvidersWithholdBundles(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		n, lagging := startLaggingNetwork(t, 40, 4)
		target := lagging.header.Number + 4
		n.isLost = func(next delivery) bool {
			kind := wire.Kind(next.payload[0])
			if kind.IsCheckpoint() {
				return isStalled || next.to == laggingIndex
			}
			return kind == wire.KindBundleRequest && slices.Contains(lagging.downloader.ListProviders(), next.to)
		}
		startedAt := n.now
		n.waitForCheckpoint(laggingIndex, target)
		t.Logf("isStalled %t: %v", isStalled, n.now.Sub(startedAt))
	}
}

func TestProviderThatSendsOnlyNoticesDelaysOneWindow(t *testing.T) {
	n, lagging := startLaggingNetwork(t, 5, 5*bundleWindow)
	target, liar := lagging.header.Number+5*bundleWindow, lagging.downloader.ListProviders()[0]
	withheldCount := 0
	n.isLost = func(next delivery) bool {
		isWithheld := next.from == liar && wire.Kind(next.payload[0]) == wire.KindBundle
		if isWithheld {
			withheldCount++
		}
		return isWithheld
	}
	n.waitForCheckpoint(laggingIndex, target)
	require.Positive(t, withheldCount)
	require.LessOrEqual(t, withheldCount, bundleWindow/2)
}
