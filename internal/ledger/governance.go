package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	governanceDomain     = "voltra/governance/1"
	governanceChunkBytes = 1 << 20
)

// governanceSnapshot is a governance.State with its chunks in an image. That of the genesis has none. It is immutable.
type governanceSnapshot struct {
	state  *governance.State
	chunks [][]byte
	// chunkHashes is the concatenation of the hashes of chunks.
	chunkHashes []byte
}

func newGovernanceSnapshot(state *governance.State, encoded []byte) *governanceSnapshot {
	snapshot := &governanceSnapshot{state: state}
	for chunk := range slices.Chunk(encoded, governanceChunkBytes) {
		hash := sha256.Sum256(chunk)
		snapshot.chunks, snapshot.chunkHashes = append(snapshot.chunks, chunk), append(snapshot.chunkHashes, hash[:]...)
	}
	return snapshot
}

func computeGovernanceRoot(chunkHashes []byte) protocol.Hash {
	if len(chunkHashes) == 0 {
		return protocol.Hash{}
	}
	return sha256.Sum256(append([]byte(governanceDomain), chunkHashes...))
}

// HashGovernance returns the GovernanceRoot of an encoded governance state.
func HashGovernance(encoded []byte) protocol.Hash {
	return computeGovernanceRoot(newGovernanceSnapshot(nil, encoded).chunkHashes)
}

// DecodeGovernance returns the governance state of header, after it has checked encoded against GovernanceRoot. For a zero root, encoded is empty.
func DecodeGovernance(network *genesis.Genesis, header *Header, encoded []byte) (*governance.State, error) {
	if root := HashGovernance(encoded); root != header.GovernanceRoot {
		return nil, fmt.Errorf("governance state has root %x, expected %x as in header %d", root, header.GovernanceRoot, header.Number)
	}
	if len(encoded) == 0 {
		return governance.NewState(network), nil
	}
	return governance.DecodeState(network.NetworkID, encoded)
}

// GetGovernance implements Ledger.
func (s *State) GetGovernance() *governance.State { return s.governance.Load().state }

// EncodeGovernance returns the input of DecodeGovernance for the last committed snapshot.
func (s *State) EncodeGovernance() []byte { return slices.Concat(s.governance.Load().chunks...) }

// FindEncodedGovernance returns the input of DecodeGovernance for root, if one of the last two committed snapshots has that GovernanceRoot.
func (s *State) FindEncodedGovernance(root protocol.Hash) (encoded []byte, isFound bool) {
	for _, snapshot := range []*governanceSnapshot{s.governance.Load(), s.previousGovernance.Load()} {
		if snapshot != nil && computeGovernanceRoot(snapshot.chunkHashes) == root {
			return slices.Concat(snapshot.chunks...), true
		}
	}
	return nil, false
}

// prepareGovernance sets the fields of header that commit to next, which can be nil for the committed state (R20).
func (s *State) prepareGovernance(header *Header, next *governance.State) *governanceSnapshot {
	snapshot := s.governance.Load()
	if next != nil && next != snapshot.state && header.IsVersion2() {
		snapshot = newGovernanceSnapshot(next, next.Encode())
	}
	header.GovernanceRoot, header.GovernanceChunkCount = computeGovernanceRoot(snapshot.chunkHashes), uint32(len(snapshot.chunks))
	header.ConfigurationRoot = snapshot.state.Current.Hash
	if pending := snapshot.state.Pending; pending != nil {
		header.PendingConfigurationRoot, header.BoundaryNumber = pending.Hash, pending.FirstEpoch-1
	}
	return snapshot
}

// ComputeGovernanceRoot returns the GovernanceRoot of the next header, if that has the governance state next.
func (s *State) ComputeGovernanceRoot(next *governance.State) protocol.Hash {
	header := &Header{UpgradeNumber: 1}
	s.prepareGovernance(header, next)
	return header.GovernanceRoot
}

// findGovernanceChunk returns the position of image chunk index among those of the governance state, or a negative value.
func (l imageLayout) findGovernanceChunk(index int) int {
	return index - l.CountChunks() + int(l.header.GovernanceChunkCount)
}

// readGovernanceHashes reads the hashes of the governance chunks, and checks them against the header.
func (m *Manifest) readGovernanceHashes(reader *wire.Reader) error {
	m.governanceHashes = bytes.Clone(reader.ReadFixed(sha256.Size * int(min(m.header.GovernanceChunkCount, math.MaxUint16))))
	if len(m.governanceHashes)/sha256.Size != int(m.header.GovernanceChunkCount) || computeGovernanceRoot(m.governanceHashes) != m.header.GovernanceRoot {
		return errors.New("the chunk hashes of the image do not match the governance root of its header")
	}
	return nil
}

// restoreGovernance gives s the state in the verified chunks of an image.
func (s *State) restoreGovernance(network payment.NetworkID, chunks [][]byte) error {
	if len(chunks) == 0 {
		return nil
	}
	encoded := slices.Concat(chunks...)
	state, err := governance.DecodeState(network, encoded)
	if err == nil {
		s.governance.Store(newGovernanceSnapshot(state, encoded))
	}
	return err
}
