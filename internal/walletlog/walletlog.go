// Package walletlog is the durable record of the payments that one wallet has signed: a log of the
// recent changes, which Open reads into memory, and an index of older sales, which stays on disk.
package walletlog

import (
	"errors"
	"fmt"
	"io"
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

const recoveryAdvice = "restore a current copy of the wallet's files, or use a new wallet file, which can pay the same requests again"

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

// UnknownHandOverMillis is Record.HandedOverAtMillis of a payment from a file of version 1, which a shop may hold.
const UnknownHandOverMillis = 1

// Record is one change of state.
type Record struct {
	State  State
	Signed payment.Signed
	// HandedOverAtMillis is the Unix time at which the payment was last given to a shop to submit, or 0.
	HandedOverAtMillis int64
	// IsAbandoned means that the payment was declined or its cancellation was requested.
	IsAbandoned bool
	// IsCancelledByPayer means that the payer asked for the cancellation, so its request is not signed again.
	IsCancelledByPayer bool
	// IsDeclined means that one gateway has declined the payment, so another purchase cancels it.
	IsDeclined bool
	// IsFiller means that the wallet signed the payment only to spend a free coin.
	IsFiller bool
	// Epoch, Reason and IsVerified describe the outcome of a record with StateFinal or StateRefused.
	Epoch      uint64
	Reason     payment.Reason
	IsVerified bool
}

// Content is what a log holds.
type Content struct {
	// SpentCount is a sequence number below which every coin is known to be spent.
	SpentCount uint64
	// ReportedCount is a sequence number below which every coin is assumed to be spent. It can decrease.
	ReportedCount uint64
	Records       []Record
}

// Log is an open file. Sync is safe for concurrent use; the caller serializes the other methods.
// After a failed write or fsync every call fails, because the content of the file is unknown.
type Log struct {
	path    string
	account owner
	index   saleIndex
	lock    *flock.Flock

	appendedCount atomic.Uint64 // records in the file
	failure       atomic.Pointer[error]

	syncMutex   sync.Mutex // guards syncedCount and the replacement of file
	syncedCount uint64
	file        *os.File

	headerMutex sync.Mutex // guards header and its writes
	header      logHeader
}

// Open locks and reads the log at path, or creates it. It drops a torn tail, and migrates versions 1 and 2.
func Open(path string, network payment.NetworkID, payer payment.Address) (*Log, Content, error) {
	resolvedPath, err := resolvePath(path)
	if err != nil {
		return nil, Content{}, fmt.Errorf("wallet %s: %w", path, err)
	}
	path = resolvedPath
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
		if l.file != nil {
			err = errors.Join(err, closeFile(l.file))
		}
		return nil, Content{}, errors.Join(fmt.Errorf("wallet %s: %w", path, err), l.index.closeFile(), l.lock.Unlock())
	}
	return l, content, nil
}

func (l *Log) openFile() (err error) {
	file, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	l.file = file
	return lockFile(file)
}

func (l *Log) readContent() (decodedLog, error) {
	info, err := l.file.Stat()
	if err != nil {
		return decodedLog{}, err
	}
	encoded, err := io.ReadAll(io.NewSectionReader(l.file, 0, info.Size()))
	if err != nil {
		return decodedLog{}, err
	}
	return decodeLog(encoded, l.account)
}

func (l *Log) loadContent() (Content, error) {
	var decoded decodedLog
	err := l.openFile()
	if err == nil {
		decoded, err = l.readContent()
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = l.index.openFile(&decoded)
	}
	if err != nil {
		return Content{}, err
	}
	// Unsynced records are readable but not durable, and after a failed fsync no later one writes them.
	if decoded.version < currentVersion || uint64(len(decoded.Records)) > decoded.syncedCount {
		return decoded.Content, l.replaceFile(decoded.Content)
	}
	l.header = decoded.logHeader
	l.appendedCount.Store(uint64(len(decoded.Records)))
	return decoded.Content, errors.Join(l.file.Truncate(l.getFileSize()), l.syncFile())
}

// FindSale returns the record that Rewrite has moved to the index for key.
func (l *Log) FindSale(key SaleKey) (record Record, isFound bool, err error) {
	return l.index.findSale(key)
}

// recordFailure stores err if it is the first error, and returns the first error.
func (l *Log) recordFailure(err error) error {
	if err != nil {
		err = fmt.Errorf("wallet %s: %w; it signs nothing until it is opened again", l.path, err)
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
	_, err := l.file.WriteAt(appendRecord(make([]byte, 0, recordSize), record), l.getFileSize())
	if err == nil {
		l.appendedCount.Add(1)
	}
	return l.recordFailure(err)
}

func (l *Log) getFileSize() int64 { return int64(headerSize + recordSize*int(l.appendedCount.Load())) }

// SetReportedCount writes Content.ReportedCount, which is durable with the next record or after Close.
func (l *Log) SetReportedCount(count uint64) error {
	return l.updateHeader(&l.header.reportedCount, count)
}

func (l *Log) updateHeader(field *uint64, value uint64) error {
	l.headerMutex.Lock()
	defer l.headerMutex.Unlock()
	if err := l.recordFailure(nil); err != nil || *field == value {
		return err
	}
	*field = value
	_, err := l.file.WriteAt(encodeHeader(l.account, l.header), 0)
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
	return l.syncFile()
}

func (l *Log) syncFile() error {
	l.syncedCount = l.appendedCount.Load()
	if err := l.recordFailure(errors.Join(l.file.Sync(), l.checkPath())); err != nil {
		return err
	}
	return l.updateHeader(&l.header.syncedCount, l.syncedCount)
}

// Rewrite atomically and durably replaces the content of the log. It first adds sales to the index,
// which can then drop the sales that expired before the Unix time cutoff.
func (l *Log) Rewrite(content Content, sales []Record, cutoff uint64) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if err := l.syncFile(); err != nil { // The source of the index must survive a power loss.
		return err
	}
	source, err := l.readContent()
	if err == nil {
		err = l.index.addSales(sales, cutoff, encodeSource(source.indexGeneration, source.encodedRecords))
	}
	if err == nil {
		err = l.replaceFile(content)
	}
	return l.recordFailure(err)
}

func (l *Log) replaceFile(content Content) error {
	l.syncedCount = uint64(len(content.Records))
	l.appendedCount.Store(l.syncedCount)
	l.header = logHeader{content.SpentCount, l.index.generation, content.ReportedCount, l.syncedCount}
	encoded := encodeHeader(l.account, l.header)
	for index := range content.Records {
		encoded = appendRecord(encoded, &content.Records[index])
	}
	if l.file != nil {
		if err := closeFile(l.file); err != nil {
			return err
		}
	}
	if err := atomicfile.Replace(l.path, 0o600, encoded); err != nil {
		return err
	}
	return l.openFile()
}

// Close syncs the records and then the header, and releases the lock.
func (l *Log) Close() error {
	return errors.Join(l.Sync(), l.file.Sync(), closeFile(l.file), l.index.closeFile(), l.lock.Unlock())
}
