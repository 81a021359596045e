package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/replica"
)

const (
	conflictFileName    = "conflict.json"
	conflictFileVersion = 1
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
	if stored.Version != conflictFileVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, stored.Version, conflictFileVersion)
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

// diagnoseCheckpoint returns status.Diagnosis, unless the replica knows a more exact cause.
func diagnoseCheckpoint(status *api.Status, current *replica.Status, quorum int) api.Diagnosis {
	switch {
	case current.Conflict != nil:
		return api.Diagnosis{Fault: api.FaultValidator, Code: "conflicting_checkpoint", Message: fmt.Sprintf(
			"%v; over a fifth of the validators have lied, lost votes or run twice; this validator has stopped, and %s in its data directory has the evidence; "+
				"see \"Conflicting checkpoints\" in docs/operations.md", current.Conflict, conflictFileName)}
	case status.Diagnosis.Code == "stalled" && current.BlockReason != "" && status.HeardPeerCount+1 >= quorum:
		return api.Diagnosis{Fault: api.FaultNetwork, Code: "checkpoint_blocked", Message: fmt.Sprintf(
			"checkpoint %d has not formed for %d s, although %d others are heard: %s", status.Checkpoint+1, status.CheckpointAgeMillis/1000, status.HeardPeerCount, current.BlockReason)}
	}
	return status.Diagnosis
}
