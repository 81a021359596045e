//go:build !unix

package statefile

import (
	"io/fs"
	"os"
)

// LockFile does nothing on these systems, so only the lock file protects a file, and hard links are not detected.
func LockFile(*os.File) error { return nil }

// CloseFile closes a file from LockFile.
func CloseFile(file *os.File) error { return file.Close() }

func countLinks(fs.FileInfo) uint64 { return 1 }
