package imagefile

import (
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/parallel"
	"voltra.dev/voltra/internal/storage/disk"
)

// minRestoreWorkers overlaps disk reads with hashing on a machine with one core.
const minRestoreWorkers = 4

// RestoreState rebuilds the snapshot. It verifies every chunk against the header's root, and the
// supply, but no certificate. Content that fails a check is disk.ErrDamaged.
func (f *File) RestoreState(network *genesis.Genesis, accounts *ledger.GenesisAccounts, keys *KeyFile) (*ledger.State, *Descriptor, error) {
	defer f.EvictPageCache()
	descriptor, err := f.ReadDescriptor()
	if err != nil {
		return nil, nil, err
	}
	restorer, err := ledger.NewRestorer(network, accounts, descriptor.Manifest)
	if err != nil {
		return nil, nil, fmt.Errorf("image manifest: %w: %w", err, disk.ErrDamaged)
	}
	var workers errgroup.Group
	var startedCount atomic.Int64
	for range max(minRestoreWorkers, runtime.GOMAXPROCS(0)) {
		workers.Go(func() (err error) {
			worker := restoreWorker{file: f, keys: keys, restorer: restorer}
			for index := int(startedCount.Add(1)) - 1; index < restorer.CountChunks() && err == nil; index = int(startedCount.Add(1)) - 1 {
				err = worker.restoreChunk(interleaveIndex(index, restorer.CountChunks()))
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, nil, err
	}
	restorer.RunTasks = parallel.RunTasks
	state, err := restorer.Finish()
	if err != nil {
		return nil, nil, fmt.Errorf("image: %w: %w", err, disk.ErrDamaged)
	}
	return state, descriptor, nil
}

// interleaveIndex alternates between both ends of an image, so that accounts are decoded while one worker indexes keys.
func interleaveIndex(index, chunkCount int) int {
	if index%2 == 0 {
		return index / 2
	}
	return chunkCount - 1 - index/2
}

type restoreWorker struct {
	file      *File
	keys      *KeyFile
	restorer  *ledger.Restorer
	keyBuffer []byte
}

func (w *restoreWorker) restoreChunk(index int) error {
	chunk, mapping, err := w.readChunk(index)
	if err != nil {
		return err
	}
	if err := w.restorer.AddMappedChunk(index, chunk, mapping); err != nil && mapping != nil {
		return fmt.Errorf("%s: %w: %w", mapping.Path, err, disk.ErrDamaged)
	} else if err != nil {
		return fmt.Errorf("image chunk %d: %w: %w", index, err, disk.ErrDamaged)
	}
	return nil
}

func (w *restoreWorker) readChunk(index int) (chunk []byte, mapping *ledger.KeyMapping, err error) {
	position, isKeyChunk := w.restorer.FindKeyChunk(index)
	if !isKeyChunk || w.file.HasChunk(index) { // Up to directory version 6, an image has all of its chunks.
		chunk, err = w.file.ReadChunk(index)
		return chunk, nil, err
	}
	if w.keyBuffer == nil {
		w.keyBuffer = make([]byte, ledger.KeyChunkSize)
	}
	if err = w.keys.ReadChunk(position, w.keyBuffer); err == nil {
		mapping, err = w.keys.MapChunk(position)
	}
	return w.keyBuffer, mapping, err
}
