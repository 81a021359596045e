package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
)

// The first three providers that get a request for the lowest bundle announce a huge one, and send nothing.
func TestFalseSizeInANoticeExtendsNoTimeout(t *testing.T) {
	requireShortDelayByFalseNotices(t, 15)
	requireShortDelayByFalseNotices(t, 40)
}

func requireShortDelayByFalseNotices(t *testing.T, validatorCount int) {
	t.Helper()
	const liarCount = 3
	n, lagging := startLaggingNetwork(t, validatorCount, bundleWindow)
	number, startedAt, liars := lagging.header.Number+1, n.now, map[protocol.ValidatorIndex]bool{}
	n.isLost = func(next delivery) bool {
		reader, kind := wire.NewReader(next.payload[1:]), wire.Kind(next.payload[0])
		if kind == wire.KindBundleRequest && reader.ReadUvarint() == number && (len(liars) < liarCount || liars[next.to]) {
			liars[next.to] = true
			lagging.HandleMessage(n.now, next.to, wire.NewMessage(wire.KindBundleNotice, number, transport.MaxPayloadBytes))
			return true
		}
		return next.to == laggingIndex && kind.IsCheckpoint()
	}
	n.waitForCheckpoint(laggingIndex, number)
	require.Less(t, n.now.Sub(startedAt), 2*time.Second+(1<<liarCount-1)*bundleHedgeDelay, "the time for one bundle")
}
