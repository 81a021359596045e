package archive

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/payment"
)

// peerFunc is a peer that answers after others have sent altered copies of its answer, and its previous checkpoint.
type peerFunc func(number uint64) ([]byte, bool)

func (read peerFunc) FetchCheckpoint(_ context.Context, number uint64, part int, isValid func([]byte) bool) bool {
	encoded, isStored := read(number)
	if !isStored || part != PartContent {
		return false
	}
	previous, _ := read(number - 1)
	replies := [][]byte{previous, encoded[:len(encoded)-1]}
	for _, offset := range []int{40, 200, len(encoded) - 100} {
		altered := slices.Clone(encoded)
		altered[offset] ^= 1
		replies = append(replies, altered)
	}
	return slices.ContainsFunc(append(replies, encoded), isValid)
}

func (peerFunc) CountReplies() int { return 3 }

// newPrunedSource returns a source of 12 checkpoints whose log starts after an image of checkpoint 8.
func newPrunedSource(t *testing.T) *chainSource {
	chain := newSmallChain(t, 8)
	source := &chainSource{chain: chain, firstNumber: 9, storedNumber: 12, images: map[uint64]*ledger.State{8: chain.State.Clone()}}
	for range 4 {
		chain.AppendCheckpoint(t)
	}
	return source
}

// requireComplete checks the statements of all accounts and the receipts of all payments up to checkpoint last.
func (a *testArchive) requireComplete(t *testing.T, last uint64) {
	t.Helper()
	require.Equal(t, statement.Coverage{Ranges: []statement.Range{newRange(1, last)}, Gaps: []statement.Range{}}, a.GetCoverage())
	for index := range a.chain.Checkpoints[last].Header.AccountCount {
		a.requireStatement(t, a.chain.State.GetKey(index), newRange(1, last))
	}
	network := a.chain.Genesis
	for number := uint64(1); number <= last; number++ {
		for _, applied := range a.chain.Checkpoints[number].Applied {
			epoch, index, path, isKnown := a.GetPaymentPath(applied.ID)
			require.True(t, isKnown && epoch == number, "payment %s of checkpoint %d", applied.ID, number)
			header, certificate, _ := a.GetCertifiedHeader(epoch)
			proof := receipt.Build(applied.ID, header, certificate, index, path)
			proof.Sequence = a.FindLeafSequence(applied.ID)
			_, err := receipt.Verify(network.NetworkID, network.Parameters.Quorum, keyring.New([32]byte{}, network.GetPublicKeys()), applied.ID, &proof)
			require.NoError(t, err)
			spend, epoch, isKnown := a.FindSpend(applied.GetCoin())
			require.Equal(t, []any{applied.Payment, number, true}, []any{spend, epoch, isKnown})
			if applied.IsRanged() && !applied.IsVoid() {
				a.requireRequestPayment(t, &applied.Payment, number)
			}
		}
	}
	_, _, isSpent := a.FindSpend(payment.Coin{Payer: a.chain.State.GetKey(0), Sequence: 1 << 40})
	require.False(t, isSpent)
	similar := a.chain.Checkpoints[1].Applied[0].ID
	similar[31] ^= 1
	_, isKnown := a.FindPayment(similar)
	require.False(t, isKnown, "an ID with the prefix of an applied one")
}

func TestGapsAreFilledFromLogsAndFromArchives(t *testing.T) {
	source, files := newPrunedSource(t), vfs.NewMem()
	first, late := openArchive(t, source.chain, files, "/first"), openArchive(t, source.chain, files, "/late")
	first.archiveThrough(t, 4)
	require.NoError(t, first.CatchUp(t.Context(), source))
	for _, test := range []struct {
		peerLog      chainSource
		expectedGaps []statement.Range
	}{
		{chainSource{firstNumber: 6, storedNumber: 12}, []statement.Range{newRange(4, 8)}},
		{chainSource{firstNumber: 1, storedNumber: 6}, []statement.Range{newRange(6, 8)}},
		{chainSource{firstNumber: 6, storedNumber: 12}, []statement.Range{}},
	} {
		test.peerLog.chain = source.chain
		require.NoError(t, first.FillGaps(t.Context(), peerFunc(test.peerLog.ReadCheckpoint)))
		require.Equal(t, test.expectedGaps, first.GetHealth().Gaps)
		_, _, isSpendKnown := first.FindSpend(source.chain.Checkpoints[7].Applied[0].GetCoin())
		require.Equal(t, len(test.expectedGaps) == 0, isSpendKnown)
	}
	first.requireComplete(t, 11)

	require.NoError(t, late.CatchUp(t.Context(), source))
	require.Equal(t, []statement.Range{newRange(1, 8)}, late.GetHealth().Gaps)
	require.NoError(t, late.FillGaps(t.Context(), peerFunc(first.ReadExtract)))
	late.close()
	late = openArchive(t, source.chain, files, "/late")
	source.chain.AppendCheckpoint(t)
	late.archiveThrough(t, 13)
	late.requireComplete(t, 12)
}

func TestCrashAtEveryWriteOfRepairResumes(t *testing.T) {
	source, memory := newPrunedSource(t), vfs.NewCrashableMem()
	peer := peerFunc((&chainSource{chain: source.chain, firstNumber: 1, storedNumber: 12}).ReadCheckpoint)
	var crashes []*vfs.MemFS
	archive := openArchive(t, source.chain, storagetest.InterceptWrites(memory, func(errorfs.Op) error {
		crashes = append(crashes, storagetest.CloneFiles(memory, 0, 0))
		return nil
	}), "/archive")
	archive.archiveThrough(t, 5)
	require.NoError(t, archive.CatchUp(t.Context(), source))
	firstCrash := len(crashes)
	require.NoError(t, archive.FillGaps(t.Context(), peer))
	archive.close()
	for _, files := range crashes[firstCrash:] {
		resumed := openArchive(t, source.chain, files, "/archive")
		require.NoError(t, resumed.CatchUp(t.Context(), source))
		require.NoError(t, resumed.FillGaps(t.Context(), peer))
		resumed.requireStatement(t, source.chain.State.GetKey(0), newRange(1, 11))
		resumed.close()
	}
}

// smallDisk reports a size of 1,000 bytes, of which freeBytes are available.
type smallDisk struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.freeBytes.Load(), TotalBytes: 1000}, nil
}

func TestFullDiskPausesArchivingAndKeepsQueries(t *testing.T) {
	chain, disk := newSmallChain(t, 9), &smallDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(500)
	archive := openArchive(t, chain, disk, "/archive")
	archive.archiveThrough(t, 3)
	disk.freeBytes.Store(50)
	archive.archiveThrough(t, 6)
	require.Equal(t, Health{LastCheckpoint: 3, Gaps: []statement.Range{}, IsDiskFull: true}, archive.GetHealth())
	disk.freeBytes.Store(500)
	archive.archiveThrough(t, 6)
	require.Equal(t, Health{LastCheckpoint: 6, Gaps: []statement.Range{}}, archive.GetHealth())
	archive.close()

	disk.freeBytes.Store(0)
	archive = openArchive(t, chain, disk, "/archive")
	archive.archiveThrough(t, 9)
	require.True(t, archive.GetHealth().NeedsRestart)
	archive.requireComplete(t, 5)
}

func TestVoidsAreListedOnlyOnRequest(t *testing.T) {
	chain := newSmallChain(t, 3)
	archive := openArchive(t, chain, vfs.NewMem(), "/archive")
	archive.archiveThrough(t, 3)
	state := archive.view.Load().keys
	payer := state.GetKey(1)
	for _, isVoid := range []bool{true, false} {
		fields := payment.Payment{Payer: payer, Sequence: state.GetAccount(1).NextSequence, Payee: state.GetKey(2), Amount: 5, ExpiresAt: 1}
		if isVoid {
			fields = fields.GetVoidEntry()
		}
		entry := lane.NewPayment(chain.Genesis.NetworkID, &payment.Signed{Payment: fields})
		archive.applyInput(t, ledger.Input{TimeMillis: state.GetHeader().TimeMillis, Eligible: []*lane.Payment{&entry}})
		require.EqualValues(t, 1, state.GetHeader().PaymentCount)
	}
	for hasVoids, expectedCount := range map[bool]int{true: 1, false: 0} {
		page, err := archive.Archive.ListPayments(Query{Address: payer, Period: newRange(4, 4), HasVoids: hasVoids, Limit: 9})
		require.NoError(t, err)
		require.Len(t, page.Payments, expectedCount)
	}
}
