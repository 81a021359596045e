// Package trusttest builds certified changes of the validators, with real signatures and no voting.
package trusttest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/wire"
)

// ConfigurationEpochs is the length of each configuration.
const ConfigurationEpochs = 20_000

// ChangeList implements trust.Changes without the checks of a membership.History.
type ChangeList []*membership.Change

// NewChangeList returns the list with only the genesis.
func NewChangeList(network *genesis.Genesis) ChangeList {
	return ChangeList{membership.NewHistory(network).GetChange(0)}
}

// GetLatest returns the configuration of the last element.
func (l ChangeList) GetLatest() *membership.Configuration { return l[len(l)-1].Configuration }

// GetChange returns the element at index number.
func (l ChangeList) GetChange(number uint64) *membership.Change { return l[number] }

// Network holds the changes of one genesis. A key is named by its number, which in the genesis is its index.
type Network struct {
	Genesis *genesis.Genesis
	Changes ChangeList

	validators map[int]genesis.Validator
	signers    map[[32]byte]*keyring.Keyring
}

// NewNetwork returns a network without changes. It panics if validatorCount is invalid.
func NewNetwork(validatorCount int, timeMillis uint64) *Network {
	n := &Network{validators: map[int]genesis.Validator{}, signers: map[[32]byte]*keyring.Keyring{}}
	options := genesis.Options{TimeMillis: timeMillis, WireVersion: wire.Version9} // The shared test vectors hold its genesis file and configurations.
	for number := range validatorCount {
		options.Validators = append(options.Validators, n.getValidator(number))
	}
	var err error
	if n.Genesis, err = genesis.NewWithTestWallets(options, 2); err != nil {
		panic(err)
	}
	n.Changes = NewChangeList(n.Genesis)
	return n
}

func (n *Network) getValidator(number int) genesis.Validator {
	if _, isKnown := n.validators[number]; !isKnown {
		seed := sha256.Sum256(fmt.Appendf(nil, "validator %d", number))
		_, transportKey := genesis.DeriveTransportKey(seed)
		n.validators[number] = genesis.Validator{PublicKey: keyring.DerivePublicKey(seed), TransportKey: transportKey, Address: fmt.Sprintf("127.0.0.1:%d", 7000+number)}
		n.signers[n.validators[number].PublicKey] = keyring.New(seed, nil)
	}
	return n.validators[number]
}

// ListNumbers returns count consecutive integers.
func ListNumbers(first, count int) []int {
	numbers := make([]int, count)
	for index := range numbers {
		numbers[index] = first + index
	}
	return numbers
}

// GetLatest returns the configuration of the last change.
func (n *Network) GetLatest() *membership.Configuration {
	return n.Changes.GetLatest()
}

// ListSigners returns the private keys of members, by validator index.
func (n *Network) ListSigners(members *membership.Configuration) (signers []*keyring.Keyring) {
	for _, key := range members.GetPublicKeys() {
		signers = append(signers, n.signers[key])
	}
	return signers
}

// CertifyHeader returns a certificate with the votes of the first signerCount validators of members.
func (n *Network) CertifyHeader(members *membership.Configuration, header *ledger.Header, signerCount int) []byte {
	certificate := agreement.Certificate{Epoch: header.Number + 1, PreviousRoot: header.ComputeRoot()}
	digest := certificate.ComputeDigest(members.NetworkID, agreement.PhaseCommit)
	for index := range signerCount {
		certificate.Signers = append(certificate.Signers, uint16(index))
		certificate.Signatures = append(certificate.Signatures, n.signers[members.Validators[index].PublicKey].Sign(digest))
	}
	return certificate.Encode()
}

// AppendChange adds the configuration with the keys keyNumbers, which signerCount validators of the previous one certify at checkpointTime.
func (n *Network) AppendChange(keyNumbers []int, signerCount int, checkpointTime time.Time) {
	previous := n.GetLatest()
	next := *previous
	next.Number, next.FirstEpoch, next.PreviousHash = previous.Number+1, previous.FirstEpoch+ConfigurationEpochs, previous.Hash
	next.Validators = make([]membership.Validator, len(keyNumbers))
	for index, number := range keyNumbers {
		next.Validators[index].Validator = n.getValidator(number)
	}
	next.Parameters, next.AttestationThresholds = params.GetTabulated(len(keyNumbers))
	next.UpdateDerivedFields()
	header := &ledger.Header{
		NetworkID: next.NetworkID, Number: next.FirstEpoch - 2, TimeMillis: uint64(checkpointTime.UnixMilli()), UpgradeNumber: 1,
		ConfigurationRoot: previous.Hash, PendingConfigurationRoot: next.Hash, BoundaryNumber: next.FirstEpoch - 1,
	}
	n.Changes = append(n.Changes, &membership.Change{Configuration: &next, Header: header.Encode(), Certificate: n.CertifyHeader(previous, header, signerCount)})
}

// AppendValidChange is AppendChange with a quorum.
func (n *Network) AppendValidChange(keyNumbers []int, checkpointTime time.Time) {
	n.AppendChange(keyNumbers, n.GetLatest().Parameters.Quorum, checkpointTime)
}
