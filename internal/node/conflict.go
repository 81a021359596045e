package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/replica"
)

const (
	conflictFileName = "conflict.json"
	// conflictFileVersion 1 has no forged batch, and is otherwise the same.
	conflictFileVersion = 2
)

// conflictFile holds the evidence of R16 for the operator. The validator stays unavailable while its data directory has one.
type conflictFile struct {
	Version int `json:"version"`
	replica.Conflict
}

func writeConflict(dataDirectory string, conflict *replica.Conflict) error {
	encoded, err := json.MarshalIndent(conflictFile{conflictFileVersion, *conflict}, "", "  ")
	if err == nil {
		err = atomicfile.Replace(filepath.Join(dataDirectory, conflictFileName), 0o600, encoded, []byte("\n"))
	}
	if err != nil {
		return fmt.Errorf("store the evidence that %w: %w", conflict, err)
	}
	return nil
}

// readConflict returns nil if the data directory has no conflictFile.
func readConflict(dataDirectory string) (*replica.Conflict, error) {
	path := filepath.Join(dataDirectory, conflictFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var stored conflictFile
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if err != nil {
		return nil, fmt.Errorf("read the evidence of a conflicting checkpoint in %s: %w", path, err)
	}
	if stored.Version < 1 || stored.Version > conflictFileVersion {
		return nil, fmt.Errorf("%s has version %d, expected 1 to %d", path, stored.Version, conflictFileVersion)
	}
	return &stored.Conflict, nil
}

// storeConflict writes the first conflict that is not nil. It blocks the event loop, whose replica has stopped.
func (s *session) storeConflict(conflict *replica.Conflict) {
	if conflict == nil || s.hasStoredConflict {
		return
	}
	s.hasStoredConflict = true
	directory := s.node.options.Config.Storage.DataDirectory
	s.node.logger.Error(conflict.Error(), "evidence", filepath.Join(directory, conflictFileName))
	if err := writeConflict(directory, conflict); err != nil {
		s.node.reportResult(err)
	}
}

// A validator that is otherwise healthy reports a block reason from blockedView on, once its checkpoint is older than blockedCheckpointAge.
// The rounds stop in a recovery, so it must not wait for maxCheckpointAge.
const blockedView, blockedCheckpointAge = 2, 5 * time.Second

// diagnoseCheckpoint returns status.Diagnosis, unless the replica knows a more exact cause.
func diagnoseCheckpoint(status *api.Status, current *replica.Status, quorum int) api.Diagnosis {
	isHealthy := status.Diagnosis.Fault == api.FaultNone
	isOverdue := status.Diagnosis.Code == "stalled" || (isHealthy && status.View >= blockedView && status.CheckpointAgeMillis > blockedCheckpointAge.Milliseconds())
	switch {
	case current.Conflict != nil:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "conflicting_checkpoint", Message: fmt.Sprintf(
			"%v; over a fifth of the validators have lied, lost votes or run twice; this validator has stopped, and %s in its data directory has the evidence; "+
				"see \"Conflicting checkpoints\" in docs/operations.md", current.Conflict, conflictFileName)}
	case isOverdue && current.BlockReason != "" && status.HeardPeerCount+1 >= quorum:
		return api.Diagnosis{Fault: api.FaultNetwork, Code: "checkpoint_blocked", Message: fmt.Sprintf(
			"checkpoint %d has not formed for %d s, although %d others are heard: %s", status.Checkpoint+1, status.CheckpointAgeMillis/1000, status.HeardPeerCount, current.BlockReason)}
	case current.LacksReservation && (isOverdue || status.Diagnosis.Code == "catching_up") && status.CheckpointAgeMillis > maxCheckpointAge.Milliseconds():
		return api.Diagnosis{Fault: api.FaultNetwork, Code: "stalled", Message: fmt.Sprintf(
			"this validator votes, so it applies the checkpoints from %d to %d only once a quorum with confirmed disks runs; a recovery need not wait for it; "+
				"see \"Stale disks\" in docs/operations.md", status.Checkpoint+1, status.HighestCertificate)}
	case status.Diagnosis.Code == "catching_up" && status.CheckpointAgeMillis > maxCheckpointAge.Milliseconds():
		diagnosis := status.Diagnosis
		diagnosis.Message += "; if every disk with those checkpoints is lost, see \"Stale disks\" in docs/operations.md"
		return diagnosis
	case isHealthy && current.HasLostVotes:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "joining",
			Message: "this validator has lost votes, so it takes no part in the rounds and serves no accounts until three checkpoints have formed"}
	}
	return status.Diagnosis
}
