package storage

import (
	"errors"
	"io/fs"
)

// lostVotesName is an empty file whose presence is Recovery.HasLostVotes.
const lostVotesName = "lost-votes"

// VouchWithLostVotes is Vouch for a directory that can lack votes. It also sets Recovery.HasLostVotes until Store.ClearLostVotes.
func VouchWithLostVotes(directory string) error { return vouchForDirectory(directory, true) }

func (o *opener) readLostVotes() error {
	_, err := o.options.FS.Stat(o.options.FS.PathJoin(o.options.Directory, lostVotesName))
	if o.recovery.HasLostVotes = err == nil; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ClearLostVotes durably clears Recovery.HasLostVotes.
func (s *Store) ClearLostVotes() error {
	return s.runWrite(func() error { return removeMark(s.options.FS, s.options.Directory, lostVotesName) })
}
