package disk

import (
	"os"
	"path/filepath"
	"syscall"
)

// InheritOwner gives path the owner of its directory, if the process runs as root.
func InheritOwner(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	info, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if parent, isUnix := info.Sys().(*syscall.Stat_t); isUnix && parent.Uid != 0 {
		return os.Lchown(path, int(parent.Uid), int(parent.Gid))
	}
	return nil
}
