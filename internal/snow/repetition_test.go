package snow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnchangedClaimsTakeTurnsWithinOneDatagram(t *testing.T) {
	const batchCount, paymentCount, maxBytes = 8, 240, 400
	f := newFixture(t)
	f.config.MaxStatusBytes = maxBytes
	for laneIndex := range f.config.LaneCount {
		for range batchCount {
			f.addLosingBatch(laneIndex, paymentCount)
		}
	}
	sentTicks := map[BatchKey]int{}
	for tick := range undecidedActiveTicks {
		status := f.BuildStatus(StatusHeader{IsRefresh: tick%4 == 0}, 100)
		claimedCount := 0
		for _, section := range status.Lanes {
			for height, claim := range section.Claims {
				key := BatchKey{Lane: section.Lane, Height: height}
				if claim.Confidence != None {
					sentTicks[key], claimedCount = tick, claimedCount+1
				}
				require.LessOrEqual(t, tick-sentTicks[key], maxOmittedTicks, "tick %d, batch %+v", tick, key)
			}
		}
		if tick <= exceptionRepeatTicks {
			require.Equal(t, batchCount*f.config.LaneCount, claimedCount, "tick %d", tick)
		} else {
			require.LessOrEqual(t, len(status.Encode()), maxBytes, "tick %d", tick)
		}
		require.Empty(t, f.throttledLanes)
		f.Step()
	}
}

// A status that exceeds its target by one byte needs a second datagram beside its shard.
func TestCopiesNeverExceedTheTargetSize(t *testing.T) {
	received := []ReceivedChain{{Epoch: openEpoch, Lane: 1, Length: 200}}
	for targetBytes := 130; targetBytes < 200; targetBytes++ {
		f := newFixture(t)
		for range 30 {
			f.addLosingBatch(0, 20)
			f.deliverAnswers(10, f.epochs[1].batches[len(f.epochs[1].batches)-1].Batch, testBeta)
		}
		for range RepeatTicks + 1 {
			f.Step()
		}
		status := f.BuildStatus(StatusHeader{IsRefresh: true}, targetBytes, received...)
		require.Equal(t, received, status.Received)
		require.LessOrEqual(t, f.GetRequiredStatusBytes(), targetBytes)
		require.LessOrEqual(t, len(status.Encode()), targetBytes)
		require.Greater(t, len(status.Encode()), targetBytes*9/10)
		refreshBytes := f.GetRequiredStatusBytes()
		f.BuildStatus(StatusHeader{}, targetBytes)
		require.Equal(t, refreshBytes, f.GetRequiredStatusBytes(), "a batch must fit beside the next refresh")
	}
}
