package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
)

func TestDiskIsKnownCurrentOnlyInTheOpenAfterAVotersStateSync(t *testing.T) {
	history, voter := membership.NewHistory(&genesis.Genesis{}), replica.Status{IsKnownCurrent: true}
	var disk syncingDisk
	disk.recordStatus(replica.Status{}, history)
	require.False(t, disk.recordOpen(&storage.Recovery{}, history), "after the state sync of a follower")

	disk.recordStatus(voter, history)
	require.True(t, disk.recordOpen(&storage.Recovery{}, history))
	require.False(t, disk.recordOpen(&storage.Recovery{}, history), "in a second Open")

	disk.recordStatus(voter, history)
	require.False(t, disk.recordOpen(&storage.Recovery{IsStale: true}, history), "after damage")

	disk.recordStatus(voter, history)
	disk.seriesNumber++
	require.False(t, disk.recordOpen(&storage.Recovery{}, history), "in another series")
}
