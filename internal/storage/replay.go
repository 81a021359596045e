package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/parallel"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/checkpointlog"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/history"
)

// Replay is a pipeline of three stages, each one checkpoint or more ahead of the next:
//
//  1. read the entry and check its hashes
//  2. decode the batches, once the snapshot that their account indexes refer to exists
//  3. execute, compare the root with the stored one, and commit
//
// Stage 3 takes the accounts root of most checkpoints from the history, and then hashes all accounts once. If any root
// differs, the replay is repeated with the hashes of each checkpoint, which finds the first that diverges.
type replayItem struct {
	number  uint64
	root    protocol.Hash
	bundle  *checkpoint.Bundle
	batches map[protocol.Hash]*lane.Batch
}

// errDiverged reports an intact entry whose execution gives another root than the one that was stored.
var errDiverged = errors.New("replay diverged")

// replayLog advances the restored state until an entry is missing or damaged.
func (o *opener) replayLog() error {
	endNumber := o.log.GetNextNumber()
	err := o.replayUntil(endNumber, true)
	if errors.Is(err, errDiverged) {
		err = o.repeatReplay(endNumber)
	}
	if errors.Is(err, errDiverged) {
		// The state holds the diverging checkpoint, so it is rebuilt up to the one before.
		diverged := o.recovery.State.GetHeader().Number
		o.logDamages = append(o.logDamages, checkpointlog.Damage{Number: diverged, Cause: err})
		err = o.repeatReplay(diverged)
	}
	if errors.Is(err, disk.ErrDamaged) {
		o.logDamages = append(o.logDamages, checkpointlog.Damage{Number: o.recovery.State.GetHeader().Number + 1, Cause: err})
		return nil
	}
	return err
}

func (o *opener) repeatReplay(endNumber uint64) error {
	o.stopImageWriter()
	o.recovery.State = nil
	if err := o.restoreNewestImage(); err != nil {
		return err
	}
	return o.replayUntil(endNumber, false)
}

// replayUntil replays the checkpoints below endNumber.
func (o *opener) replayUntil(endNumber uint64, canAssumeRoots bool) error {
	state := o.recovery.State
	header := state.GetHeader()
	if err := o.appendRecoveredHeader(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	readItems, decodedItems := make(chan *replayItem, 2), make(chan *replayItem, 1)
	// A batch of epoch e can use the account indexes of snapshot e-2.
	accountCounts := make(chan uint32, 2)
	accountCounts <- header.PreviousAccountCount
	accountCounts <- header.AccountCount
	var stages errgroup.Group
	stages.Go(func() error {
		defer close(readItems)
		return o.readBundles(ctx, header.Number+1, endNumber, readItems)
	})
	stages.Go(func() error {
		defer close(decodedItems)
		o.decodeBatches(ctx, state, readItems, accountCounts, decodedItems)
		return nil
	})
	var executeErr error
	for item := range decodedItems {
		if executeErr = o.executeItem(item, endNumber, canAssumeRoots); executeErr != nil {
			break
		}
		accountCounts <- state.GetHeader().AccountCount
	}
	cancel()
	readErr := stages.Wait()
	return cmp.Or(o.rehashAccounts(), executeErr, readErr)
}

func (o *opener) rehashAccounts() error {
	if state := o.recovery.State; !state.RehashAccounts(parallel.RunTasks) {
		return fmt.Errorf("%w: the accounts do not match the stored header of checkpoint %d", errDiverged, state.GetHeader().Number)
	}
	return nil
}

// assumeStoredRoot excludes the checkpoints whose hashes an image or a proof needs.
func (o *opener) assumeStoredRoot(number, endNumber uint64) bool {
	if number%uint64(o.options.Genesis.ImageInterval) == 0 || number+ledger.UndoCount >= endNumber {
		return false
	}
	summary, _ := o.history.GetSummary(number)
	header, err := ledger.DecodeHeader(summary.Header)
	if err == nil {
		o.recovery.State.AssumeAccountsRoot(header.AccountsRoot, parallel.RunTasks)
	}
	return err == nil
}

func (o *opener) readBundles(ctx context.Context, firstNumber, endNumber uint64, output chan<- *replayItem) error {
	for number := firstNumber; number < endNumber; number++ {
		root, encoded, err := o.readEntry(number)
		if errors.Is(err, checkpointlog.ErrNotStored) {
			return nil
		} else if err != nil {
			return err
		}
		// This stage is fewer than governance.MinNoticeEpochs ahead of the state.
		bundle, err := checkpoint.DecodeBundle(o.recovery.State.GetGovernance().GetConfiguration(number), nil, encoded)
		if err != nil {
			return fmt.Errorf("bundle of checkpoint %d: %w: %w", number, err, disk.ErrDamaged)
		}
		select {
		case output <- &replayItem{number: number, root: root, bundle: bundle}:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (o *opener) decodeBatches(ctx context.Context, keys lane.KeySource, input <-chan *replayItem, accountCounts <-chan uint32, output chan<- *replayItem) {
	for item := range input {
		var accountCount uint32
		select {
		case accountCount = <-accountCounts:
		case <-ctx.Done():
			return
		}
		item.batches = make(map[protocol.Hash]*lane.Batch, len(item.bundle.Batches))
		decoded := make([]*lane.Batch, len(item.bundle.Batches))
		parallel.RunTasks(len(decoded), func(index int) {
			// Execute decides what a batch that does not decode means.
			decoded[index], _ = item.bundle.Batches[index].Decode(o.options.Genesis.NetworkID, keys, accountCount)
		})
		for _, batch := range decoded {
			if batch != nil {
				item.batches[batch.Hash] = batch
			}
		}
		select {
		case output <- item:
		case <-ctx.Done():
			return
		}
	}
}

func (o *opener) executeItem(item *replayItem, endNumber uint64, canAssumeRoots bool) error {
	if !canAssumeRoots || !o.assumeStoredRoot(item.number, endNumber) {
		if err := o.rehashAccounts(); err != nil {
			return err
		}
	}
	state := o.recovery.State
	transition, err := checkpoint.Execute(state.GetGovernance().Current, state, item.bundle, item.batches, nil)
	if err != nil {
		return fmt.Errorf("execute checkpoint %d: %w: %w", item.number, err, disk.ErrDamaged)
	}
	state.Commit(transition)
	if root := transition.Header.ComputeRoot(); root != item.root {
		return fmt.Errorf("%w: checkpoint %d gives root %x, and root %x is stored", errDiverged, item.number, root, item.root)
	}
	o.recovery.Certificate = item.bundle.Certificate.Encode()
	summary := history.Summary{Header: transition.Header.Encode(), Certificate: o.recovery.Certificate}
	if err := o.history.Append(item.number, summary, transition.Applied); err != nil {
		return err
	}
	// The last image that was due is written now; otherwise repeated crashes would lengthen the replay without bound.
	if item.number+uint64(o.options.Genesis.ImageInterval) >= endNumber && o.imageDamages[item.number] == nil {
		o.HandleCommit(state)
	}
	return nil
}
