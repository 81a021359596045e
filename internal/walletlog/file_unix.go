//go:build unix

package walletlog

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// lockFile excludes a Log that has reached the file by another path, as after a rename or through a bind mount.
func lockFile(file *os.File) error {
	var status unix.Stat_t
	switch err := errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.Fstat(int(file.Fd()), &status)); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return ErrLocked
	case err == nil && status.Nlink > 1:
		return fmt.Errorf("the file has %d hard links, which would become separate wallets; remove the others, or replace it with a copy", status.Nlink)
	default:
		return err
	}
}

// closeFile unlocks explicitly, because a child process shares the descriptor between fork and exec.
func closeFile(file *os.File) error {
	return errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_UN), file.Close())
}
