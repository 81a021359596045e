//go:build unix

package keyfile

import (
	"io/fs"
	"syscall"
)

func isOwnedByRoot(info fs.FileInfo) bool {
	stat, hasOwner := info.Sys().(*syscall.Stat_t)
	return hasOwner && stat.Uid == 0
}
