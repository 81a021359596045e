package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"voltra.dev/voltra/internal/lab/processor"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/payment"
)

// disk is what survives the end of a validator's process. Checkpoints are never pruned.
type disk struct {
	version     *ledgerVersion // at the last stored checkpoint
	certificate []byte
	history     *membership.History // nil before the first start
	bundles     [][]byte            // checkpoint i+1 at index i
	records     []protocol.Record
	// unsyncedCount is the number of trailing records that a power loss can drop.
	unsyncedCount      int
	isStale, isVouched bool
	recoveredNumber    uint64
	reservations       []byte
	hasStoppedCleanly  bool
	hasLostVotes       bool
}

// copyDurable returns a copy of the disk without its unsynced records.
func (d *disk) copyDurable() disk {
	copied := *d
	if d.history != nil {
		copied.history = d.history.Clone()
	}
	copied.bundles = slices.Clone(d.bundles)
	copied.records, copied.unsyncedCount = slices.Clone(d.records[:len(d.records)-d.unsyncedCount]), 0
	return copied
}

func (d *disk) setStale(isStale bool) {
	if d.isStale = isStale; !isStale {
		d.recoveredNumber = uint64(len(d.bundles))
	}
}

func (d *disk) dropRecordsThrough(epoch uint64) {
	isDropped := func(record protocol.Record) bool { return record.Epoch <= epoch }
	// Unsynced records stay until the next call, so that unsyncedCount keeps its meaning.
	syncedCount := len(d.records) - d.unsyncedCount
	keptCount := len(slices.DeleteFunc(d.records[:syncedCount], isDropped))
	d.records = slices.Delete(d.records, keptCount, syncedCount)
}

type spend struct {
	id    payment.ID
	epoch uint64
}

// archive holds once what the disks of all validators have in common.
type archive struct {
	mutex        sync.RWMutex
	bundles      map[uint64][][]byte // the distinct encodings of each checkpoint
	spends       map[payment.Coin]spend
	settlements  map[payment.RequestKey]ledger.Settlement
	indexedCount uint64
}

// addCheckpoint indexes the spends of transition and returns the shared copy of bundle.
func (a *archive) addCheckpoint(bundle []byte, transition *ledger.Transition) []byte {
	number := transition.Header.Number
	a.mutex.RLock()
	variants := a.bundles[number]
	a.mutex.RUnlock()
	if index := slices.IndexFunc(variants, func(variant []byte) bool { return bytes.Equal(variant, bundle) }); index >= 0 {
		return variants[index]
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.bundles[number] = append(a.bundles[number], bundle)
	if number > a.indexedCount {
		a.indexedCount = number
		for _, applied := range transition.Applied {
			a.spends[applied.GetCoin()] = spend{id: applied.ID, epoch: number}
			if applied.IsRanged() {
				a.settlements[applied.GetRequestKey()] = ledger.NewSettlement(applied, number)
			}
		}
	}
	return bundle
}

// permitsVeto reports whether err is a veto that can occur within the fault bound (R16).
func (a *archive) permitsVeto(err error) bool {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	var veto *replica.Veto
	return errors.As(err, &veto) && veto.IsWithinFaultBound(a.indexedCount >= veto.Checkpoint)
}

// memoryStore implements replica.Store on the disk of one validator.
type memoryStore struct{ owner *validator }

func (s memoryStore) AppendCheckpoint(bundle, certificate []byte, transition *ledger.Transition) error {
	target, prepared := &s.owner.disk, s.owner.process.ledger.prepared
	if expected := uint64(len(target.bundles) + 1); transition.Header.Number != expected {
		return fmt.Errorf("AppendCheckpoint got checkpoint %d, expected %d", transition.Header.Number, expected)
	}
	if prepared == nil || prepared.transition != transition {
		return fmt.Errorf("AppendCheckpoint got checkpoint %d outside of its Prepare and Commit", transition.Header.Number)
	}
	target.bundles = append(target.bundles, s.owner.shard.archive.addCheckpoint(bundle, transition))
	target.version, target.certificate = prepared, certificate
	s.owner.process.jobCost += s.owner.drawSyncDuration()
	if meter := s.owner.process.meter; meter != nil {
		meter.CountWork(processor.UnitStoredPayment, len(transition.Applied))
	} else {
		s.owner.process.jobCost += scaleDuration(executionCost, float64(len(transition.Applied)))
	}
	return nil
}

func (s memoryStore) ReadCheckpoint(number uint64) (bundle []byte, isStored bool) {
	if bundles := s.owner.disk.bundles; number >= 1 && number <= uint64(len(bundles)) {
		return bundles[number-1], true
	}
	return nil, false
}

func (s memoryStore) FindSpend(coin payment.Coin) (id payment.ID, epoch uint64, isKnown bool) {
	shared := &s.owner.shard.archive
	shared.mutex.RLock()
	defer shared.mutex.RUnlock()
	if found, isFound := shared.spends[coin]; isFound && s.hasHistory(found.epoch) {
		return found.id, found.epoch, true
	}
	return payment.ID{}, 0, false
}

func (s memoryStore) FindSettlement(key payment.RequestKey, lastNumber uint64) (settlement ledger.Settlement, isKnown bool) {
	shared := &s.owner.shard.archive
	shared.mutex.RLock()
	defer shared.mutex.RUnlock()
	if found, isFound := shared.settlements[key]; isFound {
		return found, s.hasHistory(found.Epoch)
	}
	return settlement, s.hasHistory(ledger.GetFirstPayableEpoch(key)) && s.hasHistory(lastNumber)
}

func (s memoryStore) hasHistory(number uint64) bool {
	storedNumber, retainedCount := uint64(len(s.owner.disk.bundles)), s.owner.shard.config.RetainedCheckpointCount
	return number <= storedNumber && (retainedCount == 0 || number+retainedCount > storedNumber)
}

func (s memoryStore) SetStale(isStale bool) error {
	s.owner.disk.setStale(isStale)
	s.owner.process.jobCost += s.owner.drawSyncDuration()
	return nil
}

func (s memoryStore) ClearLostVotes() error {
	s.owner.disk.hasLostVotes = false
	s.owner.process.jobCost += s.owner.drawSyncDuration()
	return nil
}

func (s memoryStore) SaveReservations(encoded []byte) error {
	s.owner.disk.reservations, s.owner.disk.hasStoppedCleanly, s.owner.process.hasSavedReservations = encoded, false, true
	s.owner.process.jobCost += s.owner.drawSyncDuration() + s.owner.drawSyncDuration()
	return nil
}
