// Package sha256batch computes the SHA-256 of up to 16 short messages of equal size at a time.
// With AVX-512 each message has one vector lane, and the SHA extensions alone take two at a time; elsewhere the package uses crypto/sha256.
package sha256batch

import (
	"crypto/sha256"
	"encoding/binary"
)

// LaneCount is the number of messages that one Hasher holds.
const LaneCount = 16

// Hasher holds LaneCount message buffers. It is not safe for concurrent use.
type Hasher struct {
	digests [LaneCount][sha256.Size]byte
	// padded holds each message followed by its padding, paddedSize bytes in all.
	padded                  []byte
	messageSize, paddedSize int
	// destinations belong to the first queuedCount messages.
	destinations [LaneCount]*[sha256.Size]byte
	queuedCount  int
}

// New returns a Hasher for messages of messageSize bytes, which start as zeros.
func New(messageSize int) *Hasher {
	const lengthSize = 8
	paddedSize := (messageSize + lengthSize + sha256.BlockSize) / sha256.BlockSize * sha256.BlockSize
	h := &Hasher{padded: make([]byte, LaneCount*paddedSize), messageSize: messageSize, paddedSize: paddedSize}
	for lane := range LaneCount {
		h.padded[lane*paddedSize+messageSize] = 0x80
		binary.BigEndian.PutUint64(h.padded[(lane+1)*paddedSize-lengthSize:], uint64(8*messageSize))
	}
	return h
}

// GetMessage returns the buffer of one lane, which the caller fills. It keeps its content across ComputeDigests.
func (h *Hasher) GetMessage(lane int) []byte {
	return h.padded[lane*h.paddedSize:][:h.messageSize:h.messageSize]
}

// ComputeDigests returns the digests of the first count messages. They are valid until the next call.
func (h *Hasher) ComputeDigests(count int) [][sha256.Size]byte {
	if !h.hashInVectors(count) {
		for lane := h.hashInPairs(count); lane < count; lane++ {
			h.digests[lane] = sha256.Sum256(h.GetMessage(lane))
		}
	}
	return h.digests[:count]
}

// QueueMessage returns the buffer of the next free lane, which the caller fills. The digest of that message
// is written to destination by a later call, at the latest by FlushQueue.
func (h *Hasher) QueueMessage(destination *[sha256.Size]byte) []byte {
	if h.queuedCount == LaneCount {
		h.FlushQueue()
	}
	h.destinations[h.queuedCount] = destination
	h.queuedCount++
	return h.GetMessage(h.queuedCount - 1)
}

// FlushQueue hashes the queued messages.
func (h *Hasher) FlushQueue() {
	for lane := range h.ComputeDigests(h.queuedCount) {
		*h.destinations[lane] = h.digests[lane]
	}
	clear(h.destinations[:h.queuedCount])
	h.queuedCount = 0
}

// PrefetchMessage starts to load a future message into the cache, so that its misses overlap with ComputeDigests.
func PrefetchMessage(message []byte) {
	const cacheLineSize = 64
	if len(message) > 0 {
		prefetchLines(&message[0], (len(message)+cacheLineSize-1)/cacheLineSize)
	}
}
