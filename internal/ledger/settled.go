package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// R17: the settled set has one record for each request that a ranged payment has paid or cancelled for its payer.
// A ranged payment applies only if its request has no record. The records of one last epoch form a bucket,
// which only grows until it is dropped whole.

const (
	settledDomain = "voltra/settled/1"
	// SettledRetentionEpochs is for how many checkpoints after its last epoch a bucket stays, so that it still shows which requests are unpaid.
	SettledRetentionEpochs = 32
	// MaxSettledCount is the record count from which batches can add only the records of CountReservedRecords.
	MaxSettledCount = 1 << 24
	// settledWindowEpochs is the number of last epochs that one snapshot can have buckets for.
	settledWindowEpochs = SettledRetentionEpochs + 1 + payment.MaxLifetimeEpochs
)

// RequestState is what a snapshot records about a request of one payer.
type RequestState uint8

// The numeric values are part of the snapshot format.
const (
	RequestUnsettled RequestState = iota
	RequestPaid
	RequestCancelled
)

func getStateAfter(ranged *lane.Payment) RequestState {
	if ranged.IsVoid() {
		return RequestCancelled
	}
	return RequestPaid
}

// Settlement names the final payment that has paid or cancelled a request.
type Settlement struct {
	State    RequestState
	ID       payment.ID
	Sequence uint64
	// Epoch is that of a snapshot that holds the payment.
	Epoch uint64
}

// NewSettlement returns the Settlement of the request of a ranged payment or void that is final in epoch.
func NewSettlement(ranged *lane.Payment, epoch uint64) Settlement {
	return Settlement{State: getStateAfter(ranged), ID: ranged.ID, Sequence: ranged.Sequence, Epoch: epoch}
}

// GetFirstPayableEpoch returns the first epoch that can have an entry of a request.
func GetFirstPayableEpoch(key payment.RequestKey) uint64 {
	return max(key.LastEpoch, payment.MaxLifetimeEpochs+1) - payment.MaxLifetimeEpochs
}

// settledSet is the settled set of one snapshot. It is immutable once Prepare has returned.
type settledSet struct {
	number  uint64
	buckets [settledWindowEpochs]*settledBucket // by last epoch, modulo the length
}

func getFirstRetainedEpoch(number uint64) uint64 { return number - min(number, SettledRetentionEpochs) }

func isInSettledWindow(number, lastEpoch uint64) bool {
	return lastEpoch >= getFirstRetainedEpoch(number) && lastEpoch <= number+payment.MaxLifetimeEpochs
}

func (s *settledSet) findState(payerIndex uint32, key payment.RequestKey) RequestState {
	if bucket := s.buckets[key.LastEpoch%settledWindowEpochs]; bucket != nil && bucket.lastEpoch == key.LastEpoch {
		state, _ := bucket.findRecord(payerIndex, &key.ID)
		return state
	}
	return RequestUnsettled
}

// iterateBuckets yields the buckets by ascending last epoch.
func (s *settledSet) iterateBuckets() iter.Seq[*settledBucket] {
	return func(yield func(*settledBucket) bool) {
		for offset := range uint64(settledWindowEpochs) {
			if bucket := s.buckets[(getFirstRetainedEpoch(s.number)+offset)%settledWindowEpochs]; bucket != nil && !yield(bucket) {
				return
			}
		}
	}
}

// beginSuccessor returns the set of the next snapshot before its records are added. Only one successor can get records.
func (s *settledSet) beginSuccessor() *settledSet {
	next := &settledSet{number: s.number + 1}
	for bucket := range s.iterateBuckets() {
		if isInSettledWindow(next.number, bucket.lastEpoch) {
			next.buckets[bucket.lastEpoch%settledWindowEpochs] = bucket
		}
	}
	return next
}

// settleRequest adds a record, unless the request has one or no entry of this epoch can pay it.
func (s *settledSet) settleRequest(payerIndex uint32, key payment.RequestKey, state RequestState) {
	if !isPayableIn(s.number, key.LastEpoch) {
		return
	}
	bucket := &s.buckets[key.LastEpoch%settledWindowEpochs]
	if *bucket == nil {
		*bucket = newSettledBucket(key.LastEpoch, 0)
	}
	if (*bucket).snapshotNumber != s.number {
		*bucket = (*bucket).beginSuccessor(s.number)
	}
	(*bucket).addRecord(payerIndex, &key.ID, state)
}

func isPayableIn(epoch, lastEpoch uint64) bool {
	return epoch <= lastEpoch && lastEpoch <= epoch+payment.MaxLifetimeEpochs
}

// hashNewRecords completes a result of beginSuccessor, and returns Header.SettledRoot and Header.SettledCount.
func (s *settledSet) hashNewRecords() (root protocol.Hash, count uint32) {
	for bucket := range s.iterateBuckets() {
		if count += uint32(len(bucket.records)); bucket.snapshotNumber == s.number {
			bucket.hashNewRecords()
		}
	}
	return computeSettledRoot(s.encodeChunkTable()), count
}

// listChunks returns the chunks of all buckets.
func (s *settledSet) listChunks() (chunks []settledChunk) {
	for bucket := range s.iterateBuckets() {
		for index, hash := range bucket.chunkHashes {
			first := index * recordsPerChunk
			chunks = append(chunks, settledChunk{lastEpoch: bucket.lastEpoch, first: first, count: min(recordsPerChunk, len(bucket.records)-first), hash: hash})
		}
	}
	return chunks
}

// encodeChunkTable returns the last epoch, the record count and the hash of each chunk.
func (s *settledSet) encodeChunkTable() (table []byte) {
	for _, chunk := range s.listChunks() {
		table = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(table, chunk.lastEpoch), uint32(chunk.count))
		table = append(table, chunk.hash[:]...)
	}
	return table
}

// computeSettledRoot returns zero for an empty set, which is also the root that a header of version 1 implies.
func computeSettledRoot(chunkTable []byte) protocol.Hash {
	if len(chunkTable) == 0 {
		return protocol.Hash{}
	}
	return sha256.Sum256(slices.Concat([]byte(settledDomain), chunkTable))
}

// cloneSet returns a copy that shares no array with s.
func (s *settledSet) cloneSet() *settledSet {
	clone := &settledSet{number: s.number}
	for bucket := range s.iterateBuckets() {
		copied := bucket.beginSuccessor(bucket.snapshotNumber)
		copied.settledArrays, copied.larger = *allocateSettledArrays(len(bucket.records)), nil
		copied.copyRecords(&bucket.settledArrays, len(bucket.records))
		clone.buckets[bucket.lastEpoch%settledWindowEpochs] = copied
	}
	return clone
}

// CountReservedRecords returns how many records each of an epoch's batchCount batches can add to a full set, from wire version 10 on.
// That is enough for any one payment, unless those records could exceed half of MaxSettledCount.
func CountReservedRecords(batchCount int) int {
	return min(1+payment.MaxReplacedRequests, MaxSettledCount/2/settledWindowEpochs/batchCount)
}
