package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/disk"
)

// otherHistoryFileName records a difference of roots, because the validator prunes the headers that show it.
const otherHistoryFileName = "other-history"

var errOtherHistory = errors.New("it holds another history than the validator follows; keep it as evidence, and set storage.archive_directory to a new directory")

// compareHistory confirms each span up to the newest snapshot that source has certified. It leaves a span whose end source lacks to compareWithPeers.
// A header has the previous root, so equal roots confirm all earlier checkpoints of the span too.
func (a *Archive) compareHistory(source Source, spans []span) error {
	certifiedNumber, _ := source.GetLatestCertifiedNumber()
	for _, archived := range spans {
		number := min(certifiedNumber, archived.last)
		if number < archived.first || a.confirmations.isConfirmed(number) {
			continue
		}
		if expected, _, isKnown := source.GetCertifiedHeader(number); isKnown {
			if err := a.confirmRoot(span{first: archived.first, last: number}, expected.ComputeRoot()); err != nil {
				return err
			}
		} else if number == archived.last {
			a.confirmations.addUncomparedSpan(archived)
		}
	}
	return nil
}

// compareWithPeers compares the end of each uncompared span with the next checkpoint of peers. It needs no disk space.
// If an honest peer has replied and none has that checkpoint, no comparison is possible, and the span is served (R7).
func (a *Archive) compareWithPeers(ctx context.Context, peers Peers) error {
	members := a.membership.GetLatest()
	minReplyCount := min(members.Parameters.FaultyCount+1, len(members.Validators)-1)
	for _, archived := range a.confirmations.listUncomparedSpans() {
		if a.confirmations.isConfirmed(archived.last) && a.canWrite() {
			continue // FillGaps repeats the search.
		}
		if verified := a.fetchCheckpoint(ctx, peers, archived.last+1, func(*verifiedCheckpoint) bool { return true }); verified != nil {
			if err := a.confirmRoot(archived, verified.previousRoot); err != nil {
				return err
			}
		} else if ctx.Err() == nil && peers.CountReplies() >= minReplyCount {
			a.confirmations.confirmSpan(archived, false)
		}
	}
	return nil
}

// confirmRoot confirms archived if its last snapshot has certifiedRoot, and otherwise stops the archive.
func (a *Archive) confirmRoot(archived span, certifiedRoot [32]byte) error {
	err := a.compareRoot(archived.last, certifiedRoot)
	if err == nil {
		a.confirmations.confirmSpan(archived, true)
	}
	return err
}

// compareRoot stops the archive, also for later starts, unless its snapshot number has certifiedRoot.
func (a *Archive) compareRoot(number uint64, certifiedRoot [32]byte) error {
	row, err := a.readSnapshotRow(number)
	if err != nil {
		return err
	}
	manifest, err := ledger.DecodeManifest(a.options.Genesis, a.options.Accounts, row.manifest)
	if err != nil || manifest.GetHeader().ComputeRoot() == certifiedRoot {
		return err
	}
	return a.recordOtherHistory(fmt.Errorf("its snapshot %d has the root %x, expected %x", number, manifest.GetHeader().ComputeRoot(), certifiedRoot))
}

// compareAcrossGap stops the archive, also for later starts, if the accounts of its last snapshot contradict those of the validator's later image.
// No root links the two, and the peers can have pruned the checkpoints between them.
func (a *Archive) compareAcrossGap(archived, image *ledger.State) error {
	if err := archived.CheckSuccessor(image); err != nil {
		return a.recordOtherHistory(fmt.Errorf("from its snapshot %d to the validator's snapshot %d, %w", archived.GetHeader().Number, image.GetHeader().Number, err))
	}
	return nil
}

func (a *Archive) recordOtherHistory(evidence error) error {
	err := fmt.Errorf("%w: %w", evidence, errOtherHistory)
	if writeErr := disk.WriteFile(a.files, a.files.PathJoin(a.options.Directory, otherHistoryFileName), fmt.Appendln(nil, err)); writeErr != nil {
		err = errors.Join(err, writeErr)
	}
	a.reportFault(err)
	return err
}

func (a *Archive) checkOtherHistoryFile() error {
	_, err := a.files.Stat(a.files.PathJoin(a.options.Directory, otherHistoryFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w; if the validator has returned to this history, delete the file %s instead", errOtherHistory, otherHistoryFileName)
}
