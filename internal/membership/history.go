package membership

import (
	"bytes"
	"fmt"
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

// completeChangeCount of the latest changes keep all their validators.
const completeChangeCount = 2

// storedChange is a Change in a History. Unless it is the genesis or a recent one, its Configuration lacks Validators, which differences restore.
type storedChange struct {
	*Change
	// differences holds the validators that the previous configuration does not have at the same index.
	differences []indexedValidator
	// seriesStart is the number of the last configuration up to this one that is no handover.
	seriesStart uint64
}

type indexedValidator struct {
	Validator
	index int
}

// History holds the configurations that a validator knows to have begun. It only grows, and is safe for concurrent use.
type History struct {
	// changes is indexed by Configuration.Number. FirstEpoch starts at 0 and rises strictly. The genesis has no proof.
	changes     atomic.Pointer[[]storedChange]
	appendMutex sync.Mutex
	// restored is the last change whose validators GetChange has restored.
	restored atomic.Pointer[Change]
}

// NewHistory returns the history in which the genesis configures every epoch.
func NewHistory(network *genesis.Genesis) *History {
	h := &History{}
	h.changes.Store(&[]storedChange{{Change: &Change{Configuration: NewGenesisConfiguration(network)}}})
	return h
}

// Clone returns a History that grows independently of h.
func (h *History) Clone() *History {
	clone := &History{}
	clone.changes.Store(h.changes.Load())
	return clone
}

// GetChange returns the change to configuration number, which must not exceed that of GetLatest. The caller must not modify it.
func (h *History) GetChange(number uint64) *Change {
	changes := (*h.changes.Load())[:number+1]
	if changes[number].Configuration.Validators != nil {
		return changes[number].Change
	} else if restored := h.restored.Load(); restored != nil && restored.Configuration.Number == number {
		return restored
	}
	change, members := *changes[number].Change, *changes[number].Configuration
	members.Validators = make([]Validator, members.Parameters.ValidatorCount)
	copy(members.Validators, changes[0].Configuration.Validators)
	for _, stored := range changes {
		for _, difference := range stored.differences {
			if difference.index < len(members.Validators) {
				members.Validators[difference.index] = difference.Validator
			}
		}
	}
	change.Configuration = &members
	h.restored.Store(&change)
	return &change
}

// GetLatest returns the configuration with the highest number.
func (h *History) GetLatest() *Configuration {
	changes := *h.changes.Load()
	return changes[len(changes)-1].Configuration
}

// GetPrevious returns the predecessor of the latest configuration, or that of the genesis if there is no other.
// Its members have certified the last boundary, so they can be the only ones that hold it.
func (h *History) GetPrevious() *Configuration {
	changes := *h.changes.Load()
	return changes[max(len(changes)-2, 0)].Configuration
}

// GetConfiguration returns the configuration of the validators that vote in epoch and certify its checkpoint, unless h lacks a change before epoch.
func (h *History) GetConfiguration(epoch uint64) *Configuration {
	changes := *h.changes.Load()
	return h.GetChange(uint64(sort.Search(len(changes), func(number int) bool { return changes[number].Configuration.FirstEpoch > epoch }) - 1)).Configuration
}

// GetMaxValidatorCount returns the size of the largest configuration.
func (h *History) GetMaxValidatorCount() (maxCount int) {
	for _, stored := range *h.changes.Load() {
		maxCount = max(maxCount, stored.Configuration.Parameters.ValidatorCount)
	}
	return maxCount
}

// AppendChange adds a verified change, unless h has it. Before any reader sees it, saveChange makes it durable.
func (h *History) AppendChange(change *Change, saveChange func(*Change) error) error {
	h.appendMutex.Lock()
	defer h.appendMutex.Unlock()
	changes, previous, next := *h.changes.Load(), h.GetLatest(), change.Configuration
	if next.Number < uint64(len(changes)) && changes[next.Number].Configuration.Hash == next.Hash {
		return nil
	}
	if err := previous.CheckSuccessor(next); err != nil {
		return err
	}
	if err := saveChange(change); err != nil {
		return fmt.Errorf("save configuration %d: %w", next.Number, err)
	}
	stored := storedChange{Change: change, seriesStart: next.Number}
	if len(previous.ListHandedOver(next)) > 0 {
		stored.seriesStart = changes[previous.Number].seriesStart
	}
	for index, validator := range next.Validators {
		if index >= len(previous.Validators) || validator != previous.Validators[index] {
			stored.differences = append(stored.differences, indexedValidator{validator, index})
		}
	}
	changes = append(slices.Clip(changes), stored)
	if number := len(changes) - 1 - completeChangeCount; number > 0 {
		compact, members := *changes[number].Change, *changes[number].Configuration
		members.Validators, compact.Configuration, changes[number].Change = nil, &members, &compact
	}
	h.changes.Store(&changes)
	return nil
}
