package storage_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/segment"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// newSampledDirectory returns a directory at checkpoint 2 that a version without long reservations has written.
func newSampledDirectory(t *testing.T) *realDirectory {
	d := newRealDirectory(t)
	d.runSession("")
	sampled := *d.options.Genesis
	sampled.Parameters.SampleSize--
	d.options.Genesis = &sampled
	return d
}

func (d *realDirectory) saveReservations(content string) {
	store, _ := storagetest.OpenStore(d.t, d.options)
	require.NoError(d.t, store.SaveReservations([]byte(content)))
	require.NoError(d.t, store.Close())
}

func TestDirectoryWithoutReservationsIsMigrated(t *testing.T) {
	t.Parallel()
	for _, version := range []byte{2, 3} {
		d := newSampledDirectory(t)
		d.convertToSealedVersion(version, d.chain.Genesis.NetworkID, false)
		recovery := d.requireStale(false)
		require.EqualValues(t, 2, recovery.RecoveredNumber)
		require.False(t, recovery.HasStoppedCleanly)
		d.chain.RequireRoot(t, recovery.State, 2)
	}
}

func TestReservationsOfVersion1AreMigrated(t *testing.T) {
	t.Parallel()
	d := newSampledDirectory(t)
	slotPath := filepath.Join(d.options.Directory, "wal", "slot-0.wal")
	slot, err := os.ReadFile(slotPath)
	require.NoError(t, err)
	clear(slot[60:64]) // A log of version 3 has no ID.
	binary.LittleEndian.PutUint32(slot[92:], segment.ComputeChecksum(0, slot[:92]))
	require.NoError(t, os.WriteFile(slotPath, slot, 0o600))
	content := []byte("VLTRRSV\x01\x01saved")
	content = binary.LittleEndian.AppendUint32(content, segment.ComputeChecksum(0, content))
	require.NoError(t, os.WriteFile(filepath.Join(d.options.Directory, "reservations"), content, 0o600))
	d.convertToSealedVersion(3, d.chain.Genesis.NetworkID, false)
	recovery := d.requireStale(false)
	require.True(t, recovery.HasStoppedCleanly)
	require.Equal(t, "\x00saved", string(recovery.Reservations))
	d.runShell("rm data/reservations")
	d.requireStale(true)
}

func TestOnlyAStartThatSavesReservationsStopsCleanly(t *testing.T) {
	t.Parallel()
	d := newSampledDirectory(t)
	d.saveReservations("first")
	for range 2 {
		recovery := d.requireStale(false)
		require.True(t, recovery.HasStoppedCleanly)
		require.Equal(t, "first", string(recovery.Reservations))
	}
	store, _ := storagetest.OpenStore(t, d.options)
	require.NoError(t, store.SaveReservations([]byte("second")))
	require.NoError(t, store.CloseAsCrashed())
	for range 2 {
		require.False(t, d.requireStale(false).HasStoppedCleanly)
	}
}

func TestDamagedReservationsMakeADiskStaleOnce(t *testing.T) {
	t.Parallel()
	d := newSampledDirectory(t)
	d.saveReservations("first")
	require.NoError(t, os.Truncate(filepath.Join(d.options.Directory, "reservations"), 15))
	require.Empty(t, d.requireStale(true).Reservations)
	require.NoError(t, storage.Vouch(d.options.Directory))
	d.requireStale(false)
}
