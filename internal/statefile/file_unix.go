//go:build unix

package statefile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// LockFile excludes a caller that has reached the file by another path, as after a rename or through a bind mount. It can return ErrLocked.
func LockFile(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// CloseFile unlocks explicitly, because a child process shares the descriptor between fork and exec.
func CloseFile(file *os.File) error {
	return errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_UN), file.Close())
}

func countLinks(info fs.FileInfo) uint64 {
	if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus && info.Mode().IsRegular() {
		return uint64(status.Nlink) //nolint:unconvert // Its width depends on the system.
	}
	return 1
}
