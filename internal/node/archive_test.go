package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
)

// KB192
func TestDiagnosisNamesAnArchiveThatIsAheadOfAStalledNetwork(t *testing.T) {
	status := &api.Status{HighestCertificate: 3, CheckpointAgeMillis: 25_000, Diagnosis: api.Diagnosis{Fault: api.FaultNetwork, Code: "stalled_stale"}}
	require.Contains(t, diagnoseLostCheckpoints(status, archive.Health{LastCheckpoint: 13}).Message, "archive has checkpoint 13")
	for _, health := range []archive.Health{{LastCheckpoint: 4}, {LastCheckpoint: 13, Failure: archive.ErrFailed}} {
		require.Equal(t, status.Diagnosis, diagnoseLostCheckpoints(status, health))
	}
	status.Diagnosis = api.Diagnosis{Fault: api.FaultValidator, Code: codeIsolated}
	require.Equal(t, status.Diagnosis, diagnoseLostCheckpoints(status, archive.Health{LastCheckpoint: 13}))
}
