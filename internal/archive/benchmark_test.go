package archive

import (
	"flag"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/storagetest"
)

var benchmarkWalletCount = flag.Int("wallets", 1_000_000, "wallet count of BenchmarkPeakLoad")

// BenchmarkPeakLoad archives checkpoints of 30,000 payments on the disk of the temporary directory, and then measures queries.
func BenchmarkPeakLoad(b *testing.B) {
	const checkpointCount, paymentCount = 150, 30_000
	chain := storagetest.NewChain(b, storagetest.Options{ValidatorCount: 20, WalletCount: *benchmarkWalletCount, PaymentCount: paymentCount}, 0)
	for number := 1; number <= checkpointCount; number++ {
		chain.AppendCheckpoint(b)
		chain.Checkpoints[number].Applied = nil
	}
	archive := openArchive(b, chain, vfs.Default, b.TempDir())
	archive.archiveThrough(b, checkpointCount)
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			_, err := archive.restoreState(span{last: checkpointCount})
			require.NoError(b, err)
		}
	})
	b.Run("restore data directory", func(b *testing.B) {
		for b.Loop() {
			options := chain.GetOptions(vfs.Default)
			options.Directory = b.TempDir()
			require.NoError(b, archive.RestoreDirectory(b.Context(), options))
		}
	})
	b.Run("prove balance", func(b *testing.B) {
		for b.Loop() {
			_, err := archive.Archive.ProveBalance(chain.State.GetKey(0), checkpointCount-1)
			require.NoError(b, err)
		}
	})
	b.Run("list page", func(b *testing.B) {
		for b.Loop() {
			_, err := archive.Archive.ListPayments(Query{Address: chain.State.GetKey(0), Limit: statement.MaxPageSize})
			require.NoError(b, err)
		}
	})
}
