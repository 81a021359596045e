package ledger

import (
	"bytes"
	"fmt"
	"runtime"
	"sync"

	"voltra.dev/voltra/internal/genesis"
)

// Restorer rebuilds a State from an image whose chunks come from untrusted sources.
type Restorer struct {
	*Manifest
	// RunTasks runs the work of Finish, by default sequentially.
	RunTasks      TaskRunner
	genesisSupply uint64
	chunks        []chunkProgress
	// getState allocates on first use, by when the caller has authenticated the account count.
	getState func() *State

	governanceChunks [][]byte
}

type chunkProgress struct {
	mutex      sync.Mutex
	isVerified bool
	supply     uint64
	// keyRecords holds the indexes of the key records in a chunk of keys.
	keyRecords []uint32
}

// NewRestorer checks a manifest as DecodeManifest does, and allocates no account storage yet.
// The caller must compare GetHeader().ComputeRoot() with a trusted root before it calls AddChunk.
func NewRestorer(g *genesis.Genesis, opening *GenesisAccounts, manifest []byte) (*Restorer, error) {
	decoded, err := DecodeManifest(g, opening, manifest)
	if err != nil {
		return nil, err
	}
	return &Restorer{
		Manifest: decoded, RunTasks: runSequentially, genesisSupply: g.Accounts.TotalSupply, chunks: make([]chunkProgress, decoded.CountChunks()),
		governanceChunks: make([][]byte, decoded.header.GovernanceChunkCount),
		getState: sync.OnceValue(func() *State {
			s := newEmptyState(g, opening, decoded.header.AccountCount)
			s.settled = allocateSettledSet(decoded.header.Number, decoded.settledChunks)
			return s
		}),
	}, nil
}

// AddChunk verifies and stores one chunk. It is safe for concurrent use. After an error the chunk can be
// added again. A repeated chunk is verified too, so a nil error always means that encoded is authentic.
func (r *Restorer) AddChunk(index int, encoded []byte) error {
	return r.AddMappedChunk(index, encoded, nil)
}

// AddMappedChunk is AddChunk. If mapping is not nil, the chunk is a complete one of keys, which the state then reads from there.
func (r *Restorer) AddMappedChunk(index int, encoded []byte, mapping *KeyMapping) (err error) {
	if err := r.checkChunkIndex(index); err != nil {
		return err
	}
	progress := &r.chunks[index]
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if progress.isVerified {
		return r.VerifyChunk(index, encoded)
	}
	s := r.getState()
	defer runtime.KeepAlive(s)
	if position := r.findGovernanceChunk(index); position >= 0 {
		r.governanceChunks[position], err = bytes.Clone(encoded), r.VerifyChunk(index, encoded)
	} else if chunk := r.findSettledChunk(index); chunk != nil {
		if err = r.VerifyChunk(index, encoded); err == nil {
			s.settled.storeChunk(chunk, encoded)
		}
	} else if first, end, holdsKeys := r.getChunkRange(index); holdsKeys {
		if len(encoded) != 32*(end-first) || !s.created.restoreChunk(first/keysPerChunk, encoded, r.chunkHashes[index], mapping) {
			err = newChunkMismatchError(index)
		} else {
			progress.keyRecords = listKeyRecords(r.header, r.openingCount+uint32(first), castSlice[[32]byte](encoded))
		}
	} else {
		progress.supply, err = r.decodeChunk(index, encoded, &s.accounts, index)
	}
	progress.isVerified = err == nil
	return err
}

// Finish returns the state, once every chunk is added. It checks that the balances add up to the
// total supply of the header and of the genesis. After a success it must not be called again.
func (r *Restorer) Finish() (*State, error) {
	var supply uint64
	for index := range r.chunks {
		progress := &r.chunks[index]
		progress.mutex.Lock()
		isVerified, chunkSupply := progress.isVerified, progress.supply
		progress.mutex.Unlock()
		if !isVerified {
			return nil, fmt.Errorf("chunk %d of %d is missing", index, len(r.chunks))
		}
		if supply += chunkSupply; supply > genesis.MaxTotalSupply {
			break
		}
	}
	if supply != r.header.TotalSupply || supply != r.genesisSupply {
		return nil, fmt.Errorf("the balances add up to %d, but the total supply is %d in the header and %d in the genesis",
			supply, r.header.TotalSupply, r.genesisSupply)
	}
	s := r.getState()
	s.accounts.setChunkHashes(r.getAccountHashes())
	s.created.finishRestore(int(r.header.AccountCount-r.openingCount), r.RunTasks)
	s.settled.finishRestore()
	for index := range r.chunks {
		s.indexKeyRecords(r.chunks[index].keyRecords)
	}
	if err := s.restoreGovernance(r.header.NetworkID, r.governanceChunks); err != nil {
		return nil, err
	}
	s.header.Store(r.header)
	return s, nil
}
