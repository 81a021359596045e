package api

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/payment"
)

// prunedSource is a validator with the checkpoints of chain up to storedNumber. If image is not nil, it lacks those up to that snapshot.
type prunedSource struct {
	archive.Source
	chain        *storagetest.Chain
	storedNumber uint64
	image        *ledger.State
}

func (s prunedSource) GetStoredNumber() uint64 { return s.storedNumber }

func (s prunedSource) GetLatestCertifiedNumber() (uint64, bool) { return s.storedNumber - 1, true }

func (s prunedSource) isStored(number uint64) bool {
	return s.image == nil || number > s.image.GetHeader().Number
}

func (s prunedSource) GetCertifiedHeader(number uint64) (*ledger.Header, []byte, bool) {
	return s.chain.Checkpoints[number].Header, nil, s.isStored(number)
}

func (s prunedSource) ReadCheckpoint(number uint64) ([]byte, bool) {
	return s.chain.Checkpoints[number].Bundle, s.isStored(number)
}

func (s prunedSource) ListImages() []uint64 { return []uint64{s.image.GetHeader().Number} }

func (s prunedSource) ReadImageDescriptor(number uint64) (*imagefile.Descriptor, bool) {
	return &imagefile.Descriptor{NextCertificate: s.chain.Checkpoints[number+1].Certificate}, true
}

func (s prunedSource) RestoreSnapshot(uint64) (*ledger.State, error) { return s.image, nil }

// KB2240. The archive has the checkpoints 1 to 3, and continues from image 8 of a validator that has pruned the earlier ones.
func TestArchivedSaleIsFoundAfterAnUncomparedRange(t *testing.T) {
	chain, files := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 5, WalletCount: 20, PaymentCount: 4, ImageInterval: 8}, 8), vfs.NewMem()
	image := chain.State.Clone()
	for range 4 {
		chain.AppendCheckpoint(t)
	}
	archiveSource := func(source archive.Source) *archive.Archive {
		opened := archive.New(archive.Options{Directory: "/archive", Genesis: chain.Genesis, Membership: chain.Membership, Accounts: chain.Accounts, FS: files})
		require.NoError(t, opened.Open())
		require.NoError(t, opened.CatchUp(t.Context(), source))
		return opened
	}
	require.NoError(t, archiveSource(prunedSource{chain: chain, storedNumber: 3}).Close())
	served := archiveSource(prunedSource{chain: chain, storedNumber: 12, image: image})
	defer func() { require.NoError(t, served.Close()) }()
	f, paid := newFixture(nil), chain.Checkpoints[10].Applied[0].Payment
	f.SetArchive(served, "")
	matches := f.listArchivedMatches(time.Unix(int64(paid.ExpiresAt)-1, 0), sale{payee: paid.Payee, reference: paid.Reference, amount: paid.Amount}, &saleInput{})
	require.Equal(t, []payment.Payment{paid}, matches)
}
