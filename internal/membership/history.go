package membership

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// Change is a configuration with the proof that its predecessor has ended (R20).
type Change struct {
	Configuration *Configuration
	// Certificate is that of the boundary, which is checkpoint Configuration.FirstEpoch-1. It certifies Header, which has Configuration as the pending one.
	Header, Certificate []byte
}

// Encode returns the three fields, each with a length prefix.
func (c *Change) Encode() []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, c.Configuration.Encode()), c.Header), c.Certificate)
}

// DecodeChange is the inverse of Change.Encode. It verifies nothing; see receipt.VerifyChange.
func DecodeChange(network payment.NetworkID, encoded []byte) (*Change, error) {
	reader := wire.NewReader(encoded)
	configuration, err := DecodeConfiguration(network, reader.ReadBytes())
	if err != nil {
		return nil, err
	}
	change := &Change{Configuration: configuration, Header: bytes.Clone(reader.ReadBytes()), Certificate: bytes.Clone(reader.ReadBytes())}
	return change, reader.Finish()
}

// History holds the configurations that a validator knows to have begun. It only grows, and is safe for concurrent use.
type History struct {
	// changes is indexed by Configuration.Number. FirstEpoch starts at 0 and rises strictly. The genesis has no proof.
	changes     atomic.Pointer[[]*Change]
	appendMutex sync.Mutex
}

// NewHistory returns the history in which the genesis configures every epoch.
func NewHistory(network *genesis.Genesis) *History {
	h := &History{}
	h.changes.Store(&[]*Change{{Configuration: NewGenesisConfiguration(network)}})
	return h
}

// Clone returns a History that grows independently of h.
func (h *History) Clone() *History {
	clone := &History{}
	clone.changes.Store(h.changes.Load())
	return clone
}

// ListChanges returns the changes by configuration number. The caller must not modify them.
func (h *History) ListChanges() []*Change { return *h.changes.Load() }

// GetLatest returns the configuration with the highest number.
func (h *History) GetLatest() *Configuration { return h.GetConfiguration(math.MaxUint64) }

// GetConfiguration returns the configuration of the validators that vote in epoch and certify its checkpoint, unless h lacks a change before epoch.
func (h *History) GetConfiguration(epoch uint64) *Configuration {
	changes := h.ListChanges()
	return changes[sort.Search(len(changes), func(number int) bool { return changes[number].Configuration.FirstEpoch > epoch })-1].Configuration
}

// AppendChange adds a verified change, unless h has it. Before any reader sees it, saveChange makes it durable.
func (h *History) AppendChange(change *Change, saveChange func(*Change) error) error {
	h.appendMutex.Lock()
	defer h.appendMutex.Unlock()
	changes, next := h.ListChanges(), change.Configuration
	if next.Number < uint64(len(changes)) && changes[next.Number].Configuration.Hash == next.Hash {
		return nil
	}
	if err := h.GetLatest().CheckSuccessor(next); err != nil {
		return err
	}
	if err := saveChange(change); err != nil {
		return fmt.Errorf("save configuration %d: %w", next.Number, err)
	}
	h.changes.Store(new(append(slices.Clip(changes), change)))
	return nil
}
