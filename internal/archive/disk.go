package archive

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/statement"
)

const (
	// The archive pauses while less than maxReservedBytes, or 1/reserveDivisor of a small disk, is free.
	// The reserve lets flushes and compactions finish, and protects a data directory on the same disk.
	maxReservedBytes = 2 << 30
	reserveDivisor   = 10
	// diskTimeout is the duration of one disk operation at which the disk counts as failed.
	diskTimeout = 30 * time.Second
)

// Health describes what an archive lacks, and why.
type Health struct {
	// LastCheckpoint is the newest archived checkpoint.
	LastCheckpoint uint64
	Gaps           []statement.Range
	// IsDiskFull means that archiving pauses. NeedsRestart means that it has done so since Open, and does not resume by itself.
	IsDiskFull, NeedsRestart bool
	// Failure is the error that has stopped archiving, or nil.
	Failure error
}

// GetHealth does no I/O, so it also answers while the disk hangs.
func (a *Archive) GetHealth() Health {
	current := a.view.Load()
	health := Health{Gaps: current.listGaps(), IsDiskFull: a.wasDiskFull.Load(), NeedsRestart: a.isReadOnly, Failure: current.failure}
	if count := len(current.spans); count > 0 {
		health.LastCheckpoint = current.spans[count-1].last
	}
	return health
}

// isDiskFull is false if the usage is unknown, as before the directory exists.
func (a *Archive) isDiskFull() bool {
	files := a.options.FS
	if files == nil {
		files = vfs.Default
	}
	usage, err := files.GetDiskUsage(a.options.Directory)
	isFull := err == nil && usage.AvailBytes < min(maxReservedBytes, usage.TotalBytes/reserveDivisor)
	a.wasDiskFull.Store(isFull)
	return isFull
}

func (a *Archive) canWrite() bool { return !a.isReadOnly && !a.isDiskFull() }

// databaseMonitor implements pebble.Logger, and ends the process on a disk fault. Pebble would repeat
// a failed flush for ever, and block every write and Close meanwhile.
type databaseMonitor struct {
	logger    *slog.Logger
	directory string
}

func (m databaseMonitor) newListener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) { m.Fatalf("%v", err) },
		DiskSlow: func(operation pebble.DiskSlowInfo) {
			if operation.Duration >= diskTimeout {
				m.Fatalf("%s", operation)
			}
		},
	}
}

func (m databaseMonitor) Infof(format string, arguments ...any) {
	m.logger.Debug("archive database: " + fmt.Sprintf(format, arguments...))
}

func (m databaseMonitor) Errorf(format string, arguments ...any) {
	m.logger.Error("archive database: " + fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it after a failed fsync or on corruption.
func (m databaseMonitor) Fatalf(format string, arguments ...any) {
	m.logger.Error("the archive's disk is full or has failed; repair it, or change storage.archive_directory, and start the validator again",
		"directory", m.directory, "error", fmt.Sprintf(format, arguments...))
	os.Exit(1)
}
