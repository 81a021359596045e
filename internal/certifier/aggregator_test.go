package certifier

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/wire"
)

// KB1422: one gateway requests unknown batches within its budget for a minute, in which no checkpoint is applied.
func TestRequestsLeaveBoundedStateDuringAHalt(t *testing.T) {
	const faultyGateway, maxAggregationCount = 1, 20_000
	n := newNetwork(t)
	state := n.getLane()
	for range 60 * answersPerSecond {
		n.now = n.now.Add(time.Second / answersPerSecond)
		subject := batchcert.Subject{Epoch: testEpoch, LeafCount: 1}
		binary.BigEndian.PutUint64(subject.Root[:], uint64(n.now.UnixNano()))
		message := (&request{indexes: []uint16{0}}).appendEncoding(encodePrefix(wire.KindBatchCertificateRequest, 0, &subject))
		for _, aggregator := range state.aggregators {
			n.certifiers[aggregator].HandleMessage(n.now, faultyGateway, message)
		}
	}
	for _, aggregator := range state.aggregators {
		require.Less(t, len(n.certifiers[aggregator].findLane(state.laneKey).aggregations), maxAggregationCount)
	}
	for range 40 {
		n.now = n.now.Add(time.Second)
		require.Equal(t, 1, n.countRounds(n.addBatch(1)[0]), "another gateway keeps its share")
	}
}
