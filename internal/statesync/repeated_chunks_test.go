package statesync

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/protocol"
)

func TestPeerCannotDrawAnImageWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const imageBytes = 1 << 20
		sentBytes := 0
		server := NewServer(&image{number: 1, chunks: [][]byte{make([]byte, imageBytes)}}, validatorCount, false, newFastScheduler(), func(messages []protocol.Message) {
			sentBytes += len(messages[0].Payload)
		})
		for range 600 {
			server.HandleMessage(1, message{kind: kindChunkRequest, number: 1}.encode())
			time.Sleep(100 * time.Millisecond)
		}
		server.Close()
		require.LessOrEqual(t, sentBytes/imageBytes, int(time.Minute/requestTimeout), "copies of the image in one minute")
	})
}

// KB520
func TestSmallRepliesArePromptAtALowRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var replyCount atomic.Int64
		server := NewServer(&image{number: 1, chunks: [][]byte{make([]byte, 1<<20)}}, validatorCount, false, egress.NewScheduler(), func([]protocol.Message) { replyCount.Add(1) })
		defer server.Close()
		requests := append(slices.Repeat([]message{{kind: kindCheckpointRequest, number: 9}}, 20), message{kind: kindChunkRequest, number: 1}, message{kind: kindOfferRequest, number: 1})
		for index, request := range requests {
			server.HandleMessage(1, request.encode())
			time.Sleep(10 * time.Millisecond)
			require.EqualValues(t, index+1, replyCount.Load())
		}
	})
}

// KB520. The peers would otherwise prune the checkpoints of an archive's gap.
func TestOneServerOutpacesTheLogInACongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkpointBytes, checkpointCount, ticksPerCheckpoint = 3 << 20, 60, 40
		var sentBytes atomic.Int64
		scheduler := egress.NewScheduler()
		server := NewServer(&floodSource{image{chunks: [][]byte{make([]byte, checkpointBytes)}}}, validatorCount, false, scheduler, func(messages []protocol.Message) {
			sentBytes.Add(int64(len(messages[0].Payload)))
		})
		defer server.Close()
		for tick := range uint64(checkpointCount * ticksPerCheckpoint) {
			if tick%ticksPerCheckpoint == 0 {
				scheduler.RecordRequiredBytes(checkpointBytes / 3) // as catchup.Server.RefillQuotas does
			}
			scheduler.AdjustRates(time.Now(), egress.LinkState{QueueDelay: time.Second, ResponseTime: time.Second})
			server.HandleMessage(1, message{kind: kindCheckpointRequest, number: tick}.encode())
			time.Sleep(50 * time.Millisecond)
		}
		require.Greater(t, int(sentBytes.Load()), 2*checkpointCount*checkpointBytes)
	})
}

// floodSource has many chunks and checkpoints of one size.
type floodSource struct{ image }

func (s *floodSource) ReadCheckpointPart(uint64, int) []byte { return s.chunks[0] }

// floodedServer gets requests for new chunks or checkpoints from validators 1 to liarCount.
type floodedServer struct {
	*Server
	sentBytes, honestReplyCount atomic.Int64
	liarCount, requestCount     int
}

func newFloodedServer(validatorCount, liarCount int, isArchive bool) *floodedServer {
	f := &floodedServer{liarCount: liarCount}
	source := &floodSource{image{number: 1, chunks: slices.Repeat([][]byte{make([]byte, 1<<20)}, 4000)}}
	f.Server = NewServer(source, validatorCount, isArchive, newFastScheduler(), func(messages []protocol.Message) {
		if f.sentBytes.Add(int64(len(messages[0].Payload))); messages[0].To[0] == 0 {
			f.honestReplyCount.Add(1)
		}
	})
	return f
}

// runFlood returns the upload in bytes per second.
func (f *floodedServer) runFlood(duration time.Duration) int {
	f.sentBytes.Store(0)
	for range duration / time.Second {
		f.requestCount++
		for liar := 1; liar <= f.liarCount; liar++ {
			f.HandleMessage(protocol.ValidatorIndex(liar), message{kind: kindCheckpointRequest, number: uint64(f.requestCount)}.encode())
			f.HandleMessage(protocol.ValidatorIndex(liar), message{kind: kindChunkRequest, number: 1, chunkIndex: f.requestCount}.encode())
		}
		time.Sleep(time.Second)
	}
	return int(f.sentBytes.Load()) / int(duration/time.Second)
}

func requireLowUploadUnderALastingFlood(t *testing.T, validatorCount int, isArchive bool) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFloodedServer(validatorCount, 1, isArchive)
		defer f.Close()
		f.runFlood(time.Minute)
		require.Less(t, validatorCount/5*f.runFlood(time.Duration(validatorCount)*time.Second), 512<<10, "upload in bytes per second to a fifth")
	})
}

func TestLastingFloodDrawsLittleUpload(t *testing.T) {
	requireLowUploadUnderALastingFlood(t, 200, false)
	requireLowUploadUnderALastingFlood(t, 2000, false)
}

func TestLastingFloodDrawsLittleUploadFromAnArchive(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB20", "upload in bytes per second") {
		return
	}
	requireLowUploadUnderALastingFlood(t, 200, true)
}

// KB20
func TestPeerCannotDrawAnArchiveWithoutEnd(t *testing.T) {
	for _, validatorCount := range []int{200, 2000} {
		synctest.Test(t, func(t *testing.T) {
			const checkpointCount = 2048
			f := newFloodedServer(validatorCount, 0, true)
			f.source.(*floodSource).chunks[0] = make([]byte, 64<<10)
			defer f.Close()
			countReplies := func() int {
				f.honestReplyCount.Store(0)
				for index := range uint64(checkpointCount) { // An archive fills its newest gap first.
					f.HandleMessage(0, message{kind: kindCheckpointRequest, number: index ^ (checkpointCount - 64)}.encode())
					time.Sleep(20 * time.Millisecond)
				}
				return int(f.honestReplyCount.Load())
			}
			for range 3 {
				require.Equal(t, checkpointCount, countReplies(), "replies to a new archive")
			}
			countReplies() // uses the rest of the quota
			require.Less(t, countReplies(), checkpointCount/100, "replies after four copies of the history")
		})
	}
}

func TestFloodDelaysNoOtherPeerBeyondItsTimeouts(t *testing.T) {
	for _, validatorCount := range []int{200, 2000} {
		synctest.Test(t, func(t *testing.T) {
			f := newFloodedServer(validatorCount, validatorCount/5, true)
			defer f.Close()
			f.runFlood(time.Minute)
			f.HandleMessage(0, message{kind: kindOfferRequest}.encode())
			f.HandleMessage(0, message{kind: kindChunkRequest, number: 1}.encode())
			f.runFlood(offerTimeout)
			require.EqualValues(t, 2, f.honestReplyCount.Load())
		})
	}
}
