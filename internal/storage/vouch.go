package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/checkpointlog"
	"voltra.dev/voltra/internal/storage/disk"
)

// ErrNoCheckpoint reports a vouch that could start the chain again, without VouchRequest.RestartsChain.
var ErrNoCheckpoint = errors.New("it has no checkpoint, so a quorum of such validators would start again at the genesis, and every payment that this network has ever made would be lost. " +
	"Check that the volume is mounted, start every surviving disk and archive, and wait until this validator has caught up. " +
	"If the network has never formed a checkpoint, or all of them are lost, add --restart-from-genesis")

// VouchRequest is what an operator states about a data directory. The zero value states that it is current.
type VouchRequest struct {
	// OriginalChecksum is empty, or the result of ComputeChecksum for the directory of which this one is a copy.
	OriginalChecksum string
	// AcceptsLostVotes sets Recovery.HasLostVotes until Store.ClearLostVotes. RestartsChain permits that without a checkpoint.
	AcceptsLostVotes, RestartsChain bool
	// SkipsOffline accepts the loss of the payments that only the validators hold which do not answer.
	SkipsOffline bool
}

// Vouch is VouchForDirectory for a directory that is current.
func Vouch(directory string) error {
	_, err := VouchForDirectory(directory, VouchRequest{})
	return err
}

// VouchWithLostVotes is VouchForDirectory for a directory that has a checkpoint, and can lack votes.
func VouchWithLostVotes(directory string) error {
	_, err := VouchForDirectory(directory, VouchRequest{AcceptsLostVotes: true})
	return err
}

// VouchForDirectory is the operator's command of R13, for a validator that is stopped. It clears the stale mark, accepts a copied directory,
// and sets Recovery.IsVouched for the next Open, unless that Open finds damage. It returns the directory's last checkpoint.
func VouchForDirectory(directory string, request VouchRequest) (lastNumber uint64, err error) {
	err = runOnStoppedDirectory(directory, func(fileSystem vfs.FS, vouched metadata) (err error) {
		if err := checkRegisterMark(directory, vouched.storedNumber); err != nil {
			return err
		}
		if lastNumber, err = findLastCheckpoint(fileSystem, directory, vouched); err != nil {
			return err
		}
		switch {
		case !request.AcceptsLostVotes:
			err = checkCurrent(fileSystem, directory, vouched, request.OriginalChecksum)
			vouched.walEnd = readDurableEnd(fileSystem, directory, vouched) // The closed seal has no position file.
		case lastNumber == 0 && !request.RestartsChain:
			err = ErrNoCheckpoint
		default:
			err = markLostVotes(fileSystem, directory, request.SkipsOffline)
		}
		if err != nil {
			return err
		}
		vouched.isStale, vouched.isVouched = false, true
		return writeSealedMetadata(fileSystem, directory, &vouched, closedSeal)
	})
	if err != nil {
		return 0, fmt.Errorf("vouch for %s: %w", directory, err)
	}
	return lastNumber, nil
}

// runOnStoppedDirectory holds the lock of the directory of a validator that has run.
func runOnStoppedDirectory(directory string, run func(fileSystem vfs.FS, found metadata) error) (err error) {
	fileSystem := getDefaultFileSystem()
	if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, walName)); err != nil {
		return fmt.Errorf("it is not the data directory of a validator that has run: %w", err)
	}
	lock, err := lockDirectory(fileSystem, directory)
	if err == nil {
		defer func() { err = errors.Join(err, lock.Close()) }()
	} else if !errors.Is(err, syscall.EROFS) { // No validator runs on a read-only file system.
		return fmt.Errorf("stop the validator first: %w", err)
	}
	found, err := readMetadata(fileSystem, directory)
	if err != nil {
		return err
	}
	return run(fileSystem, found)
}

func checkCurrent(fileSystem vfs.FS, directory string, found metadata, originalChecksum string) error {
	if found.isStale {
		if err := checkIncompleteMark(fileSystem, directory); err != nil {
			return err
		}
	}
	return verifyCopy(fileSystem, directory, found, originalChecksum)
}

// findLastCheckpoint reads the log and the names of the images too, because the metadata of a crashed validator has the number of its start.
func findLastCheckpoint(fileSystem vfs.FS, directory string, found metadata) (uint64, error) {
	numbers, err := disk.ListNumbers(fileSystem, fileSystem.PathJoin(directory, imagesName), imageSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	log, _, err := checkpointlog.Open(checkpointlog.Options{FS: fileSystem, Directory: fileSystem.PathJoin(directory, logName), Owner: found.computeOwner()})
	if err != nil {
		return 0, err
	}
	return slices.Max(append(numbers, found.storedNumber, max(log.GetNextNumber(), 1)-1)), log.Close()
}
