// Package membership says which validators run an epoch, and with which parameters. The protocol packages read
// a [Configuration] instead of the genesis, and a host looks the configuration of an epoch up in a [History].
package membership

import (
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

// PeerID identifies one validator in all configurations, whereas its protocol.ValidatorIndex is valid in only one.
// A validator of the genesis has its index there as its PeerID.
type PeerID uint32

// Validator is one member of a Configuration.
type Validator struct {
	genesis.Validator
	PeerID PeerID
}

// Configuration holds the validators and parameters of consecutive epochs. It is immutable, so goroutines can share it.
type Configuration struct {
	NetworkID payment.NetworkID
	// Number counts the configurations before this one, which applies from FirstEpoch on. Both are 0 for the genesis.
	Number, FirstEpoch uint64
	// Validators is indexed by protocol.ValidatorIndex, and has Parameters.ValidatorCount elements.
	Validators            []Validator
	Parameters            params.Parameters
	AttestationThresholds []params.AttestationThreshold
	LaneCount             int
	MaxBatchPayments      int
	// MaxEpochBatches limits the batches of one lane in one epoch.
	MaxEpochBatches int
	// TermEpochs is the length of a batcher's term.
	TermEpochs int
	// UsesLongReservations selects the reservations of R13 that last for many checkpoints.
	UsesLongReservations bool
	// ModelledValidatorCount is 0, except in a simulation whose few validators stand for that many.
	ModelledValidatorCount int
}

// CountBudgetedValidators returns the network size from which each validator's budgets follow.
func (c *Configuration) CountBudgetedValidators() int {
	return max(len(c.Validators), c.ModelledValidatorCount)
}

// CountRepresentedGateways returns how many gateways' payments one validator takes, and so their fixed budgets. It is 1 in a real network.
func (c *Configuration) CountRepresentedGateways() float64 {
	return max(1, float64(c.ModelledValidatorCount)/float64(max(1, len(c.Validators))))
}

// NewGenesisConfiguration returns configuration 0 of network.
func NewGenesisConfiguration(network *genesis.Genesis) *Configuration {
	validators := make([]Validator, len(network.Validators))
	for index, validator := range network.Validators {
		validators[index] = Validator{Validator: validator, PeerID: PeerID(index)}
	}
	return &Configuration{
		NetworkID: network.NetworkID, Validators: validators, Parameters: network.Parameters,
		AttestationThresholds: slices.Clone(network.AttestationThresholds), LaneCount: network.LaneCount,
		MaxBatchPayments: network.MaxBatchPayments, MaxEpochBatches: network.MaxEpochBatches, TermEpochs: network.TermEpochs,
		UsesLongReservations: !network.Parameters.IsSampleComplete(),
	}
}

// GetPublicKeys returns the Ed25519 keys of the validators, by validator index.
func (c *Configuration) GetPublicKeys() [][32]byte {
	keys := make([][32]byte, len(c.Validators))
	for index := range c.Validators {
		keys[index] = c.Validators[index].PublicKey
	}
	return keys
}

// checkSuccessor returns an error unless next can directly follow c in a History.
func (c *Configuration) checkSuccessor(next *Configuration) error {
	switch {
	case next.NetworkID != c.NetworkID:
		return fmt.Errorf("NetworkID is %s, expected %s", next.NetworkID, c.NetworkID)
	case next.Number != c.Number+1:
		return fmt.Errorf("the previous configuration has Number %d", c.Number)
	case next.FirstEpoch <= c.FirstEpoch:
		return fmt.Errorf("FirstEpoch is %d, expected more than %d", next.FirstEpoch, c.FirstEpoch)
	case next.Parameters.ValidatorCount != len(next.Validators):
		return fmt.Errorf("ValidatorCount is %d, but %d validators are listed", next.Parameters.ValidatorCount, len(next.Validators))
	}
	indexes := make(map[PeerID]int, len(next.Validators))
	for index, validator := range next.Validators {
		if firstIndex, isRepeated := indexes[validator.PeerID]; isRepeated {
			return fmt.Errorf("validators %d and %d have the same PeerID %d", firstIndex, index, validator.PeerID)
		}
		indexes[validator.PeerID] = index
	}
	return nil
}
