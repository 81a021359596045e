package membership

import (
	"fmt"
	"slices"
	"sort"

	"voltra.dev/voltra/internal/genesis"
)

// History holds the configurations of one network. It is immutable.
type History struct {
	// configurations is indexed by Configuration.Number. FirstEpoch starts at 0 and rises strictly.
	configurations []*Configuration
}

// NewHistory returns the history in which the genesis configures every epoch.
func NewHistory(network *genesis.Genesis) *History {
	return &History{configurations: []*Configuration{NewGenesisConfiguration(network)}}
}

// GetConfiguration returns the configuration of the validators that vote in epoch and certify its checkpoint.
func (h *History) GetConfiguration(epoch uint64) *Configuration {
	nextNumber := sort.Search(len(h.configurations), func(number int) bool { return h.configurations[number].FirstEpoch > epoch })
	return h.configurations[nextNumber-1]
}

// AppendConfiguration returns a new history that ends with next. It checks the invariants of the lookup, and
// neither the authority for the change nor the failure bound of next.Parameters.
func (h *History) AppendConfiguration(next *Configuration) (*History, error) {
	if err := h.configurations[len(h.configurations)-1].checkSuccessor(next); err != nil {
		return nil, fmt.Errorf("configuration %d: %w", next.Number, err)
	}
	return &History{configurations: append(slices.Clip(h.configurations), next)}, nil
}
