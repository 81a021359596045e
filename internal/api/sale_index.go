package api

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"runtime"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// A generation of a saleIndex holds one record for each payment, in order of arrival:
//
//	previous    4 bytes: 1 plus the offset of the previous record in its bucket, or 0
//	tag         4 bytes: the high half of the hash of the payee and the reference
//	amount      uvarint
//	payer       uvarint: the account index plus 1, or 0 followed by the 32-byte key
//	sequence    uvarint
//	expires_at  varint: the difference from the generation's first one, modulo 2^64
//	kind        1 byte: the kind in the low half, and the count of replaced requests in the high half
//
// A ranged payment adds:
//
//	min_sequence  uvarint: the distance below sequence, modulo 2^64
//	last_epoch    varint: the difference from the generation's first one
//	nonce         2 bytes
//	replaced      for each: the request ID, and its last_epoch as a uvarint
//
// That is about 24 bytes, because a query brings the other fields. Nothing in it has a pointer, and
// an insertion touches only the end of the records and a table that fits into a second-level cache.
const (
	generationBytes   = 1 << 20
	generationBuckets = 1 << 15
	recordHeaderSize  = 8
	maxRecordSize     = recordHeaderSize + payment.MaxEncodedSize
	// From its low bits up, a head holds 1 plus the offset of the bucket's newest record, a Bloom filter of its tags,
	// and its record count up to maxSharedDepth. The filter saves a query most cache misses in the records.
	headFilterUnit = 2 * generationBytes
	headFilterBits = 6
	headCountUnit  = headFilterUnit << headFilterBits
	// A record is in the bucket of its reference, or in that of its reference and amount once the former has maxSharedDepth
	// records. So payments of other amounts can neither hide a payment nor slow its query. Such a record has a copy in the bucket of its amount's bit length.
	maxSharedDepth = 16
)

// saleIndex finds recent payments by the hash of their payee and reference. Once it is full, it drops the oldest generation.
type saleIndex struct {
	maxGenerationCount int
	generations        []*saleGeneration // oldest first
	// droppedNumber is the highest checkpoint of which a payment was dropped.
	droppedNumber uint64
}

type saleGeneration struct {
	heads         *[generationBuckets]uint32
	records       []byte
	baseExpiry    uint64
	baseLastEpoch uint64 // 0 until the first ranged payment
	maxNumber     uint64 // the highest checkpoint of its payments
}

// saleRecord is a payment without its payee and reference. Payer is set if payerIndex is lane.NoIndex.
type saleRecord struct {
	payerIndex uint32
	payment.Payment
}

func getFilterBit(hash uint64) uint32 { return headFilterUnit << (hash >> 32 % headFilterBits) }

// getMagnitudeKey returns the overflow key of the amounts with bitLength. The key of a single amount is that amount.
func getMagnitudeKey(bitLength int) uint64 { return ^uint64(bitLength) }

func (g *saleGeneration) getOverflowHead(hash, key uint64) *uint32 {
	return &g.heads[(hash+key*(hash|1))>>48%generationBuckets]
}

// prefetchHeads loads into the cache what addPayment reads first for each of hashes.
func (x *saleIndex) prefetchHeads(hashes []uint64) {
	if len(x.generations) == 0 {
		return
	}
	heads, loaded := x.generations[len(x.generations)-1].heads, uint32(0)
	for _, hash := range hashes {
		loaded |= heads[hash%generationBuckets]
	}
	runtime.KeepAlive(loaded)
}

// addPayment takes the number of the checkpoint that has applied the payment, or 0.
func (x *saleIndex) addPayment(hash uint64, added *lane.Payment, number uint64) {
	if len(x.generations) == 0 || len(x.generations[len(x.generations)-1].records)+2*maxRecordSize > generationBytes {
		x.startGeneration(added.ExpiresAt)
	}
	newest := x.generations[len(x.generations)-1]
	newest.maxNumber = max(newest.maxNumber, number)
	if head := &newest.heads[hash%generationBuckets]; *head/headCountUnit < maxSharedDepth {
		newest.addRecord(head, hash, added)
	} else {
		newest.addRecord(newest.getOverflowHead(hash, added.Amount), hash, added)
		newest.addRecord(newest.getOverflowHead(hash, getMagnitudeKey(bits.Len64(added.Amount))), hash, added)
	}
}

func (g *saleGeneration) addRecord(head *uint32, hash uint64, added *lane.Payment) {
	previous, filter := *head%headFilterUnit, *head&(headCountUnit-headFilterUnit)|getFilterBit(hash)
	*head = min(*head/headCountUnit+1, maxSharedDepth)*headCountUnit + filter + uint32(len(g.records)) + 1
	g.records = g.appendFields(binary.LittleEndian.AppendUint64(g.records, hash>>32<<32|uint64(previous)), added)
}

func (g *saleGeneration) appendFields(records []byte, added *lane.Payment) []byte {
	records = binary.AppendUvarint(records, added.Amount)
	if records = binary.AppendUvarint(records, uint64(added.PayerIndex+1)); added.PayerIndex == lane.NoIndex {
		records = append(records, added.Payer[:]...)
	}
	records = binary.AppendVarint(binary.AppendUvarint(records, added.Sequence), int64(added.ExpiresAt-g.baseExpiry))
	if records = append(records, byte(added.Kind)|byte(added.Replaced.CountKeys())<<4); !added.IsRanged() {
		return records
	}
	g.baseLastEpoch = cmp.Or(g.baseLastEpoch, added.LastEpoch)
	records = binary.AppendVarint(binary.AppendUvarint(records, added.Sequence-added.MinSequence), int64(added.LastEpoch-g.baseLastEpoch))
	records = binary.LittleEndian.AppendUint16(records, added.Nonce)
	for key := range added.Replaced.IterateKeys() {
		records = binary.AppendUvarint(append(records, key.ID[:]...), key.LastEpoch)
	}
	return records
}

func (x *saleIndex) startGeneration(baseExpiry uint64) {
	var started *saleGeneration
	if len(x.generations) < x.maxGenerationCount {
		started = &saleGeneration{heads: new([generationBuckets]uint32), records: make([]byte, 0, generationBytes)}
	} else {
		started = x.generations[0]
		x.droppedNumber = max(x.droppedNumber, started.maxNumber)
		x.generations = append(x.generations[:0], x.generations[1:]...)
		clear(started.heads[:])
	}
	started.records, started.baseExpiry, started.baseLastEpoch, started.maxNumber = started.records[:0], baseExpiry, 0, 0
	x.generations = append(x.generations, started)
}

// iterateRecords yields the records with hash and amount, newest first. One in 2^46 records of other references is among them.
// The amount 0 selects all amounts. A record can be yielded twice.
func (x *saleIndex) iterateRecords(hash, amount uint64) iter.Seq[saleRecord] {
	if amount == 0 {
		return x.iterateFromMagnitude(hash, 0)
	}
	return x.iterateBuckets(hash, []uint64{amount}, func(recorded uint64) bool { return recorded == amount })
}

// iterateFromMagnitude is iterateRecords for the amounts that have at least as many bits as minAmount.
func (x *saleIndex) iterateFromMagnitude(hash, minAmount uint64) iter.Seq[saleRecord] {
	keys := make([]uint64, 0, 65)
	for length := bits.Len64(minAmount); length <= 64; length++ {
		keys = append(keys, getMagnitudeKey(length))
	}
	return x.iterateBuckets(hash, keys, func(recorded uint64) bool { return bits.Len64(recorded) >= bits.Len64(minAmount) })
}

// iterateBuckets reads the bucket of hash and, if that is full, its overflow buckets with overflowKeys.
func (x *saleIndex) iterateBuckets(hash uint64, overflowKeys []uint64, isSelected func(amount uint64) bool) iter.Seq[saleRecord] {
	return func(yield func(saleRecord) bool) {
		var offsets []uint32
		addBucket := func(head uint32) {
			if head&getFilterBit(hash) != 0 {
				offsets = append(offsets, head%headFilterUnit)
			}
		}
		for _, generation := range slices.Backward(x.generations) {
			head := generation.heads[hash%generationBuckets]
			if offsets = offsets[:0]; head/headCountUnit == maxSharedDepth {
				for _, key := range overflowKeys {
					addBucket(*generation.getOverflowHead(hash, key))
				}
			}
			if addBucket(head); len(offsets) > 0 && !generation.yieldBuckets(offsets, hash, isSelected, yield) {
				return
			}
		}
	}
}

// yieldBuckets merges the buckets whose newest records are at offsets, each plus 1. It overwrites offsets.
func (g *saleGeneration) yieldBuckets(offsets []uint32, hash uint64, isSelected func(amount uint64) bool, yield func(saleRecord) bool) bool {
	for next := slices.Max(offsets); next != 0; next = slices.Max(offsets) {
		header, fields := binary.LittleEndian.Uint64(g.records[next-1:]), g.records[next-1+recordHeaderSize:]
		if offsets[slices.Index(offsets, next)] = uint32(header); header>>32 != hash>>32 {
			continue
		}
		if recorded, _ := binary.Uvarint(fields); isSelected(recorded) && !yield(g.decodeFields(fields)) {
			return false
		}
	}
	return true
}

// decodeFields reads what appendFields has written, so no read fails.
func (g *saleGeneration) decodeFields(encoded []byte) (record saleRecord) {
	reader := bytes.NewBuffer(encoded)
	readUnsigned := func() uint64 {
		value, _ := binary.ReadUvarint(reader)
		return value
	}
	readDifference := func() uint64 {
		value, _ := binary.ReadVarint(reader)
		return uint64(value)
	}
	record.Amount = readUnsigned()
	if record.payerIndex = uint32(readUnsigned()) - 1; record.payerIndex == lane.NoIndex {
		record.Payer = payment.Address(reader.Next(len(record.Payer)))
	}
	record.Sequence, record.ExpiresAt = readUnsigned(), g.baseExpiry+readDifference()
	kind := reader.Next(1)[0]
	if record.Kind = payment.Kind(kind & 15); !record.IsRanged() {
		return record
	}
	record.MinSequence, record.LastEpoch = record.Sequence-readUnsigned(), g.baseLastEpoch+readDifference()
	record.Nonce = binary.LittleEndian.Uint16(reader.Next(2))
	keys := make([]payment.RequestKey, kind>>4)
	for index := range keys {
		keys[index] = payment.RequestKey{ID: payment.RequestID(reader.Next(len(payment.RequestID{}))), LastEpoch: readUnsigned()}
	}
	record.Replaced = payment.NewReplacedRequests(keys...)
	return record
}
