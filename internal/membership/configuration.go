// Package membership says which validators run an epoch, and with which parameters. The protocol packages read
// a [Configuration] instead of the genesis, and a host looks the configuration of an epoch up in a [History].
package membership

import (
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// PeerID identifies the keys of one validator in all configurations, whereas its protocol.ValidatorIndex is valid in only one.
// Hosts address each other by it. A validator of the genesis has its index there as its PeerID.
type PeerID = uint16

// PeerIDCount exceeds every PeerID. They are assigned in a cycle.
const PeerIDCount = 1 << 14

// SeatID identifies a seat, also after a replacement of its keys, and is never reused. A seat of the genesis has its index there.
type SeatID uint32

// Validator is one member of a Configuration.
type Validator struct {
	genesis.Validator
	// OperatorKey is the Ed25519 key that signs the governance operations of the seat. In the genesis it is PublicKey.
	OperatorKey [32]byte
	SeatID      SeatID
	PeerID      PeerID
}

// Configuration holds the validators and parameters of consecutive epochs. It is immutable, so goroutines can share it.
type Configuration struct {
	NetworkID payment.NetworkID
	// Number counts the configurations before this one, which applies from FirstEpoch on. Both are 0 for the genesis.
	Number, FirstEpoch uint64
	// Hash is zero for the genesis, which NetworkID identifies.
	Hash, PreviousHash protocol.Hash
	ProtocolVersion    int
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

// GetCommitteeRule returns the size and the threshold of the committees that sign batches (R23).
func (c *Configuration) GetCommitteeRule() params.CommitteeRule {
	rule := params.ComputeCommitteeRule(c.CountBudgetedValidators())
	rule.ValidatorCount, rule.Size = len(c.Validators), min(rule.Size, len(c.Validators))
	return rule
}

// CountRepresentedGateways returns how many gateways' payments one validator takes, and so their fixed budgets. It is 1 in a real network.
func (c *Configuration) CountRepresentedGateways() float64 {
	return max(1, float64(c.ModelledValidatorCount)/float64(max(1, len(c.Validators))))
}

// NewGenesisConfiguration returns configuration 0 of network.
func NewGenesisConfiguration(network *genesis.Genesis) *Configuration {
	validators := make([]Validator, len(network.Validators))
	for index, validator := range network.Validators {
		validators[index] = Validator{Validator: validator, OperatorKey: validator.PublicKey, SeatID: SeatID(index), PeerID: PeerID(index)}
	}
	return &Configuration{
		NetworkID: network.NetworkID, ProtocolVersion: network.WireVersion, Validators: validators, Parameters: network.Parameters,
		AttestationThresholds: slices.Clone(network.AttestationThresholds), LaneCount: network.LaneCount,
		MaxBatchPayments: network.MaxBatchPayments, MaxEpochBatches: network.MaxEpochBatches, TermEpochs: network.TermEpochs,
		UsesLongReservations: needsLongReservations(&network.Parameters, network.WireVersion),
	}
}

// maxShortReservationValidators is the largest network in which a reservation for each checkpoint, at up to 2n datagrams, keeps the promised latency.
const maxShortReservationValidators = 512

// needsLongReservations is constant within a series, because a handover keeps parameters and protocolVersion (R13).
func needsLongReservations(parameters *params.Parameters, protocolVersion int) bool {
	if protocolVersion < wire.Version10 {
		return !parameters.IsSampleComplete()
	}
	return parameters.ValidatorCount > maxShortReservationValidators
}

// SelectThresholds returns the attestation thresholds that terminals apply (R22).
func (c *Configuration) SelectThresholds() []params.AttestationThreshold {
	return params.SelectThresholds(len(c.Validators), c.AttestationThresholds)
}

// GetPublicKeys returns the Ed25519 keys of the validators, by validator index.
func (c *Configuration) GetPublicKeys() [][32]byte {
	keys := make([][32]byte, len(c.Validators))
	for index := range c.Validators {
		keys[index] = c.Validators[index].PublicKey
	}
	return keys
}

// ListSeatIDs returns the sorted seat IDs of the validators with indexes. Messages for operators name these, because the commands take them.
func ListSeatIDs[Index int | protocol.ValidatorIndex](members *Configuration, indexes []Index) (seatIDs []SeatID) {
	for _, index := range indexes {
		seatIDs = append(seatIDs, members.Validators[index].SeatID)
	}
	slices.Sort(seatIDs)
	return seatIDs
}

// FindIndex returns the validator index of peerID, or -1 if that is no member.
func (c *Configuration) FindIndex(peerID PeerID) int {
	for index := range c.Validators {
		if c.Validators[index].PeerID == peerID {
			return index
		}
	}
	return -1
}

// CheckSuccessor returns an error unless next can directly follow c.
func (c *Configuration) CheckSuccessor(next *Configuration) error {
	if next.NetworkID != c.NetworkID || next.Number != c.Number+1 || next.PreviousHash != c.Hash || next.FirstEpoch <= c.FirstEpoch {
		return fmt.Errorf("configuration %d with previous hash %x and first epoch %d does not follow configuration %d with hash %x and first epoch %d",
			next.Number, next.PreviousHash, next.FirstEpoch, c.Number, c.Hash, c.FirstEpoch)
	}
	return nil
}
