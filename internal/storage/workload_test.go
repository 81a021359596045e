package storage_test

import (
	"bytes"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/wire"
)

const (
	chainLength = 24
	// smallCapBytes makes a short chain rotate every log and prune.
	smallCapBytes = 1536 << 10
)

var smallChainOptions = storagetest.Options{ValidatorCount: 4, WalletCount: 200, ImageInterval: 4, PaymentCount: 30}

func newSmallChain(t testing.TB) *storagetest.Chain {
	return storagetest.NewChain(t, smallChainOptions, chainLength)
}

func getSmallOptions(chain *storagetest.Chain, fileSystem vfs.FS) storage.Options {
	options := chain.GetOptions(fileSystem)
	options.DiskCapBytes, options.HistoryIndexBytes = smallCapBytes, 64<<10
	return options
}

// progress is what a validator has appended, and what the store has acknowledged as durable.
type progress struct {
	checkpoint  uint64
	records     []protocol.Record
	syncedCount int
}

// workload drives a store as a validator does.
type workload struct {
	chain *storagetest.Chain

	mutex    sync.Mutex
	progress progress
}

func (w *workload) getProgress() progress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.progress
}

func (w *workload) updateProgress(update func(*progress)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update(&w.progress)
}

// runTick appends and syncs one record for each live epoch.
func (w *workload) runTick(store *storage.Store, applied uint64) error {
	serial := len(w.getProgress().records)
	records := []protocol.Record{
		{Epoch: applied + 2, Kind: wire.RecordBatch, Payload: bytes.Repeat([]byte{byte(serial)}, 1000+serial*97%2000)},
		{Epoch: applied + 1, Kind: wire.RecordConfidence, Payload: []byte{byte(serial), byte(serial >> 8)}},
	}
	w.updateProgress(func(p *progress) { p.records = append(slices.Clip(p.records), records...) })
	if err := store.AppendRecords(records); err != nil {
		return err
	}
	if err := store.SyncRecords(); err != nil {
		return err
	}
	w.updateProgress(func(p *progress) { p.syncedCount = len(p.records) })
	return nil
}

// runThrough applies the checkpoints up to number, each followed by two ticks.
func (w *workload) runThrough(t testing.TB, store *storage.Store, state *ledger.State, number uint64) error {
	for state.GetHeader().Number < number {
		if err := w.chain.StoreNext(t, store, state); err != nil {
			return err
		}
		applied := state.GetHeader().Number
		w.updateProgress(func(p *progress) { p.checkpoint = applied })
		time.Sleep(2 * time.Second)
		if err := store.DropRecordsThrough(applied); err != nil {
			return err
		}
		for range 2 {
			if err := w.runTick(store, applied); err != nil {
				return err
			}
		}
	}
	return nil
}

func selectRecordsAbove(records []protocol.Record, checkpoint uint64) []protocol.Record {
	return slices.DeleteFunc(slices.Clone(records), func(record protocol.Record) bool { return record.Epoch <= checkpoint })
}

// requireConsistent checks what holds even after damage: a true snapshot, and no invented record.
func requireConsistent(t testing.TB, chain *storagetest.Chain, recovery *storage.Recovery, expected progress) {
	t.Helper()
	number := recovery.State.GetHeader().Number
	chain.RequireRoot(t, recovery.State, number)
	if !bytes.Equal(recovery.Certificate, chain.Checkpoints[number].Certificate) {
		t.Fatalf("the recovered certificate is not that of checkpoint %d", number)
	}
	appended := selectRecordsAbove(expected.records, number)
	if count := len(recovery.Records); count > len(appended) || count > 0 && !reflect.DeepEqual(recovery.Records, appended[:count]) {
		t.Fatalf("the %d recovered records are not a prefix of the %d appended above checkpoint %d", count, len(appended), number)
	}
}

// requireNothingLost checks that recovery has every acknowledged checkpoint and record, and is not stale.
func requireNothingLost(t testing.TB, chain *storagetest.Chain, recovery *storage.Recovery, expected progress) {
	t.Helper()
	requireConsistent(t, chain, recovery, expected)
	number := recovery.State.GetHeader().Number
	syncedCount := len(selectRecordsAbove(expected.records[:expected.syncedCount], number))
	if recovery.IsStale || number < expected.checkpoint || len(recovery.Records) < syncedCount {
		t.Fatalf("recovered IsStale=%v, checkpoint %d and %d records; expected false, at least %d and at least %d",
			recovery.IsStale, number, len(recovery.Records), expected.checkpoint, syncedCount)
	}
}

// requireUsable continues from recovery to the next checkpoint, reopens the store, and checks that nothing is lost.
func requireUsable(t testing.TB, chain *storagetest.Chain, options storage.Options, store *storage.Store, recovery *storage.Recovery) {
	t.Helper()
	resumed := &workload{chain: chain, progress: progress{records: recovery.Records, syncedCount: len(recovery.Records)}}
	require.NoError(t, store.SetStale(false))
	require.NoError(t, resumed.runThrough(t, store, recovery.State, recovery.State.GetHeader().Number+1))
	require.NoError(t, store.Close())
	store, recovery, err := storage.Open(options)
	require.NoError(t, err)
	requireNothingLost(t, chain, recovery, resumed.getProgress())
	require.NoError(t, store.Close())
}
