package walletlog

// The log is a header followed by writes. Each part ends with its big-endian CRC-32C. docs/formats/payment.md has the fields.
//
//	header: "voltra/wallet/5\n" | network_id 32 | payer 32 | index_generation u64 | synced_size u64 | refund_count u64 | crc
//	write:  record length u16 | 10 counters u64 | record, or nothing | crc
//	record: 0x80 + state u8 | payment | signature 64 | handed_over_at u64 | epoch u64 | paid_at u64 | reason u8 | flags u8
//
// The header is updated in place, which is atomic within one sector. synced_size is written after the
// fsync of that many bytes of writes, so it tells their loss from a torn write.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

const (
	currentVersion = 5
	magic          = "voltra/wallet/5\n"
	// version4Magic starts a file whose writes lack the last counter, and in which no payment is lost.
	version4Magic = "voltra/wallet/4\n"
	ownerSize     = 32 + 32
	headerSize    = len(magic) + ownerSize + 3*8 + crc32.Size
	// counterCount is the number of counters in a write.
	counterCount = 10
	// recordSuffixSize is the number of bytes after the payment of a record.
	recordSuffixSize = len(payment.Signature{}) + 3*8 + 2
	// recordMarker tells a record from one of an earlier version, which the index can hold too.
	recordMarker = 0x80
	// chosenAmountBit and reusableBit are in the same byte, above the state.
	chosenAmountBit, reusableBit = 0x40, 0x20
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

var errCorruptHeader = fmt.Errorf("the header is corrupt, or this is not a wallet file of version 1 to %d", currentVersion)

// owner names the account of a wallet.
type owner struct {
	network payment.NetworkID
	payer   payment.Address
}

func (o owner) encode() []byte { return slices.Concat(o.network[:], o.payer[:]) }

func (o owner) checkEncoded(encoded []byte) error {
	if stored := payment.NetworkID(encoded); stored != o.network {
		return fmt.Errorf("it belongs to network %s, expected %s", stored, o.network)
	}
	if stored := payment.Address(encoded[32:]); stored != o.payer {
		return fmt.Errorf("it belongs to account %s, expected %s", stored, o.payer)
	}
	return nil
}

func (l *Log) encodeHeader() []byte {
	encoded := binary.BigEndian.AppendUint64(append([]byte(magic), l.account.encode()...), l.index.generation)
	return appendCRC(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, l.syncedSize), l.refundCount.Load()), 0)
}

// decodeHeader returns the fieldCount integers of the header of any version, and the bytes that follow it.
func decodeHeader(encoded []byte, account owner, fieldCount int) (fields []uint64, rest []byte, err error) {
	size := len(magic) + ownerSize + 8*fieldCount + crc32.Size
	if len(encoded) < size || !hasValidCRC(encoded[:size]) {
		return nil, nil, errCorruptHeader
	}
	for field := range slices.Chunk(encoded[len(magic)+ownerSize:size-crc32.Size], 8) {
		fields = append(fields, binary.BigEndian.Uint64(field))
	}
	return fields, encoded[size:], account.checkEncoded(encoded[len(magic):])
}

// decodedLog is the content of a file of any version. Version 0 means that there is no file.
type decodedLog struct {
	walletstate.Content
	version                     int
	indexGeneration, syncedSize uint64
	refundCount                 uint64
	encodedRecords              []byte
}

// encodeSource identifies the log from which the index is updated.
func encodeSource(indexGeneration uint64, encodedRecords []byte) []byte {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, indexGeneration), encodedRecords...))
	return append(binary.BigEndian.AppendUint64(nil, uint64(len(encodedRecords))), digest[:]...)
}

// extendsSource reports whether the log starts with the one that source identifies.
func (d *decodedLog) extendsSource(source []byte) bool {
	size := min(binary.BigEndian.Uint64(source), uint64(len(d.encodedRecords)))
	return d.version != 0 && bytes.Equal(source, encodeSource(d.indexGeneration, d.encodedRecords[:size]))
}

// decodeLog drops a torn tail.
func decodeLog(encoded []byte, account owner) (decodedLog, error) {
	version := currentVersion
	if bytes.HasPrefix(encoded, []byte(version4Magic)) {
		version = 4
	} else if !bytes.HasPrefix(encoded, []byte(magic)) {
		return decodeLegacyLog(encoded, account)
	}
	fields, writes, err := decodeHeader(encoded, account, 3)
	if err != nil {
		return decodedLog{}, err
	}
	decoded, rest := decodedLog{version: version, indexGeneration: fields[0], syncedSize: fields[1], refundCount: fields[2]}, writes
	for write, size := decodeWrite(rest); size > 0; write, size = decodeWrite(rest) {
		if decoded.Counters, rest = write.Counters, rest[size:]; write.Record.State != 0 {
			decoded.Records = append(decoded.Records, write.Record)
		}
	}
	if decoded.encodedRecords = writes[:len(writes)-len(rest)]; uint64(len(decoded.encodedRecords)) < decoded.syncedSize {
		return decodedLog{}, newCorruptRecordError(len(decoded.Records))
	}
	return decoded, nil
}

func newCorruptRecordError(index int) error {
	return fmt.Errorf("record %d is corrupt or missing; %s", index, recoveryAdvice)
}

func appendWrite(buffer []byte, write *walletstate.Write) []byte {
	start, counters := len(buffer), &write.Counters
	buffer = append(buffer, 0, 0)
	for _, value := range [...]uint64{
		counters.SpentCount, counters.BaseCount, counters.ExplainedCount, counters.ProvenCheckpoint, uint64(counters.SkippedAtMillis), counters.AssumedCount, counters.HighestEpoch,
		counters.TrustedSpendCount, counters.TrustedCheckpointCount, uint64(counters.ProvenAtMillis),
	} {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	recordStart := len(buffer)
	if write.Record.State != 0 {
		buffer = appendRecord(buffer, &write.Record)
	}
	binary.BigEndian.PutUint16(buffer[start:], uint16(len(buffer)-recordStart))
	return appendCRC(buffer, start)
}

// decodeWrite returns a size of 0 unless encoded starts with a valid write. Its CRC shows whether it has the last counter.
func decodeWrite(encoded []byte) (write walletstate.Write, size int) {
	if write, size = decodeWriteWithCounters(encoded, counterCount); size > 0 {
		return write, size
	}
	return decodeWriteWithCounters(encoded, counterCount-1)
}

func decodeWriteWithCounters(encoded []byte, storedCounterCount int) (write walletstate.Write, size int) {
	writePrefixSize := 2 + 8*storedCounterCount
	if len(encoded) < writePrefixSize {
		return write, 0
	}
	recordEnd := writePrefixSize + int(binary.BigEndian.Uint16(encoded))
	isValid := len(encoded) >= recordEnd+crc32.Size && hasValidCRC(encoded[:recordEnd+crc32.Size])
	if isValid && recordEnd > writePrefixSize {
		write.Record, isValid = decodeRecord(encoded[writePrefixSize:recordEnd])
	}
	if !isValid {
		return write, 0
	}
	readCounter := func(index int) uint64 { return binary.BigEndian.Uint64(encoded[2+8*index:]) }
	write.Counters = walletstate.Counters{
		SpentCount: readCounter(0), BaseCount: readCounter(1), ExplainedCount: readCounter(2),
		ProvenCheckpoint: readCounter(3), SkippedAtMillis: int64(readCounter(4)), AssumedCount: readCounter(5), HighestEpoch: readCounter(6),
		TrustedSpendCount: readCounter(7), TrustedCheckpointCount: readCounter(8),
	}
	if storedCounterCount == counterCount {
		write.Counters.ProvenAtMillis = int64(readCounter(9))
	}
	return write, recordEnd + crc32.Size
}

// listFlags returns the fields of the byte "flags", from its lowest bit.
func listFlags(r *walletstate.Record) [8]*bool {
	return [...]*bool{&r.IsVerified, &r.IsVoidUnknown, &r.IsCancelledByPayer, &r.IsFiller, &r.MayBeOutdated, &r.IsSuperseded, &r.IsPremature, &r.IsSuspended}
}

func appendRecord(buffer []byte, record *walletstate.Record) []byte {
	firstByte := recordMarker + byte(record.State)
	if record.HasChosenAmount {
		firstByte |= chosenAmountBit
	}
	if record.IsReusable {
		firstByte |= reusableBit
	}
	buffer = append(record.Signed.AppendEncoded(append(buffer, firstByte)), record.Signed.Signature[:]...)
	for _, value := range [...]uint64{uint64(record.HandedOverAtMillis), record.Epoch, uint64(record.PaidAtMillis)} {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	var flags byte
	for bit, flag := range listFlags(record) {
		if *flag {
			flags |= 1 << bit
		}
	}
	return record.Signed.AppendCredentials(append(buffer, byte(record.Reason), flags))
}

func decodeRecord(encoded []byte) (record walletstate.Record, isValid bool) {
	fields, suffix, err := payment.DecodePayment(encoded[1:])
	record.State = walletstate.State((encoded[0] - recordMarker) &^ (chosenAmountBit | reusableBit))
	record.HasChosenAmount, record.IsReusable = encoded[0]&chosenAmountBit != 0, encoded[0]&reusableBit != 0
	if err != nil || len(suffix) < recordSuffixSize || record.State < walletstate.StatePending || record.State > walletstate.StateDuplicate {
		return record, false
	}
	record.Signed, suffix = payment.Signed{Payment: fields, Signature: payment.Signature(suffix)}, suffix[len(payment.Signature{}):]
	record.HandedOverAtMillis, record.Epoch = int64(binary.BigEndian.Uint64(suffix)), binary.BigEndian.Uint64(suffix[8:])
	record.PaidAtMillis, record.Reason = int64(binary.BigEndian.Uint64(suffix[16:])), payment.Reason(suffix[24])
	for bit, flag := range listFlags(&record) {
		*flag = suffix[25]&(1<<bit) != 0
	}
	return record, record.Signed.DecodeCredentials(suffix[26:]) == nil
}

// decodeIndexedRecord decodes a record of version 2 or later, followed by its CRC.
func decodeIndexedRecord(block []byte) (record walletstate.Record, isValid bool) {
	switch {
	case len(block) <= crc32.Size || !hasValidCRC(block):
		return record, false
	case block[0] >= recordMarker:
		return decodeRecord(block[:len(block)-crc32.Size])
	case len(block) != version2RecordSize:
		return record, false
	}
	// The record can come from an index without digests, where a stale page shows a refusal in place of the payment that followed it.
	record = decodeLegacyRecord(block)
	record.MayBeOutdated = record.State == walletstate.StateRefused || record.State == walletstate.StateDeclined
	return record, true
}

func hasValidCRC(block []byte) bool {
	end := len(block) - crc32.Size
	return crc32.Checksum(block[:end], crcTable) == binary.BigEndian.Uint32(block[end:])
}

func appendCRC(buffer []byte, start int) []byte {
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], crcTable))
}
