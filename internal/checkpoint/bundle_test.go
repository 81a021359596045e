package checkpoint

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

// The file was written by the release that knew only version 1 of a proposal. It must not be generated again.
func TestStoredBundleOfVersion1Opens(t *testing.T) {
	f := newFixture(t, 5, 2)
	encoded, err := os.ReadFile("testdata/bundle-version-1.bin")
	require.NoError(t, err)
	bundle, err := DecodeBundle(f.members, nil, encoded)
	require.NoError(t, err)
	require.Len(t, bundle.Batches, 2)
	require.Equal(t, encoded, bundle.Encode())
	require.Equal(t, []protocol.ValidatorIndex{1}, computeSchedule(f.members, f.previous, bundle.Proposal).Banned)
}
