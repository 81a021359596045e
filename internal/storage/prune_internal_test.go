package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDefaultCapFollowsTheState(t *testing.T) {
	store := &Store{images: &imageSet{keys: newKeyFiles(vfs.NewMem(), "")}}
	require.EqualValues(t, 8<<30, store.GetDiskCap())
	store.images.unfinishedBytes.Store(1 << 30)
	require.EqualValues(t, 11<<30, store.GetDiskCap())
	require.EqualValues(t, 17<<30, computeDefaultCap(6<<30, 1<<30))
	store.options.DiskCapBytes = 1 << 30
	require.EqualValues(t, 1<<30, store.GetDiskCap())
}
