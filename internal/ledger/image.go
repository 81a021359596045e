package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	imageVersion = 1
	// MaxChunkSize is the largest size in bytes of the output of Image.EncodeChunk.
	MaxChunkSize = AccountsPerChunk * 2 * binary.MaxVarintLen64
)

// imageLayout numbers the chunks of an image: first the accounts, then the created keys, the settled set and the governance state.
type imageLayout struct {
	header        *Header
	openingCount  uint32
	settledChunks []settledChunk
}

// GetHeader returns the header of the snapshot.
func (l imageLayout) GetHeader() *Header { return l.header }

// CountChunks returns the number of chunks.
func (l imageLayout) CountChunks() int {
	return l.CountTreeChunks() + len(l.settledChunks) + int(l.header.GovernanceChunkCount)
}

// findSettledChunk returns nil for a chunk of accounts or keys.
func (l imageLayout) findSettledChunk(index int) *settledChunk {
	if index < l.CountTreeChunks() {
		return nil
	}
	return &l.settledChunks[index-l.CountTreeChunks()]
}

// CountTreeChunks returns the number of chunks of accounts and keys.
func (l imageLayout) CountTreeChunks() int {
	return l.countAccountChunks() + divideRoundingUp(int(l.header.AccountCount-l.openingCount), keysPerChunk)
}

// FindKeyChunk reports whether chunk index is a complete chunk of created keys, and returns its position among those.
// All later snapshots have the same content at that position.
func (l imageLayout) FindKeyChunk(index int) (position int, isComplete bool) {
	position = index - l.countAccountChunks()
	return position, position >= 0 && position < l.CountKeyChunks()
}

// CountKeyChunks returns the number of complete chunks of created keys.
func (l imageLayout) CountKeyChunks() int {
	return int(l.header.AccountCount-l.openingCount) / keysPerChunk
}

func (l imageLayout) countAccountChunks() int {
	return divideRoundingUp(int(l.header.AccountCount), AccountsPerChunk)
}

// getChunkRange returns the account indexes, or the offsets of the created keys, that a chunk holds.
func (l imageLayout) getChunkRange(index int) (first, end int, holdsKeys bool) {
	if keyChunk := index - l.countAccountChunks(); keyChunk >= 0 {
		return keyChunk * keysPerChunk, min((keyChunk+1)*keysPerChunk, int(l.header.AccountCount-l.openingCount)), true
	}
	return index * AccountsPerChunk, min((index+1)*AccountsPerChunk, int(l.header.AccountCount)), false
}

// Image is a view of one snapshot that stays constant while the state advances. One goroutine at a time
// can use it. Until Release it retains 20 bytes for each account that each later checkpoint changes.
type Image struct {
	imageLayout
	state    *State
	settled  *settledSet
	governed *governanceSnapshot
	manifest []byte
	pages    []page // scratch space for one chunk
	// undoLog holds the values that each later Commit replaced. state.mutex guards it.
	undoLog []accountList
}

// BeginImage returns an image of the last committed snapshot. It must not be called between the start
// of Prepare and the end of Commit.
func (s *State) BeginImage() *Image {
	layout := imageLayout{s.GetHeader(), s.opening.CountAccounts(), s.settled.listChunks()}
	image := &Image{imageLayout: layout, state: s, settled: s.settled, governed: s.governance.Load(), manifest: s.EncodeManifest()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.images = append(s.images, image)
	return image
}

// GetManifest returns the header and the chunk hashes, in the form that NewRestorer reads.
func (i *Image) GetManifest() []byte { return i.manifest }

// EncodeChunk returns one chunk in a new buffer. The index must be below CountChunks.
func (i *Image) EncodeChunk(index int) []byte {
	if i.state == nil {
		panic("ledger: EncodeChunk called after Release")
	}
	if position := i.findGovernanceChunk(index); position >= 0 {
		return bytes.Clone(i.governed.chunks[position])
	}
	if chunk := i.findSettledChunk(index); chunk != nil {
		return i.settled.encodeChunk(chunk)
	}
	first, end, holdsKeys := i.getChunkRange(index)
	if holdsKeys {
		encoded := make([]byte, 0, 32*(end-first))
		for offset := first; offset < end; offset++ {
			key := i.state.created.getKey(uint32(offset))
			encoded = append(encoded, key[:]...)
		}
		return encoded
	}
	i.copyAccounts(first, end)
	encoded := make([]byte, 0, 5*(end-first))
	for offset := range uint32(end - first) {
		account := i.pages[offset/accountsPerPage].getAccount(offset)
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, account.Balance), account.NextSequence)
	}
	return encoded
}

// IsKeyChunkMapped reports whether the state reads a complete chunk of keys from a KeyMapping.
func (i *Image) IsKeyChunkMapped(position int) bool {
	return i.state.created.getChunk(position).Load().mapping != nil
}

// MapKeyChunk makes the state read a complete chunk of keys from mapping, which frees its copy. encoded is the result of EncodeChunk.
func (i *Image) MapKeyChunk(position int, encoded []byte, mapping *KeyMapping) {
	i.state.created.getChunk(position).Store(newMappedChunk(encoded, mapping))
}

// copyAccounts fills i.pages with the accounts from first to end as they were at BeginImage.
func (i *Image) copyAccounts(first, end int) {
	pageCount := divideRoundingUp(end-first, accountsPerPage)
	i.pages = slices.Grow(i.pages[:0], pageCount)[:pageCount]
	i.state.mutex.Lock()
	for position := range i.pages {
		i.pages[position] = *i.state.accounts.getLeaf(first/accountsPerPage + position)
	}
	undoLog := i.undoLog
	i.state.mutex.Unlock()

	for _, replaced := range slices.Backward(undoLog) {
		position, _ := slices.BinarySearch(replaced.indexes, uint32(first))
		for ; position < len(replaced.indexes) && int(replaced.indexes[position]) < end; position++ {
			offset := replaced.indexes[position] - uint32(first)
			i.pages[offset/accountsPerPage].setAccount(offset, replaced.accounts[position])
		}
	}
}

// Release frees the memory of the image. Further calls of Release do nothing.
func (i *Image) Release() {
	if s := i.state; s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.images = slices.DeleteFunc(s.images, func(other *Image) bool { return other == i })
		i.state, i.settled, i.pages, i.undoLog = nil, nil, nil, nil
	}
}
