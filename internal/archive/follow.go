package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/imagefile"
)

const pollInterval = 200 * time.Millisecond

// Source is the part of storage.Store that an Archive reads.
type Source interface {
	GetStoredNumber() uint64
	GetLatestCertifiedNumber() (number uint64, isKnown bool)
	GetCertifiedHeader(number uint64) (header *ledger.Header, certificate []byte, isKnown bool)
	ReadCheckpoint(number uint64) (bundle []byte, isStored bool)
	ListImages() []uint64
	ReadImageDescriptor(number uint64) (descriptor *imagefile.Descriptor, isStored bool)
	RestoreSnapshot(number uint64) (*ledger.State, error)
}

// Follow archives the checkpoints of source as they appear, until ctx ends, when it returns nil.
// Another Follow, which can have another source, continues where it stopped.
func (a *Archive) Follow(ctx context.Context, source Source) error {
	return a.pollUntilDone(ctx, func() error { return a.CatchUp(ctx, source) })
}

// pollUntilDone calls step repeatedly. An error ends it, and stays in the archive's Health.
func (a *Archive) pollUntilDone(ctx context.Context, step func() error) error {
	for {
		if a.isOpen.Load() {
			if err := step(); err != nil && ctx.Err() == nil {
				a.reportFault(err)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-a.lifetime.Done():
			return context.Cause(a.lifetime)
		case <-time.After(pollInterval):
		}
	}
}

// CatchUp archives the checkpoints that source has now, or fewer if ctx ends. It must not run concurrently with Follow.
func (a *Archive) CatchUp(ctx context.Context, source Source) error {
	_, err := runGuarded(ctx, a, func() (any, error) { return nil, a.archiveCheckpoints(ctx, source) })
	return err
}

func (a *Archive) archiveCheckpoints(ctx context.Context, source Source) error {
	a.followMutex.Lock()
	defer a.followMutex.Unlock()
	for hasAdvanced := true; hasAdvanced && ctx.Err() == nil && a.lifetime.Err() == nil; {
		var err error
		if hasAdvanced, err = a.advanceState(source); err != nil {
			// The state can be ahead of the database, so the next call reloads it.
			return errors.Join(fmt.Errorf("archive %s: %w", a.options.Directory, err), a.setKeys(nil))
		}
	}
	return nil
}

func (a *Archive) setKeys(state *ledger.State) error {
	return a.editView(func(edited *view) error { edited.keys = state; return nil })
}

func (a *Archive) advanceState(source Source) (hasAdvanced bool, err error) {
	current := a.view.Load()
	if (len(current.spans) == 0 || current.spans[0].first > 0) && a.canWrite() {
		// Every archive starts at the genesis, so what precedes its first image is a gap like any other.
		return true, a.writeFirstSnapshot(ledger.NewState(a.options.Genesis, a.options.Accounts), &imagefile.Descriptor{})
	} else if len(current.spans) == 0 {
		return false, nil
	}
	if err := a.compareHistory(source, current.spans); err != nil {
		return false, err
	}
	if err := a.checkChanges(current); err != nil {
		a.readWarningLimiter.Do(func() { a.options.Logger.Warn("archiving waits for a peer to supply a change", "error", err) })
		return false, nil
	}
	// This follows the check, which also fails for a change that the archived checkpoints contradict.
	if a.membership.GetLatest().Number > 0 && a.canWrite() {
		if err := a.changeFiles.RepairFiles(); err != nil {
			return false, err
		}
	}
	newest := current.getNewestSpan()
	last := newest.last
	if current.keys == nil {
		state, err := a.restoreState(newest)
		if err != nil {
			return false, fmt.Errorf("restore snapshot %d: %w", last, err)
		}
		if err := a.completeIndex(state); err != nil {
			return false, err
		}
		return true, a.setKeys(state)
	}
	if source.GetStoredNumber() <= last || !a.canWrite() {
		return false, nil
	}
	if encoded, isStored := source.ReadCheckpoint(last + 1); isStored {
		verified, err := a.verifyCheckpoint(last+1, encoded)
		if err != nil {
			return false, fmt.Errorf("verify checkpoint %d: %w", last+1, err)
		}
		if err := a.confirmRoot(newest, verified.previousRoot); err != nil {
			return false, err
		}
		return true, a.applyCheckpoint(current.keys, verified)
	}
	return a.startSpan(source, current.keys)
}

// startSpan starts at the oldest snapshot after archived whose next checkpoint source has or will have.
func (a *Archive) startSpan(source Source, archived *ledger.State) (isStarted bool, err error) {
	minNumber := archived.GetHeader().Number + 1
	for _, number := range source.ListImages() {
		descriptor, isStored := source.ReadImageDescriptor(number)
		if number < minNumber || !isStored {
			continue
		}
		if number < source.GetStoredNumber() {
			if _, isStored := source.ReadCheckpoint(number + 1); !isStored {
				continue
			}
		}
		state, err := source.RestoreSnapshot(number)
		if err != nil {
			a.options.Logger.Warn("the archive cannot start from an image", "checkpoint", number, "error", err)
			continue
		}
		if err := a.compareAcrossGap(archived, state); err != nil {
			return false, err
		}
		if err := a.changeFiles.RepairFiles(); err != nil {
			return false, err
		}
		if err := a.writeFirstSnapshot(state, descriptor); err != nil {
			return false, err
		}
		a.options.Logger.Warn("the validator's log lacks checkpoints, so the archive requests them from peers", "first", minNumber, "last", number)
		return true, nil
	}
	return false, nil
}

// applyCheckpoint applies verified to the state that precedes it, and archives it.
func (a *Archive) applyCheckpoint(state *ledger.State, verified *verifiedCheckpoint) error {
	if err := a.changeFiles.RepairFiles(); err != nil {
		return err
	}
	if a.isImageNumber(state.GetHeader().Number) {
		if err := a.writeExtraChunks(state); err != nil {
			return err
		}
	}
	transition, err := verified.prepareTransition(state)
	if err != nil {
		return fmt.Errorf("execute checkpoint %d: %w", state.GetHeader().Number+1, err)
	}
	if header := transition.Header; slices.ContainsFunc(a.view.Load().spans, func(next span) bool { return next.first == header.Number }) {
		if err := a.compareRoot(header.Number, header.ComputeRoot()); err != nil { // Peers can have filled the gap with another history.
			return err
		}
	}
	state.Commit(transition)
	if err := a.writeCheckpoint(state, transition, verified); err != nil {
		return fmt.Errorf("write checkpoint %d: %w", transition.Header.Number, err)
	}
	return nil
}
