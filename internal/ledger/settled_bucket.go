package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"runtime"
	"slices"
	"sync/atomic"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	recordsPerChunk     = 1 << 15
	settledRecordSize   = 4 + len(payment.RequestID{}) + 1
	minSettledSlotCount = 16
	// minBucketRegionBytes is below minRegionBytes, because the set consists of hundreds of buckets.
	minBucketRegionBytes = 64 << 10
	// A bucket with a capacity above maxInstantCopyCount fills its next arrays while it takes its last 1/copiesPerRecord records.
	maxInstantCopyCount = 1 << 16
	copiesPerRecord     = 8
	// positionMask covers twice MaxSettledCount, which the two live epochs cannot exceed, and the records of CountReservedRecords.
	positionMask = 1<<26 - 1
)

// settledRecord is one record, in the layout in which it is hashed and transferred.
type settledRecord struct {
	payerIndex [4]byte // big-endian
	id         payment.RequestID
	state      RequestState
}

// settledBucket holds the records of one last epoch in one snapshot, in the order in which they were added.
//
// Its successor in the next snapshot appends to the same arrays while readers use this value. They ignore
// each slot that points beyond their own records.
type settledBucket struct {
	lastEpoch uint64
	// snapshotNumber is that of the last snapshot that added a record.
	snapshotNumber uint64
	settledArrays
	// larger is nil, or holds the first records in arrays of twice the capacity. Only the newest successor uses it.
	larger *settledArrays
	// chunkHashes covers the first hashedCount records, and chunkHasher has read those of the last chunk.
	chunkHashes []protocol.Hash
	chunkHasher hash.Cloner
	hashedCount int
}

// settledArrays holds records and their index.
type settledArrays struct {
	records []settledRecord
	// slots is a hash table with linear probing, at most 3/4 full. A slot is 0, or the high bits of
	// lane.HashRequest followed by the record's position plus 1.
	slots                    []uint32
	recordsOwner, slotsOwner *region
}

// newSettledBucket returns an empty bucket whose arrays hold at least capacity records.
func newSettledBucket(lastEpoch uint64, capacity int) *settledBucket {
	return &settledBucket{lastEpoch: lastEpoch, chunkHasher: sha256.New().(hash.Cloner), settledArrays: *allocateSettledArrays(capacity)}
}

func (b *settledBucket) beginSuccessor(snapshotNumber uint64) *settledBucket {
	next := *b
	next.snapshotNumber, next.chunkHashes = snapshotNumber, slices.Clone(b.chunkHashes)
	next.chunkHasher, _ = b.chunkHasher.Clone() // SHA-256 never returns an error.
	return &next
}

func allocateSettledArrays(capacity int) *settledArrays {
	slotCount := minSettledSlotCount
	for slotCount/4*3 < capacity {
		slotCount *= 2
	}
	a := &settledArrays{}
	a.records, a.recordsOwner = allocateArrayWithThreshold[settledRecord](slotCount/4*3, minBucketRegionBytes)
	a.slots, a.slotsOwner = allocateArrayWithThreshold[uint32](slotCount, minBucketRegionBytes)
	a.records = a.records[:0]
	return a
}

// copyRecords extends arrays that have no reader yet to the first count records of source.
func (a *settledArrays) copyRecords(source *settledArrays, count int) {
	defer runtime.KeepAlive(source)
	first := len(a.records)
	a.records = append(a.records, source.records[first:count]...)
	a.indexRecords(first)
}

// indexRecords fills the slots of the records from first on, in arrays that have no reader yet.
func (a *settledArrays) indexRecords(first int) {
	defer runtime.KeepAlive(a)
	for position := first; position < len(a.records); position++ {
		slot, tag := a.locateRequest(&a.records[position].id)
		for a.slots[slot] != 0 {
			slot = (slot + 1) & (len(a.slots) - 1)
		}
		a.slots[slot] = tag | uint32(position+1)
	}
}

func (a *settledArrays) locateRequest(id *payment.RequestID) (firstSlot int, tag uint32) {
	requestHash := lane.HashRequest(id)
	return int(requestHash>>32) & (len(a.slots) - 1), uint32(requestHash) &^ positionMask
}

// reserveRecord allocates capacity for one record. Its work does not depend on the size of the bucket.
func (b *settledBucket) reserveRecord() {
	capacity := cap(b.records)
	freeCount := capacity - len(b.records)
	dueCount := capacity - copiesPerRecord*freeCount
	if dueCount <= 0 || freeCount > 0 && capacity <= maxInstantCopyCount {
		return
	}
	if b.larger == nil {
		b.larger = allocateSettledArrays(capacity + 1)
	}
	if b.larger.copyRecords(&b.settledArrays, dueCount); freeCount == 0 {
		b.settledArrays, b.larger = *b.larger, nil
	}
}

func (b *settledBucket) loadFirstSlot(id *payment.RequestID) uint32 {
	slot, _ := b.locateRequest(id)
	value := atomic.LoadUint32(&b.slots[slot])
	runtime.KeepAlive(b)
	return value
}

// findRecord returns the state of a request. For an unsettled one, it also returns the free slot that it would take.
func (b *settledBucket) findRecord(payerIndex uint32, id *payment.RequestID) (state RequestState, freeSlot int) {
	defer runtime.KeepAlive(b)
	for slot, tag := b.locateRequest(id); ; slot = (slot + 1) & (len(b.slots) - 1) {
		value := atomic.LoadUint32(&b.slots[slot])
		if value == 0 {
			return RequestUnsettled, slot
		}
		if position := int(value&positionMask) - 1; value&^positionMask == tag && position < len(b.records) {
			if record := &b.records[position]; record.id == *id && binary.BigEndian.Uint32(record.payerIndex[:]) == payerIndex {
				return record.state, 0
			}
		}
	}
}

// addRecord has no effect if the request has a record.
func (b *settledBucket) addRecord(payerIndex uint32, id *payment.RequestID, state RequestState) {
	defer runtime.KeepAlive(b)
	b.reserveRecord()
	existing, freeSlot := b.findRecord(payerIndex, id)
	if existing != RequestUnsettled {
		return
	}
	record := settledRecord{id: *id, state: state}
	binary.BigEndian.PutUint32(record.payerIndex[:], payerIndex)
	b.records = append(b.records, record)
	_, tag := b.locateRequest(id)
	atomic.StoreUint32(&b.slots[freeSlot], tag|uint32(len(b.records)))
}

// hashNewRecords extends chunkHashes to all records. It reads each record once in the life of the bucket.
func (b *settledBucket) hashNewRecords() {
	defer runtime.KeepAlive(b)
	for b.hashedCount < len(b.records) {
		chunk := b.hashedCount / recordsPerChunk
		if b.hashedCount%recordsPerChunk == 0 {
			b.chunkHasher.Reset()
		}
		end := min((chunk+1)*recordsPerChunk, len(b.records))
		b.chunkHasher.Write(castSlice[byte](b.records[b.hashedCount:end]))
		b.chunkHashes, b.hashedCount = append(b.chunkHashes[:chunk], protocol.Hash(b.chunkHasher.Sum(nil))), end
	}
}
