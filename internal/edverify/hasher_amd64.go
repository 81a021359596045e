package edverify

import (
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
)

// hasher computes the SHA-512 of 8 short messages at a time.
type hasher struct {
	blocks  [16][laneCount]uint64
	digests [8][laneCount]uint64
}

// setMessagePart sets bytes 32*part to 32*part+31 of the message in one lane.
func (h *hasher) setMessagePart(lane, part int, content *[32]byte) {
	for word := range 4 {
		h.blocks[4*part+word][lane] = binary.BigEndian.Uint64(content[8*word:])
	}
}

// hashMessages pads and hashes messages of partCount parts, at most 3.
func (h *hasher) hashMessages(partCount int) {
	if !hasIFMA {
		h.hashMessagesSingly(partCount)
		return
	}
	clear(h.blocks[4*partCount:])
	for lane := range laneCount {
		h.blocks[4*partCount][lane], h.blocks[len(h.blocks)-1][lane] = 1<<63, uint64(256*partCount)
	}
	hashBlocks(&h.digests, &h.blocks)
}

func (h *hasher) hashMessagesSingly(partCount int) {
	for lane := range laneCount {
		message := make([]byte, 0, 3*32)
		for word := range 4 * partCount {
			message = binary.BigEndian.AppendUint64(message, h.blocks[word][lane])
		}
		h.setDigest(lane, sha512.Sum512(message))
	}
}

func (h *hasher) setDigest(lane int, digest [sha512.Size]byte) {
	for word := range h.digests {
		h.digests[word][lane] = binary.BigEndian.Uint64(digest[8*word:])
	}
}

func (h *hasher) hashChallenges(items []Item) {
	if !hasIFMA {
		h.hashChallengesSingly(items)
		return
	}
	for lane := range items {
		h.setMessagePart(lane, 0, (*[32]byte)(items[lane].Signature[:32]))
		h.setMessagePart(lane, 1, &items[lane].PublicKey)
		h.setMessagePart(lane, 2, &items[lane].Message)
	}
	h.hashMessages(3)
}

func (h *hasher) hashChallengesSingly(items []Item) {
	for lane := range items {
		h.setDigest(lane, items[lane].hashChallenge())
	}
}

// getDigestHalf returns 32 bytes of one digest as a little-endian integer.
func (h *hasher) getDigestHalf(lane, half int) (value scalar) {
	for word := range value {
		value[word] = bits.ReverseBytes64(h.digests[4*half+word][lane])
	}
	return value
}
