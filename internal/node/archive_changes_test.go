package node

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func openTestArchive(t *testing.T, network *genesis.Genesis, accounts *ledger.GenesisAccounts, configuration *config.Config) *node {
	n := &node{Identity: &Identity{Genesis: network, Membership: membership.NewHistory(network)}, options: Options{Config: configuration}, logger: slog.New(slog.DiscardHandler)}
	n.health, n.server = newHealth(time.Now(), n.Identity, n.logger), &api.Server{}
	closeArchive, err := n.openArchive(accounts)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, closeArchive()) })
	require.Eventually(t, func() bool { return n.getArchivedNumber() != recovery.ArchiveOpening }, time.Minute, time.Millisecond)
	return n
}

func TestChangeFromAnArchiveNeedsACertificate(t *testing.T) {
	network := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 1, WalletCount: 1}, 0).Genesis
	configuration := &config.Config{}
	configuration.Storage.DataDirectory, configuration.Storage.ArchiveDirectory = t.TempDir(), t.TempDir()
	uncertified := membership.NewGenesisConfiguration(network)
	uncertified.Number, uncertified.FirstEpoch, uncertified.Validators[0].PublicKey = 1, 1, keyring.DerivePublicKey([32]byte{9})
	uncertified.UpdateDerivedFields()
	require.NoError(t, changefile.SaveChange(configuration.Storage.ArchiveDirectory, &membership.Change{Configuration: uncertified}))

	n := openTestArchive(t, network, ledger.NewTestWalletAccounts(1), configuration)
	require.True(t, n.archive.ImportChanges())
	require.Zero(t, n.Membership.GetLatest().Number, "the validator has accepted a configuration without a certificate")
}

// KB2243. The archive can be of a discarded history, so the network decides first.
func TestArchiveSuppliesItsChangesOnlyWhenTheLedgerNeedsThem(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 12, PaymentCount: 2}, 1)
	chain.RemoveValidator(t)
	storeOptions := chain.GetOptions(storagetest.NewFormattedFiles(t))
	storeOptions.Membership = chain.Membership
	store, recovered := storagetest.OpenStore(t, storeOptions)
	for range chain.Checkpoints[1:] {
		require.NoError(t, chain.StoreNext(t, store, recovered.State))
	}
	configuration := &config.Config{}
	configuration.Storage.DataDirectory, configuration.Storage.ArchiveDirectory = t.TempDir(), t.TempDir()
	written := archive.New(archive.Options{Directory: configuration.Storage.ArchiveDirectory, Genesis: chain.Genesis, Membership: chain.Membership, Accounts: chain.Accounts})
	require.NoError(t, errors.Join(written.Open(), written.CatchUp(t.Context(), store), written.Close()))

	n := openTestArchive(t, chain.Genesis, chain.Accounts, configuration)
	n.waitForChanges(t.Context(), chain.Checkpoints[1].Header)
	require.Zero(t, n.Membership.GetLatest().Number)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	n.waitForChanges(ctx, chain.State.GetHeader())
	require.EqualValues(t, 1, n.Membership.GetLatest().Number)
}
