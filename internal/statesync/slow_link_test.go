package statesync

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// sharedLink divides a download rate equally among the streams with a message, as TCP does.
type sharedLink struct {
	mutex         sync.Mutex
	streams       [][][]byte // the queued messages, by sender
	receivedBytes []int      // of each stream's first message
}

func (l *sharedLink) transferBytes(client *Client, byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	busyCount := len(slices.DeleteFunc(slices.Clone(l.streams), func(queue [][]byte) bool { return len(queue) == 0 }))
	for sender, queue := range l.streams {
		if len(queue) == 0 {
			continue
		}
		if l.receivedBytes[sender] += byteCount / busyCount; l.receivedBytes[sender] >= len(queue[0]) {
			client.HandleMessage(protocol.ValidatorIndex(sender), queue[0])
			l.streams[sender], l.receivedBytes[sender] = queue[1:], 0
		}
	}
}

// KB137
func TestImageArrivesOverASlowLinkWithFewCopies(t *testing.T) {
	const peerCount, stepsPerSecond = 80, 20
	options := storagetest.Options{ValidatorCount: peerCount, WalletCount: 40 * ledger.AccountsPerChunk, ImageInterval: oldImage, PaymentCount: 10}
	chain, source, imageBytes := storagetest.NewChain(t, options, oldImage+1), &image{number: oldImage}, 0
	synctest.Test(t, func(t *testing.T) {
		store, recovery := storagetest.OpenStore(t, chain.GetOptions(storagetest.NewFormattedFiles(t)))
		chain.StoreThrough(t, store, recovery.State, oldImage+1)
		descriptor, _ := store.ReadImageDescriptor(oldImage)
		source.descriptor = *descriptor
		for chunk, isStored := store.ReadImageChunk(oldImage, 0); isStored; chunk, isStored = store.ReadImageChunk(oldImage, len(source.chunks)) {
			source.chunks, imageBytes = append(source.chunks, chunk), imageBytes+len(chunk)
		}
	})
	for _, imageSeconds := range []int{1, 20, 80} {
		t.Run(fmt.Sprint(imageSeconds), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, _ := storagetest.OpenStore(t, chain.GetOptions(storagetest.NewFormattedFiles(t)))
				link, server := &sharedLink{streams: make([][][]byte, peerCount), receivedBytes: make([]int, peerCount)}, &Server{source: source}
				client := NewClient(ClientConfig{Store: store, Genesis: chain.Genesis, Membership: membership.NewHistory(chain.Genesis), Send: func(messages []protocol.Message) {
					link.mutex.Lock()
					defer link.mutex.Unlock()
					request, _ := decodeMessage(messages[0].Payload)
					for _, to := range messages[0].To {
						link.streams[to] = append(link.streams[to], server.buildReply(request).encode())
					}
				}})
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Duration(imageSeconds)*time.Second)
				var transfers sync.WaitGroup
				transfers.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(time.Second / stepsPerSecond) {
						link.transferBytes(client, imageBytes/imageSeconds/stepsPerSecond)
					}
				})
				err := client.Run(ctx)
				cancel()
				transfers.Wait()
				require.NoError(t, err, "expected the image in the time of two copies")
				t.Log(time.Since(startTime))
			})
		})
	}
}

func TestSilentGroupsSlowTheSearchForACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		fetcher := NewCheckpointFetcher(newPeerLister(500), func(requests []protocol.Message) { requestCount += len(requests[0].To) })
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		fetcher.FetchCheckpoint(ctx, 1, 0, nil)
		require.Equal(t, 1+4*checkpointGroupSize, requestCount)
	})
}
