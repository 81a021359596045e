package statefile

import (
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// ReadSeal returns the inode and the birth time of the file at path, which no program can give to a copy.
// It is empty if the file system reports no birth time.
func ReadSeal(path string) (Seal, error) {
	var status unix.Statx_t
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); {
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM), err == nil && status.Mask&unix.STATX_BTIME == 0: // EPERM is from a seccomp filter without statx.
		return "", nil
	case err != nil:
		return "", &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return Seal(fmt.Sprintf("%d/%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)), nil
}
