package ledger

import (
	"fmt"
	"hash/maphash"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	// KeyChunkSize is the size in bytes of a complete chunk of created keys, which never changes.
	KeyChunkSize = keysPerChunk * 32
	// chunksPerGroup is the fan-out of both levels of createdKeys.groups, which holds 2^33 keys.
	chunksPerGroup = 512
)

// createdKeys holds the keys of the accounts that payments created, by offset from the first one.
// It has one writer and lock-free readers.
type createdKeys struct {
	groups [chunksPerGroup]*[chunksPerGroup]atomic.Pointer[keyChunk]
	index  keyIndex
	// Only the writer accesses count and root.
	count int
	root  protocol.Hash
	// levels holds, from firstStoredLevel on, the slots of the key tree whose subtrees are complete.
	levels [levelCount]pageArray
}

// KeyMapping is a complete chunk of created keys in read-only memory that a file backs.
type KeyMapping struct {
	Content []byte
	Path    string
	// Content is valid while Owner is reachable.
	Owner any
}

// keyPair is the unit of a checksum: one cache line.
type keyPair [2][32]byte

// keyChunk holds up to keysPerChunk keys, in the Go heap or in a KeyMapping.
type keyChunk struct {
	keys [][32]byte
	// checksums has one element for each keyPair of a mapping, because its file can change after its verification.
	checksums []uint32
	mapping   *KeyMapping
}

var checksumSeed = maphash.MakeSeed()

func (p *keyPair) computeChecksum() uint32 {
	return uint32(maphash.Bytes(checksumSeed, castSlice[byte](p[:])))
}

// newMappedChunk returns a chunk that reads mapping, and expects there the content of verified.
func newMappedChunk(verified []byte, mapping *KeyMapping) *keyChunk {
	pairs := castSlice[keyPair](verified)
	chunk := &keyChunk{keys: castSlice[[32]byte](mapping.Content), checksums: make([]uint32, len(pairs)), mapping: mapping}
	for index := range pairs {
		chunk.checksums[index] = pairs[index].computeChecksum()
	}
	return chunk
}

// getKey panics if the file of a mapping is damaged. Stopping is safe; a wrong key is not.
func (c *keyChunk) getKey(position uint32) payment.Address {
	if c.mapping == nil {
		return c.keys[position]
	}
	pair, isReadable := c.readPair(position)
	if !isReadable || pair.computeChecksum() != c.checksums[position/2] {
		panic(fmt.Sprintf("ledger: %s was damaged while it was in use; the next start repairs it", c.mapping.Path))
	}
	return pair[position%2]
}

// readPair reports the memory fault of a truncated or unreadable file, which would end the process without the file's path.
func (c *keyChunk) readPair(position uint32) (pair keyPair, isReadable bool) {
	mapped := (*keyPair)(c.keys[position&^1:])
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isReadable = recover() == nil }()
	pair = *mapped
	runtime.KeepAlive(c)
	return pair, true
}

func (c *createdKeys) getChunk(chunk int) *atomic.Pointer[keyChunk] {
	return &c.groups[chunk/chunksPerGroup][chunk%chunksPerGroup]
}

func (c *createdKeys) getKey(offset uint32) payment.Address {
	return c.getChunk(int(offset / keysPerChunk)).Load().getKey(offset % keysPerChunk)
}

func (c *createdKeys) findOffset(key *payment.Address) (uint32, bool) {
	return c.index.findOffset(lane.HashAddress(key), func(offset uint32) bool { return c.getKey(offset) == *key })
}

// growArrays allocates capacity in groups and levels for count keys.
func (c *createdKeys) growArrays(count int) {
	for group := c.count / keysPerChunk / chunksPerGroup; group*chunksPerGroup*keysPerChunk < count; group++ {
		if c.groups[group] == nil {
			c.groups[group] = new([chunksPerGroup]atomic.Pointer[keyChunk])
		}
	}
	for level := firstStoredLevel; level < levelCount; level++ {
		c.levels[level].grow(divideRoundingUp(countCompleteSlots(level, count), hashesPerPage))
	}
}

// appendKeys adds keys that are not present and updates the root.
func (c *createdKeys) appendKeys(keys []payment.Address) {
	if len(keys) == 0 {
		return
	}
	first := c.count
	c.growArrays(first + len(keys))
	for remaining := castSlice[[32]byte](keys); len(remaining) > 0; {
		position := c.count % keysPerChunk
		end := min(position+len(remaining), keysPerChunk)
		stored := c.growLastChunk(end)
		remaining = remaining[copy(stored[position:end], remaining):]
		c.hashSubtrees(c.count-position%keysPerSubtree, stored[position-position%keysPerSubtree:end])
		c.count += end - position
	}
	c.hashLevels(firstStoredLevel+1, levelCount, first, c.count)
	c.root = c.computeRoot(c.count)
	c.index.insertSlots(computeKeySlots(first, castSlice[[32]byte](keys)))
}

// growLastChunk returns the array of the chunk that takes the next key, with at least length elements.
func (c *createdKeys) growLastChunk(length int) (keys [][32]byte) {
	pointer := c.getChunk(c.count / keysPerChunk)
	if chunk := pointer.Load(); chunk != nil {
		keys = chunk.keys
	}
	if len(keys) >= length {
		return keys
	}
	grown := make([][32]byte, min(2*length, keysPerChunk))
	copy(grown, keys)
	pointer.Store(&keyChunk{keys: grown})
	return grown
}

// restoreChunk stores a chunk if it has the expected hash. mapping can be nil. Calls for different chunks can run concurrently.
func (c *createdKeys) restoreChunk(chunk int, encoded []byte, expected protocol.Hash, mapping *KeyMapping) bool {
	first, keys := chunk*keysPerChunk, castSlice[[32]byte](encoded)
	if c.hashChunk(chunk, keys) != expected {
		return false
	}
	if mapping == nil {
		c.getChunk(chunk).Store(&keyChunk{keys: slices.Clone(keys)})
	} else {
		c.getChunk(chunk).Store(newMappedChunk(encoded, mapping))
	}
	c.index.stageSlots(computeKeySlots(first, keys))
	return true
}

// finishRestore follows restoreChunk for all of count keys.
func (c *createdKeys) finishRestore(count int, runTasks TaskRunner) {
	c.index.indexStagedSlots(runTasks)
	c.hashLevels(chunkLevelCount, levelCount, 0, count)
	c.count, c.root = count, c.computeRoot(count)
}

// copyFrom fills an empty value. The two share the complete chunks.
func (c *createdKeys) copyFrom(source *createdKeys) {
	for level := range c.levels {
		c.levels[level].copyFrom(&source.levels[level])
	}
	c.growArrays(source.count)
	c.count, c.root = source.count, source.root
	for index := range divideRoundingUp(c.count, keysPerChunk) {
		chunk := source.getChunk(index).Load()
		if index == c.count/keysPerChunk {
			chunk = &keyChunk{keys: slices.Clone(chunk.keys)}
		}
		c.getChunk(index).Store(chunk)
	}
	c.index.copyFrom(&source.index)
}
