package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestExtractsAndRestoresCrossABoundary(t *testing.T) {
	const imageNumber, lastNumber = 16, 18
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 4, ImageInterval: imageNumber}, 2)
	chain.RemoveValidator(t)
	source := &chainSource{chain: chain, firstNumber: imageNumber + 1, storedNumber: lastNumber}
	for chain.State.GetHeader().Number < lastNumber {
		if chain.AppendCheckpoint(t); chain.State.GetHeader().Number == imageNumber {
			source.images = map[uint64]*ledger.State{imageNumber: chain.State.Clone()}
		}
	}
	complete, late := openArchive(t, chain, vfs.NewMem(), t.TempDir()), openArchive(t, chain, vfs.NewMem(), t.TempDir())
	for _, number := range []uint64{imageNumber - 1, lastNumber} { // by a replay across the boundary, and by an image
		complete.archiveThrough(t, number)
		options := chain.GetOptions(storagetest.NewFormattedFiles(t))
		require.NoError(t, complete.RestoreDirectory(t.Context(), options))
		_, recovery := storagetest.OpenStore(t, options)
		chain.RequireRoot(t, recovery.State, number)
		require.Equal(t, chain.Membership.GetLatest(), recovery.State.GetGovernance().Current)
	}

	require.NoError(t, late.CatchUp(t.Context(), source))
	require.NoError(t, late.FillGaps(t.Context(), peerFunc(func(number uint64) ([]byte, bool) {
		extract, isStored := complete.ReadExtract(number)
		if isStored && extract[0] == governedExtractTag {
			extract[20] ^= 1 // in the signature of the operation
		}
		return extract, isStored
	})))
	require.NotEmpty(t, late.GetHealth().Gaps)
	require.NoError(t, late.FillGaps(t.Context(), peerFunc(complete.ReadExtract)))
	require.Empty(t, late.GetHealth().Gaps)
}
