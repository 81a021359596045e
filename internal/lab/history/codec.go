package history

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"voltra.dev/voltra/internal/lab/workload"
)

// The encoding of results omits the items, which the reader generates again from their seed:
//
//	version u8 | CRC-32 of the items u32 | DEFLATE of resultColumnCount columns
//
// A column has one signed varint per payment. Times are rounded up to milliseconds.
const (
	resultsVersion    = 2
	resultsHeaderSize = 5
)

const (
	columnResult = iota
	columnAudit
	columnLatency
	columnContested
	columnEpoch        // the difference from the previous payment
	columnAppliedEpoch // 0 if unchecked, else 1 + (AppliedEpoch XOR Epoch)
	columnTill
	columnTillDelay
	resultColumnCount
)

func computeItemChecksum(payments []Payment) uint32 {
	var checksum uint32
	var buffer []byte
	for index := range payments {
		item := &payments[index].Item
		buffer = buffer[:0]
		for _, value := range [...]uint64{uint64(item.Offset / time.Millisecond), item.Sequence, item.Amount, uint64(item.Payer), uint64(item.Payee)} {
			buffer = binary.BigEndian.AppendUint64(buffer, value)
		}
		checksum = crc32.Update(checksum, crc32.IEEETable, buffer)
	}
	return checksum
}

func roundUpToMillis(duration time.Duration) int64 {
	return (duration + time.Millisecond - 1).Milliseconds()
}

// EncodeResults returns everything in payments except the items, in about 2 bytes per payment.
func EncodeResults(payments []Payment) []byte {
	var columns [resultColumnCount][]byte
	var previousEpoch int64
	for index := range payments {
		payment := &payments[index]
		values := [resultColumnCount]int64{
			columnResult: int64(payment.Result), columnAudit: int64(payment.Audit), columnLatency: roundUpToMillis(payment.Latency),
			columnContested: roundUpToMillis(payment.ContestedAfter), columnEpoch: int64(payment.Epoch) - previousEpoch,
			columnTill: int64(payment.Till), columnTillDelay: roundUpToMillis(payment.TillDelay),
		}
		if previousEpoch = int64(payment.Epoch); payment.AppliedEpoch != 0 {
			values[columnAppliedEpoch] = 1 + int64(payment.AppliedEpoch^payment.Epoch)
		}
		for column, value := range values {
			columns[column] = binary.AppendVarint(columns[column], value)
		}
	}
	output := bytes.NewBuffer(binary.BigEndian.AppendUint32([]byte{resultsVersion}, computeItemChecksum(payments)))
	// The level is valid, and a bytes.Buffer returns no error.
	compressor, _ := flate.NewWriter(output, flate.DefaultCompression)
	for _, column := range columns {
		_, _ = compressor.Write(column)
	}
	_ = compressor.Close()
	return output.Bytes()
}

// DecodeResults fills in the results of payments, whose items must be those given to EncodeResults.
func DecodeResults(encoded []byte, payments []Payment) error {
	if len(encoded) < resultsHeaderSize || encoded[0] != resultsVersion {
		return fmt.Errorf("results do not start with a header of version %d", resultsVersion)
	}
	if binary.BigEndian.Uint32(encoded[1:]) != computeItemChecksum(payments) {
		return errors.New("results belong to another workload; use the build that recorded them")
	}
	maxSize := int64(len(payments)) * resultColumnCount * binary.MaxVarintLen64
	content, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(encoded[resultsHeaderSize:])), maxSize+1))
	if err != nil {
		return fmt.Errorf("decompress results: %w", err)
	}
	for column := range resultColumnCount {
		var previous Payment
		for index := range payments {
			value, size := binary.Varint(content)
			if size <= 0 || !payments[index].setColumn(column, value, previous.Epoch) {
				return fmt.Errorf("column %d of result %d is missing or out of range", column, index)
			}
			content, previous = content[size:], payments[index]
		}
	}
	if len(content) != 0 {
		return fmt.Errorf("results have trailing bytes after %d payments", len(payments))
	}
	return nil
}

func (p *Payment) setColumn(column int, value int64, previousEpoch uint32) (isValid bool) {
	const maxMillis = 1 << 32
	switch column {
	case columnResult:
		p.Result = workload.Result(value)
		return 0 <= value && value <= int64(workload.ResultDuplicate)
	case columnAudit:
		p.Audit = Audit(value)
		return 0 <= value && value <= int64(AuditNotFinal)
	case columnLatency:
		p.Latency = time.Duration(value) * time.Millisecond
	case columnContested:
		p.ContestedAfter = time.Duration(value) * time.Millisecond
	case columnTill:
		p.Till = TillResult(value)
		return 0 <= value && value <= int64(TillMissed)
	case columnTillDelay:
		p.TillDelay = time.Duration(value) * time.Millisecond
	case columnEpoch:
		p.Epoch = previousEpoch + uint32(value)
		return true
	case columnAppliedEpoch:
		if p.AppliedEpoch = 0; value != 0 {
			p.AppliedEpoch = uint32(value-1) ^ p.Epoch
		}
	}
	return 0 <= value && value <= maxMillis
}
