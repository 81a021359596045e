package client

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// ErrTrustExpired means that the validators have changed since the genesis, and that the Network has verified no checkpoint of the last 400 days.
var ErrTrustExpired = trust.ErrExpired

// Network is the trust anchor of a client: the validators of one genesis, and their certified changes, which a Client adds by itself.
// It is safe for concurrent use. Clients that share it also share those changes and its cache of verified signatures.
type Network struct {
	state           atomic.Pointer[networkState]
	updateMutex     sync.Mutex
	minFirstDeposit uint64
	// genesisWireVersion is that of configuration 0.
	genesisWireVersion int
}

// networkState is immutable. verifier is that of the latest configuration.
type networkState struct {
	trust.Anchor
	verifier *failover.Verifier
}

// LoadNetwork reads a genesis file. Obtain it from a source that you trust, never from a gateway,
// or compare GetID with a value that you trust.
func LoadNetwork(genesisPath string) (*Network, error) {
	return newNetwork(genesis.Load(genesisPath))
}

// ParseNetwork is LoadNetwork for the content of a genesis file.
func ParseNetwork(genesisJSON []byte) (*Network, error) {
	return newNetwork(genesis.Decode(genesisJSON))
}

func newNetwork(g *genesis.Genesis, err error) (*Network, error) {
	if err != nil {
		return nil, err
	}
	n, chain := &Network{minFirstDeposit: g.MinFirstDeposit, genesisWireVersion: g.WireVersion}, trust.NewChain(g)
	n.state.Store(&networkState{trust.NewAnchor(chain, time.Now()), newVerifier(chain)})
	return n, nil
}

func newVerifier(chain *trust.Chain) *failover.Verifier {
	latest := chain.GetLatest()
	count := latest.Parameters.ValidatorCount
	return &failover.Verifier{
		NetworkID: chain.NetworkID, Keyring: latest.Keyring, ConfigurationHash: latest.Hash, Committee: params.ComputeCommitteeRule(count),
		Thresholds: params.SelectThresholds(count, latest.AttestationThresholds), Cache: failover.NewSignatureCache(count),
	}
}

// getWireVersion returns that of the latest verified configuration.
func (n *Network) getWireVersion() int {
	return cmp.Or(n.state.Load().GetLatest().ProtocolVersion, n.genesisWireVersion)
}

// GetID returns the hash of the genesis.
func (n *Network) GetID() payment.NetworkID { return n.state.Load().NetworkID }

// GetConfigurationNumber returns how many changes of the validators n has verified.
func (n *Network) GetConfigurationNumber() uint64 { return n.state.Load().GetLatest().Number }

// getFirstHeaderNumber returns the first header that the latest configuration certifies. Removed keys can give an earlier one any time (R22).
func (n *Network) getFirstHeaderNumber() uint64 {
	return max(n.state.Load().GetLatest().FirstEpoch, 1) - 1
}

func (n *Network) getValidatorCount() int {
	return n.state.Load().GetLatest().Parameters.ValidatorCount
}

// EncodeState returns what n has verified since the genesis. Store it, and pass it to RestoreState after the next start,
// which otherwise trusts the keys of the genesis again. It holds no proof, so protect it like the genesis file.
func (n *Network) EncodeState() []byte { return n.state.Load().Encode() }

// RestoreState continues from a result of EncodeState of either SDK, unless n has a later configuration, or has confirmed the same one later.
// So if several processes share a stored state, each restores it under a lock before it stores its own.
func (n *Network) RestoreState(encoded []byte) error {
	return n.replaceAnchor(func(current trust.Anchor) (trust.Anchor, error) {
		restored, err := current.DecodeAnchor(encoded)
		if err != nil {
			return current, err
		}
		number := current.GetLatest().Number
		if restored.GetLatest().Number < number || number > 0 && restored.GetLatest().Number == number && restored.ConfirmedAt.Before(current.ConfirmedAt) {
			return current, nil
		}
		return restored, nil
	})
}

// ApplyUpdate verifies and adds one result of Client.FetchUpdates. The error matches ErrUnproven.
func (n *Network) ApplyUpdate(update []byte) error {
	if err := n.replaceAnchor(func(current trust.Anchor) (trust.Anchor, error) { return current.ApplyUpdate(time.Now(), update) }); err != nil {
		return fmt.Errorf("%w: change of the validators: %w", ErrUnproven, err)
	}
	return nil
}

// recordHeader renews the trust periods by a verified header, or returns ErrTrustExpired.
func (n *Network) recordHeader(header *ledger.Header) error {
	return n.replaceAnchor(func(current trust.Anchor) (trust.Anchor, error) { return current.RecordHeader(time.Now(), header) })
}

func (n *Network) replaceAnchor(computeNext func(trust.Anchor) (trust.Anchor, error)) error {
	n.updateMutex.Lock()
	defer n.updateMutex.Unlock()
	current := n.state.Load()
	anchor, err := computeNext(current.Anchor)
	if err != nil {
		return err
	}
	next := &networkState{anchor, current.verifier}
	if anchor.Chain != current.Chain {
		next.verifier = newVerifier(anchor.Chain)
	}
	n.state.Store(next)
	return nil
}

// CreateKeyFile writes a random seed for payment.NewKey to path, with mode 0600. If path exists,
// the error matches fs.ErrExist.
func CreateKeyFile(path string) (seed [32]byte, err error) { return keyfile.Create(path) }

// LoadKeyFile returns the seed at path. It refuses a file that other users can access.
func LoadKeyFile(path string) (seed [32]byte, err error) { return keyfile.Load(path) }

// CreateReplacementKey is CreateKeyFile for a key that Wallet.ReplaceKey makes the signer of account. The file names that account.
func CreateReplacementKey(path string, account payment.Address) (*payment.Key, error) {
	seed, err := keyfile.CreateForAccount(path, account)
	if err != nil {
		return nil, err
	}
	return payment.NewKey(seed).WithAccount(account), nil
}

// LoadKey returns the key in a file from CreateKeyFile or CreateReplacementKey. It refuses a file that other users can access.
func LoadKey(path string) (*payment.Key, error) {
	seed, account, err := keyfile.LoadWithAccount(path)
	if err != nil {
		return nil, err
	}
	key := payment.NewKey(seed)
	return key.WithAccount(cmp.Or(account, key.GetAddress())), nil
}
