package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/changefile"
	"voltra.dev/voltra/payment"
)

// Identity is a validator's key and its position in a network.
type Identity struct {
	Genesis    *genesis.Genesis
	Membership *membership.History
	Self       membership.PeerID
	// Address is where the peers reach this validator, as of its start.
	Address string
	Seed    [32]byte

	// firstOperatorKey is zero unless the configuration has one.
	firstOperatorKey [32]byte
	// peerList is from the data directory or transport.join_urls, and is not verified.
	peerList *api.PeerList
}

var (
	errNotAdmitted = errors.New("no validator with the public key")
	// errPeerIDChanged ends one run of the node. The next one loads the Identity again.
	errPeerIDChanged = errors.New("the peer ID of this validator has changed")
)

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
	if text := configuration.FirstOperatorKey; text != "" {
		if identity.firstOperatorKey, err = payment.ParseAddress(text); err != nil || !edverify.AllHavePrimeOrder([][32]byte{identity.firstOperatorKey}) {
			return nil, fmt.Errorf("first_operator_key is %q, expected the address of a key, as 'voltra key show' prints it", text)
		}
	}
	if text := configuration.FirstVotingKey; text != "" {
		votingKey, err := payment.ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("first_voting_key is %q, expected the address of a key, as 'voltra key show' prints it", text)
		}
		if votingKey != keyring.DerivePublicKey(seed) { // On a rebuilt host, the operator can have discarded both new keys.
			identity.firstOperatorKey = [32]byte{}
		}
	}
	if err := changefile.ExtendHistory(identity.Membership, configuration.Storage.DataDirectory, func(*membership.Change) error { return nil }); err != nil {
		return nil, err
	}
	if err := identity.findSelf(); err != nil {
		return identity, fmt.Errorf("wrong genesis or key: %s (network %s) has %w of %s; a validator that joins later needs transport.join_urls",
			configuration.GenesisPath, network.NetworkID, err, configuration.KeyPath)
	}
	return identity, nil
}

// findListedSelf returns the entry of list with this validator's key, unless the latest configuration has its peer ID.
func (i *Identity) findListedSelf(list *api.PeerList) (self api.Peer, isFound bool) {
	publicKey := keyring.DerivePublicKey(i.Seed)
	index := slices.IndexFunc(list.Peers, func(peer api.Peer) bool {
		return peer.PublicKey == publicKey && peer.PeerID < membership.PeerIDCount && governance.CheckAddress(peer.Address) == nil
	})
	if index < 0 {
		return api.Peer{}, false
	}
	return list.Peers[index], i.Membership.GetLatest().FindIndex(list.Peers[index].PeerID) < 0
}

// findSelf sets Self and Address. Only a key that the latest configuration lacks takes its peer ID from the unverified list,
// because each admission assigns a new one.
func (i *Identity) findSelf() error {
	publicKey, latest := keyring.DerivePublicKey(i.Seed), i.Membership.GetLatest()
	listed, isListed := i.findListedSelf(i.peerList)
	if isListed && !slices.Contains(latest.GetPublicKeys(), publicKey) {
		i.Self, i.Address = listed.PeerID, listed.Address
		return nil
	}
	for number := latest.Number + 1; number > 0; number-- {
		members := i.Membership.GetChange(number - 1).Configuration
		index := slices.Index(members.GetPublicKeys(), publicKey)
		if index < 0 {
			continue
		}
		self := &members.Validators[index]
		if members != latest && latest.FindIndex(self.PeerID) >= 0 { // Peer IDs are assigned in a cycle.
			break
		}
		if i.Self, i.Address = self.PeerID, cmp.Or(listed.Address, self.Address); i.Address == "" {
			i.Address = i.Genesis.Validators[i.Self].Address
		}
		return nil
	}
	return fmt.Errorf("%w %x", errNotAdmitted, publicKey)
}

// findNewPeerID reports whether the peers know this key by another ID than Self. state can be nil. The unverified list
// counts only if isIsolated: a handshake binds both IDs, so the answers of more than the faulty members confirm Self.
func (i *Identity) findNewPeerID(state *governance.State, list *api.PeerList, isIsolated bool) (peerID membership.PeerID, hasChanged bool) {
	publicKey, latest := keyring.DerivePublicKey(i.Seed), i.Membership.GetLatest()
	if index := slices.Index(latest.GetPublicKeys(), publicKey); index >= 0 {
		return latest.Validators[index].PeerID, latest.Validators[index].PeerID != i.Self
	}
	if state != nil && state.Current.Number == latest.Number && i.Membership.GetPrevious().FindIndex(i.Self) >= 0 {
		for _, candidate := range state.Candidates {
			if candidate.PublicKey == publicKey {
				return candidate.PeerID, candidate.PeerID != i.Self
			}
		}
	}
	if listed, isListed := i.findListedSelf(list); isListed && isIsolated && listed.PeerID != i.Self {
		return listed.PeerID, true
	}
	return i.Self, latest.FindIndex(i.Self) >= 0 // findSelf rejects the ID of another key.
}

// findSelfInArchive is findSelf with the changes in an archive. It adds none to Membership, because the archive can lack their boundaries.
func (i *Identity) findSelfInArchive(directory string, logger *slog.Logger) (isFound bool) {
	archived := *i
	archived.Membership = i.Membership.Clone()
	if err := changefile.ImportHistory(archived.Membership, directory, func(*membership.Change) error { return nil }); err != nil {
		logger.Error("the archive's changes of the membership are unusable", "error", err)
	}
	isFound = archived.findSelf() == nil
	i.Self, i.Address = archived.Self, archived.Address
	return isFound
}

// NewDescriptor returns the public descriptor of the validator that has the given seed.
func NewDescriptor(name, address string, seed [32]byte) genesis.Validator {
	_, transportKey := genesis.DeriveTransportKey(seed)
	return genesis.Validator{Name: name, Address: address, PublicKey: keyring.DerivePublicKey(seed), TransportKey: transportKey}
}
