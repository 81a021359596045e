package api

import (
	"encoding/binary"
	"iter"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// A generation of a saleIndex holds one record for each payment, in order of arrival:
//
//	previous    4 bytes: 1 plus the offset of the previous record in its bucket, or 0
//	tag         4 bytes: the high half of the sale's hash
//	payer       uvarint: the account index plus 1, or 0 followed by the 32-byte key
//	sequence    uvarint
//	expires_at  varint: the difference from the generation's first one, modulo 2^64
//
// That is about 16 bytes, because a query brings the other fields. Nothing in it has a pointer, and
// an insertion touches only the end of the records and a table that fits into a second-level cache.
const (
	generationBytes   = 1 << 20
	generationBuckets = 1 << 15
	recordHeaderSize  = 8
	maxRecordSize     = recordHeaderSize + 1 + len(payment.Address{}) + 2*binary.MaxVarintLen64
)

// saleIndex finds recent payments by the hash of their sale. Once it is full, it drops the oldest generation.
type saleIndex struct {
	maxGenerationCount int
	generations        []*saleGeneration // oldest first
}

type saleGeneration struct {
	heads      *[generationBuckets]uint32
	records    []byte
	baseExpiry uint64
}

// saleRecord holds the fields of a payment that its sale does not determine. payer is set if payerIndex is lane.NoIndex.
type saleRecord struct {
	payerIndex          uint32
	payer               payment.Address
	sequence, expiresAt uint64
}

func (x *saleIndex) addPayment(hash uint64, added *lane.Payment) {
	if len(x.generations) == 0 || len(x.generations[len(x.generations)-1].records)+maxRecordSize > generationBytes {
		x.startGeneration(added.ExpiresAt)
	}
	newest := x.generations[len(x.generations)-1]
	head, records := &newest.heads[hash%generationBuckets], newest.records
	previous := *head
	*head = uint32(len(records)) + 1
	records = binary.LittleEndian.AppendUint64(records, hash>>32<<32|uint64(previous))
	if records = binary.AppendUvarint(records, uint64(added.PayerIndex+1)); added.PayerIndex == lane.NoIndex {
		records = append(records, added.Payer[:]...)
	}
	newest.records = binary.AppendVarint(binary.AppendUvarint(records, added.Sequence), int64(added.ExpiresAt-newest.baseExpiry))
}

func (x *saleIndex) startGeneration(baseExpiry uint64) {
	var started *saleGeneration
	if len(x.generations) < x.maxGenerationCount {
		started = &saleGeneration{heads: new([generationBuckets]uint32), records: make([]byte, 0, generationBytes)}
	} else {
		started = x.generations[0]
		x.generations = append(x.generations[:0], x.generations[1:]...)
		clear(started.heads[:])
	}
	started.records, started.baseExpiry = started.records[:0], baseExpiry
	x.generations = append(x.generations, started)
}

// iterateRecords yields the records of a sale, newest first. One in 2^47 records of other sales is among them.
func (x *saleIndex) iterateRecords(hash uint64) iter.Seq[saleRecord] {
	return func(yield func(saleRecord) bool) {
		for index := len(x.generations) - 1; index >= 0; index-- {
			generation := x.generations[index]
			for next := generation.heads[hash%generationBuckets]; next != 0; {
				record := generation.records[next-1:]
				header := binary.LittleEndian.Uint64(record)
				if next = uint32(header); header>>32 == hash>>32 && !yield(generation.decodeRecord(record[recordHeaderSize:])) {
					return
				}
			}
		}
	}
}

func (g *saleGeneration) decodeRecord(encoded []byte) (record saleRecord) {
	payer, length := binary.Uvarint(encoded)
	if record.payerIndex, encoded = uint32(payer)-1, encoded[length:]; record.payerIndex == lane.NoIndex {
		encoded = encoded[copy(record.payer[:], encoded):]
	}
	record.sequence, length = binary.Uvarint(encoded)
	difference, _ := binary.Varint(encoded[length:])
	record.expiresAt = g.baseExpiry + uint64(difference)
	return record
}
