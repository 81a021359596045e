package failover

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// signatureBuffers has capacity for a usual certificate. Allocating it would be a third of a terminal's garbage.
type signatureBuffers struct {
	all        [2 * params.MaxCommitteeSize]protocol.SignedDigest
	statements [params.MaxCommitteeSize]protocol.SignedDigest
}

var signatureBufferPool = sync.Pool{New: func() any { return new(signatureBuffers) }}

// VerifyProof returns nil if proof shows outcome to a terminal with order, whose clock reads now. It is safe for concurrent use.
func VerifyProof(verifier *Verifier, order *Order, now time.Time, outcome payment.Outcome, proof batchcert.Proof) error {
	if len(proof.Certificate) == 0 {
		return VerifyAttestations(verifier, order, outcome, proof.Attestations)
	}
	if outcome.Status != payment.StatusFinal {
		return fmt.Errorf("a batch certificate proves the status final, not %s", outcome.Status)
	}
	certificate, err := batchcert.Decode(proof.Certificate, verifier.Committee.Size)
	if err != nil {
		return err
	}
	buffers := signatureBufferPool.Get().(*signatureBuffers)
	defer signatureBufferPool.Put(buffers)
	signatures, err := verifier.listSeedVotes(buffers.all[:0], order, now, certificate)
	if err != nil {
		return err
	}
	statements, err := verifier.listStatements(buffers.statements[:0], outcome, certificate)
	if err != nil {
		return err
	}
	if !verifier.Cache.verifySignatures(verifier.Keyring, append(signatures, statements...)) {
		return errors.New("batch certificate has an invalid signature")
	}
	return nil
}

// listSeedVotes fills the empty buffer votes with the signatures that prove certificate.Seed recent, and of the verifier's configuration (R23).
func (v *Verifier) listSeedVotes(votes []protocol.SignedDigest, order *Order, now time.Time, certificate *batchcert.Certificate) ([]protocol.SignedDigest, error) {
	header, err := ledger.DecodeHeader(certificate.Header)
	if err != nil {
		return nil, fmt.Errorf("decode the header of the seed: %w", err)
	}
	if header.ConfigurationRoot != v.ConfigurationHash {
		return nil, fmt.Errorf("the seed is of configuration %x, expected %x", header.ConfigurationRoot, v.ConfigurationHash)
	}
	if age := now.Sub(time.UnixMilli(int64(header.TimeMillis))); age.Abs() > batchcert.SeedLifetime {
		return nil, fmt.Errorf("the seed has the age %s by the clock of this device, expected at most %s", age.Round(time.Second), batchcert.SeedLifetime)
	}
	voted := agreement.Certificate{Epoch: header.Number + 1, View: certificate.View, PreviousRoot: header.ComputeRoot(), ProposalHash: certificate.Seed}
	digest, hasVoted := voted.ComputeDigest(v.NetworkID, agreement.PhaseCommit), make([]bool, len(order.GetAttestors()))
	for _, vote := range certificate.Votes {
		if int(vote.Validator) >= len(order.ranks) || int(order.ranks[vote.Validator]) >= len(hasVoted) || hasVoted[order.ranks[vote.Validator]] {
			return nil, fmt.Errorf("the seed has a vote of validator %d, expected distinct attestors of the request", vote.Validator)
		}
		hasVoted[order.ranks[vote.Validator]] = true
		votes = append(votes, protocol.SignedDigest{Signer: vote.Validator, Digest: digest, Signature: vote.Signature})
	}
	if !params.MeetsAttestationThreshold(v.Thresholds, hasVoted) {
		return nil, fmt.Errorf("the %d votes for the seed meet no threshold", len(votes))
	}
	return votes, nil
}

// listStatements fills the empty buffer statements with the signatures with which a threshold of the committee states that outcome.ID is final (R23).
func (v *Verifier) listStatements(statements []protocol.SignedDigest, outcome payment.Outcome, certificate *batchcert.Certificate) ([]protocol.SignedDigest, error) {
	root, isValid := merkle.ComputeRoot(batchcert.HashLeaf(outcome.ID), int(certificate.LeafIndex), int(certificate.LeafCount), certificate.Path)
	if !isValid {
		return nil, fmt.Errorf("a path of %d nodes does not fit leaf %d of %d", len(certificate.Path), certificate.LeafIndex, certificate.LeafCount)
	}
	subject := batchcert.Subject{Epoch: outcome.Epoch, LeafCount: certificate.LeafCount, Root: root}
	committee := batchcert.DrawCommittee(v.NetworkID, v.Committee, certificate.Seed, certificate.Lane)
	for _, group := range certificate.Groups {
		if batchcert.IsExcluded(group.Excluded, certificate.LeafIndex) {
			return nil, fmt.Errorf("a statement excludes leaf %d", certificate.LeafIndex)
		}
		digest := subject.ComputeDigest(v.NetworkID, group.Excluded)
		for _, signature := range group.Signatures {
			statements = append(statements, protocol.SignedDigest{Signer: committee[signature.Position], Digest: digest, Signature: signature.Value})
		}
	}
	if len(statements) < max(v.Committee.Threshold, 1) {
		return nil, fmt.Errorf("batch certificate has %d signers, expected %d", len(statements), v.Committee.Threshold)
	}
	return statements, nil
}
