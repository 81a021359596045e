package walletlog

// The log is a header followed by fixed-size records. Each ends with its big-endian CRC-32C.
//
//	header: "voltra/wallet/3\n" | network_id 32 | payer 32 | spent_count u64 | index_generation u64 | reported_count u64 | synced_count u64 | crc
//	record: state u8 | payment fields 104 | signature 64 | handed_over_at u64 | epoch u64 | reason u8 | flags u8 | crc
//
// The last record of a payment holds its state. The header is updated in place, which is atomic within one sector.
// synced_count is written after the fsync of that many records, so it tells their loss from a torn write.
// Version 2 lacks the last two counts. Version 1 also lacks index_generation and the fields after the signature.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"voltra.dev/voltra/payment"
)

const (
	magic      = "voltra/wallet/3\n"
	headerSize = version2HeaderSize + 8 + 8
	recordSize = version1RecordSize + 8 + 8 + 1 + 1

	currentVersion = 3

	version2Magic      = "voltra/wallet/2\n"
	version2HeaderSize = version1HeaderSize + 8

	version1Magic      = "voltra/wallet/1\n"
	version1HeaderSize = len(version1Magic) + 32 + 32 + 8 + crc32.Size
	version1RecordSize = 1 + payment.FieldsSize + len(payment.Signature{}) + crc32.Size
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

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

// logHeader holds the counts of the header.
type logHeader struct{ spentCount, indexGeneration, reportedCount, syncedCount uint64 }

func (h *logHeader) listFields() [4]*uint64 {
	return [...]*uint64{&h.spentCount, &h.indexGeneration, &h.reportedCount, &h.syncedCount}
}

func encodeHeader(account owner, header logHeader) []byte {
	encoded := append([]byte(magic), account.encode()...)
	for _, field := range header.listFields() {
		encoded = binary.BigEndian.AppendUint64(encoded, *field)
	}
	return appendCRC(encoded, 0)
}

// decodedLog is the content of a file of any version. Version 0 means that there is no file.
type decodedLog struct {
	Content
	logHeader
	version        int
	encodedRecords []byte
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
	var decoded decodedLog
	headerLength, recordLength := headerSize, recordSize
	switch string(encoded[:min(len(encoded), len(magic))]) {
	case version1Magic:
		decoded.version, headerLength, recordLength = 1, version1HeaderSize, version1RecordSize
	case version2Magic:
		decoded.version, headerLength = 2, version2HeaderSize
	case magic:
		decoded.version = currentVersion
	}
	if decoded.version == 0 || len(encoded) < headerLength || !hasValidCRC(encoded[:headerLength]) {
		return decodedLog{}, fmt.Errorf("the header is corrupt, or this is not a wallet file of version 1 to %d", currentVersion)
	}
	header := encoded[len(magic) : headerLength-crc32.Size]
	if err := account.checkEncoded(header); err != nil {
		return decodedLog{}, err
	}
	for index, field := range slices.Collect(slices.Chunk(header[len(account.encode()):], 8)) {
		*decoded.listFields()[index] = binary.BigEndian.Uint64(field)
	}
	decoded.SpentCount, decoded.ReportedCount = decoded.spentCount, decoded.reportedCount
	isTorn, isCorrupt := false, false
	for block := range slices.Chunk(encoded[headerLength:], recordLength) {
		switch state := State(block[0]); {
		case len(block) < recordLength || !hasValidCRC(block):
			isTorn = true
		case state < StatePending || state > StateDiscarded || isTorn && decoded.version < currentVersion:
			isTorn, isCorrupt = true, true
		case !isTorn:
			decoded.Records = append(decoded.Records, decodeRecord(block))
		}
	}
	if isCorrupt || uint64(len(decoded.Records)) < decoded.syncedCount {
		return decodedLog{}, fmt.Errorf("record %d is corrupt or missing; %s", len(decoded.Records), recoveryAdvice)
	}
	decoded.encodedRecords = encoded[headerLength:][:recordLength*len(decoded.Records)]
	if decoded.version < currentVersion {
		upgradeContent(&decoded.Content, decoded.version)
	}
	return decoded, nil
}

// decodeRecord requires a block of recordSize or version1RecordSize bytes.
func decodeRecord(block []byte) Record {
	record := Record{State: State(block[0]), Signed: payment.Signed{
		Payment:   payment.DecodeFields((*[payment.FieldsSize]byte)(block[1:])),
		Signature: payment.Signature(block[1+payment.FieldsSize:]),
	}}
	if len(block) == recordSize {
		suffix := block[version1RecordSize-crc32.Size:]
		record.HandedOverAtMillis, record.Epoch = int64(binary.BigEndian.Uint64(suffix)), binary.BigEndian.Uint64(suffix[8:])
		record.Reason = payment.Reason(suffix[16])
		for bit, flag := range record.listFlags() {
			*flag = suffix[17]&(1<<bit) != 0
		}
	} else if record.State == StatePending {
		record.HandedOverAtMillis = UnknownHandOverMillis // Version 1 does not tell, and a shop may have seen the payment fail.
	}
	return record
}

// listFlags returns the fields of the byte "flags", from its lowest bit.
func (r *Record) listFlags() [5]*bool {
	return [...]*bool{&r.IsVerified, &r.IsAbandoned, &r.IsCancelledByPayer, &r.IsFiller, &r.IsDeclined}
}

func appendRecord(buffer []byte, record *Record) []byte {
	start := len(buffer)
	buffer = append(record.Signed.AppendFields(append(buffer, byte(record.State))), record.Signed.Signature[:]...)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(record.HandedOverAtMillis)), record.Epoch)
	var flags byte
	for bit, flag := range record.listFlags() {
		if *flag {
			flags |= 1 << bit
		}
	}
	return appendCRC(append(buffer, byte(record.Reason), flags), start)
}

func hasValidCRC(block []byte) bool {
	end := len(block) - crc32.Size
	return crc32.Checksum(block[:end], crcTable) == binary.BigEndian.Uint32(block[end:])
}

func appendCRC(buffer []byte, start int) []byte {
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], crcTable))
}
