//go:build !unix

package walletlog

import "os"

// lockFile does nothing on these systems, so only the lock file protects the log, and hard links are not detected.
func lockFile(*os.File) error { return nil }

func closeFile(file *os.File) error { return file.Close() }
