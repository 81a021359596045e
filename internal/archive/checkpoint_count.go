package archive

// Pebble takes damage to its newest write-ahead log for a torn tail, and then deletes that log.
// So a file beside the database holds a lower bound on the number of synced checkpoints.

import (
	"errors"
	"fmt"
	"io/fs"

	"voltra.dev/voltra/internal/storage/disk"
)

const (
	countFileName     = "checkpoint-count"
	countFileFormat   = "version 1\ncount %d\n"
	maxCountFileBytes = 64
)

func countCheckpoints(spans []span) (count uint64) {
	for _, archived := range spans {
		count += archived.last - archived.first
	}
	return count
}

// storeCheckpointCount requires that every batch of spans is synced.
func (a *Archive) storeCheckpointCount(spans []span) error {
	return a.reportWriteError(disk.WriteFile(a.files, a.files.PathJoin(a.options.Directory, countFileName), fmt.Appendf(nil, countFileFormat, countCheckpoints(spans))))
}

// checkCheckpointCount accepts a directory without the file, which earlier releases did not write.
func (a *Archive) checkCheckpointCount(spans []span) error {
	content, err := disk.ReadFile(a.files, a.files.PathJoin(a.options.Directory, countFileName), maxCountFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var storedCount uint64
	if err == nil {
		_, err = fmt.Sscanf(string(content), countFileFormat, &storedCount)
	}
	if err != nil {
		return fmt.Errorf("read %s, which can be deleted: %w", countFileName, err)
	}
	if count := countCheckpoints(spans); count < storedCount {
		return newDamageError("it has %d checkpoints, but had stored %d (a copy without the file %s opens with that loss)", count, storedCount, countFileName)
	}
	return nil
}
