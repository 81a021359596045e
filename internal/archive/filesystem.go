package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/disk"
)

const (
	// diskTimeout is the duration of one disk operation at which the disk counts as failed.
	diskTimeout = 30 * time.Second
	// The timeout is measured in timeoutStepCount steps, because a pause of the whole process ends any single timer.
	timeoutStepCount = 10
	// While a read is older than stalledReadTime, each lookup ends within stallPollInterval. That of a new payment searches the archive too.
	stalledReadTime   = 500 * time.Millisecond
	stallPollInterval = 50 * time.Millisecond

	directoryMode, fileMode = 0o700, 0o600
)

// monitoredFS reports each failed write and each operation that exceeds diskTimeout, and creates files that only their owner can read.
type monitoredFS struct {
	vfs.FS
	onFault          func(error)
	stalledReadCount *atomic.Int64
}

func (m monitoredFS) startWatchdog(operation, path string) (stop func()) {
	return startSteppedTimer(diskTimeout, func() { m.onFault(fmt.Errorf("%s %s has not returned within %s", operation, path, diskTimeout)) })
}

// startReadWatchdog is startWatchdog for an operation that a lookup can need.
func (m monitoredFS) startReadWatchdog(operation, path string) (stop func()) {
	stopWatchdog, timer := m.startWatchdog(operation, path), time.AfterFunc(stalledReadTime, func() { m.stalledReadCount.Add(1) })
	return func() {
		if stopWatchdog(); !timer.Stop() {
			m.stalledReadCount.Add(-1)
		}
	}
}

// waitForStalledRead also returns when ctx ends.
func (m monitoredFS) waitForStalledRead(ctx context.Context) {
	for m.stalledReadCount.Load() <= 0 && ctx.Err() == nil {
		time.Sleep(stallPollInterval)
	}
}

func startSteppedTimer(timeout time.Duration, onTimeout func()) (stop func()) {
	var isStopped atomic.Bool
	timer := time.AfterFunc(timeout/timeoutStepCount, func() {
		for step := 1; step < timeoutStepCount && !isStopped.Load(); step++ {
			time.Sleep(timeout / timeoutStepCount)
		}
		if !isStopped.Load() {
			onTimeout()
		}
	})
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

// blockOnError reports a failed write and then never returns. Pebble must not receive the
// error: during the rotation of a log, it would end the process with a fatal error that recover cannot stop.
func (m monitoredFS) blockOnError(err *error) {
	if *err != nil {
		m.onFault(*err)
		select {}
	}
}

func (m monitoredFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	defer m.startReadWatchdog("open", path)()
	file, err := open()
	if err != nil {
		return nil, err
	}
	return &monitoredFile{File: file, files: m, path: path}, nil
}

// restrictFiles sets fileMode on the files with rows, keys or the operator's token, which an earlier release or a restore can have left readable.
func (m monitoredFS) restrictFiles(directory string) error {
	names, err := m.List(directory)
	for _, name := range names {
		if err == nil && m.FS == vfs.Default && (rowFilePattern.MatchString(name) || strings.HasPrefix(name, "MANIFEST-") || name == statement.TokenFileName) {
			stop := m.startWatchdog("chmod", directory)
			if err = os.Chmod(m.PathJoin(directory, name), fileMode); errors.Is(err, fs.ErrNotExist) {
				err = nil // Pebble has deleted an obsolete file.
			}
			stop()
		}
	}
	return err
}

// inheritOwner keeps the archive usable by the validator's user after a run as root.
func (m monitoredFS) inheritOwner(path string) {
	if m.FS == vfs.Default {
		_ = disk.InheritOwner(path) // A network or FUSE file system can refuse it.
	}
}

func (m monitoredFS) Create(path string, category vfs.DiskWriteCategory) (_ vfs.File, err error) {
	defer m.blockOnError(&err)
	return m.openFile(path, func() (vfs.File, error) {
		if m.FS != vfs.Default {
			return m.FS.Create(path, category)
		}
		// vfs.Default creates files with mode 0666.
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if err := os.WriteFile(path, nil, fileMode); err != nil {
			return nil, err
		}
		m.inheritOwner(path)
		return m.FS.OpenReadWrite(path, category)
	})
}

func (m monitoredFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (_ vfs.File, err error) {
	defer m.blockOnError(&err)
	return m.openFile(path, func() (vfs.File, error) { return m.FS.OpenReadWrite(path, category, options...) })
}

func (m monitoredFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.FS.Open(path, options...) })
}

func (m monitoredFS) OpenDir(path string) (vfs.File, error) {
	return m.openFile(path, func() (vfs.File, error) { return m.FS.OpenDir(path) })
}

func (m monitoredFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (_ vfs.File, err error) {
	defer m.blockOnError(&err)
	return m.openFile(path, func() (vfs.File, error) { return m.FS.ReuseForWrite(oldPath, path, category) })
}

func (m monitoredFS) MkdirAll(path string, _ os.FileMode) error {
	defer m.startWatchdog("mkdir", path)()
	if _, err := m.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		defer m.inheritOwner(path)
	}
	return m.FS.MkdirAll(path, directoryMode)
}

func (m monitoredFS) Remove(path string) error {
	defer m.startWatchdog("remove", path)()
	return m.FS.Remove(path)
}

func (m monitoredFS) Rename(oldPath, path string) error {
	defer m.startWatchdog("rename", path)()
	return m.FS.Rename(oldPath, path)
}

func (m monitoredFS) Lock(path string) (io.Closer, error) {
	defer m.startWatchdog("lock", path)()
	defer m.inheritOwner(path)
	return m.FS.Lock(path)
}

func (m monitoredFS) List(path string) ([]string, error) {
	defer m.startWatchdog("list", path)()
	return m.FS.List(path)
}

func (m monitoredFS) Stat(path string) (vfs.FileInfo, error) {
	defer m.startWatchdog("stat", path)()
	return m.FS.Stat(path)
}

// GetDiskUsage marks every error as vfs.ErrUnsupported. Pebble reports any other as a background error, which stops the archive.
func (m monitoredFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer m.startWatchdog("statfs", path)()
	usage, err := m.FS.GetDiskUsage(path)
	if err != nil {
		return usage, fmt.Errorf("%w: statfs %s: %w", vfs.ErrUnsupported, path, err)
	}
	return usage, nil
}

type monitoredFile struct {
	vfs.File
	files monitoredFS
	path  string
}

func (f *monitoredFile) Read(buffer []byte) (int, error) {
	defer f.files.startWatchdog("read", f.path)()
	return f.File.Read(buffer)
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.files.startReadWatchdog("read", f.path)()
	return f.File.ReadAt(buffer, offset)
}

func (f *monitoredFile) Write(buffer []byte) (_ int, err error) {
	defer f.files.blockOnError(&err)
	defer f.files.startWatchdog("write", f.path)()
	return f.File.Write(buffer)
}

func (f *monitoredFile) WriteAt(buffer []byte, offset int64) (_ int, err error) {
	defer f.files.blockOnError(&err)
	defer f.files.startWatchdog("write", f.path)()
	return f.File.WriteAt(buffer, offset)
}

func (f *monitoredFile) Preallocate(offset, length int64) error {
	defer f.files.startWatchdog("fallocate", f.path)()
	return f.File.Preallocate(offset, length)
}

func (f *monitoredFile) Stat() (vfs.FileInfo, error) {
	defer f.files.startReadWatchdog("stat", f.path)()
	return f.File.Stat()
}

func (f *monitoredFile) Sync() (err error) {
	defer f.files.blockOnError(&err)
	defer f.files.startWatchdog("fsync", f.path)()
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() (err error) {
	defer f.files.blockOnError(&err)
	defer f.files.startWatchdog("fsync", f.path)()
	return f.File.SyncData()
}

func (f *monitoredFile) SyncTo(length int64) (_ bool, err error) {
	defer f.files.blockOnError(&err)
	defer f.files.startWatchdog("fsync", f.path)()
	return f.File.SyncTo(length)
}

func (f *monitoredFile) Close() (err error) {
	defer f.files.blockOnError(&err)
	defer f.files.startWatchdog("close", f.path)()
	return f.File.Close()
}
