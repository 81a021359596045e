package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// KB192
func TestDiagnosisNamesAnArchiveThatBlocksARecovery(t *testing.T) {
	status := &api.Status{CheckpointAgeMillis: 25_000, Diagnosis: api.Diagnosis{Fault: api.FaultNetwork, Code: "stalled_stale"}}
	status.Checkpoint = 3
	diagnosis := diagnoseLostCheckpoints(status, archive.Health{LastCheckpoint: 4}, &archive.ErrUnproven)
	require.Contains(t, diagnosis.Message, "archive has checkpoint 4")
	require.Contains(t, diagnosis.Message, "discard-unproven")
	require.Equal(t, "archive_failed", diagnoseLostCheckpoints(status, archive.Health{Failure: archive.ErrFailed}, nil).Code)
	require.Equal(t, status.Diagnosis, diagnoseLostCheckpoints(status, archive.Health{LastCheckpoint: 3}, &archive.ErrUnproven), "a peer has supplied the checkpoint")
}

func TestUnavailableArchiveCanHoldAnyCheckpoint(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 1, WalletCount: 1}, 0)
	n := &node{archive: archive.New(archive.Options{Directory: "/archive", Genesis: chain.Genesis, FS: errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected)})}
	require.Equal(t, recovery.ArchiveOpening, n.getArchivedNumber(), "while it opens")
	require.Error(t, n.archive.Open())
	require.Equal(t, recovery.ArchiveFailed, n.getArchivedNumber(), "after a failure")
}
