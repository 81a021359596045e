// Package trust lets a terminal follow the validators from the genesis through certified changes (R22).
// A [Publisher] builds updates from a validator's history, and a [Chain] verifies them.
package trust

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

// ErrUnknownConfiguration means that a header names another configuration than a Chain has for its epoch.
var ErrUnknownConfiguration = errors.New("the header names a configuration of validators that no verified update has")

// Configuration is the part of a membership.Configuration that a terminal needs. It is immutable.
type Configuration struct {
	membership.Summary
	Hash    protocol.Hash
	Keyring *keyring.Keyring
	keys    [][32]byte
}

// Origin holds the constants of a network.
type Origin struct {
	NetworkID         payment.NetworkID
	GenesisTimeMillis uint64
}

// Chain holds the verified configurations from the genesis on. It is immutable, and safe for concurrent use.
type Chain struct {
	Origin
	// steps is indexed by the configuration number. Step 0 sets every key of the genesis.
	steps  []step
	latest *Configuration
	// earlier caches the last result of findConfiguration other than latest.
	earlier atomic.Pointer[Configuration]
}

// NewChain returns the chain that has only the genesis.
func NewChain(network *genesis.Genesis) *Chain {
	summary := membership.Summary{Parameters: network.Parameters, AttestationThresholds: network.AttestationThresholds}
	summary.Parameters.ValidatorCount = len(network.Validators)
	c := &Chain{Origin: Origin{network.NetworkID, network.TimeMillis}, steps: []step{{Summary: summary, changedKeys: listChangedKeys(nil, network.GetPublicKeys())}}}
	c.latest = buildConfiguration(nil, c.steps)
	return c
}

// buildConfiguration returns the configuration of the last of steps. previousKeys are those before the first.
func buildConfiguration(previousKeys [][32]byte, steps []step) *Configuration {
	keys := slices.Clone(previousKeys)
	for index := range steps {
		keys = steps[index].updateKeys(keys)
	}
	last := &steps[len(steps)-1]
	return &Configuration{Summary: last.Summary, Hash: last.hash, Keyring: keyring.New([32]byte{}, keys), keys: keys}
}

// GetLatest returns the configuration with the highest number.
func (c *Chain) GetLatest() *Configuration { return c.latest }

// BuildGenesisChain returns c without its changes.
func (c *Chain) BuildGenesisChain() *Chain {
	return &Chain{Origin: c.Origin, steps: c.steps[:1], latest: buildConfiguration(nil, c.steps[:1])}
}

func (c *Chain) findConfiguration(epoch uint64) *Configuration {
	if epoch >= c.latest.FirstEpoch {
		return c.latest
	}
	stepCount := sort.Search(len(c.steps), func(number int) bool { return c.steps[number].FirstEpoch > epoch })
	found := c.earlier.Load()
	if found == nil || found.Number != uint64(stepCount-1) {
		found = buildConfiguration(nil, c.steps[:stepCount])
		c.earlier.Store(found)
	}
	return found
}

// VerifyHeader checks that a quorum of the configuration of epoch header.Number+1 has certified header.
func (c *Chain) VerifyHeader(header *ledger.Header, certificate []byte) error {
	signers := c.findConfiguration(header.Number + 1)
	if header.ConfigurationRoot != signers.Hash {
		return fmt.Errorf("%w: header %d has %x, expected %x", ErrUnknownConfiguration, header.Number, header.ConfigurationRoot, signers.Hash)
	}
	return receipt.VerifyHeader(c.NetworkID, signers.Parameters.Quorum, signers.Keyring, header, certificate)
}

// VerifyReceipt checks that proof shows payment id as final, and returns the certified header.
func (c *Chain) VerifyReceipt(id payment.ID, proof *payment.Receipt) (*ledger.Header, error) {
	header, err := receipt.VerifyPath(c.NetworkID, id, proof)
	if err != nil {
		return nil, err
	}
	return header, c.VerifyHeader(header, proof.Certificate)
}

// appendSteps returns c with added, whose hashes it derives. The caller must authenticate the hash of the last one.
func (c *Chain) appendSteps(added []step) *Chain {
	if len(added) == 0 {
		return c
	}
	steps, keys := slices.Concat(c.steps, added), slices.Clone(c.latest.keys)
	for number := len(c.steps); number < len(steps); number++ {
		next := &steps[number]
		keys = next.updateKeys(keys)
		next.Number, next.PreviousHash, next.VotingKeysHash = uint64(number), steps[number-1].hash, membership.HashVotingKeys(c.NetworkID, keys)
		next.hash = next.ComputeHash(c.NetworkID)
	}
	return &Chain{Origin: c.Origin, steps: steps, latest: buildConfiguration(c.latest.keys, steps[len(c.steps):])}
}
