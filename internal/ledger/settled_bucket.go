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
	// positionMask covers twice MaxSettledCount, which the two live epochs cannot exceed.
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
	records        []settledRecord
	// slots is a hash table with linear probing, at most 3/4 full. A slot is 0, or the high bits of
	// lane.HashRequest followed by the record's position plus 1.
	slots                    []uint32
	recordsOwner, slotsOwner *region
	// chunkHashes covers the first hashedCount records, and chunkHasher has read those of the last chunk.
	chunkHashes []protocol.Hash
	chunkHasher hash.Cloner
	hashedCount int
}

// newSettledBucket returns an empty bucket whose arrays hold at least capacity records.
func newSettledBucket(lastEpoch uint64, capacity int) *settledBucket {
	b := &settledBucket{lastEpoch: lastEpoch, chunkHasher: sha256.New().(hash.Cloner)}
	b.reallocateArrays(capacity)
	return b
}

func (b *settledBucket) beginSuccessor(snapshotNumber uint64) *settledBucket {
	next := *b
	next.snapshotNumber, next.chunkHashes = snapshotNumber, slices.Clone(b.chunkHashes)
	next.chunkHasher, _ = b.chunkHasher.Clone() // SHA-256 never returns an error.
	return &next
}

// reallocateArrays moves the records to new arrays that hold at least capacity.
func (b *settledBucket) reallocateArrays(capacity int) {
	defer runtime.KeepAlive(b.recordsOwner)
	slotCount := minSettledSlotCount
	for slotCount/4*3 < capacity {
		slotCount *= 2
	}
	records, recordsOwner := allocateArrayWithThreshold[settledRecord](slotCount/4*3, minBucketRegionBytes)
	b.records, b.recordsOwner = records[:copy(records, b.records):len(records)], recordsOwner
	b.slots, b.slotsOwner = allocateArrayWithThreshold[uint32](slotCount, minBucketRegionBytes)
	b.indexRecords()
}

// indexRecords fills the empty slots of a bucket that has no reader yet.
func (b *settledBucket) indexRecords() {
	defer runtime.KeepAlive(b)
	for position := range b.records {
		slot, tag := b.locateRequest(&b.records[position].id)
		for b.slots[slot] != 0 {
			slot = (slot + 1) & (len(b.slots) - 1)
		}
		b.slots[slot] = tag | uint32(position+1)
	}
}

func (b *settledBucket) locateRequest(id *payment.RequestID) (firstSlot int, tag uint32) {
	requestHash := lane.HashRequest(id)
	return int(requestHash>>32) & (len(b.slots) - 1), uint32(requestHash) &^ positionMask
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
	if len(b.records) == cap(b.records) {
		b.reallocateArrays(len(b.records) + 1)
	}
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
