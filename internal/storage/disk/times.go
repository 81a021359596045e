package disk

import (
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetModifyTime sets the modification time of a file of the operating system, and reports that to the observers of fileSystem.
func SetModifyTime(fileSystem vfs.FS, path string, modifyTime time.Time) error {
	if observed, isObserved := fileSystem.(observedFS); isObserved {
		defer observed.observe(path)()
		return SetModifyTime(observed.FS, path, modifyTime)
	}
	return os.Chtimes(path, time.Time{}, modifyTime)
}
