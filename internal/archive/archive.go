// Package archive keeps every applied payment and every past balance for statements.
//
// Payments and accounts are in an append-only data log, a runindex finds the payments, and a Pebble database has the rest.
//
// It reads finished checkpoints from the checkpoint log and executes them on a state of its own, so it
// shares no lock, queue or memory with voting. Each checkpoint is one atomic, synced batch. After a
// restart the archive rebuilds that state from its own rows and continues with the next checkpoint.
// If the log lacks checkpoints, it continues from a later image, and fills the gap from peers on a second state.
// It also keeps the newest bundles, so that it can restore a data directory to its last checkpoint.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"voltra.dev/voltra/internal/archive/runindex"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/wire"
)

const (
	memTableBytes = 64 << 20
	cacheBytes    = 64 << 20
	// With the runs of the index, these are about half of the descriptors that a validator keeps from terminals.
	maxOpenFiles, maxOpenReaders = 128, 32
)

// fileSizes holds the thresholds at which a new file starts.
type fileSizes struct {
	segmentBytes         uint64
	flushEntryCount      int
	maxInlineReplayBytes int
}

var defaultFileSizes = fileSizes{segmentBytes: 16 << 30, flushEntryCount: 2 << 20, maxInlineReplayBytes: 64 << 10}

// Errors of queries, besides statement.ErrNotCovered.
var (
	ErrLoading = errors.New("the archive is loading its accounts")
	// ErrUncompared withholds checkpoints that can be of a discarded history.
	ErrUncompared = errors.New("the archive has not compared those checkpoints with the history of its validator yet")
	ErrCursor     = errors.New("the cursor is not one that this query returned")
)

// Options configures an Archive.
type Options struct {
	// Membership defaults to that of the genesis. The archive keeps a copy of its changes.
	Membership *membership.History
	// SaveChange, if not nil, makes a change durable that is added to Membership from that copy.
	SaveChange func(*membership.Change) error
	// DefersChanges leaves that import to ImportChanges and RestoreDirectory instead of Open. The copy can be of a discarded history.
	DefersChanges bool
	Directory     string
	Genesis       *genesis.Genesis
	Accounts      *ledger.GenesisAccounts
	// Logger and FS can be nil.
	Logger *slog.Logger
	FS     vfs.FS
	// OnOpen, if not nil, is called once the directory exists, before the archive becomes available.
	OnOpen func()
}

// span is a run of archived snapshots. It has the payments of all checkpoints but the first.
type span struct{ first, last uint64 }

// view is what queries can read. It is immutable, and replaced after each commit.
type view struct {
	spans []span // ascending
	// certifiedEnds holds the keys of tableEndCertificates: snapshots whose next certificate is archived without its checkpoint.
	certifiedEnds []uint64
	// keys is the archive's state, or nil while it loads. Queries use only its lock-free methods.
	keys *ledger.State
}

// Archive is the database of one directory. Queries are safe for concurrent use with each other, with one Follow and with one Repair.
type Archive struct {
	options     Options
	sizes       fileSizes
	index       *runindex.Index
	database    *pebble.DB
	membership  *membership.History
	changeFiles *changefile.Repairer
	// isReadOnly is set if the disk was full at Open.
	isReadOnly  atomic.Bool
	isOpen      atomic.Bool
	wasDiskFull atomic.Bool // at the last check

	confirmations *confirmations
	lookups       lookupCache

	readWarningLimiter rate.Sometimes

	files monitoredFS
	// lifetime ends at a disk fault or at Close. operations counts the calls of runGuarded that use the database.
	lifetime   context.Context
	stop       context.CancelCauseFunc
	stopOnce   sync.Once
	operations *semaphore.Weighted
	// openReaders counts the extentReaders that have an open file.
	openReaders *semaphore.Weighted
	// A step of Follow or Repair can outlast its caller, so it holds one of these.
	followMutex, repairMutex sync.Mutex

	// batchMutex serializes the appends to the data log, the index and the replay files, and guards logStorage. It follows writeMutex.
	batchMutex sync.Mutex
	logStorage []byte
	// legacyMutex is held for reading between the search for a record and the read of its legacy rows. It follows batchMutex.
	legacyMutex sync.RWMutex

	// writeMutex serializes the changes of view, and the commits that cause them.
	writeMutex sync.Mutex
	view       atomic.Pointer[view]
	// committed is the channel that the next replacement of view closes.
	committed atomic.Pointer[chan struct{}]
}

// New returns an archive that is not open yet. It does no I/O.
func New(options Options) *Archive {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	archive := &Archive{options: options, confirmations: newConfirmations()}
	archive.membership = cmp.Or(options.Membership, membership.NewHistory(options.Genesis))
	archive.changeFiles = &changefile.Repairer{Parent: options.Directory, History: archive.membership, Logger: options.Logger}
	archive.sizes, archive.openReaders = defaultFileSizes, semaphore.NewWeighted(maxOpenReaders)
	archive.readWarningLimiter.Interval = time.Minute
	archive.files = monitoredFS{FS: options.FS, onFault: archive.reportFault, stalledReadCount: new(atomic.Int64)}
	archive.operations = semaphore.NewWeighted(maxOperationCount)
	archive.lifetime, archive.stop = context.WithCancelCause(context.Background())
	archive.view.Store(&view{})
	archive.committed.Store(new(make(chan struct{})))
	return archive
}

// Open opens the database, creating it if necessary. An error also stays in the archive's Health.
// Queries by account work once Follow has loaded the state.
func (a *Archive) Open() error {
	_, err := runGuarded(a.lifetime, a, func() (any, error) { return nil, a.openDirectory() })
	if err != nil {
		a.reportFault(err)
	}
	return err
}

func (a *Archive) openDirectory() error {
	if err := a.checkOtherHistoryFile(); err != nil {
		return err
	}
	hasDatabase, err := a.checkIntegrity()
	if err != nil {
		return err
	}
	if err := a.syncFiles(); err != nil {
		return err
	}
	a.isReadOnly.Store(a.isDiskFull() && hasDatabase)
	if err := a.openDatabase(a.isReadOnly.Load()); err != nil {
		return err
	}
	opened, err := a.readView()
	if err == nil && !a.isReadOnly.Load() {
		err = a.writeIdentity()
	}
	if err == nil {
		err = a.openChanges(opened.getNewestSpan().last)
	}
	if err == nil {
		err = a.openIndex()
	}
	if err != nil {
		return errors.Join(err, a.database.Close())
	}
	if err := a.files.restrictFiles(a.options.Directory); err != nil {
		a.options.Logger.Warn("the mode of the archive's files cannot be set to 0600", "error", err)
	}
	if a.options.OnOpen != nil {
		defer a.files.startWatchdog("open", a.options.Directory)()
		a.options.OnOpen()
	}
	a.view.Store(opened)
	a.isOpen.Store(true)
	return nil
}

// syncFiles makes the files durable, which an operator can just have copied. No later commit is usable without them.
func (a *Archive) syncFiles() error {
	for _, directory := range []string{a.options.Directory, a.files.PathJoin(a.options.Directory, disk.ChangeDirectoryName)} {
		if err := disk.SyncFiles(a.files, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (a *Archive) openDatabase(isReadOnly bool) (err error) {
	monitor := databaseMonitor{logger: a.options.Logger, reportFault: a.reportFault}
	options := &pebble.Options{
		FS: a.files, Logger: monitor, EventListener: monitor.newListener(), ReadOnly: isReadOnly, FormatMajorVersion: pebble.FormatValueSeparation,
		MaxOpenFiles: maxOpenFiles, MemTableSize: memTableBytes, CacheSize: cacheBytes, L0CompactionThreshold: 8, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20,
	}
	a.database, err = pebble.Open(a.options.Directory, options)
	return err
}

// readVersion returns the format version, or 0 for a new database. An unknown version or another network is an error.
func (a *Archive) readVersion() (byte, error) {
	network := a.options.Genesis.NetworkID
	found, err := a.readValue([]byte{tableIdentity})
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return 0, nil
	case err != nil:
		return 0, err
	case len(found) == 0 || found[0] == 0 || found[0] > formatVersion:
		return 0, fmt.Errorf("its format version is %.1x, expected 01 to %02x", found, formatVersion)
	case !bytes.Equal(found[1:], network[:]):
		return 0, fmt.Errorf("it belongs to network %x, expected %s", found[1:], network)
	}
	return found[0], nil
}

// writeIdentity initializes a new database, and starts the migration of an earlier version.
func (a *Archive) writeIdentity() error {
	version, err := a.readVersion()
	if err != nil || version == formatVersion {
		return err
	}
	return a.writeBatch(nil, func(writer *rowWriter) {
		writer.setRow([]byte{tableIdentity}, append([]byte{formatVersion}, a.options.Genesis.NetworkID[:]...))
		if version != 0 {
			writer.setRow([]byte{tableMigration}, binary.BigEndian.AppendUint64(nil, 0))
		}
	})
}

func (a *Archive) readSpans() (spans []span, err error) {
	err = a.scanRows([]byte{tableRanges}, []byte{tableRanges + 1}, func(key, value []byte) (bool, error) {
		if len(key) != 1+8 || len(value) != 8 {
			return false, wire.ErrMalformed
		}
		spans = append(spans, span{first: binary.BigEndian.Uint64(key[1:]), last: binary.BigEndian.Uint64(value)})
		return true, nil
	})
	return spans, err
}

func (a *Archive) readView() (*view, error) {
	spans, err := a.readSpans()
	stored := &view{spans: spans}
	return stored, errors.Join(err, a.scanRows([]byte{tableEndCertificates}, []byte{tableEndCertificates + 1}, func(key, _ []byte) (bool, error) {
		stored.certifiedEnds = append(stored.certifiedEnds, binary.BigEndian.Uint64(key[1:]))
		return true, nil
	}))
}

func (a *Archive) readGuardedValue(key []byte) ([]byte, error) {
	return runGuarded(a.lifetime, a, func() ([]byte, error) { return a.readValue(key) })
}

// readValue returns a copy of the value of key.
func (a *Archive) readValue(key []byte) ([]byte, error) {
	value, closer, err := a.database.Get(key)
	if err != nil {
		return nil, err
	}
	value = slices.Clone(value)
	return value, closer.Close()
}

// scanRows visits the rows from lower up to, but excluding, upper, while visit returns true.
// The slices that visit receives are valid during that call only.
func (a *Archive) scanRows(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := a.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if shouldContinue, err := visit(iterator.Key(), iterator.Value()); err != nil || !shouldContinue {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close()
}

// getCoverage returns the checkpoints that the archive can prove, and their complement as the gaps.
// Only the newest checkpoint is in neither, while it waits for the next certificate.
func (v *view) getCoverage() statement.Coverage {
	coverage, nextNumber := statement.Coverage{Ranges: []statement.Range{}, Gaps: []statement.Range{}}, uint64(1)
	for position, archived := range v.spans {
		endNumber := v.getCertifiedEnd(archived)
		hasRange := endNumber > archived.first+1
		if nextNumber <= archived.first && (hasRange || position == len(v.spans)-1) {
			coverage.Gaps = append(coverage.Gaps, statement.Range{FirstCheckpoint: nextNumber, LastCheckpoint: archived.first})
		}
		if hasRange {
			coverage.Ranges, nextNumber = append(coverage.Ranges, statement.Range{FirstCheckpoint: archived.first + 1, LastCheckpoint: endNumber - 1}), endNumber
		}
	}
	return coverage
}

// getCertifiedEnd returns the number after the last snapshot of archived whose next certificate is archived too.
func (v *view) getCertifiedEnd(archived span) uint64 {
	if slices.Contains(v.certifiedEnds, archived.last) {
		return archived.last + 1
	}
	return archived.last
}

// getNewestSpan returns the zero span if there is none.
func (v *view) getNewestSpan() span {
	if len(v.spans) == 0 {
		return span{}
	}
	return v.spans[len(v.spans)-1]
}

func (v *view) findSpan(number uint64) (_ span, isFound bool) {
	for _, archived := range v.spans {
		if archived.first <= number && number <= archived.last {
			return archived, true
		}
	}
	return span{}, false
}

// hasSnapshot reports whether snapshot number is archived with the certificate that certifies it.
func (v *view) hasSnapshot(number uint64) bool {
	archived, isFound := v.findSpan(number)
	return isFound && number < v.getCertifiedEnd(archived)
}

// editView replaces the view with an edited copy, unless edit fails.
func (a *Archive) editView(edit func(*view) error) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	edited := *a.view.Load()
	edited.spans, edited.certifiedEnds = slices.Clone(edited.spans), slices.Clone(edited.certifiedEnds)
	if err := edit(&edited); err != nil {
		return err
	}
	a.view.Store(&edited)
	close(*a.committed.Swap(new(make(chan struct{}))))
	return nil
}

// WatchCommit returns a channel that is closed when the coverage can have changed.
func (a *Archive) WatchCommit() <-chan struct{} { return *a.committed.Load() }

// GetCoverage returns the checkpoints that queries can name.
func (a *Archive) GetCoverage() statement.Coverage {
	return a.view.Load().getCoverage()
}
