package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// createAccounts pays the next count key numbers from account 0, which must make no other payment.
func createAccounts(state *State, count int) {
	first, deposits := int(state.GetHeader().AccountCount), make([]*lane.Payment, count)
	for position := range deposits {
		deposits[position] = newPayment(0, state.GetAccount(0).NextSequence+uint64(position), first+position, 1)
	}
	applyPayments(state, deposits...)
}

func TestCreatedKeysHaveTheRootsAndPathsOfTheFormat(t *testing.T) {
	var created createdKeys
	var keys []payment.Address
	counts := []int{1, 8, 9, 63, 64, 65, 512, 4097, keysPerChunk - 1, keysPerChunk, keysPerChunk + 1, 8 * keysPerChunk, 8*keysPerChunk + 70}
	for _, count := range counts {
		first := len(keys)
		for len(keys) < count {
			keys = append(keys, deriveKey(len(keys)))
		}
		var reader sync.WaitGroup
		reader.Go(func() {
			for offset := range first {
				if found, isFound := created.findOffset(&keys[offset]); !isFound || int(found) != offset {
					t.Errorf("findOffset returned (%d, %v) for key %d during an append", found, isFound, offset)
					return
				}
			}
		})
		created.appendKeys(keys[first:])
		reader.Wait()
	}
	for _, count := range counts {
		for _, offset := range []int{0, count - 1} {
			var expected treePath
			require.Equal(t, foldSlots(castSlice[[32]byte](keys[:count]), offset, expected[:]), created.computeRoot(count), "count %d", count)
			require.Equal(t, expected, created.computePath(offset, count), "offset %d of %d", offset, count)
		}
	}
}

func TestDamagedKeyMappingGivesNoAnswer(t *testing.T) {
	f := newFixture([]uint64{1 << 20}, 1)
	createAccounts(f.state, keysPerChunk+5)
	image := f.state.BeginImage()
	chunks := encodeChunks(image)
	for _, size := range []int{0, KeyChunkSize - 32, KeyChunkSize + 32} {
		restorer, err := NewRestorer(f.genesis, f.opening, image.GetManifest())
		require.NoError(t, err)
		resized := append(slices.Clone(chunks[1]), make([]byte, 32)...)[:size]
		require.Error(t, restorer.AddChunk(1, resized))
		require.Error(t, restorer.VerifyChunk(1, resized))
	}
	restored := f.restoreState(t, image.GetManifest(), chunks)
	mapping, key := &KeyMapping{Content: slices.Clone(chunks[1]), Path: "keys"}, f.state.GetKey(8)
	image.MapKeyChunk(0, chunks[1], mapping)
	require.Equal(t, key, f.state.GetKey(8))
	createAccounts(f.state, 100)
	createAccounts(restored, 100)
	require.Equal(t, restored.GetHeader(), f.state.GetHeader())

	mapping.Content[7*32] ^= 1
	require.Panics(t, func() { f.state.GetKey(8) })
	require.Panics(t, func() { f.state.FindIndex(&key) })
	require.Panics(t, func() { f.state.ProveAccount(new(f.state.GetKey(1)), 2) })
}

func TestIndexGrowthPerCheckpointDoesNotDependOnTheKeyCount(t *testing.T) {
	const checkpointKeyCount = 30_000
	var index keyIndex
	var tables [shardCount]*slotTable
	random, slots := rand.New(rand.NewPCG(1, 1)), make([]uint64, checkpointKeyCount)
	for number := range 100 {
		for position := range slots {
			slots[position] = random.Uint64() | 1
		}
		index.insertSlots(slots)
		allocatedCount := 0
		for shard := range tables {
			if table := index.shards.Load()[shard].table.Load(); table != tables[shard] {
				tables[shard], allocatedCount = table, allocatedCount+len(*table)
			}
		}
		require.Less(t, allocatedCount, 10*checkpointKeyCount, "checkpoint %d", number)
	}
}

func TestLargeBucketGrowsInBoundedSteps(t *testing.T) {
	const recordCount = 7 * maxInstantCopyCount
	getID := func(number int) (id payment.RequestID) {
		binary.BigEndian.PutUint64(id[:], uint64(number))
		return id
	}
	bucket := newSettledBucket(1, 0)
	var earlier *settledBucket
	for number := range recordCount {
		if number == 3*maxInstantCopyCount-100 { // The larger arrays are almost complete.
			earlier, bucket = bucket, bucket.beginSuccessor(2)
		}
		if capacity := cap(bucket.records); number == capacity && capacity > maxInstantCopyCount {
			require.Len(t, bucket.larger.records, capacity-copiesPerRecord)
		}
		bucket.addRecord(3, new(getID(number)), RequestPaid)
	}
	for number := range recordCount + 10 {
		for _, searched := range []*settledBucket{earlier, bucket} {
			if state, _ := searched.findRecord(3, new(getID(number))); (state == RequestPaid) != (number < len(searched.records)) {
				t.Fatalf("request %d has state %d in a bucket of %d records", number, state, len(searched.records))
			}
		}
	}
	require.Len(t, bucket.records, recordCount)
}

func TestAccountSettlesARequestInTheCheckpointThatCreatesIt(t *testing.T) {
	state, ranged := newFixture([]uint64{100}, 1).state, convertToRanged(newPayment(7, 0, 0, 5), 9)
	createAccounts(state, 2)
	require.Len(t, applyPayments(state, newPayment(0, 2, 7, 5), ranged).Applied, 2)
	require.Equal(t, RequestPaid, state.GetRequestState(3, ranged.GetRequestKey()))
}
