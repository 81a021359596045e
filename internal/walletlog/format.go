package walletlog

// The log is a header followed by fixed-size records. Each ends with its big-endian CRC-32C.
//
//	header: "voltra/wallet/2\n" | network_id 32 | payer 32 | spent_count u64 | index_generation u64 | crc
//	record: state u8 | payment fields 104 | signature 64 | handed_over_at u64 | epoch u64 | reason u8 | flags u8 | crc
//
// The last record of a payment holds its state. Version 1 lacks index_generation and the fields after the signature.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"voltra.dev/voltra/payment"
)

const (
	magic      = "voltra/wallet/2\n"
	headerSize = version1HeaderSize + 8
	recordSize = version1RecordSize + 8 + 8 + 1 + 1

	flagVerified, flagAbandoned = 1, 2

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

// decodedLog is the content of a file of either version.
type decodedLog struct {
	Content
	indexGeneration uint64
	isVersion1      bool
}

func encodeLog(account owner, content Content, indexGeneration uint64) []byte {
	encoded := append(append(make([]byte, 0, headerSize+recordSize*len(content.Records)), magic...), account.encode()...)
	encoded = appendCRC(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, content.SpentCount), indexGeneration), 0)
	for index := range content.Records {
		encoded = appendRecord(encoded, &content.Records[index])
	}
	return encoded
}

// decodeLog drops a torn tail.
func decodeLog(encoded []byte, account owner) (decodedLog, error) {
	decoded := decodedLog{isVersion1: bytes.HasPrefix(encoded, []byte(version1Magic))}
	headerLength, recordLength := headerSize, recordSize
	if decoded.isVersion1 {
		headerLength, recordLength = version1HeaderSize, version1RecordSize
	}
	if len(encoded) < headerLength || !decoded.isVersion1 && !bytes.HasPrefix(encoded, []byte(magic)) || !hasValidCRC(encoded[:headerLength]) {
		return decodedLog{}, errors.New("the header is corrupt, or this is not a wallet file of version 1 or 2")
	}
	header := encoded[len(magic):headerLength]
	if err := account.checkEncoded(header); err != nil {
		return decodedLog{}, err
	}
	if decoded.SpentCount = binary.BigEndian.Uint64(header[64:]); !decoded.isVersion1 {
		decoded.indexGeneration = binary.BigEndian.Uint64(header[72:])
	}
	isTorn := false
	for block := range slices.Chunk(encoded[headerLength:], recordLength) {
		if len(block) < recordLength || !hasValidCRC(block) {
			isTorn = true
			continue
		}
		record := decodeRecord(block)
		if isTorn || record.State < StatePending || record.State > StateDiscarded {
			return decodedLog{}, fmt.Errorf("record %d is corrupt; a new wallet file can pay the requests in this one again", len(decoded.Records))
		}
		decoded.Records = append(decoded.Records, record)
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
		record.Reason, record.IsVerified, record.IsAbandoned = payment.Reason(suffix[16]), suffix[17]&flagVerified != 0, suffix[17]&flagAbandoned != 0
	} else if record.State == StatePending {
		record.HandedOverAtMillis = 1 // Version 1 does not tell, and a shop may have seen the payment fail.
	}
	return record
}

func appendRecord(buffer []byte, record *Record) []byte {
	start := len(buffer)
	buffer = append(record.Signed.AppendFields(append(buffer, byte(record.State))), record.Signed.Signature[:]...)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(record.HandedOverAtMillis)), record.Epoch)
	var flags byte
	if record.IsVerified {
		flags |= flagVerified
	}
	if record.IsAbandoned {
		flags |= flagAbandoned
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
