package statesync

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestImageThatIsPrunedAfterItsOfferIsReplacedAtOnce(t *testing.T) {
	f := newFixture(t)
	synctest.Test(t, func(t *testing.T) {
		files, startTime := storagetest.NewFormattedFiles(t), time.Now()
		pruning := peer{f.images[newImage], func(reply *message) bool {
			if reply.kind == kindOffer && time.Since(startTime) < linkDelay {
				reply.number, reply.payload = oldImage, f.images[oldImage].descriptor.Encode()
			}
			return true
		}}
		store, _ := storagetest.OpenStore(t, f.GetOptions(files))
		corrupting := peer{f.images[oldImage], func(reply *message) bool {
			if reply.kind == kindChunk {
				reply.payload = []byte{1}
			}
			return true
		}}
		_, err := f.runClient(t.Context(), store, append(slices.Repeat([]peer{pruning}, 9), corrupting))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*time.Second)
		f.requireSynced(t, store, files)
	})
}

// KB176: the link delivers a chunk in 15 s, so most peers get no request for one.
func TestLongDownloadKeepsItsImageAtEveryPeer(t *testing.T) {
	const chunkDuration = 15 * time.Second
	f := newFixture(t)
	synctest.Test(t, func(t *testing.T) {
		store, _ := storagetest.OpenStore(t, f.GetOptions(storagetest.NewFormattedFiles(t)))
		server, startTime := &Server{source: f.images[newImage]}, time.Now()
		requestTimes := slices.Repeat([]time.Time{startTime}, validatorCount)
		var client *Client
		client = NewClient(ClientConfig{Store: store, Genesis: f.Genesis, Membership: membership.NewHistory(f.Genesis), Send: func(messages []protocol.Message) {
			request, err := decodeMessage(messages[0].Payload)
			require.NoError(t, err)
			reply, delay := server.buildReply(request), linkDelay
			if reply.kind == kindChunk && len(reply.payload) > 0 {
				delay = time.Until(startTime.Add(time.Duration(reply.chunkIndex+1) * chunkDuration))
			}
			for _, to := range messages[0].To {
				require.False(t, request.kind == kindOfferRequest && time.Now().After(startTime), "the download has restarted")
				require.Less(t, time.Since(requestTimes[to]), 21*time.Second, "time without a request to peer %d", to)
				requestTimes[to] = time.Now()
				time.AfterFunc(delay, func() { client.HandleMessage(to, reply.encode()) })
			}
		}})
		ctx, cancel := context.WithTimeout(t.Context(), (chunkCount+1)*chunkDuration)
		defer cancel()
		require.NoError(t, client.Run(ctx))
		require.Less(t, time.Since(slices.MinFunc(requestTimes[1:], time.Time.Compare)), 21*time.Second)
	})
}
