package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestChangeFromAnArchiveNeedsACertificate(t *testing.T) {
	network := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 1, WalletCount: 1}, 0).Genesis
	configuration := &config.Config{}
	configuration.Storage.DataDirectory, configuration.Storage.ArchiveDirectory = t.TempDir(), t.TempDir()
	uncertified := membership.NewGenesisConfiguration(network)
	uncertified.Number, uncertified.FirstEpoch, uncertified.Validators[0].PublicKey = 1, 1, keyring.DerivePublicKey([32]byte{9})
	uncertified.UpdateDerivedFields()
	require.NoError(t, changefile.SaveChange(configuration.Storage.ArchiveDirectory, &membership.Change{Configuration: uncertified}))

	n := &node{Identity: &Identity{Genesis: network, Membership: membership.NewHistory(network)}, options: Options{Config: configuration}, logger: slog.New(slog.DiscardHandler)}
	n.health, n.server = newHealth(time.Now(), n.Identity, n.logger), &api.Server{}
	closeArchive, err := n.openArchive(ledger.NewTestWalletAccounts(1))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return n.getArchivedNumber() != recovery.ArchiveOpening }, time.Minute, time.Millisecond)
	require.NoError(t, closeArchive())
	require.Zero(t, n.Membership.GetLatest().Number, "the validator has accepted a configuration without a certificate")
}
