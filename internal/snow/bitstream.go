package snow

import (
	"encoding/binary"
	"math/bits"
)

// A bit stream fills each byte from its highest bit, and zero bits pad the last one.
// The exponential Golomb code of order k for a value is value + 2^k in binary, after
// as many zero bits as that number has bits beyond k+1.

// maxGolombBits exceeds the longest code of a height or an index.
const maxGolombBits = 40

type bitWriter struct {
	bytes    []byte
	bitCount int
}

// writeBits appends the lowest width bits of value.
func (w *bitWriter) writeBits(value, width int) {
	for width > 0 {
		if w.bitCount%8 == 0 {
			w.bytes = append(w.bytes, 0)
		}
		freeCount := 8 - w.bitCount%8
		count := min(width, freeCount)
		width, w.bitCount = width-count, w.bitCount+count
		w.bytes[len(w.bytes)-1] |= byte(value >> width & (1<<count - 1) << (freeCount - count))
	}
}

// writeUnary appends value one bits, and then a zero bit unless value is maxValue.
func (w *bitWriter) writeUnary(value, maxValue int) {
	if w.writeBits(-1, value); value < maxValue {
		w.writeBits(0, 1)
	}
}

func (w *bitWriter) writeGolomb(value, order int) {
	w.writeBits(value+1<<order, countGolombBits(value, order))
}

func countGolombBits(value, order int) int { return 2*bits.Len(uint(value+1<<order)) - 1 - order }

// bitReader returns zero bits beyond its input, so the caller checks hasFailed before it uses a value.
type bitReader struct {
	bytes    []byte // not yet in window
	window   uint64 // the next bits, from the highest
	bitCount int    // valid bits in window; negative after a failure
}

func (r *bitReader) hasFailed() bool { return r.bitCount < 0 }

func (r *bitReader) markFailed() { *r = bitReader{bitCount: -1} }

// fillWindow gives window at least maxGolombBits bits, or all that remain.
func (r *bitReader) fillWindow() {
	if len(r.bytes) >= 8 {
		count := (63 - r.bitCount) / 8
		r.window |= binary.BigEndian.Uint64(r.bytes) >> r.bitCount
		r.bytes, r.bitCount = r.bytes[count:], r.bitCount+8*count
		return
	}
	for ; len(r.bytes) > 0 && r.bitCount <= 56; r.bytes, r.bitCount = r.bytes[1:], r.bitCount+8 {
		r.window |= uint64(r.bytes[0]) << (56 - r.bitCount)
	}
}

// readBits reads at most maxGolombBits bits, and keeps that many in window for the next read.
func (r *bitReader) readBits(width int) int {
	value := r.window >> (64 - width)
	r.window, r.bitCount = r.window<<width, r.bitCount-width
	if r.bitCount < maxGolombBits && len(r.bytes) > 0 {
		r.fillWindow()
	}
	return int(value)
}

func (r *bitReader) readUnary(maxValue int) int {
	value := min(bits.LeadingZeros64(^r.window), maxValue)
	r.readBits(min(value+1, maxValue))
	return value
}

func (r *bitReader) readGolomb(order int) int {
	width := 2*bits.LeadingZeros64(r.window) + 1 + order
	if width > maxGolombBits {
		r.markFailed()
		return 0
	}
	return r.readBits(width) - 1<<order
}

func newBitReader(bytes []byte) bitReader {
	reader := bitReader{bytes: bytes}
	reader.fillWindow()
	return reader
}
