// Package changefile stores a membership.History as one file for each change.
package changefile

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/storage/disk"
)

// DirectoryName is that of the files' directory, inside a data directory or an archive.
const DirectoryName = "membership"

func getPath(parent string, number uint64) string {
	return filepath.Join(parent, DirectoryName, fmt.Sprintf("%d.change", number))
}

// WriteFile durably replaces a file in the directory DirectoryName of parent.
func WriteFile(parent, name string, content []byte) error {
	directory := filepath.Join(parent, DirectoryName)
	if err := disk.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	return atomicfile.Replace(filepath.Join(directory, name), 0o644, content)
}

// SaveChange stores change below parent, followed by its SHA-256.
func SaveChange(parent string, change *membership.Change) error {
	encoded := change.Encode()
	checksum := sha256.Sum256(encoded)
	return WriteFile(parent, filepath.Base(getPath(parent, change.Configuration.Number)), append(encoded, checksum[:]...))
}

// ExtendHistory appends the changes below parent that follow history, each once acceptChange has returned nil.
// It stops at the first missing or damaged file, which the peers can supply again.
func ExtendHistory(history *membership.History, parent string, acceptChange func(*membership.Change) error) error {
	for {
		latest := history.GetLatest()
		content, err := os.ReadFile(getPath(parent, latest.Number+1))
		end := len(content) - sha256.Size
		if isIntact := err == nil && end > 0 && sha256.Sum256(content[:end]) == [sha256.Size]byte(content[end:]); !isIntact {
			return nil
		}
		change, err := membership.DecodeChange(latest.NetworkID, content[:end])
		if err == nil {
			err = history.AppendChange(change, acceptChange)
		}
		if err != nil {
			return fmt.Errorf("%s is no change of network %s: %w", getPath(parent, latest.Number+1), latest.NetworkID, err)
		}
	}
}

// ImportHistory is ExtendHistory for files that another program has written. It verifies each change before saveChange gets it (R20).
func ImportHistory(history *membership.History, parent string, saveChange func(*membership.Change) error) error {
	return ExtendHistory(history, parent, func(change *membership.Change) error {
		previous := history.GetLatest()
		if err := receipt.VerifyChange(previous, keyring.New([32]byte{}, previous.GetPublicKeys()), change); err != nil {
			return err
		}
		return saveChange(change)
	})
}

// SaveHistory stores the changes of history that have no file below parent.
func SaveHistory(parent string, history *membership.History) (err error) {
	for number := uint64(1); number <= history.GetLatest().Number && err == nil; number++ {
		if _, statError := os.Stat(getPath(parent, number)); statError != nil {
			err = SaveChange(parent, history.GetChange(number))
		}
	}
	return err
}
