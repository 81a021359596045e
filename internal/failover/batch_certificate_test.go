package failover

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const certificateVectorsPath = "../../testdata/batch_certificate_vectors.json"

// listedThresholds selects 30 of the first 30.
var listedThresholds = []params.AttestationThreshold{{PrefixLength: 29, RequiredCount: 29}, {PrefixLength: 170, RequiredCount: 35}}

var shouldUpdateVectors = flag.Bool("update", false, "rewrite "+certificateVectorsPath)

// certificateVector is a proof, and what a terminal knows when it verifies that.
type certificateVector struct {
	Name              string         `json:"name"`
	IsValid           bool           `json:"valid"`
	PaymentID         payment.ID     `json:"payment_id"`
	Status            payment.Status `json:"status"`
	Epoch             uint64         `json:"epoch"`
	ClockMillis       int64          `json:"clock_ms"`
	ConfigurationHash payment.Hash   `json:"configuration_hash"`
	Attestations      []byte         `json:"attestations"`
}

// certificateDraft is what the signers of a vector sign.
type certificateDraft struct {
	batchcert.Certificate
	vector  certificateVector
	phase   agreement.Phase
	subject batchcert.Subject
	// editSigned changes the certificate after the signatures are made.
	editSigned func()
}

type certificateNetwork struct {
	verifier Verifier
	order    *Order
	keys     [][32]byte
	header   ledger.Header
}

func newCertificateNetwork() *certificateNetwork {
	const validatorCount = 170 // A request names 160.
	n := &certificateNetwork{order: DrawOrder(validatorCount, rand.New(rand.NewPCG(1, 1)))}
	for index := range validatorCount {
		n.keys = append(n.keys, keyring.DerivePublicKey([32]byte{byte(index)}))
	}
	n.verifier = Verifier{
		NetworkID: payment.NetworkID{7}, Keyring: keyring.New([32]byte{}, n.keys), Committee: params.ComputeCommitteeRule(validatorCount),
		Thresholds: params.SelectThresholds(validatorCount, listedThresholds),
	}
	n.header = ledger.Header{NetworkID: n.verifier.NetworkID, Number: 9, TimeMillis: 1_800_000_000_000}
	return n
}

func (n *certificateNetwork) buildVector(name string, isValid bool, edit func(*certificateDraft)) certificateVector {
	ids := []payment.ID{{1}, {2}, {3}, {4}, {5}}
	var leaves []protocol.Hash
	for _, id := range ids {
		leaves = append(leaves, batchcert.HashLeaf(id))
	}
	tree, network, rule := merkle.Build(leaves), n.verifier.NetworkID, n.verifier.Committee
	d := &certificateDraft{
		Certificate: batchcert.Certificate{
			Lane: 5, LeafCount: 5, LeafIndex: 2, Path: tree.GetPath(2), Header: n.header.Encode(), View: 1, Seed: protocol.Hash{9},
			Groups: []batchcert.Group{{}, {Excluded: []uint16{1, 3}}},
		},
		vector: certificateVector{Name: name, IsValid: isValid, PaymentID: ids[2], Status: payment.StatusFinal, Epoch: 4096, ClockMillis: int64(n.header.TimeMillis)},
		phase:  agreement.PhaseCommit, subject: batchcert.Subject{Epoch: 4096, LeafCount: 5, Root: tree.GetRoot()}, editSigned: func() {},
	}
	for _, attestor := range n.order.GetPrefix(30) {
		d.Votes = append(d.Votes, batchcert.Vote{Validator: attestor})
	}
	for offset := range rule.Threshold {
		group := &d.Groups[offset%2]
		group.Signatures = append(group.Signatures, batchcert.Signature{Position: uint8(rule.Size - 1 - 2*offset)})
	}
	edit(d)
	signDigest := func(validator protocol.ValidatorIndex, digest protocol.Hash) payment.Signature {
		return keyring.New([32]byte{byte(validator)}, nil).Sign(digest)
	}
	voted := agreement.Certificate{Epoch: n.header.Number + 1, View: d.View, PreviousRoot: n.header.ComputeRoot(), ProposalHash: d.Seed}
	for index := range d.Votes {
		d.Votes[index].Signature = signDigest(d.Votes[index].Validator, voted.ComputeDigest(network, d.phase))
	}
	n.signGroups(d, signDigest)
	d.editSigned()
	d.vector.Attestations = d.Encode()
	return d.vector
}

// signGroups draws one member more than the committee has, for a vector that names that position.
func (n *certificateNetwork) signGroups(d *certificateDraft, signDigest func(protocol.ValidatorIndex, protocol.Hash) payment.Signature) {
	rule := n.verifier.Committee
	rule.Size++
	committee := batchcert.DrawCommittee(n.verifier.NetworkID, rule, d.Seed, d.Lane)
	for _, group := range d.Groups {
		for index := range group.Signatures {
			group.Signatures[index].Value = signDigest(committee[group.Signatures[index].Position], d.subject.ComputeDigest(n.verifier.NetworkID, group.Excluded))
		}
	}
}

func (n *certificateNetwork) buildVectors() (vectors []certificateVector) {
	lifetimeMillis := batchcert.SeedLifetime.Milliseconds()
	addVector := func(name string, isValid bool, edit func(*certificateDraft)) {
		vectors = append(vectors, n.buildVector(name, isValid, edit))
	}
	addSignedVector := func(name string, edit func(*certificateDraft)) {
		addVector(name, false, func(d *certificateDraft) { d.editSigned = func() { edit(d) } })
	}
	addVector("signers exclude other entries", true, func(*certificateDraft) {})
	addVector("seed at the end of its lifetime", true, func(d *certificateDraft) { d.vector.ClockMillis += lifetimeMillis })
	addVector("old seed", false, func(d *certificateDraft) { d.vector.ClockMillis += lifetimeMillis + 1 })
	addVector("future seed", false, func(d *certificateDraft) { d.vector.ClockMillis -= lifetimeMillis + 1 })
	addVector("seed of another configuration", false, func(d *certificateDraft) { d.vector.ConfigurationHash[0] = 1 })
	addVector("prepare votes", false, func(d *certificateDraft) { d.phase = agreement.PhasePrepare })
	addVector("one vote too few", false, func(d *certificateDraft) { d.Votes = d.Votes[1:] })
	addVector("votes outside the prefix", false, func(d *certificateDraft) { d.Votes[0].Validator = n.order.GetPrefix(31)[30] })
	addVector("repeated vote", false, func(d *certificateDraft) { d.Votes[0] = d.Votes[1] })
	addVector("one signer too few", false, func(d *certificateDraft) { d.Groups[0].Signatures = d.Groups[0].Signatures[1:] })
	addVector("signer in two groups", false, func(d *certificateDraft) { d.Groups[0].Signatures[0] = d.Groups[1].Signatures[0] })
	addVector("signer outside the committee", false, func(d *certificateDraft) { d.Groups[0].Signatures[0].Position++ })
	addVector("one group excludes the entry", false, func(d *certificateDraft) { d.Groups[1].Excluded = []uint16{1, 2} })
	addVector("unordered exclusions hide the entry", false, func(d *certificateDraft) { d.Groups[1].Excluded = []uint16{3, 4, 2} })
	addVector("another payment", false, func(d *certificateDraft) { d.vector.PaymentID[0]++ })
	addVector("another epoch", false, func(d *certificateDraft) { d.vector.Epoch++ })
	addVector("refusal", false, func(d *certificateDraft) { d.vector.Status = payment.StatusRefused })
	addSignedVector("removed exclusions", func(d *certificateDraft) { d.Groups[1].Excluded = nil })
	addSignedVector("another leaf count", func(d *certificateDraft) { d.LeafCount++ })
	addSignedVector("another lane", func(d *certificateDraft) { d.Lane++ })
	addSignedVector("invalid vote", func(d *certificateDraft) { d.Votes[29].Signature[40] ^= 1 })
	addSignedVector("invalid statement", func(d *certificateDraft) { d.Groups[1].Signatures[3].Value[40] ^= 1 })
	return vectors
}

func TestBatchCertificateVectors(t *testing.T) {
	n := newCertificateNetwork()
	vectors := n.buildVectors()
	for _, vector := range vectors {
		verifier := n.verifier
		verifier.ConfigurationHash = vector.ConfigurationHash
		proof, err := batchcert.DecodeProof(vector.Attestations)
		require.NoError(t, err)
		outcome := payment.Outcome{ID: vector.PaymentID, Status: vector.Status, Epoch: vector.Epoch}
		err = VerifyProof(&verifier, n.order, time.UnixMilli(vector.ClockMillis), outcome, proof)
		require.Equal(t, vector.IsValid, err == nil, "%s: %v", vector.Name, err)
	}

	var committees []map[string]any
	for _, validatorCount := range []int{129, 604, 605, 2048, 2049} {
		rule := params.ComputeCommitteeRule(validatorCount)
		members := batchcert.DrawCommittee(n.verifier.NetworkID, rule, protocol.Hash{9}, 5)
		committees = append(committees, map[string]any{
			"validator_count": validatorCount, "threshold": rule.Threshold, "seed": payment.Hash{9}, "lane": 5, "members": payment.EncodeAttestors(members),
		})
	}
	encoded, err := json.MarshalIndent(map[string]any{
		"network_id": n.verifier.NetworkID, "public_keys": slices.Concat(sliceKeys(n.keys)...), "attestation_thresholds": listedThresholds,
		"order": payment.EncodeAttestors(n.order.validators), "certificates": vectors, "committees": committees,
	}, "", "  ")
	require.NoError(t, err)
	if *shouldUpdateVectors {
		require.NoError(t, os.WriteFile(certificateVectorsPath, append(encoded, '\n'), 0o644))
	}
	published, err := os.ReadFile(certificateVectorsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(published), string(encoded))
}

func sliceKeys(keys [][32]byte) (sliced [][]byte) {
	for index := range keys {
		sliced = append(sliced, keys[index][:])
	}
	return sliced
}
