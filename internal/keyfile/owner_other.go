//go:build !unix

package keyfile

import "io/fs"

func isOwnedByRoot(fs.FileInfo) bool { return false }
