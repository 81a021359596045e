package statesync

import (
	"context"
	"flag"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/storagetest"
)

var quotaCreatedCount = flag.Int("created-accounts", 40_000_000, "created accounts of BenchmarkSyncUnderQuotas")

// captureImage returns the image of the last checkpoint of chain, and appends the checkpoint that certifies it.
func captureImage(t testing.TB, chain *storagetest.Chain) *image {
	snapshot, number := chain.State.BeginImage(), chain.State.GetHeader().Number
	defer snapshot.Release()
	chain.AppendCheckpoint(t)
	captured := &image{number: number, descriptor: imagefile.Descriptor{
		Manifest: snapshot.GetManifest(), Certificate: chain.Checkpoints[number].Certificate, NextCertificate: chain.Checkpoints[number+1].Certificate,
	}}
	for index := range snapshot.CountChunks() {
		captured.chunks = append(captured.chunks, snapshot.EncodeChunk(index))
	}
	return captured
}

// replacedImage serves one image until replaceTime, and then only the next.
type replacedImage struct {
	*image
	next        *image
	replaceTime time.Time
}

func (r replacedImage) getCurrent() *image {
	if time.Now().Before(r.replaceTime) {
		return r.image
	}
	return r.next
}

func (r replacedImage) ListImages() []uint64 { return r.getCurrent().ListImages() }

func (r replacedImage) ReadImageDescriptor(number uint64) (*imagefile.Descriptor, bool) {
	return r.getCurrent().ReadImageDescriptor(number)
}

func (r replacedImage) ReadImageChunk(number uint64, index int) ([]byte, bool) {
	return r.getCurrent().ReadImageChunk(number, index)
}

// syncOverLink syncs validator 0 from servers with their quotas. It returns the reports, and the chunks that were sent of each image.
func syncOverLink(t testing.TB, chain *storagetest.Chain, source ImageSource, bytesPerSecond int) (reports []Progress, sent map[uint64][]int) {
	const stepsPerSecond = 50
	options, peerCount := chain.GetOptions(nil), len(chain.Keyrings)
	options.Directory, sent = t.TempDir(), map[uint64][]int{}
	store, _ := storagetest.OpenStore(t, options)
	link, servers := &sharedLink{streams: make([][][]byte, peerCount), receivedBytes: make([]int, peerCount)}, make([]*Server, peerCount)
	for index := range servers {
		servers[index] = NewServer(source, peerCount, false, newFastScheduler(), func(messages []protocol.Message) {
			link.mutex.Lock()
			defer link.mutex.Unlock()
			link.streams[index] = append(link.streams[index], messages[0].Payload)
			if reply, _ := decodeMessage(messages[0].Payload); reply.kind == kindChunk && len(reply.payload) > 0 {
				sent[reply.number] = append(sent[reply.number], reply.chunkIndex)
			}
		})
		defer servers[index].Close()
	}
	client := NewClient(ClientConfig{
		Store: store, Genesis: chain.Genesis, Membership: membership.NewHistory(chain.Genesis),
		ReportProgress: func(progress Progress) { reports = append(reports, progress) },
		Send: func(messages []protocol.Message) {
			for _, to := range messages[0].To {
				servers[to].HandleMessage(0, messages[0].Payload)
			}
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	var transfers sync.WaitGroup
	transfers.Go(func() {
		for ticks := time.Tick(time.Second / stepsPerSecond); ctx.Err() == nil; <-ticks {
			link.transferBytes(client, bytesPerSecond/stepsPerSecond)
		}
	})
	err := client.Run(ctx)
	cancel()
	transfers.Wait()
	require.NoError(t, err)
	require.NoError(t, store.Close())
	_, recovery := storagetest.OpenStore(t, options)
	chain.RequireRoot(t, recovery.State, reports[len(reports)-1].Checkpoint)
	return reports, sent
}

func TestDownloadKeepsValidChunksOfAPrunedImage(t *testing.T) {
	for name, options := range map[string]storagetest.Options{
		"created keys":       {WalletCount: 5000, PaymentCount: 100_000, CreatedCount: 100_000},
		"unchanged accounts": {WalletCount: 24 * ledger.AccountsPerChunk, PaymentCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			options.ValidatorCount, options.ImageInterval = 3, 2
			chain := storagetest.NewChain(t, options, 2)
			first := captureImage(t, chain)
			chain.AppendCheckpoint(t)
			second := captureImage(t, chain)
			synctest.Test(t, func(t *testing.T) {
				reports, sent := syncOverLink(t, chain, replacedImage{first, second, time.Now().Add(300 * time.Millisecond)}, 10<<20)
				require.NotEmpty(t, sent[2])
				isKept, keptCount := map[string]bool{}, 0
				for _, index := range sent[2] {
					isKept[string(first.chunks[index])] = true
				}
				for index, chunk := range second.chunks {
					if isKept[string(chunk)] {
						keptCount++
						require.NotContains(t, sent[4], index)
					}
				}
				last := reports[len(reports)-1]
				require.EqualValues(t, 4, last.Checkpoint)
				require.GreaterOrEqual(t, keptCount, 4)
				require.GreaterOrEqual(t, last.StoredChunkCount, keptCount)
			})
		})
	}
}

// BenchmarkSyncUnderQuotas downloads an image from 2,000 servers in real time, at the rate that 50 Mbit/s leave at peak load.
func BenchmarkSyncUnderQuotas(b *testing.B) {
	const interval, bytesPerSecond = 500, 4_300_000
	count := *quotaCreatedCount / interval
	chain := storagetest.NewChain(b, storagetest.Options{ValidatorCount: 2000, WalletCount: 1_000_000, ImageInterval: interval, PaymentCount: count, CreatedCount: count}, 0)
	for number := 1; number <= interval; number++ {
		chain.AppendCheckpoint(b)
		chain.Checkpoints[number].Bundle, chain.Checkpoints[number].Applied = nil, nil
	}
	source, imageBytes := captureImage(b, chain), 0
	for _, chunk := range source.chunks {
		imageBytes += len(chunk)
	}
	for b.Loop() {
		_, sent := syncOverLink(b, chain, source, bytesPerSecond)
		b.ReportMetric(float64(len(sent[interval]))/float64(len(source.chunks)), "copies")
	}
	b.ReportMetric(float64(imageBytes)/bytesPerSecond, "link-bound-s")
}
