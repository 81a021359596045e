package node

import (
	"fmt"
	"sync"

	"voltra.dev/voltra/internal/protocol"
)

// maxUnwrittenBytes limits the records that wait for the disk. It is minutes of traffic at peak
// load. Only beyond it does the event loop wait for the disk.
const maxUnwrittenBytes = 256 << 20

// recordLog is the write-ahead log of the store.
type recordLog interface {
	AppendRecords([]protocol.Record) error
	SyncRecords() error
	DropRecordsThrough(epoch uint64) error
}

// walWriter is the only goroutine that touches the write-ahead log. It writes everything that has
// been queued since its last pass and then calls fsync once if anything waits for it (group commit).
// A position in the log is the count of records that precede it.
//
// With a fencing register, each output that waits also takes one position. That position becomes durable only after
// a request to the register that began later, even if no record is unsynced (R19).
//
// After a failed write or fsync the content of the file is unknown, so the writer stops permanently
// and the durable position never advances again (R4).
type walWriter struct {
	log recordLog
	// confirmOwnership is nil without a fencing register. Otherwise log.SyncRecords implies it.
	confirmOwnership func() error
	// hasUnsyncedRecords belongs to the goroutine of the writer.
	hasUnsyncedRecords bool
	// progress is notified when the durable position advances or the writer fails.
	progress chan struct{}
	stopped  chan struct{}

	mutex           sync.Mutex
	changed         sync.Cond
	unwritten       []protocol.Record
	unwrittenBytes  int
	queuedPosition  uint64
	syncPosition    uint64 // the position that must become durable
	durablePosition uint64
	dropEpoch       uint64 // 0 if there is nothing to drop
	isStopping      bool
	failure         error
}

func startWALWriter(log recordLog, confirmOwnership func() error) *walWriter {
	w := &walWriter{log: log, confirmOwnership: confirmOwnership, progress: make(chan struct{}, 1), stopped: make(chan struct{})}
	w.changed.L = &w.mutex
	go w.run()
	return w
}

func (w *walWriter) hasRegister() bool { return w.confirmOwnership != nil }

// appendRecords queues a copy of records and returns the position after them. If needsSync is set,
// the writer makes that position durable.
func (w *walWriter) appendRecords(records []protocol.Record, needsSync bool) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.unwrittenBytes > maxUnwrittenBytes && w.failure == nil {
		w.changed.Wait()
	}
	w.unwritten = append(w.unwritten, records...)
	for _, record := range records {
		w.unwrittenBytes += len(record.Payload)
	}
	w.queuedPosition += uint64(len(records))
	if needsSync {
		if w.hasRegister() {
			w.queuedPosition++
		}
		w.syncPosition = w.queuedPosition
	}
	if w.hasWork() {
		w.changed.Broadcast()
	}
	return w.queuedPosition
}

// dropRecordsThrough lets the log drop the records of epochs up to and including epoch.
func (w *walWriter) dropRecordsThrough(epoch uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropEpoch = epoch
	w.changed.Broadcast()
}

// getDurablePosition returns the position up to which records are on disk, and the writer's failure.
func (w *walWriter) getDurablePosition() (uint64, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.durablePosition, w.failure
}

// stop makes all queued records durable and returns the writer's failure.
func (w *walWriter) stop() error {
	w.mutex.Lock()
	w.isStopping, w.syncPosition = true, w.queuedPosition
	w.changed.Broadcast()
	w.mutex.Unlock()
	<-w.stopped
	return w.failure
}

func (w *walWriter) hasWork() bool {
	return len(w.unwritten) > 0 || w.syncPosition > w.durablePosition || w.dropEpoch != 0
}

func (w *walWriter) run() {
	defer close(w.stopped)
	var records []protocol.Record
	for {
		w.mutex.Lock()
		for !w.hasWork() && !w.isStopping {
			w.changed.Wait()
		}
		if !w.hasWork() {
			w.mutex.Unlock()
			return
		}
		clear(records)
		records, w.unwritten, w.unwrittenBytes = w.unwritten, records[:0], 0
		position, needsSync, dropEpoch := w.queuedPosition, w.syncPosition > w.durablePosition, w.dropEpoch
		w.dropEpoch = 0
		w.changed.Broadcast()
		w.mutex.Unlock()

		if err := w.writeGroup(records, position, needsSync, dropEpoch); err != nil {
			w.mutex.Lock()
			w.failure = fmt.Errorf("write-ahead log: %w", err)
			w.changed.Broadcast()
			w.mutex.Unlock()
			signalChannel(w.progress)
			return
		}
	}
}

// writeGroup writes the records that end at position.
func (w *walWriter) writeGroup(records []protocol.Record, position uint64, needsSync bool, dropEpoch uint64) error {
	if len(records) > 0 {
		w.hasUnsyncedRecords = true
		if err := w.log.AppendRecords(records); err != nil {
			return err
		}
	}
	if needsSync {
		if err := w.commitGroup(); err != nil {
			return err
		}
		w.mutex.Lock()
		w.durablePosition = position
		w.mutex.Unlock()
		signalChannel(w.progress)
	}
	if dropEpoch != 0 {
		return w.log.DropRecordsThrough(dropEpoch)
	}
	return nil
}

// commitGroup syncs the log, or only confirms the ownership of the register if no record is unsynced.
func (w *walWriter) commitGroup() error {
	if w.hasRegister() && !w.hasUnsyncedRecords {
		return w.confirmOwnership()
	}
	w.hasUnsyncedRecords = false
	return w.log.SyncRecords()
}
