package statesync

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/storagetest"
)

const (
	validatorCount = 11
	oldImage       = 4
	newImage       = 8
	chunkCount     = 7 // six of accounts and one of created keys
	linkDelay      = 20 * time.Millisecond
)

// image is an ImageSource with one image in memory.
type image struct {
	number     uint64
	descriptor imagefile.Descriptor
	chunks     [][]byte
}

func (i *image) ListImages() []uint64 { return []uint64{i.number} }

func (i *image) ReadImageDescriptor(number uint64) (*imagefile.Descriptor, bool) {
	return &i.descriptor, number == i.number
}

func (i *image) ReadImageChunk(number uint64, index int) ([]byte, bool) {
	if number != i.number || index >= len(i.chunks) {
		return nil, false
	}
	return i.chunks[index], true
}

type fixture struct {
	*storagetest.Chain
	images map[uint64]*image
}

// newFixture returns a chain with the images that a real store wrote of it.
func newFixture(t *testing.T) *fixture { return newRangedFixture(t, 0) }

// newRangedFixture is newFixture with storagetest.Options.FirstRangedEpoch.
func newRangedFixture(t *testing.T, firstRangedEpoch uint64) *fixture {
	options := storagetest.Options{ValidatorCount: validatorCount, WalletCount: 5*ledger.AccountsPerChunk + 100, ImageInterval: oldImage, PaymentCount: 100}
	options.FirstRangedEpoch = firstRangedEpoch
	f := &fixture{Chain: storagetest.NewChain(t, options, newImage+1), images: make(map[uint64]*image)}
	synctest.Test(t, func(t *testing.T) {
		store, recovery := storagetest.OpenStore(t, f.GetOptions(storagetest.NewFormattedFiles(t)))
		f.StoreThrough(t, store, recovery.State, newImage+1)
		for _, number := range store.ListImages() {
			descriptor, _ := store.ReadImageDescriptor(number)
			f.images[number] = &image{number: number, descriptor: *descriptor}
			manifest, err := ledger.DecodeManifest(f.Genesis, f.Accounts, descriptor.Manifest)
			require.NoError(t, err)
			for index := range manifest.CountChunks() {
				chunk, _ := store.ReadImageChunk(number, index)
				f.images[number].chunks = append(f.images[number].chunks, chunk)
			}
		}
	})
	return f
}

// peer is an honest server of source, whose replies pass through editReply, which drops one by returning false.
type peer struct {
	source    *image
	editReply func(*message) bool
}

// runClient syncs validator 0 from peers, which are validators 1 and up, and returns the indexes of the delivered chunks.
func (f *fixture) runClient(ctx context.Context, store *storage.Store, peers []peer) (delivered []int, err error) {
	var mutex sync.Mutex
	servers := make([]*Server, validatorCount)
	client := NewClient(ClientConfig{Store: store, Genesis: f.Genesis, Membership: membership.NewHistory(f.Genesis), Send: func(messages []protocol.Message) {
		for _, to := range messages[0].To {
			if servers[to] != nil {
				servers[to].HandleMessage(0, messages[0].Payload)
			}
		}
	}})
	for position, serving := range peers {
		servers[position+1] = NewServer(serving.source, validatorCount, false, newFastScheduler(), func(messages []protocol.Message) {
			reply, _ := decodeMessage(slices.Clone(messages[0].Payload))
			mutex.Lock()
			defer mutex.Unlock()
			if serving.editReply != nil && !serving.editReply(&reply) {
				return
			}
			if reply.kind == kindChunk {
				delivered = append(delivered, reply.chunkIndex)
			}
			delay := linkDelay
			if serving.editReply != nil {
				delay /= 2 // faulty peers answer first
			}
			time.AfterFunc(delay, func() { client.HandleMessage(protocol.ValidatorIndex(position+1), reply.encode()) })
		})
	}
	err = client.Run(ctx)
	for _, server := range servers[1 : len(peers)+1] {
		server.Close()
	}
	return delivered, err
}

// requireSynced reopens the store and checks that its next root equals that of a validator that never stopped.
func (f *fixture) requireSynced(t *testing.T, store *storage.Store, files vfs.FS) {
	t.Helper()
	require.NoError(t, store.Close())
	store, recovery := storagetest.OpenStore(t, f.GetOptions(files))
	f.RequireRoot(t, recovery.State, newImage)
	if recovery.IsStale || !slices.Equal(recovery.Certificate, f.Checkpoints[newImage].Certificate) {
		t.Fatalf("IsStale is %v, expected false with certificate %d", recovery.IsStale, newImage)
	}
	if _, isKnown := store.FindPayment(f.Checkpoints[newImage].Applied[0].ID); isKnown {
		t.Fatal("a payment from before the synced snapshot is known")
	}
	f.StoreThrough(t, store, recovery.State, newImage+1)
	require.NoError(t, store.Close())
	_, recovery = storagetest.OpenStore(t, f.GetOptions(files))
	f.RequireRoot(t, recovery.State, newImage+1)
}

func acceptReply(*message) bool { return true }

func TestSyncTransfersTheSettledSet(t *testing.T) {
	f := newRangedFixture(t, oldImage+1)
	require.Greater(t, len(f.images[newImage].chunks), chunkCount)
	falsifiesRecords := peer{f.images[newImage], func(reply *message) bool {
		if reply.kind == kindChunk && reply.chunkIndex >= chunkCount {
			reply.payload[len(reply.payload)-1] = byte(ledger.RequestCancelled)
		}
		return true
	}}
	synctest.Test(t, func(t *testing.T) {
		files := storagetest.NewFormattedFiles(t)
		store, _ := storagetest.OpenStore(t, f.GetOptions(files))
		_, err := f.runClient(t.Context(), store, []peer{falsifiesRecords, {source: f.images[newImage]}})
		require.NoError(t, err)
		f.requireSynced(t, store, files)
	})
}

func TestClient(t *testing.T) {
	f := newFixture(t)
	honest := peer{source: f.images[newImage]}
	editChunks := func(edit func(*message)) peer {
		return peer{honest.source, func(reply *message) bool {
			if reply.kind == kindChunk {
				edit(reply)
			}
			return true
		}}
	}
	for name, faulty := range map[string]peer{
		"honest":        honest,
		"silent":        {honest.source, func(*message) bool { return false }},
		"stalls chunks": {honest.source, func(reply *message) bool { return reply.kind == kindOffer }},
		"old image":     {f.images[oldImage], acceptReply},
		"false number":  {honest.source, func(reply *message) bool { reply.number += 1000; return true }},
		"false balance": editChunks(func(reply *message) { reply.payload[1] ^= 1 }),
		"wrong index":   editChunks(func(reply *message) { reply.chunkIndex = (reply.chunkIndex + 1) % (chunkCount + 1) }),
		"lacks chunks":  editChunks(func(reply *message) { reply.payload = nil }),
	} {
		t.Run("four of ten peers: "+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files, startTime := storagetest.NewFormattedFiles(t), time.Now()
				store, _ := storagetest.OpenStore(t, f.GetOptions(files))
				_, err := f.runClient(t.Context(), store, slices.Concat(slices.Repeat([]peer{faulty}, 4), slices.Repeat([]peer{honest}, 6)))
				require.NoError(t, err)
				if elapsed := time.Since(startTime); elapsed > offerTimeout+3*hedgeDelay {
					t.Errorf("the sync took %v of virtual time, expected at most %v", elapsed, offerTimeout+3*hedgeDelay)
				}
				f.requireSynced(t, store, files)
			})
		})
	}

	t.Run("no newer image", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			store, recovery := storagetest.OpenStore(t, f.GetOptions(storagetest.NewFormattedFiles(t)))
			f.StoreThrough(t, store, recovery.State, newImage)
			if _, err := f.runClient(t.Context(), store, []peer{honest, {source: f.images[oldImage]}}); !errors.Is(err, ErrNoImage) {
				t.Fatalf("Run returned %v, expected ErrNoImage", err)
			}
		})
	})

	t.Run("resumes after a power loss", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const keptCount = 4
			memory := storagetest.NewFormattedFiles(t)
			store, recovery := storagetest.OpenStore(t, f.GetOptions(memory))
			f.StoreThrough(t, store, recovery.State, oldImage) // leaves an image that waits for its certificate
			ctx, cancel := context.WithTimeout(t.Context(), 2*stallTimeout)
			defer cancel()
			partial := peer{honest.source, func(reply *message) bool { return reply.chunkIndex < keptCount }}
			if _, err := f.runClient(ctx, store, []peer{partial}); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("Run returned %v, expected the deadline", err)
			}
			files := storagetest.CloneFiles(memory, 0, 0)
			store, _ = storagetest.OpenStore(t, f.GetOptions(files))
			delivered, err := f.runClient(t.Context(), store, []peer{honest})
			require.NoError(t, err)
			if !slices.Equal(delivered, []int{4, 5, 6}) {
				t.Errorf("the second run fetched chunks %v, expected those from %d on", delivered, keptCount)
			}
			f.requireSynced(t, store, files)
		})
	})

	t.Run("crash at every write", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			memory, isSyncing := storagetest.NewFormattedFiles(t), false
			var crashes []*vfs.MemFS
			store, _ := storagetest.OpenStore(t, f.GetOptions(storagetest.InterceptWrites(memory, func(errorfs.Op) error {
				if isSyncing {
					crashes = append(crashes, storagetest.CloneFiles(memory, 50, uint64(len(crashes))))
				}
				return nil
			})))
			isSyncing = true
			_, err := f.runClient(t.Context(), store, []peer{honest})
			require.NoError(t, err)
			for _, files := range crashes {
				store, recovery := storagetest.OpenStore(t, f.GetOptions(files))
				if recovery.State.GetHeader().Number == 0 {
					_, err := f.runClient(t.Context(), store, []peer{honest})
					require.NoError(t, err)
				}
				f.requireSynced(t, store, files)
			}
		})
	})

	t.Run("every mutated descriptor byte is rejected", func(t *testing.T) {
		store, _ := storagetest.OpenStore(t, f.GetOptions(storagetest.NewFormattedFiles(t)))
		client := NewClient(ClientConfig{Store: store, Genesis: f.Genesis, Membership: membership.NewHistory(f.Genesis)})
		offer := message{kind: kindOffer, number: newImage, payload: honest.source.descriptor.Encode()}
		_, err := client.verifyOffer(offer)
		require.NoError(t, err)
		for offset := range offer.payload {
			offer.payload[offset] ^= 1
			if _, err := client.verifyOffer(offer); err == nil {
				t.Errorf("the descriptor is accepted with byte %d changed", offset)
			}
			offer.payload[offset] ^= 1
		}
	})
}

// newFastScheduler returns a Scheduler whose rate for state sync has grown to the limit, as on a fast link.
func newFastScheduler() *egress.Scheduler {
	scheduler := egress.NewScheduler()
	flow := scheduler.NewFlow(egress.ClassStateSync)
	for now := time.Now().Add(-time.Minute); scheduler.GetStatus()[egress.ClassStateSync].BytesPerSecond < egress.MaxBytesPerSecond; now = now.Add(100 * time.Millisecond) {
		for flow.GetDelay(now) == 0 {
			flow.ChargeBytes(now, minReplyCostBytes)
		}
		scheduler.AdjustRates(now, egress.LinkState{ResponseTime: 100 * time.Millisecond})
	}
	return scheduler
}

func TestServerDividesItsRateEquallyAmongThePeers(t *testing.T) {
	const chunkBytes, seconds, documentedBytesPerSecond = 256 << 10, 10, 12 << 20
	for _, peerCount := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			sentBytes := make([]int, peerCount)
			server := NewServer(&image{number: 1, chunks: slices.Repeat([][]byte{make([]byte, chunkBytes)}, seconds*100)}, validatorCount, false, newFastScheduler(), func(messages []protocol.Message) {
				sentBytes[messages[0].To[0]] += len(messages[0].Payload)
			})
			for chunkIndex := range seconds * 100 {
				for requester := range peerCount {
					for range 1 + 100*requester {
						server.HandleMessage(protocol.ValidatorIndex(requester), message{kind: kindChunkRequest, number: 1, chunkIndex: chunkIndex}.encode())
					}
				}
				time.Sleep(10 * time.Millisecond)
			}
			server.Close()
			expected := seconds*documentedBytesPerSecond/peerCount + egress.MaxBurstBytes/peerCount
			if slices.Min(sentBytes) < expected-2*chunkBytes || slices.Max(sentBytes) > expected+2*chunkBytes {
				t.Errorf("the peers received %v bytes, expected about %d each", sentBytes, expected)
			}
		})
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(message{kind: kindChunkRequest, number: 128, chunkIndex: 600}.encode())
	f.Add(message{kind: kindOffer, number: 128, payload: (&imagefile.Descriptor{Manifest: []byte{1}, Certificate: []byte{2}}).Encode()}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeMessage(encoded)
		if err != nil {
			return
		}
		if again, err := decodeMessage(decoded.encode()); err != nil || !slices.Equal(again.encode(), decoded.encode()) {
			t.Fatalf("the round trip of %+v gives %+v, %v", decoded, again, err)
		}
		if descriptor, err := imagefile.DecodeDescriptor(decoded.payload); err == nil && len(descriptor.Encode()) > len(decoded.payload) {
			t.Fatal("a descriptor grows in a round trip")
		}
	})
}
