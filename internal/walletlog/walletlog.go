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
	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// ErrLocked means that another Log has the file open.
var ErrLocked = errors.New("wallet is in use by another process")

const recoveryAdvice = "restore a current copy of the wallet's files, or use a new wallet file, which can pay a request without last_epoch again"

// Log is an open file. Sync is safe for concurrent use; the caller serializes the other methods.
// After a failed write or fsync every call fails, because the content of the file is unknown.
type Log struct {
	path    string
	account owner
	index   saleIndex
	lock    *flock.Flock

	appendedSize atomic.Uint64 // bytes after the header
	refundCount  atomic.Uint64 // reservations in the file of refunds, so that an older one is an error
	failure      atomic.Pointer[error]

	syncMutex  sync.Mutex // guards syncedSize, the header and the replacement of file
	syncedSize uint64
	file       *os.File
}

// Open locks and reads the log at path, or creates it. It drops a torn tail, and migrates earlier versions.
func Open(path string, network payment.NetworkID, payer payment.Address) (*Log, walletstate.Content, error) {
	resolvedPath, err := statefile.ResolvePath(path)
	if err != nil {
		return nil, walletstate.Content{}, fmt.Errorf("wallet %s: %w", path, err)
	}
	path = resolvedPath
	// The lock has its own file, because Rewrite replaces the log.
	account := owner{network, payer}
	l := &Log{path: path, account: account, index: saleIndex{path: path + IndexSuffix, account: account}, lock: flock.New(path + statefile.LockSuffix)}
	if isLocked, err := l.lock.TryLock(); err != nil {
		return nil, walletstate.Content{}, fmt.Errorf("lock wallet: %w", err)
	} else if !isLocked {
		return nil, walletstate.Content{}, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	content, err := l.loadContent()
	if err != nil {
		if l.file != nil {
			err = errors.Join(err, statefile.CloseFile(l.file))
		}
		return nil, walletstate.Content{}, errors.Join(fmt.Errorf("wallet %s: %w", path, err), l.index.closeFile(), l.lock.Unlock())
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

func (l *Log) loadContent() (walletstate.Content, error) {
	var decoded decodedLog
	err := l.openFile()
	if err == nil {
		decoded, err = l.readContent()
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = l.index.openFile(&decoded)
	}
	if err != nil {
		return walletstate.Content{}, err
	}
	l.refundCount.Store(decoded.refundCount)
	// Unsynced records are readable but not durable, and after a failed fsync no later one writes them.
	if decoded.version < currentVersion || uint64(len(decoded.encodedRecords)) > decoded.syncedSize || decoded.indexGeneration != l.index.generation {
		return decoded.Content, l.replaceFile(decoded.Content)
	}
	l.appendedSize.Store(decoded.syncedSize)
	return decoded.Content, errors.Join(l.file.Truncate(l.getFileSize()), l.syncFile())
}

// FindSale returns the record that Rewrite has moved to the index for key.
func (l *Log) FindSale(key walletstate.SaleKey) (record walletstate.Record, isFound bool, err error) {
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

// Append adds a write, which is durable after the next Sync.
func (l *Log) Append(write *walletstate.Write) error {
	if err := l.recordFailure(nil); err != nil {
		return err
	}
	size, err := l.file.WriteAt(appendWrite(make([]byte, 0, 512), write), l.getFileSize())
	l.appendedSize.Add(uint64(size))
	return l.recordFailure(err)
}

func (l *Log) getFileSize() int64 { return int64(headerSize) + int64(l.appendedSize.Load()) }

// Sync makes all earlier records durable. Concurrent callers share one fsync.
func (l *Log) Sync() error {
	requiredSize := l.appendedSize.Load()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.syncedSize >= requiredSize {
		return l.recordFailure(nil)
	}
	return l.syncFile()
}

func (l *Log) syncFile() error {
	l.syncedSize = l.appendedSize.Load()
	if err := l.recordFailure(errors.Join(l.file.Sync(), statefile.CheckPath(l.file, l.path))); err != nil {
		return err
	}
	_, err := l.file.WriteAt(l.encodeHeader(), 0)
	return l.recordFailure(err)
}

// Rewrite atomically and durably replaces the content of the log. It first adds sales to the index,
// which can then drop the sales that expired before the Unix time cutoff.
func (l *Log) Rewrite(content walletstate.Content, sales []walletstate.Record, cutoff uint64) error {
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

func (l *Log) replaceFile(content walletstate.Content) error {
	encoded := appendWrite(nil, &walletstate.Write{Counters: content.Counters})
	for _, record := range content.Records {
		encoded = appendWrite(encoded, &walletstate.Write{Counters: content.Counters, Record: record})
	}
	l.syncedSize = uint64(len(encoded))
	l.appendedSize.Store(l.syncedSize)
	if l.file != nil {
		if err := statefile.CloseFile(l.file); err != nil {
			return err
		}
	}
	if err := atomicfile.Replace(l.path, 0o600, l.encodeHeader(), encoded); err != nil {
		return err
	}
	return l.openFile()
}

// Close syncs the records and then the header, and releases the lock.
func (l *Log) Close() error {
	return errors.Join(l.Sync(), l.file.Sync(), statefile.CloseFile(l.file), l.index.closeFile(), l.lock.Unlock())
}
