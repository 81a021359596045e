package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/storage/disk"
)

// These are empty files. The presence of the first is Recovery.HasLostVotes, and of the second VouchRequest.SkipsOffline.
const lostVotesName, skipOfflineName = "lost-votes", "skip-offline"

// markLostVotes replaces the choice of an earlier vouch.
func markLostVotes(fileSystem vfs.FS, directory string, skipsOffline bool) error {
	err := removeMark(fileSystem, directory, skipOfflineName)
	if err == nil && skipsOffline {
		err = disk.WriteFile(fileSystem, fileSystem.PathJoin(directory, skipOfflineName), nil)
	}
	if err != nil {
		return err
	}
	return disk.WriteFile(fileSystem, fileSystem.PathJoin(directory, lostVotesName), nil)
}

func (o *opener) readLostVotes() (err error) {
	if o.recovery.HasLostVotes, err = hasMark(o.options.FS, o.options.Directory, lostVotesName); !o.recovery.HasLostVotes {
		return err
	}
	skipsOffline, err := hasMark(o.options.FS, o.options.Directory, skipOfflineName)
	o.recovery.AwaitsOffline = !skipsOffline
	return err
}

// ClearLostVotes durably clears Recovery.HasLostVotes.
func (s *Store) ClearLostVotes() error {
	return s.runWrite(func() error {
		return errors.Join(removeMark(s.options.FS, s.options.Directory, lostVotesName), removeMark(s.options.FS, s.options.Directory, skipOfflineName))
	})
}
