// Package statesync transfers a certified image to a validator whose peers' logs do not reach back to its disk.
//
// The client asks a random set of peers for their newest image, verifies the certificates of one, and
// fetches its chunks from many peers in parallel. It verifies each chunk against the certified root
// before it stores it, so a peer can waste time but cannot change the result.
package statesync

import (
	"math"

	"voltra.dev/voltra/internal/wire"
)

// Every message is its kind, a checkpoint number and a chunk index as uvarints, and a payload.
const (
	// kindOfferRequest asks for the newest image above the given number.
	kindOfferRequest = wire.KindFirstStateSync + iota
	// kindOffer carries the descriptor of that image, or number 0 if there is none.
	kindOffer
	kindChunkRequest
	// kindChunk carries a chunk, or no payload if the peer does not have it.
	kindChunk
	kindCheckpointRequest
	// kindCheckpoint carries the part of a past checkpoint that the chunk index selects, for an archive, or no payload if the peer does not have it.
	kindCheckpoint
)

type message struct {
	kind       wire.Kind
	number     uint64
	chunkIndex int
	payload    []byte
}

func (m message) isRequest() bool {
	return m.kind == kindOfferRequest || m.kind == kindChunkRequest || m.kind == kindCheckpointRequest
}

func (m message) encode() []byte {
	return append(wire.NewMessage(m.kind, m.number, uint64(m.chunkIndex)), m.payload...)
}

// decodeMessage is the inverse of message.encode. The payload aliases encoded.
func decodeMessage(encoded []byte) (message, error) {
	reader := wire.NewReader(encoded)
	decoded := message{kind: wire.Kind(reader.ReadUint8()), number: reader.ReadUvarint(), chunkIndex: reader.ReadInt(math.MaxInt32)}
	switch decoded.kind {
	case kindOffer, kindChunk, kindCheckpoint:
		decoded.payload = reader.ReadRemaining()
	case kindOfferRequest, kindChunkRequest, kindCheckpointRequest:
	default:
		reader.Fail()
	}
	return decoded, reader.Finish()
}
