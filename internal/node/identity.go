package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/changefile"
)

// Identity is a validator's key and its position in a network.
type Identity struct {
	Genesis    *genesis.Genesis
	Membership *membership.History
	Self       membership.PeerID
	// Address is where the peers reach this validator, as of its start.
	Address string
	Seed    [32]byte

	peerList *api.PeerList
}

var errNotAdmitted = errors.New("no validator with the public key")

// LoadIdentity reads the key, the genesis and the stored changes that configuration names, and checks that they belong together.
func LoadIdentity(configuration *config.Config) (*Identity, error) {
	seed, err := keyfile.Load(configuration.KeyPath)
	if err != nil {
		return nil, fmt.Errorf("key_path: %w", err)
	}
	network, err := genesis.Load(configuration.GenesisPath)
	if err != nil {
		return nil, fmt.Errorf("genesis_path: %w", err)
	}
	identity := &Identity{Genesis: network, Membership: membership.NewHistory(network), Seed: seed, peerList: loadPeerList(configuration)}
	if err := changefile.ExtendHistory(identity.Membership, configuration.Storage.DataDirectory, func(*membership.Change) error { return nil }); err != nil {
		return nil, err
	}
	if err := identity.findSelf(); err != nil {
		return identity, fmt.Errorf("wrong genesis or key: %s (network %s) has %w of %s; a validator that joins later needs transport.join_urls",
			configuration.GenesisPath, network.NetworkID, err, configuration.KeyPath)
	}
	return identity, nil
}

// findSelf sets Self and Address. Only a candidate, which no configuration includes yet, takes its peer ID from the unverified list.
func (i *Identity) findSelf() error {
	publicKey := keyring.DerivePublicKey(i.Seed)
	for _, peer := range i.peerList.Peers {
		if peer.PublicKey == publicKey && peer.PeerID < membership.PeerIDCount && governance.CheckAddress(peer.Address) == nil {
			i.Self, i.Address = peer.PeerID, peer.Address
		}
	}
	for number := i.Membership.GetLatest().Number + 1; number > 0; number-- {
		members := i.Membership.GetChange(number - 1).Configuration
		if index := slices.Index(members.GetPublicKeys(), publicKey); index >= 0 {
			self := &members.Validators[index]
			i.Self, i.Address = self.PeerID, cmp.Or(i.Address, self.Address)
			if i.Address == "" {
				i.Address = i.Genesis.Validators[i.Self].Address
			}
			return nil
		}
		if i.Address != "" { // A key that is admitted again has a new peer ID.
			return nil
		}
	}
	return fmt.Errorf("%w %x", errNotAdmitted, publicKey)
}

// NewDescriptor returns the public descriptor of the validator that has the given seed.
func NewDescriptor(name, address string, seed [32]byte) genesis.Validator {
	_, transportKey := genesis.DeriveTransportKey(seed)
	return genesis.Validator{Name: name, Address: address, PublicKey: keyring.DerivePublicKey(seed), TransportKey: transportKey}
}
