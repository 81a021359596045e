package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"voltra.dev/voltra/internal/protocol"
)

// chunkTableRowSize is the encoded size of one settledChunk.
const chunkTableRowSize = 8 + 4 + 32

// settledChunk is a range of one bucket's records, which an image holds as one chunk.
type settledChunk struct {
	lastEpoch    uint64
	first, count int
	hash         protocol.Hash
}

// decodeChunkTable is the inverse of settledSet.encodeChunkTable. It checks the table against header.
func decodeChunkTable(header *Header, table []byte) ([]settledChunk, error) {
	if len(table)%chunkTableRowSize != 0 || computeSettledRoot(table) != header.SettledRoot {
		return nil, errors.New("the chunk hashes of the image do not match the settled root of its header")
	}
	var chunks []settledChunk
	var previous settledChunk
	for row := range slices.Chunk(table, chunkTableRowSize) {
		chunk := settledChunk{lastEpoch: binary.BigEndian.Uint64(row), count: int(binary.BigEndian.Uint32(row[8:])), hash: protocol.Hash(row[12:])}
		if chunk.lastEpoch == previous.lastEpoch {
			chunk.first = previous.first + previous.count
		}
		isOrdered := chunk.lastEpoch >= previous.lastEpoch && chunk.first%recordsPerChunk == 0
		if !isOrdered || !isInSettledWindow(header.Number, chunk.lastEpoch) || chunk.count < 1 || chunk.count > recordsPerChunk {
			return nil, fmt.Errorf("settled chunk %d of the image has the invalid last epoch %d or record count %d", len(chunks), chunk.lastEpoch, chunk.count)
		}
		chunks, previous = append(chunks, chunk), chunk
	}
	return chunks, nil
}

func (c *settledChunk) matchesContent(encoded []byte) bool {
	return len(encoded) == c.count*settledRecordSize && sha256.Sum256(encoded) == c.hash
}

// getChunkBytes returns memory that is valid while s is alive.
func (s *settledSet) getChunkBytes(chunk *settledChunk) []byte {
	return castSlice[byte](s.buckets[chunk.lastEpoch%settledWindowEpochs].records[chunk.first:][:chunk.count])
}

func (s *settledSet) encodeChunk(chunk *settledChunk) []byte {
	defer runtime.KeepAlive(s)
	return bytes.Clone(s.getChunkBytes(chunk))
}

func (s *settledSet) storeChunk(chunk *settledChunk, encoded []byte) {
	defer runtime.KeepAlive(s)
	copy(s.getChunkBytes(chunk), encoded)
}

// allocateSettledSet returns a set that needs storeChunk for each of chunks, and then finishRestore.
func allocateSettledSet(number uint64, chunks []settledChunk) *settledSet {
	s := &settledSet{number: number}
	for _, chunk := range slices.Backward(chunks) {
		bucket := &s.buckets[chunk.lastEpoch%settledWindowEpochs]
		if *bucket != nil {
			(*bucket).chunkHashes[chunk.first/recordsPerChunk] = chunk.hash
			continue
		}
		created := newSettledBucket(chunk.lastEpoch, chunk.first+chunk.count)
		created.records = created.records[:chunk.first+chunk.count]
		created.chunkHashes, created.hashedCount = make([]protocol.Hash, chunk.first/recordsPerChunk), chunk.first
		*bucket = created
	}
	return s
}

func (s *settledSet) finishRestore() {
	for bucket := range s.iterateBuckets() {
		bucket.indexRecords(0)
		bucket.reserveRecord()
		bucket.hashNewRecords()
	}
}
