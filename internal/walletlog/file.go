package walletlog

// The lock file and the index are found by the path of the log, and Rewrite replaces that path. So a log must have one name.

import (
	"errors"
	"os"

	"voltra.dev/voltra/internal/statefile"
)

// lockFile excludes a Log that has reached the file by another path.
func lockFile(file *os.File) error {
	if err := statefile.LockFile(file); errors.Is(err, statefile.ErrLocked) {
		return ErrLocked
	} else if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return statefile.CheckSingleName(info)
}
