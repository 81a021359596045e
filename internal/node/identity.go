package node

import (
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// Identity is a validator's key and its position in a network.
type Identity struct {
	Genesis    *genesis.Genesis
	Membership *membership.History
	Self       protocol.ValidatorIndex
	Seed       [32]byte
}

// LoadIdentity reads the key and the genesis that configuration names, and checks that they belong together.
func LoadIdentity(configuration *config.Config) (*Identity, error) {
	seed, err := keyfile.Load(configuration.KeyPath)
	if err != nil {
		return nil, fmt.Errorf("key_path: %w", err)
	}
	network, err := genesis.Load(configuration.GenesisPath)
	if err != nil {
		return nil, fmt.Errorf("genesis_path: %w", err)
	}
	publicKey := keyring.DerivePublicKey(seed)
	index := slices.Index(network.GetPublicKeys(), publicKey)
	if index < 0 {
		return nil, fmt.Errorf("wrong genesis or key: %s (network %s) has no validator with the public key %x of %s",
			configuration.GenesisPath, network.NetworkID, publicKey, configuration.KeyPath)
	}
	return &Identity{Genesis: network, Membership: membership.NewHistory(network), Self: protocol.ValidatorIndex(index), Seed: seed}, nil
}

// NewDescriptor returns the public descriptor of the validator that has the given seed.
func NewDescriptor(name, address string, seed [32]byte) genesis.Validator {
	_, transportKey := genesis.DeriveTransportKey(seed)
	return genesis.Validator{Name: name, Address: address, PublicKey: keyring.DerivePublicKey(seed), TransportKey: transportKey}
}
