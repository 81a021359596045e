// Package storage is the disk of one validator. Its data directory holds:
//
//	lock       held by the one process that has the directory open
//	metadata   the network ID, the validator index and the stale mark (R13)
//	*.seal     a file whose identity shows that the directory is not a copy
//	*.position a file whose modification time is the end of the write-ahead log
//	reservations   the state of R13 that outlives the records of the write-ahead log
//	register.json  present if the validator has a fencing register (R19)
//	wal/       the write-ahead log of votes (R4)
//	log/       the bundle of each checkpoint
//	history/   headers, certificates and payment IDs, for lookups
//	images/    certified snapshots, two copies of their created keys, and the partial download of one
//
// Recovery restores the newest valid image and replays the log from it. Any damage that can have cost a
// vote sets the stale mark before anything is repaired. The first failed write or fsync is final: every
// later write returns that error, and only a new Open continues.
package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/checkpointlog"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/history"
	"voltra.dev/voltra/internal/storage/wal"
	"voltra.dev/voltra/payment"
)

// Defaults of Options.
const (
	// DefaultHistoryIndexBytes indexes the last 10.2 to 11 million payments: over 11 minutes at 15,000 per second.
	DefaultHistoryIndexBytes = 14 * history.GenerationBytes
)

// ErrClosed reports a write to a closed Store.
var ErrClosed = errors.New("the store is closed")

// Options configures a Store. The zero value of a field from DiskCapBytes on selects its default.
type Options struct {
	Directory string
	Genesis   *genesis.Genesis
	Accounts  *ledger.GenesisAccounts
	Self      membership.PeerID
	// DiskCapBytes bounds the directory. Only what recovery needs is kept in excess of it. By default it follows the state; see GetDiskCap.
	DiskCapBytes int64
	// HistoryIndexBytes bounds the memory of payment lookups, and so their retention: 16 bytes per payment.
	HistoryIndexBytes int
	// ImageWriteDuration is the longest time over which the writing of an image is spread.
	// The default is 200 ms per checkpoint of the image interval, a tenth of the time between images.
	ImageWriteDuration time.Duration
	// OnWriteTimeout gets the first ErrWriteTimeout, on another goroutine than the one that is blocked.
	OnWriteTimeout func(error)
	// ObserveWrite is optional.
	ObserveWrite disk.WriteObserver
	Logger       *slog.Logger
	FS           vfs.FS
	// Membership and PublicKey, which is that of Self, default to those of the genesis.
	Membership *membership.History
	PublicKey  [32]byte
}

func (o *Options) applyDefaults() {
	if o.Membership == nil {
		o.Membership, o.PublicKey = membership.NewHistory(o.Genesis), o.Genesis.Validators[o.Self].PublicKey
	}
	if o.HistoryIndexBytes <= 0 {
		o.HistoryIndexBytes = DefaultHistoryIndexBytes
	}
	if o.ImageWriteDuration <= 0 {
		o.ImageWriteDuration = time.Duration(o.Genesis.ImageInterval) * 200 * time.Millisecond
	}
	if o.OnWriteTimeout == nil {
		o.OnWriteTimeout = func(error) {}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.FS == nil {
		o.FS = getDefaultFileSystem()
	}
	if o.ObserveWrite != nil {
		o.FS = disk.ObserveWrites(o.FS, o.ObserveWrite)
	}
}

// Store is an open data directory. It is safe for concurrent use.
type Store struct {
	options Options
	lock    io.Closer
	log     *checkpointlog.Log
	history *history.History
	images  *imageSet

	storedNumber   atomic.Uint64         // the newest durable checkpoint
	downloadNumber atomic.Uint64         // the image whose download is incomplete, or 0
	failure        atomic.Pointer[error] // the first write error, or ErrClosed
	hasTimedOut    atomic.Bool

	metadataMutex sync.Mutex
	metadata      metadata // Its seal and walEnd are guarded by walMutex, which is locked first.
	isSealed      bool     // Open has written its seal
	// reservations is the argument of the last SaveReservations since Open, if hasSavedReservations is set.
	reservations         []byte
	hasSavedReservations bool
	// reservationsGeneration counts the writes of the reservations file.
	reservationsGeneration uint64

	walMutex sync.Mutex
	wal      *wal.Log
	walID    uint32 // constant after Open
	// chainRecord names the newest durable checkpoint. loggedChainRecord is the last one that was appended since Open.
	chainRecord       atomic.Pointer[protocol.Record]
	loggedChainRecord *protocol.Record
	// sealCheckedAt is the time at which renewSeal last read the change times.
	sealCheckedAt time.Time

	logMutex sync.Mutex // serializes appending to and pruning of log and history

	writerMutex sync.Mutex
	writer      *imageWriter // the latest one started, or nil

	capWarningLimiter, readWarningLimiter, repairWarningLimiter rate.Sometimes
}

// runWrite runs write unless an earlier one has failed. An fsync is never retried, because the kernel can
// report success for pages that it has dropped.
func (s *Store) runWrite(write func() error) error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	if err := write(); err != nil {
		return s.recordFailure(err)
	}
	return nil
}

// recordFailure makes err the result of all later writes, unless there is an earlier failure.
func (s *Store) recordFailure(err error) error {
	err = describeFailure(s.options.Directory, err)
	s.failure.CompareAndSwap(nil, &err)
	return *s.failure.Load()
}

func describeFailure(directory string, err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("the disk of data directory %s is full; free some space or lower the disk cap, then start the validator again: %w", directory, err)
	}
	return fmt.Errorf("data directory %s: %w", directory, err)
}

// AppendRecords appends to the write-ahead log. The records are durable after SyncRecords.
func (s *Store) AppendRecords(records []protocol.Record) error {
	s.walMutex.Lock()
	defer s.walMutex.Unlock()
	return s.runWrite(func() error { return s.wal.Append(s.prependChainRecord(records)) })
}

// SyncRecords makes all appended records durable (R4).
func (s *Store) SyncRecords() error {
	s.walMutex.Lock()
	defer s.walMutex.Unlock()
	if err := s.runWrite(func() error { return s.wal.Sync(s.storedNumber.Load()) }); err != nil {
		return err
	}
	if err := s.runWrite(s.advanceSeal); err != nil {
		return err
	}
	return s.runWrite(s.renewSeal)
}

// DropRecordsThrough releases the records up to epoch, whose checkpoint must be stored (R2).
func (s *Store) DropRecordsThrough(epoch uint64) error {
	s.walMutex.Lock()
	defer s.walMutex.Unlock()
	return s.runWrite(func() error {
		if stored := s.storedNumber.Load(); epoch > stored {
			return fmt.Errorf("drop the records through epoch %d: the newest stored checkpoint is %d", epoch, stored)
		}
		s.wal.DropThrough(epoch)
		return s.wal.SetStoredCheckpoint(s.storedNumber.Load())
	})
}

// AppendCheckpoint durably stores the next checkpoint, then prunes to the disk cap.
func (s *Store) AppendCheckpoint(bundle []byte, certificate []byte, transition *ledger.Transition) error {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	return s.runWrite(func() error {
		header := transition.Header
		if expected := s.storedNumber.Load() + 1; header.Number != expected {
			return fmt.Errorf("append checkpoint %d: expected checkpoint %d", header.Number, expected)
		}
		root := header.ComputeRoot()
		if err := s.log.Append(header.Number, root[:], bundle); err != nil {
			return err
		}
		if err := s.history.Append(header.Number, history.Summary{Header: header.Encode(), Certificate: certificate}, transition.Applied); err != nil {
			return err
		}
		s.storedNumber.Store(header.Number)
		s.chainRecord.Store(newChainRecord(header, root))
		s.notifyImageWriter()
		return s.pruneFiles()
	})
}

// readEntry returns the snapshot root and the bundle of a checkpoint.
func (s *Store) readEntry(number uint64) (root protocol.Hash, bundle []byte, err error) {
	entry, err := s.log.Read(number)
	if err != nil {
		return root, nil, err
	}
	return root, entry[copy(root[:], entry):], nil
}

// ReadCheckpoint returns the encoded bundle of checkpoint number.
func (s *Store) ReadCheckpoint(number uint64) (bundle []byte, isStored bool) {
	_, bundle, err := s.readEntry(number)
	if err != nil && !errors.Is(err, checkpointlog.ErrNotStored) {
		s.reportReadError(err)
	}
	return bundle, err == nil
}

func (s *Store) reportReadError(err error) {
	s.readWarningLimiter.Do(func() { s.options.Logger.Error("stored data is unreadable and is not served", "error", err) })
}

// GetStoredNumber returns the newest durable checkpoint.
func (s *Store) GetStoredNumber() uint64 { return s.storedNumber.Load() }

// FindPayment returns the checkpoint that applied the payment. Past the retention it is not known.
func (s *Store) FindPayment(id payment.ID) (epoch uint64, isKnown bool) {
	return s.history.FindPayment(id)
}

// FindSpend returns the applied payment that spent coin, and its checkpoint. Past the retention it is not known (R6).
func (s *Store) FindSpend(coin payment.Coin) (id payment.ID, epoch uint64, isKnown bool) {
	return s.history.FindSpend(coin)
}

// FindSettlement implements finality.History.
func (s *Store) FindSettlement(key payment.RequestKey, lastNumber uint64) (settlement ledger.Settlement, isKnown bool) {
	return s.history.FindSettlement(key, lastNumber)
}

// FindLeafSequence returns the Sequence of the receipt of an applied payment.
func (s *Store) FindLeafSequence(id payment.ID) *uint64 { return s.history.FindLeafSequence(id) }

// GetPaymentPath returns the leaf index and the Merkle path of the payment under the PaymentsRoot of header epoch.
func (s *Store) GetPaymentPath(id payment.ID) (epoch uint64, index int, path [][32]byte, isKnown bool) {
	return s.history.GetPaymentPath(id)
}

// GetCertifiedHeader returns the header of snapshot number and certificate number+1, which certifies it.
func (s *Store) GetCertifiedHeader(number uint64) (header *ledger.Header, certificate []byte, isKnown bool) {
	summary, hasSummary := s.history.GetSummary(number)
	next, hasNext := s.history.GetSummary(number + 1)
	if !hasSummary || !hasNext {
		return nil, nil, false
	}
	header, err := ledger.DecodeHeader(summary.Header)
	if err != nil {
		s.reportReadError(fmt.Errorf("header of checkpoint %d: %w", number, err))
		return nil, nil, false
	}
	return header, next.Certificate, true
}

// GetLatestCertifiedNumber returns the highest number that GetCertifiedHeader knows.
func (s *Store) GetLatestCertifiedNumber() (uint64, bool) {
	if stored := s.storedNumber.Load(); stored > 0 && s.history.GetLog().HasEntry(stored-1) {
		return stored - 1, true
	}
	return 0, false
}

// GetDiskUsage returns the total size of the files in bytes. It does no I/O.
func (s *Store) GetDiskUsage() int64 {
	usage := s.log.GetSize() + s.history.GetLog().GetSize() + s.images.getSize()
	if s.wal != nil { // Open prunes once before it reads the write-ahead log
		usage += s.wal.GetSize()
	}
	return usage
}

// Close abandons an image that is being written, records the clean stop unless a write has failed, and releases
// the directory. It syncs no record.
func (s *Store) Close() error {
	defer s.startWatchdog(s.options.Directory)()
	s.stopImageWriter()
	for _, mutex := range []*sync.Mutex{&s.logMutex, &s.walMutex, &s.metadataMutex} {
		mutex.Lock()
		defer mutex.Unlock()
	}
	previous := s.failure.Swap(&ErrClosed)
	if previous == &ErrClosed {
		return nil
	}
	var errs []error
	if previous == nil && s.isSealed {
		if err := s.recordCleanStop(); err != nil {
			s.options.Logger.Warn("the clean stop is not recorded, so the next start treats it as a crash", "error", err)
		}
	}
	if s.wal != nil {
		errs = append(errs, s.wal.Close())
	}
	if s.log != nil {
		errs = append(errs, s.log.Close())
	}
	if s.history != nil {
		errs = append(errs, s.history.Close())
	}
	return errors.Join(append(errs, s.images.closeFiles(), s.lock.Close())...)
}
