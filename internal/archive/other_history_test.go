package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestArchiveOfAnotherHistoryServesNothing(t *testing.T) {
	kept, discarded := newSmallChain(t, 3), newSmallChain(t, 9)
	kept.Reseed(7)
	images := map[uint64]*ledger.State{}
	for kept.State.GetHeader().Number < 14 {
		if kept.AppendCheckpoint(t); kept.State.GetHeader().Number == 12 {
			images[12] = kept.State.Clone()
		}
	}
	reversed, log := discarded.Checkpoints[4].Applied[0], &chainSource{chain: kept, firstNumber: 1, storedNumber: 14}
	pruned := &chainSource{chain: kept, firstNumber: 13, storedNumber: 14, images: images}
	for name, source := range map[string]*chainSource{
		"shorter chain": {chain: kept, storedNumber: 5}, "equal length": {chain: kept, storedNumber: 9}, "longer chain": log, "pruned log": pruned,
	} {
		t.Run(name, func(t *testing.T) {
			files := vfs.NewMem()
			archive := openArchive(t, discarded, files, "/archive")
			archive.archiveThrough(t, 9)
			archive.close()
			archive = openArchive(t, discarded, files, "/archive")
			requireUnknown := func() {
				_, isFinal := archive.FindPayment(reversed.ID)
				_, _, isSpent := archive.FindSpend(reversed.GetCoin())
				_, _, isCertified := archive.GetCertifiedHeader(4)
				require.Equal(t, [3]bool{}, [3]bool{isFinal, isSpent, isCertified})
			}
			require.NoError(t, archive.CatchUp(t.Context(), &chainSource{chain: kept, storedNumber: 4}), "before the fork is certified")
			requireUnknown()

			err := archive.CatchUp(t.Context(), source)
			if source == pruned {
				err = archive.FillGaps(t.Context(), peerFunc(log.ReadCheckpoint))
			}
			require.ErrorIs(t, err, errOtherHistory)
			require.ErrorIs(t, archive.GetHealth().Failure, errOtherHistory)
			requireUnknown()
			_, err = archive.Archive.ListPayments(Query{Address: reversed.Payee})
			require.ErrorIs(t, err, ErrFailed)
			require.ErrorIs(t, New(archive.options).Open(), errOtherHistory)
		})
	}
}

func TestArchiveAheadOfItsValidatorContinues(t *testing.T) {
	chain, files := newSmallChain(t, 9), vfs.NewMem()
	archive := openArchive(t, chain, files, "/archive")
	archive.archiveThrough(t, 7)
	archive.close()
	archive = openArchive(t, chain, files, "/archive")
	for number := range uint64(10) {
		archive.archiveThrough(t, number)
		if number > 6 { // The validator has certified snapshot 6.
			archive.requireStatement(t, chain.State.GetKey(0), newRange(1, 6))
		} else {
			_, err := archive.Archive.ListPayments(Query{Address: chain.State.GetKey(0), Period: newRange(1, 6)})
			require.ErrorIs(t, err, ErrUncompared)
		}
	}
	archive.requireComplete(t, 8)
}

func TestGapIsNotJoinedWithAnotherHistory(t *testing.T) {
	source, discarded, files := newPrunedSource(t), newSmallChain(t, 3), vfs.NewMem()
	for discarded.Reseed(7); discarded.State.GetHeader().Number < 10; {
		discarded.AppendCheckpoint(t)
	}
	other := openArchive(t, discarded, files, "/other")
	other.archiveThrough(t, 10)
	archive := openArchive(t, source.chain, files, "/archive")
	require.NoError(t, archive.CatchUp(t.Context(), source))
	require.ErrorIs(t, archive.FillGaps(t.Context(), peerFunc(other.ReadExtract)), errOtherHistory)

	other.close()
	other = openArchive(t, discarded, files, "/other")
	require.NoError(t, other.CatchUp(t.Context(), &chainSource{chain: source.chain}))
	_, isServed := other.ReadExtract(4)
	require.False(t, isServed, "a checkpoint that the archive's validator has not confirmed")
}

// silentPeers is a network that the archive cannot reach.
type silentPeers struct{}

func (silentPeers) FetchCheckpoint(context.Context, uint64, int, func([]byte) bool) bool {
	return false
}

func (silentPeers) CountReplies() int { return 0 }

// newConcealedFork returns 6 checkpoints that leave the chain of newPrunedSource after the third. Their one payer has paid more often by image 8 of that.
func newConcealedFork(t *testing.T) *storagetest.Chain {
	fork := newSmallChain(t, 3)
	for range 3 {
		fork.AppendPayments(t, fork.State.GetKey(1), 1)
	}
	return fork
}

// KB175: the archive ends at checkpoint 6, and its validator starts at image 8.
func TestHistoryBeforeTheValidatorsHeadersIsComparedWithPeers(t *testing.T) {
	source, discarded := newPrunedSource(t), newConcealedFork(t)
	holders := peerFunc((&chainSource{chain: source.chain, storedNumber: 12}).ReadCheckpoint)
	prunedPeers := peerFunc(source.ReadCheckpoint)
	for name, test := range map[string]struct {
		chain             *storagetest.Chain
		searches          []Peers
		isFinal, isFailed bool
	}{
		"other history":               {discarded, []Peers{holders}, false, true},
		"other history, silent peers": {discarded, []Peers{silentPeers{}}, false, false},
		"other history, late holder":  {discarded, []Peers{prunedPeers, holders}, false, true},
		"same history":                {source.chain, []Peers{silentPeers{}, holders}, true, false},
		"same history, permanent gap": {source.chain, []Peers{prunedPeers}, true, false},
	} {
		for _, freeBytes := range []uint64{0, 500} {
			t.Run(fmt.Sprintf("%s, %d bytes free", name, freeBytes), func(t *testing.T) {
				files := &smallDisk{FS: vfs.NewMem()}
				files.freeBytes.Store(500)
				archive := openArchive(t, test.chain, files, "/archive")
				archive.archiveThrough(t, 6)
				archive.close()
				files.freeBytes.Store(freeBytes)
				archive = openArchive(t, test.chain, files, "/archive")
				requireLookups := func(expected bool) {
					applied := test.chain.Checkpoints[4].Applied[0]
					_, isFinal := archive.FindPayment(applied.ID)
					_, isLastFinal := archive.FindPayment(test.chain.Checkpoints[6].Applied[0].ID)
					_, _, isSpent := archive.FindSpend(applied.GetCoin())
					_, _, isCertified := archive.GetCertifiedHeader(4)
					_, isServed := archive.ReadExtract(4)
					require.Equal(t, slices.Repeat([]bool{expected}, 5), []bool{isFinal, isLastFinal, isSpent, isCertified, isServed})
				}
				require.NoError(t, archive.CatchUp(t.Context(), source))
				requireLookups(false)
				var err error
				for _, peers := range test.searches {
					err = archive.FillGaps(t.Context(), peers)
				}
				require.Equal(t, test.isFailed, errors.Is(err, errOtherHistory), "error %v", err)
				requireLookups(test.isFinal)
			})
		}
	}
}
