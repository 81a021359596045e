package genesis_test

import (
	"compress/gzip"
	"encoding/hex"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/params"
)

// TestReleasedGenesisLoads reads a file that `voltra genesis create` wrote at commit 8d51464.
func TestReleasedGenesisLoads(t *testing.T) {
	file, err := os.Open("../../testdata/genesis-8d51464.json.gz")
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	encoded, err := io.ReadAll(reader)
	require.NoError(t, err)

	g, err := genesis.Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, "0eeff2f46b104af247f50222ca5a178443e5f9fd64b9df5b97456125a7dd7055", hex.EncodeToString(g.NetworkID[:]))
	require.Equal(t, params.Parameters{
		ValidatorCount: 2000, FaultyCount: 400, SampleSize: 192, Alpha: 134, Beta: 6, LockConfidence: 3,
		AdoptThreshold: 98, Quorum: 1201, EligibleVotes: 1097, EligibleLocks: 406, ExcludeReports: 1159,
	}, g.Parameters)

	network, err := client.ParseNetwork(encoded)
	require.NoError(t, err)
	require.Equal(t, g.NetworkID, network.GetID())
}
