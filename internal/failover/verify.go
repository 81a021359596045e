package failover

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// Order is a client's permutation of the validators. It is immutable.
type Order struct {
	validators []protocol.ValidatorIndex
	ranks      []uint16 // the inverse of validators
}

// NewOrder returns the order that lists validators, which must be a permutation of all indexes.
func NewOrder(validators []protocol.ValidatorIndex) *Order {
	order := &Order{validators: validators, ranks: make([]uint16, len(validators))}
	for rank, validator := range validators {
		order.ranks[validator] = uint16(rank)
	}
	return order
}

// DrawOrder returns a uniformly random order.
func DrawOrder(validatorCount int, random *rand.Rand) *Order {
	validators := make([]protocol.ValidatorIndex, validatorCount)
	for rank, validator := range random.Perm(validatorCount) {
		validators[rank] = protocol.ValidatorIndex(validator)
	}
	return NewOrder(validators)
}

// GetPrefix returns the first count validators. The result is read-only.
func (o *Order) GetPrefix(count int) []protocol.ValidatorIndex { return o.validators[:count:count] }

// GetAttestors returns the prefix that a request names. The result is read-only.
func (o *Order) GetAttestors() []protocol.ValidatorIndex {
	_, namedCount := params.ChooseAttestorCount(len(o.validators))
	return o.GetPrefix(namedCount)
}

// FormatProofQuery returns the parameters with which a request asks for a proof. With a certificateClock, that can be a batch certificate.
func FormatProofQuery(attestors []protocol.ValidatorIndex, certificateClock time.Time) string {
	query := "&attestors=" + payment.EncodeAttestors(attestors)
	if !certificateClock.IsZero() {
		query += "&certificate_clock=" + strconv.FormatInt(max(certificateClock.Unix(), 0), 10)
	}
	return query
}

// Verifier holds what a client knows about one configuration of a network.
type Verifier struct {
	NetworkID  payment.NetworkID
	Keyring    protocol.Keyring
	Thresholds []params.AttestationThreshold
	// ConfigurationHash and Committee are for batch certificates.
	ConfigurationHash protocol.Hash
	Committee         params.CommitteeRule
	Cache             *SignatureCache // optional; one per network
}

// candidate is an attestation whose signature is unchecked.
type candidate struct {
	attestation *payment.Attestation
	rank        int
}

// VerifyAttestations returns nil if the attestations prove outcome.ID and outcome.Status: a prefix
// of order holds enough valid ones, from distinct validators, that name an epoch no later than
// outcome.Epoch. Other attestations are ignored. It is safe for concurrent use.
func VerifyAttestations(verifier *Verifier, order *Order, outcome payment.Outcome, attestations []payment.Attestation) error {
	if !outcome.Status.IsPaid() && outcome.Status != payment.StatusRefused {
		return errors.New("only the statuses final, duplicate and refused have attestations")
	}
	candidates := make([]candidate, 0, min(len(attestations), len(order.ranks)))
	for index := range attestations {
		if attestation := &attestations[index]; int(attestation.Validator) < len(order.ranks) && attestation.Epoch <= outcome.Epoch {
			candidates = append(candidates, candidate{attestation, int(order.ranks[attestation.Validator])})
		}
	}
	slices.SortStableFunc(candidates, func(first, second candidate) int { return cmp.Compare(first.rank, second.rank) })
	candidates = slices.CompactFunc(candidates, func(first, second candidate) bool { return first.rank == second.rank })

	requiredCount := countRequired(verifier.Thresholds, candidates)
	if requiredCount == 0 {
		return fmt.Errorf("%d attestations of status %s meet no threshold", len(candidates), outcome.Status)
	}
	// The usual case: one batch verification of the fewest attestations that suffice.
	if verifier.verifyAll(outcome, candidates[:requiredCount]) {
		return nil
	}
	// Isolate the invalid ones. This costs at most one verification per validator.
	valid := candidates[:0]
	for index := range candidates {
		if verifier.verifyAll(outcome, candidates[index:index+1]) {
			if valid = append(valid, candidates[index]); countRequired(verifier.Thresholds, valid) > 0 {
				return nil
			}
		}
	}
	return fmt.Errorf("%d of %d attestations of status %s are valid, which meets no threshold", len(valid), len(candidates), outcome.Status)
}

// countRequired returns the length of the shortest prefix of candidates that meets a threshold, or 0.
// The candidates are distinct and sorted by rank.
func countRequired(thresholds []params.AttestationThreshold, candidates []candidate) int {
	shortest := 0
	for _, threshold := range thresholds {
		count := max(threshold.RequiredCount, 1)
		if count <= len(candidates) && candidates[count-1].rank < threshold.PrefixLength && (shortest == 0 || count < shortest) {
			shortest = count
		}
	}
	return shortest
}

func (v *Verifier) verifyAll(outcome payment.Outcome, candidates []candidate) bool {
	signatures := make([]protocol.SignedDigest, 0, len(candidates))
	leafEpoch, leaf := outcome.Epoch, payment.HashOutcome(outcome.ID, outcome.Status, outcome.Epoch)
	for _, candidate := range candidates {
		attestation := candidate.attestation
		if attestation.Epoch != leafEpoch {
			leafEpoch, leaf = attestation.Epoch, payment.HashOutcome(outcome.ID, outcome.Status, attestation.Epoch)
		}
		root, isValid := merkle.ComputeRoot(leaf, int(attestation.LeafIndex), int(attestation.LeafCount), attestation.Path)
		if !isValid {
			return false
		}
		digest := payment.ComputeAttestationDigest(v.NetworkID, root)
		signatures = append(signatures, protocol.SignedDigest{Signer: attestation.Validator, Digest: digest, Signature: attestation.Signature})
	}
	return v.Cache.verifySignatures(v.Keyring, signatures)
}
