package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is truncated, has trailing bytes, or has a value out of range.
var ErrMalformed = errors.New("malformed encoding: truncated, oversized or out-of-range field")

// Reader decodes untrusted bytes. After the first failure every method returns a zero value,
// so a decoder checks for failure once, with Finish. Returned slices alias the input.
type Reader struct {
	data      []byte
	hasFailed bool
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.hasFailed = nil, true }

// HasFailed reports whether the input is malformed so far.
func (r *Reader) HasFailed() bool { return r.hasFailed }

// CountRemaining returns the number of unread bytes.
func (r *Reader) CountRemaining() int { return len(r.data) }

// Finish returns ErrMalformed if a read failed or bytes remain.
func (r *Reader) Finish() error {
	if r.hasFailed || len(r.data) > 0 {
		return ErrMalformed
	}
	return nil
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if len(r.data) == 0 {
		r.Fail()
		return 0
	}
	value := r.data[0]
	r.data = r.data[1:]
	return value
}

// ReadBool reads a byte that must be 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Fail()
	}
	return value == 1
}

// ReadUvarint reads an unsigned varint. It rejects padding, so size limits derived from field ranges hold.
func (r *Reader) ReadUvarint() uint64 {
	if len(r.data) > 0 && r.data[0] < 0x80 {
		return uint64(r.ReadUint8())
	}
	value, size := binary.Uvarint(r.data)
	if size <= 0 || (size > 1 && r.data[size-1] == 0) {
		r.Fail()
		return 0
	}
	r.data = r.data[size:]
	return value
}

// ReadInt reads an unsigned varint that must be at most limit.
func (r *Reader) ReadInt(limit int) int {
	value := r.ReadUvarint()
	if limit < 0 || value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(value)
}

// ReadCount reads the length of a list whose elements take at least minElementSize bytes each,
// so that an allocation of that length is bounded by the input size.
func (r *Reader) ReadCount(minElementSize int) int { return r.ReadInt(len(r.data) / minElementSize) }

// ReadFixed reads size bytes. It returns nil on failure.
func (r *Reader) ReadFixed(size int) []byte {
	if size < 0 || size > len(r.data) {
		r.Fail()
		return nil
	}
	value := r.data[:size:size]
	r.data = r.data[size:]
	return value
}

// ReadInto fills destination.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadFixed(len(destination))) }

// ReadBytes reads the output of AppendBytes.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount(1)) }

// ReadRemaining reads all unread bytes.
func (r *Reader) ReadRemaining() []byte { return r.ReadFixed(len(r.data)) }
