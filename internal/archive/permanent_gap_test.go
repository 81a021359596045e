package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
)

// partPeer is a peer that answers after others have sent an altered copy of its answer, and the answer for the previous checkpoint.
type partPeer func(number uint64, part int) []byte

func (read partPeer) FetchCheckpoint(_ context.Context, number uint64, part int, isValid func([]byte) bool) bool {
	encoded := read(number, part)
	if len(encoded) == 0 {
		return false
	}
	altered := slices.Clone(encoded)
	altered[len(altered)-1] ^= 1
	return isValid(altered) || isValid(read(number-1, part)) || isValid(encoded)
}

func (partPeer) CountReplies() int { return 3 }

// KB293
func TestEveryPastCheckpointIsInOneRangeOrGap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var current view
		for first := uint64(0); len(current.spans) < 4; first = current.getNewestSpan().last + 1 + random.Uint64N(2) {
			current.spans = append(current.spans, span{first: first, last: first + random.Uint64N(4)})
			if random.IntN(2) == 0 {
				current.certifiedEnds = append(current.certifiedEnds, current.getNewestSpan().last)
			}
		}
		coverage := current.getCoverage()
		for number := uint64(1); number < current.getNewestSpan().last; number++ {
			containsNumber := func(listed statement.Range) bool {
				return listed.FirstCheckpoint <= number && number <= listed.LastCheckpoint
			}
			archived, _ := current.findSpan(number)
			isProven := current.hasSnapshot(number) && number > archived.first
			require.Equal(t, isProven, slices.ContainsFunc(coverage.Ranges, containsNumber), "checkpoint %d of %+v", number, current)
			require.Equal(t, !isProven, slices.ContainsFunc(coverage.Gaps, containsNumber), "checkpoint %d of %+v", number, current)
		}
	}
}

func TestCertificateOfAPeerProvesTheCheckpointBeforeAGap(t *testing.T) {
	source, files := newPrunedSource(t), vfs.NewMem()
	archive := openArchive(t, source.chain, files, "/archive")
	archive.archiveThrough(t, 4)
	require.NoError(t, archive.CatchUp(t.Context(), source))
	require.Equal(t, []statement.Range{newRange(4, 8)}, archive.GetCoverage().Gaps)
	require.NoError(t, archive.FillGaps(t.Context(), partPeer(func(number uint64, part int) []byte {
		if part != PartCertificate {
			return nil
		}
		return source.chain.Checkpoints[number].Certificate
	})))
	archive.close()
	archive = openArchive(t, source.chain, files, "/archive")
	require.NoError(t, archive.CatchUp(t.Context(), source))
	require.Equal(t, []statement.Range{newRange(5, 8)}, archive.GetCoverage().Gaps)
	require.NoError(t, archive.FillGaps(t.Context(), peerFunc(source.ReadCheckpoint))) // No peer can compare the range.
	archive.requireStatement(t, source.chain.State.GetKey(0), newRange(1, 4))
}

func TestNewArchiveGetsTheCheckpointsAfterAPermanentGap(t *testing.T) {
	source, files := newPrunedSource(t), vfs.NewMem()
	first, late := openArchive(t, source.chain, files, "/first"), openArchive(t, source.chain, files, "/late")
	lateSource := &chainSource{chain: source.chain, firstNumber: 13, storedNumber: 13, images: map[uint64]*ledger.State{12: source.chain.State.Clone()}}
	source.chain.AppendCheckpoint(t)
	source.storedNumber = 13
	require.NoError(t, first.CatchUp(t.Context(), source))
	require.NoError(t, late.CatchUp(t.Context(), lateSource))
	require.NoError(t, late.FillGaps(t.Context(), partPeer(func(number uint64, part int) []byte {
		return first.ReadPart(number, min(part, partNextImage))
	})))
	require.Equal(t, []statement.Range{newRange(1, 12)}, late.GetCoverage().Gaps, "after a peer that sends no valid chunk")

	require.NoError(t, late.FillGaps(t.Context(), partPeer(first.ReadPart)))
	require.Equal(t, statement.Coverage{Ranges: []statement.Range{newRange(9, 12)}, Gaps: []statement.Range{newRange(1, 8)}}, late.GetCoverage())
	late.requireStatement(t, source.chain.State.GetKey(0), newRange(9, 12))
}

func TestImageWithoutAValidCertificateIsRejected(t *testing.T) {
	source := newPrunedSource(t)
	archive := openArchive(t, source.chain, vfs.NewMem(), "/archive")
	descriptor, _ := source.ReadImageDescriptor(8)
	_, _, err := archive.verifyDescriptor(descriptor.Encode())
	require.NoError(t, err)
	descriptor.NextCertificate = descriptor.Certificate
	_, _, err = archive.verifyDescriptor(descriptor.Encode())
	require.Error(t, err)
}
