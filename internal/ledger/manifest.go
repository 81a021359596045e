package ledger

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// Manifest is the header of a snapshot with the hashes of its chunks, which match that header. It is immutable.
type Manifest struct {
	imageLayout
	opening     *GenesisAccounts
	chunkHashes []protocol.Hash

	governanceHashes []byte
}

// EncodeManifest returns the manifest of the last committed snapshot, about 32 bytes for each AccountsPerChunk
// accounts. It must not be called between the start of Prepare and the end of Commit.
func (s *State) EncodeManifest() []byte {
	if s.getPending() != nil {
		panic("ledger: a manifest was requested between Prepare and Commit")
	}
	manifest := wire.AppendBytes([]byte{imageVersion}, s.GetHeader().Encode())
	manifest = append(manifest, s.governance.Load().chunkHashes...)
	return append(s.created.appendChunkHashes(s.accounts.appendChunkHashes(manifest)), s.settled.encodeChunkTable()...)
}

// DecodeManifest checks a manifest against the genesis and against its own header.
// The caller compares GetHeader().ComputeRoot() with a trusted root.
func DecodeManifest(g *genesis.Genesis, opening *GenesisAccounts, encoded []byte) (*Manifest, error) {
	reader := wire.NewReader(encoded)
	if version := reader.ReadUint8(); version != imageVersion {
		return nil, fmt.Errorf("image version is %d, expected %d", version, imageVersion)
	}
	header, err := DecodeHeader(reader.ReadBytes())
	if err != nil {
		return nil, fmt.Errorf("image header: %w", err)
	}
	m := &Manifest{imageLayout: imageLayout{header: header, openingCount: opening.CountAccounts()}, opening: opening}
	if err := m.readGovernanceHashes(&reader); err != nil {
		return nil, err
	}
	switch {
	case header.NetworkID != g.NetworkID:
		return nil, fmt.Errorf("image has network ID %x, expected %x", header.NetworkID[:], g.NetworkID[:])
	case header.AccountCount < m.openingCount || header.AccountCount > maxAccountCount:
		return nil, fmt.Errorf("image has %d accounts, expected %d to %d", header.AccountCount, m.openingCount, uint32(maxAccountCount))
	case reader.CountRemaining() < 32*m.CountTreeChunks():
		return nil, fmt.Errorf("image manifest has %d bytes of chunk hashes, expected %d", reader.CountRemaining(), 32*m.CountTreeChunks())
	}
	m.chunkHashes = slices.Clone(castSlice[protocol.Hash](reader.ReadFixed(32 * m.CountTreeChunks())))
	if m.settledChunks, err = decodeChunkTable(header, reader.ReadRemaining()); err != nil {
		return nil, err
	}
	roots := accountRoots{m.openingCount, foldChunkHashes(m.getAccountHashes()), opening.keysRoot, foldChunkHashes(m.getKeyHashes())}
	if roots.computeRoot() != header.AccountsRoot {
		return nil, errors.New("the chunk hashes of the image and the genesis keys do not match the accounts root of its header")
	}
	return m, nil
}

func (m *Manifest) getAccountHashes() []protocol.Hash { return m.chunkHashes[:m.countAccountChunks()] }

func (m *Manifest) getKeyHashes() []protocol.Hash { return m.chunkHashes[m.countAccountChunks():] }

// GetChunkHash returns the hash of a chunk, by which another image can supply it. The index must be below CountChunks.
func (m *Manifest) GetChunkHash(index int) protocol.Hash {
	if position := m.findGovernanceChunk(index); position >= 0 {
		return protocol.Hash(m.governanceHashes[sha256.Size*position:])
	}
	if chunk := m.findSettledChunk(index); chunk != nil {
		return chunk.hash
	}
	return m.chunkHashes[index]
}

// VerifyChunk checks one chunk without storing it. It is safe for concurrent use.
func (m *Manifest) VerifyChunk(index int, encoded []byte) error {
	if err := m.checkChunkIndex(index); err != nil {
		return err
	}
	if position := m.findGovernanceChunk(index); position >= 0 {
		if sha256.Sum256(encoded) != m.GetChunkHash(index) {
			return newChunkMismatchError(index)
		}
		return nil
	}
	if chunk := m.findSettledChunk(index); chunk != nil {
		if !chunk.matchesContent(encoded) {
			return newChunkMismatchError(index)
		}
		return nil
	}
	first, end, holdsKeys := m.getChunkRange(index)
	if holdsKeys {
		keys := &createdKeys{}
		if keys.growArrays(end - first); len(encoded) != 32*(end-first) || keys.hashChunk(0, castSlice[[32]byte](encoded)) != m.chunkHashes[index] {
			return newChunkMismatchError(index)
		}
		return nil
	}
	tree := &pageTree{}
	tree.grow(divideRoundingUp(end-first, accountsPerPage))
	_, err := m.decodeChunk(index, encoded, tree, 0)
	return err
}

func newChunkMismatchError(index int) error {
	return fmt.Errorf("chunk %d does not match its hash in the manifest", index)
}

func (m *Manifest) checkChunkIndex(index int) error {
	if index < 0 || index >= m.CountChunks() {
		return fmt.Errorf("chunk index is %d, but the image has %d chunks", index, m.CountChunks())
	}
	return nil
}

// decodeChunk writes account chunk index to the given chunk of tree, verifies it, and returns the sum of its balances.
func (m *Manifest) decodeChunk(index int, encoded []byte, tree *pageTree, treeChunk int) (supply uint64, err error) {
	first, end, _ := m.getChunkRange(index)
	reader := wire.NewReader(encoded)
	supply = readAccounts(&reader, tree, treeChunk*AccountsPerChunk, end-first)
	if err := reader.Finish(); err != nil {
		return 0, fmt.Errorf("chunk %d: %w", index, err)
	}
	if tree.hashChunk(treeChunk) != m.chunkHashes[index] {
		return 0, newChunkMismatchError(index)
	}
	return supply, nil
}

// readAccounts decodes count accounts and returns the sum of their balances. A sum above
// genesis.MaxTotalSupply, which is what a negative balance would look like, fails the reader.
func readAccounts(reader *wire.Reader, tree *pageTree, first, count int) (supply uint64) {
	for index := first; index < first+count; index++ {
		account := Account{Balance: reader.ReadUvarint(), NextSequence: reader.ReadUvarint()}
		if account.Balance > genesis.MaxTotalSupply-supply {
			reader.Fail()
			return 0
		}
		supply += account.Balance
		tree.getLeaf(index/accountsPerPage).setAccount(uint32(index), account)
	}
	return supply
}
