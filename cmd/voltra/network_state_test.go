package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/internal/trust/trusttest"
)

func TestStoredNetworkStateOnlyAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members, directory := trusttest.NewNetwork(5, 0), t.TempDir()
		command := &cobra.Command{}
		command.SetContext(t.Context())
		var updates [][]byte
		for number := range 2 {
			members.AppendValidChange(trusttest.ListNumbers(number+1, 5), time.Now())
			updates = append(updates, new(trust.Publisher).BuildUpdate(members.Changes, uint64(number)))
		}
		flags := clientFlags{genesisPath: filepath.Join(directory, "genesis.json"), statePath: filepath.Join(directory, "state"), gateways: []string{"http://gateway.invalid"}, timeout: time.Minute}
		require.NoError(t, os.WriteFile(flags.genesisPath, members.Genesis.Encode(), 0o600))
		linkedFlags := flags
		linkedFlags.statePath += ".link"
		require.NoError(t, os.Symlink(flags.statePath, linkedFlags.statePath))
		readStoredNumber := func() uint64 {
			network, err := flags.loadNetwork()
			require.NoError(t, err)
			return network.GetConfigurationNumber()
		}
		applyUpdates := func(network *client.Network, updates ...[]byte) (err error) {
			for _, update := range updates {
				err = errors.Join(err, network.ApplyUpdate(update))
			}
			return err
		}
		require.NoError(t, flags.runSession(command, func(longSession clientSession) error {
			require.NoError(t, applyUpdates(longSession.network, updates[0]))
			time.Sleep(2 * stateCheckInterval)
			require.EqualValues(t, 1, readStoredNumber(), "a running command has not stored a verified change")
			return linkedFlags.runSession(command, func(session clientSession) error { return applyUpdates(session.network, updates[1]) })
		}))
		require.EqualValues(t, 2, readStoredNumber(), "the command that has ended last has stored its older state")
	})
}
