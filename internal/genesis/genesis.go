// Package genesis defines the constants of one network: its validators, parameters and opening
// accounts. docs/formats/genesis.md describes the files.
package genesis

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	networkDomain = "voltra/genesis/1"

	// MaxTotalSupply is the largest total supply in minor units. The sum of two balances cannot overflow.
	MaxTotalSupply = math.MaxInt64
	// MaxAccountCount is the largest number of opening accounts.
	MaxAccountCount = 1 << 30
	// DefaultPeakRate is the default of Options.PeakRate.
	DefaultPeakRate = 15000

	defaultLaneCount       = 8
	defaultMaxEpochBatches = 400
	defaultTermEpochs      = 32
	defaultImageInterval   = 128
	minBatchPayments       = 512
	batchesPerSecond       = 10
)

// Genesis is snapshot 0 and the configuration that every validator must share.
type Genesis struct {
	// NetworkID is the hash of all other fields except Validator.Address and WireVersion, which no terminal depends on. Seal computes it.
	NetworkID             payment.NetworkID
	TimeMillis            uint64
	Validators            []Validator
	Parameters            params.Parameters
	AttestationThresholds []params.AttestationThreshold
	LaneCount             int
	MaxBatchPayments      int
	MaxEpochBatches       int    // per lane
	TermEpochs            int    // length of a batcher's term
	ImageInterval         int    // checkpoints between images
	MinFirstDeposit       uint64 // smallest amount that creates an account
	Accounts              Accounts
	WireVersion           int // of configuration 0
}

// Accounts commits to the opening accounts.
type Accounts struct {
	Count       int
	TotalSupply uint64
	// FileHash is the SHA-256 of the accounts file, or zero if the accounts are the first Count test wallets.
	FileHash [32]byte
}

// AreTestWallets reports whether account i is test wallet i.
func (a Accounts) AreTestWallets() bool { return a.FileHash == [32]byte{} }

// Options are the choices behind a new genesis. A zero field selects its default.
type Options struct {
	Validators      []Validator
	TimeMillis      uint64
	PeakRate        int    // payments per second; default 15,000
	LaneCount       int    // default GetDefaultLaneCount; reduced to the validator count
	TermEpochs      int    // default 32
	ImageInterval   int    // default 128
	MinFirstDeposit uint64 // default 1
	WireVersion     int    // default: the highest of this build
}

// NewWithTestWallets returns a genesis whose accounts are the first walletCount test wallets. It derives no key.
func NewWithTestWallets(options Options, walletCount int) (*Genesis, error) {
	return New(options, Accounts{Count: walletCount, TotalSupply: uint64(walletCount) * TestWalletBalance})
}

// New returns a sealed and validated genesis. The result depends on its arguments alone.
func New(options Options, accounts Accounts) (*Genesis, error) {
	validatorCount := len(options.Validators)
	parameters, err := params.Compute(validatorCount)
	if err != nil {
		return nil, err
	}
	if options.PeakRate < 0 {
		return nil, fmt.Errorf("peak rate %d must not be negative", options.PeakRate)
	}
	laneCount := min(selectDefault(options.LaneCount, GetDefaultLaneCount(validatorCount)), validatorCount)
	laneShare := selectDefault(options.PeakRate, DefaultPeakRate) / (batchesPerSecond * max(laneCount, 1))
	g := &Genesis{
		TimeMillis:            options.TimeMillis,
		Validators:            slices.Clone(options.Validators),
		Parameters:            parameters,
		AttestationThresholds: params.ComputeAttestationThresholds(validatorCount),
		LaneCount:             laneCount,
		MaxBatchPayments:      min(max(2*laneShare, minBatchPayments), lane.MaxPaymentCount),
		MaxEpochBatches:       defaultMaxEpochBatches,
		TermEpochs:            selectDefault(options.TermEpochs, defaultTermEpochs),
		ImageInterval:         selectDefault(options.ImageInterval, defaultImageInterval),
		MinFirstDeposit:       selectDefault(options.MinFirstDeposit, 1),
		Accounts:              accounts,
		WireVersion:           selectDefault(options.WireVersion, int(wire.GetSupportedVersions().Max)),
	}
	if err := g.Validate(); err != nil {
		return nil, err
	}
	g.Seal()
	return g, nil
}

// GetDefaultLaneCount returns 8, or fewer above 2,875 validators. A proposal can need one report section
// for each validator and lane, and more than maxSectionCount do not fit one broadcast in the worst case.
func GetDefaultLaneCount(validatorCount int) int {
	const maxSectionCount = 23_000
	return min(defaultLaneCount, maxSectionCount/validatorCount)
}

func selectDefault[T int | uint64](value, defaultValue T) T {
	if value == 0 {
		return defaultValue
	}
	return value
}

// GetPublicKeys returns the Ed25519 keys of the validators, by validator index.
func (g *Genesis) GetPublicKeys() [][32]byte {
	keys := make([][32]byte, len(g.Validators))
	for index := range g.Validators {
		keys[index] = g.Validators[index].PublicKey
	}
	return keys
}

// Seal sets NetworkID from the other fields.
func (g *Genesis) Seal() { g.NetworkID = g.computeNetworkID() }

func (g *Genesis) computeNetworkID() payment.NetworkID {
	p := &g.Parameters
	input := binary.AppendUvarint([]byte(networkDomain), g.TimeMillis)
	input = wire.AppendUvarint(input, len(g.Validators))
	for _, validator := range g.Validators {
		input = append(append(input, validator.PublicKey[:]...), validator.TransportKey[:]...)
		input = wire.AppendBytes(input, []byte(validator.Name))
	}
	input = appendIntegers(input, p.ValidatorCount, p.FaultyCount, p.SampleSize, p.Alpha, p.Beta, p.LockConfidence,
		p.AdoptThreshold, p.Quorum, p.EligibleVotes, p.EligibleLocks, p.ExcludeReports, len(g.AttestationThresholds))
	for _, threshold := range g.AttestationThresholds {
		input = appendIntegers(input, threshold.PrefixLength, threshold.RequiredCount)
	}
	input = appendIntegers(input, g.LaneCount, g.MaxBatchPayments, g.MaxEpochBatches, g.TermEpochs, g.ImageInterval)
	input = appendIntegers(input, g.MinFirstDeposit, uint64(g.Accounts.Count), g.Accounts.TotalSupply)
	return sha256.Sum256(append(input, g.Accounts.FileHash[:]...))
}

func appendIntegers[T int | uint64](buffer []byte, values ...T) []byte {
	for _, value := range values {
		buffer = wire.AppendUvarint(buffer, value)
	}
	return buffer
}

// SelectThresholds returns the attestation thresholds that terminals apply (R22).
func (g *Genesis) SelectThresholds() []params.AttestationThreshold {
	return params.SelectThresholds(len(g.Validators), g.AttestationThresholds)
}

// Validate checks the ranges of all fields and the failure bounds of Parameters and AttestationThresholds. It checks neither NetworkID nor the validators' addresses.
func (g *Genesis) Validate() error {
	validatorCount := len(g.Validators)
	if err := g.Parameters.Validate(); err != nil {
		return err
	}
	if g.Parameters.ValidatorCount != validatorCount {
		return fmt.Errorf("validator_count is %d, but %d validators are listed", g.Parameters.ValidatorCount, validatorCount)
	}
	if err := checkDistinctKeys(g.Validators); err != nil {
		return err
	}
	type boundedField struct {
		name             string
		value, low, high int64
	}
	fields := []boundedField{
		{"lane_count", int64(g.LaneCount), 1, int64(min(validatorCount, lane.MaxLaneCount))},
		{"max_batch_payments", int64(g.MaxBatchPayments), 1, lane.MaxPaymentCount},
		{"max_epoch_batches", int64(g.MaxEpochBatches), 1, lane.MaxHeight},
		{"term_epochs", int64(g.TermEpochs), 1, math.MaxInt32},
		{"image_interval", int64(g.ImageInterval), 1, math.MaxInt32},
		{"wire_version", int64(g.WireVersion), wire.Version9, math.MaxUint8},
		{"account count", int64(g.Accounts.Count), 0, MaxAccountCount},
		{"attestation threshold count", int64(len(g.AttestationThresholds)), 1, int64(validatorCount)},
	}
	for _, threshold := range g.AttestationThresholds {
		fields = append(fields,
			boundedField{"prefix_length", int64(threshold.PrefixLength), 1, int64(validatorCount)},
			boundedField{"required_count", int64(threshold.RequiredCount), 1, int64(threshold.PrefixLength)})
	}
	for _, field := range fields {
		if field.value < field.low || field.value > field.high {
			return fmt.Errorf("%s is %d, expected %d to %d", field.name, field.value, field.low, field.high)
		}
	}
	switch failureLog2 := params.ComputeAttestationFailureLog2(validatorCount, g.AttestationThresholds); {
	case failureLog2 > -params.SecurityBits:
		return fmt.Errorf("faulty validators meet attestation_thresholds with probability 2^%.1f, expected at most 2^-%d", failureLog2, params.SecurityBits)
	case g.MinFirstDeposit == 0:
		return fmt.Errorf("min_first_deposit is 0, expected at least 1")
	case g.Accounts.TotalSupply > MaxTotalSupply:
		return fmt.Errorf("total_supply is %d, expected at most %d", g.Accounts.TotalSupply, uint64(MaxTotalSupply))
	case g.Accounts.AreTestWallets() && g.Accounts.TotalSupply != uint64(g.Accounts.Count)*TestWalletBalance:
		return fmt.Errorf("total_supply is %d, expected %d for each of %d test wallets",
			g.Accounts.TotalSupply, TestWalletBalance, g.Accounts.Count)
	}
	return nil
}

// checkDistinctKeys rejects a repeated signing key, which would give one operator two votes.
func checkDistinctKeys(validators []Validator) error {
	indexes := make(map[[32]byte]int, len(validators))
	for index, validator := range validators {
		if first, isRepeated := indexes[validator.PublicKey]; isRepeated {
			return fmt.Errorf("validators %d and %d have the same public_key %x", first, index, validator.PublicKey)
		}
		indexes[validator.PublicKey] = index
	}
	return nil
}
