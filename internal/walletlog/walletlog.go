// Package walletlog is the durable record of the payments that one wallet has signed: a log of the
// recent changes, which Open reads into memory, and an index of older sales, which stays on disk.
package walletlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/payment"
)

// ErrLocked means that another Log has the file open.
var ErrLocked = errors.New("wallet is in use by another process")

// State is what the wallet knows about a payment.
type State uint8

// The numeric values are part of the file format.
const (
	StatePending State = iota + 1
	StateFinal
	StateRefused
	StateDeclined
	StateDiscarded // the coin is spent, possibly by this payment
)

// Record is one change of state.
type Record struct {
	State  State
	Signed payment.Signed
	// HandedOverAtMillis is the Unix time at which the payment was last given to a shop to submit, or 0.
	HandedOverAtMillis int64
	// IsAbandoned means that the payment was declined or its cancellation was requested.
	IsAbandoned bool
	// Epoch, Reason and IsVerified describe the outcome of a record with StateFinal or StateRefused.
	Epoch      uint64
	Reason     payment.Reason
	IsVerified bool
}

// Content is what a log holds.
type Content struct {
	// SpentCount is a sequence number below which every coin is known to be spent.
	SpentCount uint64
	Records    []Record
}

// Log is an open file. Sync is safe for concurrent use; the caller serializes the other methods.
// After a failed write or fsync every call fails, because the content of the file is unknown.
type Log struct {
	path    string
	account owner
	index   saleIndex
	lock    *flock.Flock

	appendedCount atomic.Uint64
	failure       atomic.Pointer[error]

	syncMutex   sync.Mutex // guards syncedCount and the replacement of file
	syncedCount uint64
	file        *os.File
}

// Open locks and reads the log at path, or creates it. It drops a torn tail, and migrates version 1.
func Open(path string, network payment.NetworkID, payer payment.Address) (*Log, Content, error) {
	// The lock has its own file, because Rewrite replaces the log.
	account := owner{network, payer}
	l := &Log{path: path, account: account, index: saleIndex{path: path + IndexSuffix, account: account}, lock: flock.New(path + ".lock")}
	if isLocked, err := l.lock.TryLock(); err != nil {
		return nil, Content{}, fmt.Errorf("lock wallet: %w", err)
	} else if !isLocked {
		return nil, Content{}, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	content, err := l.loadContent()
	if err != nil {
		return nil, Content{}, errors.Join(fmt.Errorf("wallet %s: %w", path, err), l.index.closeFile(), l.lock.Unlock())
	}
	return l, content, nil
}

func (l *Log) loadContent() (Content, error) {
	var decoded decodedLog
	encoded, err := os.ReadFile(l.path)
	isNew := errors.Is(err, fs.ErrNotExist)
	if err == nil {
		decoded, err = decodeLog(encoded, l.account)
	}
	if err == nil || isNew {
		err = l.index.openFile(decoded.indexGeneration)
	}
	if err != nil {
		return Content{}, err
	}
	content := decoded.Content
	if isNew || decoded.isVersion1 {
		return content, l.Rewrite(content, nil, 0)
	}
	if l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0); err != nil {
		return Content{}, err
	}
	// A process that was killed can have left records that are readable but not durable.
	if err = errors.Join(os.Truncate(l.path, int64(headerSize+recordSize*len(content.Records))), l.file.Sync()); err != nil {
		return Content{}, errors.Join(err, l.file.Close())
	}
	return content, nil
}

// FindSale returns the record that Rewrite has moved to the index for key.
func (l *Log) FindSale(key SaleKey) (record Record, isFound bool, err error) {
	return l.index.findSale(key)
}

// recordFailure stores err if it is the first error, and returns the first error.
func (l *Log) recordFailure(err error) error {
	if err != nil {
		err = fmt.Errorf("wallet %s: %w", l.path, err)
		l.failure.CompareAndSwap(nil, &err)
	}
	if first := l.failure.Load(); first != nil {
		return *first
	}
	return nil
}

// Append writes a record, which is durable after the next Sync.
func (l *Log) Append(record *Record) error {
	if err := l.recordFailure(nil); err != nil {
		return err
	}
	_, err := l.file.Write(appendRecord(make([]byte, 0, recordSize), record))
	l.appendedCount.Add(1)
	return l.recordFailure(err)
}

// Sync makes all earlier records durable. Concurrent callers share one fsync.
func (l *Log) Sync() error {
	requiredCount := l.appendedCount.Load()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.syncedCount >= requiredCount {
		return l.recordFailure(nil)
	}
	l.syncedCount = l.appendedCount.Load()
	return l.recordFailure(l.file.Sync())
}

// Rewrite atomically and durably replaces the content of the log. It first adds sales to the index,
// which can then drop the sales that expired before the Unix time cutoff.
func (l *Log) Rewrite(content Content, sales []Record, cutoff uint64) error {
	if err := l.recordFailure(nil); err != nil {
		return err
	}
	if err := l.recordFailure(l.index.addSales(sales, cutoff)); err != nil {
		return err
	}
	encoded := encodeLog(l.account, content, l.index.generation)
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	var err error
	if l.file != nil {
		err = l.file.Close()
	}
	if err == nil {
		err = atomicfile.Replace(l.path, 0o600, encoded)
	}
	if err == nil {
		l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	}
	l.syncedCount = l.appendedCount.Load()
	return l.recordFailure(err)
}

// Close syncs the log and releases the lock.
func (l *Log) Close() error {
	return errors.Join(l.Sync(), l.file.Close(), l.index.closeFile(), l.lock.Unlock())
}
