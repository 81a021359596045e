package storage

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

// R13: a clean stop stores the end of the write-ahead log, so a copy shows whether it has all of that run. A copy of a running
// or crashed validator can lack its last votes without a trace, so a vouch compares it with the original.
// The checksum covers that log, which names the newest checkpoint, and the reservations.

const (
	// copyMarkName holds the copyMark of a stale directory as JSON.
	copyMarkName  = "copy.json"
	checksumBytes = 16
)

// ErrUnverifiedCopy reports a vouch for a copy that is not known to equal its original.
var ErrUnverifiedCopy = errors.New("it is a copy that can lack the validator's last votes")

// ComputeChecksum returns the VouchRequest.OriginalChecksum for the copies of directory. It refuses a directory that is a copy itself.
func ComputeChecksum(directory string) (checksum string, err error) {
	err = runOnStoppedDirectory(directory, func(fileSystem vfs.FS, found metadata) (err error) {
		mark, err := findCopyMark(fileSystem, directory, found)
		if err == nil && mark != (copyMark{}) {
			return fmt.Errorf("%w; run this command on the original", ErrCopied)
		} else if err == nil {
			checksum, err = hashVotes(fileSystem, directory)
		}
		return err
	})
	if err != nil {
		return "", fmt.Errorf("compute the checksum of %s: %w", directory, err)
	}
	return checksum, nil
}

func hashVotes(fileSystem vfs.FS, directory string) (string, error) {
	walFiles, err := readWALIdentities(fileSystem, directory)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	for _, path := range append(slices.Sorted(maps.Keys(walFiles)), fileSystem.PathJoin(directory, reservationsName)) {
		file, err := fileSystem.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return "", err
		}
		_, err = io.Copy(hash, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return "", err
		}
	}
	return hex.EncodeToString(hash.Sum(nil)[:checksumBytes]), nil
}

// hasOriginalSeal is false after a restore over the old files too, and so after a change of a crashed validator's attributes. It is true in versions 1 to 3.
func hasOriginalSeal(fileSystem vfs.FS, directory string, found metadata) bool {
	return found.version > 0 && found.version < 4 || checkSeal(fileSystem, directory, found, readDurableEnd(fileSystem, directory, found)) == nil
}

// copyMark describes a copy as it was before its first start. The zero value is that of an original.
type copyMark struct {
	Checksum string `json:"checksum"`
	// HadStoppedCleanly tells that the start has checked the end of the write-ahead log.
	HadStoppedCleanly bool `json:"had_stopped_cleanly"`
}

// findCopyMark returns the stored mark of a stale copy, or else derives one. A damaged mark matches no checksum.
func findCopyMark(fileSystem vfs.FS, directory string, found metadata) (mark copyMark, err error) {
	encoded, err := disk.ReadFile(fileSystem, fileSystem.PathJoin(directory, copyMarkName), maxMetadataBytes)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return mark, err
	case err == nil && found.isStale:
		if json.Unmarshal(encoded, &mark) != nil || mark.Checksum == "" {
			mark = copyMark{Checksum: "damaged"}
		}
		return mark, nil
	case hasOriginalSeal(fileSystem, directory, found):
		return mark, nil
	}
	seal, _ := disk.ReadFile(fileSystem, getSealPath(fileSystem, directory, found.sealNumber), int64(len(closedSeal))) // A missing seal is not closed.
	mark.HadStoppedCleanly = string(seal) == closedSeal
	mark.Checksum, err = hashVotes(fileSystem, directory)
	return mark, err
}

// markCopy precedes the repairs of a start, which change the checksum and the seal.
func markCopy(fileSystem vfs.FS, directory string, found metadata) error {
	mark, err := findCopyMark(fileSystem, directory, found)
	if err != nil || mark == (copyMark{}) {
		return err
	}
	encoded, _ := json.Marshal(mark) // Strings and booleans always have an encoding.
	return disk.WriteFile(fileSystem, fileSystem.PathJoin(directory, copyMarkName), encoded)
}

// verifyCopy needs no checksum with the fencing register of the original, which the next start compares.
func verifyCopy(fileSystem vfs.FS, directory string, found metadata, originalChecksum string) error {
	mark, err := findCopyMark(fileSystem, directory, found)
	switch {
	case err != nil:
		return err
	case originalChecksum == "" && (mark == copyMark{} || mark.HadStoppedCleanly):
		return nil
	case mark == copyMark{}: // It is the original, or of a version without a mark.
		if mark.Checksum, err = hashVotes(fileSystem, directory); err != nil {
			return err
		}
	}
	switch {
	case strings.EqualFold(mark.Checksum, strings.TrimSpace(originalChecksum)):
		return nil
	case originalChecksum != "":
		return fmt.Errorf("%w: its checksum differs from --original-checksum; copy the original again, into an empty directory or with rsync --checksum --delete", ErrUnverifiedCopy)
	}
	if canVerify, err := canRegisterVerify(fileSystem, directory); canVerify || err != nil {
		return err
	}
	return fmt.Errorf("%w, because that had not stopped cleanly. Run 'voltra node checksum' on the original, and pass its result as --original-checksum. "+
		"If the original is lost, use --accept-lost-votes as \"Stale disks\" in docs/operations.md describes", ErrUnverifiedCopy)
}
