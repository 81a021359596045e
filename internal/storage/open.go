package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/checkpointlog"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/history"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/wal"
	"voltra.dev/voltra/internal/wire"
)

var (
	errNotFormatted        = errors.New("the data directory is empty, and 'voltra node init' has not formatted it for this key")
	errFormattedWithoutKey = errors.New("an earlier version has formatted it without naming a key. If this key has never voted in this network, " +
		"run 'voltra node format --new-network'; otherwise set storage.data_directory to a new path")
)

// Recovery is what Open recovered.
type Recovery struct {
	// State is at the newest stored checkpoint.
	State *ledger.State
	// Certificate is the encoded certificate of that checkpoint; nil at the genesis.
	Certificate []byte
	// IsStale is the stale mark. IsVouched reports that the operator ran Vouch since the last Open (R13).
	IsStale, IsVouched bool
	// HasLostVotes holds from VouchWithLostVotes until Store.ClearLostVotes (R16).
	HasLostVotes bool
	// AwaitsOffline holds with HasLostVotes, unless the vouch had VouchRequest.SkipsOffline.
	AwaitsOffline bool
	// RecoveredNumber is the stored checkpoint when the write-ahead log last became complete: by the end of a
	// stale mark, or by a migration. It can lack reservations from before then.
	RecoveredNumber uint64
	// Reservations is the argument of the last SaveReservations. HasStoppedCleanly means that Close followed it.
	Reservations      []byte
	HasStoppedCleanly bool
	// Records are the records of the write-ahead log above that checkpoint. If IsStale is set, later ones can be missing.
	Records []protocol.Record
}

// opener holds the findings of one Open. Its first phase changes no file that a vote depends on. The
// repairs follow only after the stale mark is durable, so that a crash cannot erase the evidence of damage.
type opener struct {
	*Store
	recovery      Recovery
	imageNumber   uint64
	metadataError error // non-nil if the metadata file is missing or damaged, or its seal does not match
	isFormatted   bool
	// oldestWriteNanos is the result of checkUnsealed.
	oldestWriteNanos   uint64
	imageDamages       map[uint64]error // by checkpoint number
	logDamages         []checkpointlog.Damage
	lacksReservations  bool
	reservationsWALID  uint32
	reservationsDamage error
	walDamage          error
	// walRecords also has the chain records, and the votes of other chains.
	walRecords []protocol.Record
}

// Open locks the data directory, creating it if necessary, and recovers from it.
func Open(options Options) (*Store, *Recovery, error) {
	options.applyDefaults()
	store := &Store{}
	options.FS = disk.ObserveWrites(options.FS, store.startWatchdog)
	store.options = options
	if err := disk.CreateDirectory(options.FS, options.Directory); err != nil {
		return nil, nil, describeFailure(options.Directory, err)
	}
	lock, err := lockDirectory(options.FS, options.Directory)
	if err != nil {
		return nil, nil, describeFailure(options.Directory, err)
	}
	store.lock, store.images = lock, &imageSet{
		fileSystem: options.FS, directory: options.FS.PathJoin(options.Directory, imagesName),
		network: options.Genesis.NetworkID, files: make(map[uint64]*imagefile.File),
	}
	store.images.keys = newKeyFiles(options.FS, store.images.directory)
	store.capWarningLimiter.Interval, store.readWarningLimiter.Interval, store.repairWarningLimiter.Interval = time.Minute, time.Minute, time.Minute
	startTime, recovering := time.Now(), &opener{Store: store}
	for _, step := range []func() error{recovering.checkIdentity, recovering.syncChanges, recovering.readReservations, recovering.readLostVotes, recovering.readFiles, recovering.detectRestore, recovering.repairFiles} {
		if err := step(); err != nil {
			return nil, nil, errors.Join(describeFailure(options.Directory, err), store.Close())
		}
	}
	if store.metadata.seal.isOnDisk() {
		store.scheduleSealCheck()
	}
	recovery := recovering.recovery
	options.Logger.Info("opened the data directory", "checkpoint", store.storedNumber.Load(), "image", recovering.imageNumber,
		"record_count", len(recovery.Records), "is_stale", recovery.IsStale, "duration", time.Since(startTime))
	return store, &recovery, nil
}

// syncChanges makes the change files durable, which an operator can just have copied.
func (o *opener) syncChanges() error {
	if err := disk.SyncFiles(o.options.FS, o.options.FS.PathJoin(o.options.Directory, disk.ChangeDirectoryName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (o *opener) checkIdentity() error {
	if err := disk.PrepareDirectory(o.options.FS, o.options.Directory); err != nil {
		return err
	}
	expected := metadata{network: o.options.Genesis.NetworkID, self: o.options.Self, laterWireVersionCount: o.options.Genesis.WireVersion - wire.Version9}
	found, err := readMetadata(o.options.FS, o.options.Directory)
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged):
		o.metadata, o.metadataError = expected, err
	case err != nil:
		return err
	case found.isFormatted() && found.version < 4:
		return errFormattedWithoutKey
	case found.isFormatted():
		o.metadata, o.isFormatted = found, true
		o.metadata.network, o.metadata.self, o.metadata.laterWireVersionCount = expected.network, expected.self, expected.laterWireVersionCount
		if found.formattedKey != o.options.PublicKey { // R13: this key can have voted
			o.metadataError = fmt.Errorf("%w: it was formatted for the public key %x", errNotFormatted, found.formattedKey)
		}
	case found.network != expected.network || found.self != expected.self && !found.hasKey(o.options.PublicKey):
		return fmt.Errorf("%w: it was written by validator %d of network %x, and this is validator %d of network %x",
			ErrWrongIdentity, found.self, found.network[:], expected.self, expected.network[:])
	case found.laterWireVersionCount != expected.laterWireVersionCount: // A replay by other rules would look like damage.
		return fmt.Errorf("%w: it was written for a genesis with wire version %d, and this one has %d; use the other validators' genesis file, and an empty directory if this one was written for another",
			ErrWrongIdentity, wire.Version9+found.laterWireVersionCount, o.options.Genesis.WireVersion)
	default:
		o.metadata = found
	}
	o.metadata.formattedKey = o.options.PublicKey
	switch {
	case o.metadataError != nil || o.metadata.version >= 4:
		return nil
	case o.metadata.sealNumber != 0:
		o.metadataError = checkVersion2Seal(o.options.FS, o.options.Directory, o.metadata)
	default:
		o.oldestWriteNanos, o.metadataError = checkUnsealed(o.options.FS, o.options.Directory)
	}
	if errors.Is(o.metadataError, ErrCopied) {
		return nil
	}
	return o.metadataError
}

// detectRestore compares the write-ahead log with the seal and with the reservations file.
func (o *opener) detectRestore() error {
	if expected := o.wal.GetReservationsGeneration(); o.reservationsGeneration < expected {
		o.reservationsDamage = errors.Join(o.reservationsDamage,
			fmt.Errorf("%w: the file %s has generation %d, expected at least %d", ErrCopied, reservationsName, o.reservationsGeneration, expected))
		o.reservationsGeneration, o.recovery.HasStoppedCleanly = expected, false
	}
	if expected := o.wal.GetEnd().GetLogID(); o.reservationsGeneration > 0 && o.reservationsWALID != expected {
		o.recovery.HasStoppedCleanly, o.reservationsDamage = false, errors.Join(o.reservationsDamage,
			fmt.Errorf("%w, or damaged: the file %s names the write-ahead log with ID %d, expected %d", ErrCopied, reservationsName, o.reservationsWALID, expected))
	}
	if number := o.recovery.State.GetHeader().Number; number < o.metadata.storedNumber {
		o.metadataError = fmt.Errorf("%w, or damaged: recovery ends at checkpoint %d, expected at least %d", ErrCopied, number, o.metadata.storedNumber)
	}
	if o.metadataError != nil || o.metadata.version < 4 {
		return nil
	}
	o.metadataError = checkSeal(o.options.FS, o.options.Directory, o.metadata, o.wal.GetEnd())
	if errors.Is(o.metadataError, ErrCopied) || errors.Is(o.metadataError, disk.ErrDamaged) {
		return nil
	}
	return o.metadataError
}

func (o *opener) getLogOptions(name string) checkpointlog.Options {
	return checkpointlog.Options{
		FS: o.options.FS, Directory: o.options.FS.PathJoin(o.options.Directory, name),
		Owner: o.metadata.computeOwner(), SegmentBytes: o.options.getSegmentBytes(),
	}
}

func (o *opener) readFiles() (err error) {
	// The images come first: removing an unfinished one frees space on a full disk.
	if o.imageDamages, err = o.images.openFiles(); err != nil {
		return err
	}
	if err := o.loadDownload(); err != nil {
		return err
	}
	if o.log, o.logDamages, err = checkpointlog.Open(o.getLogOptions(logName)); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(o.restoreNewestImage)
	o.history, err = history.Open(o.getLogOptions("history"), o.options.HistoryIndexBytes, o.options.Logger)
	if err = errors.Join(err, group.Wait()); err != nil {
		return err
	}
	if !slices.ContainsFunc(o.listDamages(), func(damage checkpointlog.Damage) bool { return damage.Number > o.imageNumber }) {
		// Resume and replay write, so a lowered cap must free its space on a full disk first. Only later damage can mark the disk stale.
		o.storedNumber.Store(o.imageNumber)
		if err := o.pruneFiles(); err != nil {
			return err
		}
	}
	if err := o.history.GetLog().Resume(math.MaxUint64); err != nil {
		return err
	}
	if err := o.replayLog(); err != nil {
		return err
	}
	if err := o.checkLostKeys(); err != nil {
		return err
	}
	var contents wal.Contents
	o.wal, contents, err = wal.Open(wal.Options{
		FS: o.options.FS, Directory: o.options.FS.PathJoin(o.options.Directory, walName),
		Owner: o.metadata.computeOwner(), SegmentBytes: o.options.getWALSegmentBytes(),
	}, o.recovery.State.GetHeader().Number)
	o.walRecords, o.walDamage = contents.Records, contents.Damage
	o.recovery.Records = selectRecordsOfChain(contents.Records, o.recovery.State.GetHeader())
	return err
}

// restoreNewestImage restores the newest image that passes verification, or else the genesis.
func (o *opener) restoreNewestImage() (err error) {
	for _, number := range slices.Backward(append([]uint64{0}, o.images.listNumbers()...)) {
		o.imageNumber = number
		if o.recovery.State, o.recovery.Certificate, err = o.restoreRepairedSnapshot(number); !errors.Is(err, disk.ErrDamaged) {
			break
		}
		o.imageDamages[number] = err
	}
	return err
}

// listDamages returns the damage to the checkpoint log and to the images.
func (o *opener) listDamages() []checkpointlog.Damage {
	damages := slices.Clone(o.logDamages)
	for imageNumber, cause := range o.imageDamages {
		damages = append(damages, checkpointlog.Damage{Number: imageNumber, Cause: cause})
	}
	return damages
}

// listStaleCauses returns the damage that can have cost a vote or a checkpoint. It logs all other damage.
func (o *opener) listStaleCauses() []error {
	number := o.recovery.State.GetHeader().Number
	nextLogNumber := o.log.GetNextNumber()
	isEmpty := number == 0 && nextLogNumber == 0 && len(o.recovery.Records)+len(o.logDamages)+len(o.imageDamages) == 0
	causes := []error{o.metadataError, o.reservationsDamage}
	switch {
	case isEmpty && errors.Is(o.metadataError, fs.ErrNotExist):
		return []error{errNotFormatted}
	case !isEmpty && o.isFormatted:
		causes = append(causes, fmt.Errorf("%w: the metadata is that of an unused directory", ErrCopied))
	case !o.isFormatted:
		causes = append(causes, o.walDamage)
	}
	if age := time.Duration(o.oldestWriteNanos) - time.Duration(o.recovery.State.GetHeader().TimeMillis)*time.Millisecond; number > 0 && age > 0 {
		causes = append(causes, fmt.Errorf("%w: its oldest file was written %s after the time of checkpoint %d", ErrCopied, age, number))
	}
	if nextLogNumber > number+1 {
		causes = append(causes, fmt.Errorf("the log reaches checkpoint %d, but checkpoint %d cannot be replayed", nextLogNumber-1, number+1))
	}
	for _, damage := range o.listDamages() {
		if damage.Number > number {
			causes = append(causes, damage.Cause)
		} else {
			o.options.Logger.Warn("discarding a damaged file that recovery did not need", "error", damage.Cause)
		}
	}
	return slices.DeleteFunc(causes, func(cause error) bool { return cause == nil })
}

func (o *opener) repairFiles() error {
	number := o.recovery.State.GetHeader().Number
	causes := o.listStaleCauses()
	for _, cause := range causes {
		condition := "damaged"
		if errors.Is(cause, ErrCopied) || errors.Is(cause, errNotFormatted) {
			condition = "not the original"
		}
		o.options.Logger.Error("the data directory is "+condition+" and is marked stale; the validator votes again after the others have formed new checkpoints",
			"checkpoint", number, "cause", cause)
	}
	found := o.metadata
	o.metadata.isStale, o.metadata.isVouched = found.isStale || len(causes) > 0, false
	isVouchedBeforeMigration := found.isVouched && found.walEnd.Sequence == 0 // Vouch has replaced the version.
	if isVouchedBeforeMigration || found.version == 1 || o.lacksReservations {
		o.metadata.recoveredNumber = number
	}
	o.recovery.IsStale, o.recovery.IsVouched = o.metadata.isStale, found.isVouched && !o.metadata.isStale
	o.recovery.RecoveredNumber = o.metadata.recoveredNumber
	if len(causes) > 0 && o.isIncomplete() {
		o.options.Logger.Error("the data directory lacks votes or checkpoints, so 'voltra node vouch --disk-is-current' refuses it")
		if err := disk.WriteFile(o.options.FS, o.options.FS.PathJoin(o.options.Directory, incompleteName), nil); err != nil {
			return err
		}
	}
	if len(causes) > 0 { // R13: the mark is durable before any repair
		if err := markCopy(o.options.FS, o.options.Directory, found); err != nil {
			return err
		}
		if err := writeMetadata(o.options.FS, o.options.Directory, o.metadata); err != nil {
			return err
		}
	}
	for imageNumber := range o.imageDamages {
		if err := o.images.removeImage(imageNumber); err != nil {
			return err
		}
	}
	if err := o.migrateClosedSeal(); err != nil {
		return err
	}
	if err := o.resumeLogs(number); err != nil {
		return err
	}
	o.metadata.walEnd, o.metadata.storedNumber = o.wal.GetEnd(), number
	// This is last, so that an interrupted first Open is not taken for damage, nor a repair for a restore.
	if err := writeSealedMetadata(o.options.FS, o.options.Directory, &o.metadata, openSeal); err != nil {
		return err
	}
	if err := o.clearStaleMarks(); err != nil {
		return err
	}
	o.isSealed = true
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	o.storedNumber.Store(number)
	o.chainRecord.Store(newChainRecord(o.recovery.State.GetHeader(), o.recovery.State.GetHeader().ComputeRoot()))
	o.notifyImageWriter()
	return o.pruneFiles()
}

func (o *opener) resumeLogs(number uint64) error {
	if err := o.log.Resume(number + 1); err != nil {
		return err
	}
	if err := o.discardHistoryAhead(); err != nil {
		return err
	}
	var err error
	if o.walDamage != nil {
		err = o.wal.Rebuild(o.walRecords)
	} else {
		err = o.wal.Resume()
	}
	if err != nil {
		return err
	}
	o.walID, o.reservations = o.wal.GetEnd().GetLogID(), o.recovery.Reservations
	if o.reservationsDamage != nil || o.reservationsGeneration > 0 && o.walDamage != nil {
		if err := o.writeReservations(false); err != nil {
			return err
		}
	}
	return o.wal.SetReservationsGeneration(o.reservationsGeneration)
}
