package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/membership"
)

func TestVotingKeyDoesNotControlItsSeatInTheGenesis(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1443", "the online key is the operator key") {
		return
	}
	network, err := genesis.NewWithTestWallets(genesis.Options{Validators: []genesis.Validator{NewDescriptor("north", "host:1", [32]byte{1})}}, 1)
	require.NoError(t, err)
	seat := membership.NewGenesisConfiguration(network).Validators[0]
	require.NotEqual(t, seat.PublicKey[:], seat.OperatorKey[:], "the online key is the operator key")
}
