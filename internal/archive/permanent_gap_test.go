package archive

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
)

func containsCheckpoint(ranges []statement.Range, number uint64) bool {
	return slices.ContainsFunc(ranges, func(listed statement.Range) bool {
		return listed.FirstCheckpoint <= number && number <= listed.LastCheckpoint
	})
}

func TestCheckpointBeforeAGapIsCoveredOrReported(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB293", "checkpoint 4 is in no range or gap") {
		return
	}
	source := newPrunedSource(t)
	archive := openArchive(t, source.chain, vfs.NewMem(), "/archive")
	archive.archiveThrough(t, 4)
	require.NoError(t, archive.CatchUp(t.Context(), source))
	coverage := archive.GetCoverage()
	require.True(t, containsCheckpoint(slices.Concat(coverage.Ranges, coverage.Gaps), 4), "checkpoint 4 is in no range or gap")
}

func TestNewArchiveGetsTheCheckpointsAfterAPermanentGap(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB293", "the new archive lacks checkpoint 10") {
		return
	}
	source, files := newPrunedSource(t), vfs.NewMem()
	first, late := openArchive(t, source.chain, files, "/first"), openArchive(t, source.chain, files, "/late")
	require.NoError(t, first.CatchUp(t.Context(), source))
	require.True(t, containsCheckpoint(first.GetCoverage().Ranges, 10))
	lateSource := &chainSource{chain: source.chain, firstNumber: 13, storedNumber: 13, images: map[uint64]*ledger.State{12: source.chain.State.Clone()}}
	source.chain.AppendCheckpoint(t)
	require.NoError(t, late.CatchUp(t.Context(), lateSource))
	require.NoError(t, late.FillGaps(t.Context(), peerFunc(first.ReadExtract)))
	require.True(t, containsCheckpoint(late.GetCoverage().Ranges, 10), "the new archive lacks checkpoint 10")
}
