package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestDiscardedHistoryGivesNoStatementBeforeItsComparison(t *testing.T) {
	kept, discarded, files := newSmallChain(t, 3), newSmallChain(t, 9), vfs.NewMem()
	kept.Reseed(7)
	kept.AppendCheckpoint(t)
	archive := openArchive(t, discarded, files, "/archive")
	archive.archiveThrough(t, 9)
	archive.close()
	archive = openArchive(t, discarded, files, "/archive")
	require.NoError(t, archive.CatchUp(t.Context(), &chainSource{chain: kept, storedNumber: 4}))
	page, err := archive.Archive.ListPayments(Query{Address: discarded.Checkpoints[4].Applied[0].Payee, Period: newRange(4, 4), Limit: 7})
	require.True(t, err != nil || len(page.Payments) == 0, "the archive lists a reversed payment")
	_, err = archive.Archive.ProveBalance(discarded.Checkpoints[4].Applied[0].Payee, 4)
	require.ErrorIs(t, err, ErrUncompared)
}

// requireNoStatementBeforePermanentGap archives discarded up to checkpoint 6. The validator then starts at image 8, and all peers have pruned checkpoint 7.
func requireNoStatementBeforePermanentGap(t *testing.T, discarded *storagetest.Chain) *testArchive {
	source, files := newPrunedSource(t), vfs.NewMem()
	archive := openArchive(t, discarded, files, "/archive")
	archive.archiveThrough(t, 6)
	archive.close()
	archive = openArchive(t, discarded, files, "/archive")
	if err := archive.CatchUp(t.Context(), source); err != nil {
		require.ErrorIs(t, err, errOtherHistory)
	}
	_ = archive.FillGaps(t.Context(), peerFunc(source.ReadCheckpoint)) // The gap remains.
	page, err := archive.Archive.ListPayments(Query{Address: discarded.Checkpoints[4].Applied[0].Payee, Period: newRange(4, 4), Limit: 7})
	require.True(t, err != nil || len(page.Payments) == 0, "the archive lists a reversed payment")
	return archive
}

func TestDiscardedHistoryBeforeAPermanentGapGivesNoStatement(t *testing.T) {
	discarded := newSmallChain(t, 3)
	for discarded.Reseed(7); discarded.State.GetHeader().Number < 6; {
		discarded.AppendCheckpoint(t)
	}
	archive := requireNoStatementBeforePermanentGap(t, discarded)
	require.ErrorIs(t, New(archive.options).Open(), errOtherHistory)
}

func TestDiscardedHistoryThatNoAccountContradictsGivesNoStatement(t *testing.T) {
	if !knownbug.ExpectFailure(t, "KB1440", "lists a reversed payment") {
		requireNoStatementBeforePermanentGap(t, newConcealedFork(t))
	}
}
