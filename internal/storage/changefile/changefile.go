// Package changefile stores a membership.History as one file for each change.
package changefile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/payment"
)

// DirectoryName is that of the files' directory, inside a data directory or an archive.
const DirectoryName = disk.ChangeDirectoryName

const fileSuffix = ".change"

func getPath(parent string, number uint64) string {
	return filepath.Join(parent, DirectoryName, strconv.FormatUint(number, 10)+fileSuffix)
}

// WriteFile durably replaces a file in the directory DirectoryName of parent.
func WriteFile(parent, name string, content []byte) error {
	directory := filepath.Join(parent, DirectoryName)
	_, parentError := os.Stat(parent)
	if err := disk.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	// A run as root must leave the files usable by the validator's user. A network or FUSE file system can refuse that.
	if parentError != nil {
		_ = disk.InheritOwner(parent)
	}
	_ = disk.InheritOwner(directory)
	path := filepath.Join(directory, name)
	if err := atomicfile.Replace(path, 0o644, content); err != nil {
		return err
	}
	_ = disk.InheritOwner(path)
	return nil
}

// SaveChange stores change below parent, followed by its SHA-256.
func SaveChange(parent string, change *membership.Change) error {
	encoded := change.Encode()
	checksum := sha256.Sum256(encoded)
	return WriteFile(parent, filepath.Base(getPath(parent, change.Configuration.Number)), append(encoded, checksum[:]...))
}

// readChange returns the content of a file without its checksum.
func readChange(parent string, number uint64) (encoded []byte, isIntact bool) {
	content, err := os.ReadFile(getPath(parent, number))
	end := len(content) - sha256.Size
	if err != nil || end <= 0 || sha256.Sum256(content[:end]) != [sha256.Size]byte(content[end:]) {
		return nil, false
	}
	return content[:end], true
}

// RemoveLaterChanges durably deletes the intact changes below parent whose boundary is above checkpoint lastNumber, the latest first.
func RemoveLaterChanges(parent string, network payment.NetworkID, lastNumber uint64) error {
	directory := filepath.Join(parent, DirectoryName)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var numbers []uint64
	for _, entry := range entries {
		if number, err := strconv.ParseUint(strings.TrimSuffix(entry.Name(), fileSuffix), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	for _, number := range slices.Backward(numbers) {
		encoded, _ := readChange(parent, number)
		if change, err := membership.DecodeChange(network, encoded); err != nil {
			continue
		} else if change.Configuration.FirstEpoch-1 <= lastNumber {
			break
		}
		if err := errors.Join(os.Remove(getPath(parent, number)), disk.SyncDirectory(vfs.Default, directory)); err != nil {
			return err
		}
	}
	return nil
}

// ExtendHistory appends the changes below parent that follow history, each once acceptChange has returned nil.
// It stops at the first missing or damaged file, which the peers can supply again.
func ExtendHistory(history *membership.History, parent string, acceptChange func(*membership.Change) error) error {
	for {
		latest := history.GetLatest()
		encoded, isIntact := readChange(parent, latest.Number+1)
		if !isIntact {
			return nil
		}
		change, err := membership.DecodeChange(latest.NetworkID, encoded)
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
