package promises

import (
	"crypto/ed25519"
	"testing"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/payment"
)

func TestAttestationsMustMeetAThreshold(t *testing.T) {
	const epoch = 9
	id, order := payment.ID{1}, []uint16{3, 1, 0, 2}
	network := &genesis.Genesis{AttestationThresholds: []params.AttestationThreshold{{PrefixLength: 2, RequiredCount: 2}, {PrefixLength: 4, RequiredCount: 3}}}
	tree := merkle.Build([][32]byte{{1}, {2}, payment.HashOutcome(id, payment.StatusFinal, epoch)})
	digest := payment.ComputeAttestationDigest(network.NetworkID, tree.GetRoot())
	var valid []payment.Attestation
	for validator := range uint16(len(order)) {
		seed := [32]byte{byte(validator)}
		key := ed25519.NewKeyFromSeed(seed[:])
		network.Validators = append(network.Validators, genesis.Validator{PublicKey: [32]byte(key[32:])})
		valid = append(valid, payment.Attestation{
			Validator: validator, Epoch: epoch, LeafIndex: 2, LeafCount: 3, Path: tree.GetPath(2), Signature: payment.Signature(ed25519.Sign(key, digest[:])),
		})
	}
	forged := valid[3]
	forged.Validator = 1
	for name, test := range map[string]struct {
		status       payment.Status
		epoch        uint64
		attestations []payment.Attestation
		expected     bool
	}{
		"short prefix":       {payment.StatusFinal, epoch, []payment.Attestation{valid[1], valid[3]}, true},
		"long prefix":        {payment.StatusFinal, epoch, valid[:3], true},
		"outside the prefix": {payment.StatusFinal, epoch, valid[:2], false},
		"repeated":           {payment.StatusFinal, epoch, []payment.Attestation{valid[3], valid[3], valid[3]}, false},
		"forged":             {payment.StatusFinal, epoch, []payment.Attestation{valid[3], forged}, false},
		"other status":       {payment.StatusRefused, epoch, valid, false},
		"earlier epoch":      {payment.StatusFinal, epoch - 1, valid, false},
	} {
		response := payment.Response{Status: test.status, Epoch: test.epoch, Attestations: payment.EncodeAttestations(test.attestations)}
		if actual := newVerifier(membership.NewGenesisConfiguration(network), 0).isAttested(id, &response, order); actual != test.expected {
			t.Errorf("%s: isAttested is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestReceiptsAgreeWithTheLedgerEncoding(t *testing.T) {
	var leaves [][32]byte
	for count := 1; count <= 20; count++ {
		last := payment.ID{byte(count - 1)}
		leaves = append(leaves, merkle.HashLeaf(last[:]))
		tree := merkle.Build(leaves)
		header := ledger.Header{Number: 7, PaymentCount: uint32(count), PaymentsRoot: tree.GetRoot()}
		for index := range count {
			receipt := payment.Receipt{Header: header.Encode(), LeafIndex: uint32(index)}
			for _, node := range tree.GetPath(index) {
				receipt.Path = append(receipt.Path, node)
			}
			expected := ReceiptRead{Number: header.Number, Root: header.ComputeRoot(), IsPathValid: true}
			if actual := decodeReceipt(0, payment.ID{byte(index)}, &receipt); actual != expected {
				t.Errorf("leaf %d of %d: %+v, expected %+v", index, count, actual, expected)
			}
			if decodeReceipt(0, payment.ID{byte(index), 1}, &receipt).IsPathValid {
				t.Errorf("leaf %d of %d proves another payment", index, count)
			}
		}
	}
}
