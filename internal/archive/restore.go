package archive

import (
	"context"
	"errors"
	"fmt"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage"
)

// ErrUnproven reports a last checkpoint that a database of format version 1 or 2 has stored without its bundle.
var ErrUnproven = errors.New("an earlier release has archived it without its batches, so nothing proves its payments")

// RestoreDirectory advances a closed data directory to the archive's last checkpoint: it installs the image of the
// replay base if the directory is older, and appends the later bundles. It stores only what a quorum has certified (R12).
// It must not run concurrently with Follow or Repair. After an interruption, another call continues.
func (a *Archive) RestoreDirectory(ctx context.Context, options storage.Options) error {
	a.importChanges()
	newest := a.view.Load().getNewestSpan()
	if err := errors.Join(a.checkChanges(a.view.Load()), a.checkProven(newest)); err != nil {
		return err
	}
	base, err := a.findReplayBase(newest)
	if err != nil {
		return err
	}
	if err := a.advanceDirectory(options, base, func(store *storage.Store, _ *ledger.State) error { return a.installImage(ctx, store, base) }); err != nil {
		return err
	}
	return a.advanceDirectory(options, newest.last, func(store *storage.Store, state *ledger.State) error {
		return a.replayCheckpoints(state, newest.last, func(verified *verifiedCheckpoint, transition *ledger.Transition) error {
			if isExtract(verified.encoded) {
				return errors.New("it was copied from another archive without its batches")
			}
			return errors.Join(store.AppendCheckpoint(verified.encoded, verified.certificate, transition), ctx.Err())
		})
	})
}

// checkProven returns ErrUnproven unless archived ends with a bundle, or with a snapshot that has both certificates of an image.
func (a *Archive) checkProven(archived span) error {
	base, err := a.findReplayBase(archived)
	if err != nil || base < archived.last || base == 0 {
		return err
	}
	row, err := a.readSnapshotRow(base)
	if err == nil && (len(row.certificate) == 0 || !a.view.Load().hasSnapshot(base)) {
		return fmt.Errorf("checkpoint %d: %w", base, ErrUnproven)
	}
	return err
}

// advanceDirectory opens the data directory, and calls advance if it lacks checkpoint number.
func (a *Archive) advanceDirectory(options storage.Options, number uint64, advance func(*storage.Store, *ledger.State) error) (err error) {
	store, recovery, err := storage.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	header := recovery.State.GetHeader()
	if header.Number >= number {
		return nil
	}
	if _, isArchived := a.view.Load().findSpan(header.Number); isArchived {
		if err := a.compareRoot(header.Number, header.ComputeRoot()); err != nil { // R16: an image would replace the directory's history.
			return err
		}
	}
	// R13: a directory that is behind its archive can lack votes, and no stale test could detect that afterwards.
	if err := store.SetStale(true); err != nil {
		return err
	}
	return advance(store, recovery.State)
}

// installImage verifies snapshot number as state sync does. The next storage.Open checks the total supply.
func (a *Archive) installImage(ctx context.Context, store *storage.Store, number uint64) (err error) {
	manifest, descriptor, err := a.readCertifiedManifest(number)
	if err != nil {
		return err
	}
	if err := descriptor.VerifyCertificates(a.membership, manifest.GetHeader()); err != nil {
		return fmt.Errorf("verify snapshot %d: %w", number, err)
	}
	download, err := store.BeginDownload(manifest.GetHeader().Number, descriptor)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, download.Close()) }()
	for chunk := range manifest.CountChunks() {
		if download.HasChunk(chunk) {
			continue
		}
		encoded, err := a.readImageChunk(manifest, chunk)
		if err == nil {
			err = manifest.VerifyChunk(chunk, encoded)
		}
		if err == nil {
			err = errors.Join(download.AddChunk(chunk, encoded), ctx.Err())
		}
		if err != nil {
			return fmt.Errorf("restore snapshot %d: %w", number, err)
		}
	}
	return download.Install()
}
