package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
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

// The archive ends at checkpoint 6, its validator starts at image 8, and all peers have pruned checkpoint 7.
func TestDiscardedHistoryBeforeAPermanentGapGivesNoStatement(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1440", "lists a reversed payment") {
		return
	}
	source, discarded, files := newPrunedSource(t), newSmallChain(t, 3), vfs.NewMem()
	for discarded.Reseed(7); discarded.State.GetHeader().Number < 6; {
		discarded.AppendCheckpoint(t)
	}
	archive := openArchive(t, discarded, files, "/archive")
	archive.archiveThrough(t, 6)
	archive.close()
	archive = openArchive(t, discarded, files, "/archive")
	require.NoError(t, archive.CatchUp(t.Context(), source))
	_ = archive.FillGaps(t.Context(), peerFunc(source.ReadCheckpoint)) // The gap remains.
	page, err := archive.Archive.ListPayments(Query{Address: discarded.Checkpoints[4].Applied[0].Payee, Period: newRange(4, 4), Limit: 7})
	require.True(t, err != nil || len(page.Payments) == 0, "the archive lists a reversed payment")
}
