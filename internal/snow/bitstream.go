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

// bitReader returns arbitrary values beyond its input, so the caller checks hasFailed before it uses one.
type bitReader struct {
	padded             []byte // a copy of the input, and then windowBytes zero bytes
	position, bitCount uint   // position exceeds bitCount after a failure
}

const windowBytes = 8

// startReading replaces the input. It reuses the reader's memory.
func (r *bitReader) startReading(input []byte) {
	r.padded, r.position, r.bitCount = append(append(r.padded[:0], input...), make([]byte, windowBytes)...), 0, 8*uint(len(input))
}

func (r *bitReader) hasFailed() bool { return r.position > r.bitCount }

func (r *bitReader) markFailed() { r.position = r.bitCount + 1 }

// peekWindow returns at least 57 bits from position on, the first one highest.
func (r *bitReader) peekWindow(position uint) uint64 {
	return binary.BigEndian.Uint64(r.padded[min(position, r.bitCount)/8:]) << (position % 8)
}

// readBits reads 1 to maxGolombBits bits.
func (r *bitReader) readBits(width uint) int {
	window := r.peekWindow(r.position)
	r.position += width
	return int(window >> (-width % 64))
}

func (r *bitReader) readGolomb(order uint) int {
	value, width := decodeGolomb(r.peekWindow(r.position), order)
	if r.position += width; width > maxGolombBits {
		r.markFailed()
		return 0
	}
	return value
}

// decodeUnary returns the value at the start of window, and the width of its code.
func decodeUnary(window uint64, maxValue uint) (value, width uint) {
	value = min(uint(bits.LeadingZeros64(^window|1)), maxValue)
	return value, min(value+1, maxValue)
}

// decodeGolomb is like decodeUnary. The value is invalid if width exceeds maxGolombBits.
func decodeGolomb(window uint64, order uint) (value int, width uint) {
	width = 2*uint(bits.LeadingZeros64(window|1)) + 1 + order
	return int(window>>(-width%64)) - 1<<(order%64), width
}

func (r *bitReader) readUnary(maxValue uint) uint {
	value, width := decodeUnary(r.peekWindow(r.position), maxValue)
	r.position += width
	return value
}
