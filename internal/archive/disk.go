package archive

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"voltra.dev/voltra/internal/statement"
)

const (
	// The archive pauses while less than maxReservedBytes, or 1/reserveDivisor of a small disk, is free.
	// The reserve lets flushes and compactions finish, and protects a data directory on the same disk.
	maxReservedBytes = 2 << 30
	reserveDivisor   = 10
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
	health := Health{LastCheckpoint: current.getNewestSpan().last, Gaps: current.getCoverage().Gaps, IsDiskFull: a.wasDiskFull.Load(), NeedsRestart: a.isReadOnly.Load()}
	if err := a.CheckAvailable(); errors.Is(err, ErrFailed) {
		health.Failure = err
	}
	return health
}

// hasSpace reports whether byteCount bytes are free beyond the reserve. It is true if the usage is unknown, as before the directory exists.
func (a *Archive) hasSpace(byteCount uint64) bool {
	usage, err := a.files.GetDiskUsage(a.options.Directory)
	return err != nil || usage.AvailBytes >= byteCount+min(maxReservedBytes, usage.TotalBytes/reserveDivisor)
}

func (a *Archive) isDiskFull() bool {
	isFull := !a.hasSpace(0)
	a.wasDiskFull.Store(isFull)
	return isFull
}

func (a *Archive) canWrite() bool { return !a.isReadOnly.Load() && !a.isDiskFull() }

// databaseMonitor implements pebble.Logger, and stops the archive on a disk fault. Pebble would repeat
// a failed flush for ever, and block every write and Close meanwhile.
type databaseMonitor struct {
	logger      *slog.Logger
	reportFault func(error)
}

func (m databaseMonitor) newListener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) { m.Fatalf("%v", err) },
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
	m.reportFault(fmt.Errorf(format, arguments...))
	select {}
}
