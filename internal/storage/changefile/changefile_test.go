package changefile

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestImportRejectsAnUncertifiedChange(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 1}, 0)
	chain.RemoveValidator(t)
	genuine, directory, history := chain.Membership.GetChange(1), t.TempDir(), membership.NewHistory(chain.Genesis)
	forged := *genuine
	forged.Configuration = new(*genuine.Configuration)
	forged.Configuration.Parameters.Quorum = 1
	savedCount := 0
	countChange := func(*membership.Change) error { savedCount++; return nil }

	require.NoError(t, SaveChange(directory, &forged))
	require.Error(t, ImportHistory(history, directory, countChange))
	require.NoError(t, SaveChange(directory, genuine))
	require.NoError(t, ImportHistory(history, directory, countChange))
	require.Equal(t, 1, savedCount)
	require.Equal(t, genuine.Configuration, history.GetLatest())
}

// KB2308
func TestRepairReplacesTheChangeOfAnotherHistory(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 1}, 0)
	other := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 1}, 1)
	chain.RemoveValidator(t)
	other.RemoveValidator(t)
	require.NotEqual(t, chain.Membership.GetLatest().Hash, other.Membership.GetLatest().Hash)
	repairer := &Repairer{Parent: t.TempDir(), History: chain.Membership, Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, SaveChange(repairer.Parent, other.Membership.GetChange(1)))
	require.NoError(t, repairer.RepairFiles())
	history := membership.NewHistory(chain.Genesis)
	require.NoError(t, ImportHistory(history, repairer.Parent, func(*membership.Change) error { return nil }))
	require.Equal(t, chain.Membership.GetLatest().Hash, history.GetLatest().Hash)
}
