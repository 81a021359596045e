package attestation

import (
	"slices"
	"sort"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// rootCache holds an attestor's latest valid signature, which its next messages can share. Attestors share slots.
type rootCache [64]*protocol.SignedDigest

func (c *rootCache) addRoot(signed *protocol.SignedDigest) {
	slot := &c[int(signed.Signer)%len(c)]
	if *slot == nil {
		*slot = new(protocol.SignedDigest)
	}
	**slot = *signed
}

func (c *rootCache) hasRoot(signed *protocol.SignedDigest) bool {
	cached := c[int(signed.Signer)%len(c)]
	return cached != nil && *cached == *signed
}

// CompleteCollection returns attestations that meet a threshold, or nil, and the epoch to claim with them.
func (c *Collector) CompleteCollection(attested *Collection, outcome payment.Outcome) ([]payment.Attestation, uint64) {
	if !attested.hasNewAnswer || attested.answerCount < c.selector.minRequiredCount {
		return nil, outcome.Epoch
	}
	attested.hasNewAnswer = false
	// Honest validators can name a later epoch. Such attestations count only if the others do not suffice,
	// so that liars cannot raise the claimed epoch of an ordinary payment.
	maxEpoch := outcome.Epoch
	if attested.isPositionProbe { // Each further epoch would delay the sale.
		maxEpoch = c.config.GetHeader().Number
	} else if attested.retryCount > 0 || outcome.Status == payment.StatusRefused {
		maxEpoch = c.config.GetHeader().Number + maxEpochLead
	}
	var storage [256]bool
	isAttested := append(storage[:0], make([]bool, len(attested.order))...)
	for index, received := range attested.received {
		source := received.source
		isAttested[attested.positions[index]] = source != nil && !c.forgers.HasPeer(received.attestor) &&
			source.Outcomes[received.leafIndex].Status == outcome.Status && source.Outcomes[received.leafIndex].Epoch <= maxEpoch
	}
	if !params.MeetsAttestationThreshold(c.thresholds, isAttested) {
		return nil, outcome.Epoch
	}
	// The terminal verifies every signature that it gets, so it gets no more than it needs.
	prefixLength := sort.Search(len(isAttested), func(length int) bool {
		return params.MeetsAttestationThreshold(c.thresholds, isAttested[:length])
	})
	included := make([]receivedOutcome, 0, maxRequiredCount)
	for index, position := range attested.positions {
		if position < prefixLength && isAttested[position] {
			included = append(included, attested.received[index])
		}
	}
	if !c.verifySources(included) {
		attested.hasNewAnswer = true
		return c.CompleteCollection(attested, outcome)
	}
	nodeCount := 0
	for _, received := range included {
		nodeCount += received.source.tree.GetHeight() + len(received.source.SharedPath)
	}
	attestations, nodes, epoch := make([]payment.Attestation, len(included)), make([][32]byte, nodeCount), outcome.Epoch
	for index, received := range included {
		attestations[index] = received.source.buildAttestation(nodes, received.attestor, received.source.tree, int(received.leafIndex))
		nodes, epoch = nodes[len(attestations[index].Path):], max(epoch, attestations[index].Epoch)
	}
	return attestations, epoch
}

// verifySources verifies the messages behind the included attestations, and marks the attestors of invalid ones.
func (c *Collector) verifySources(included []receivedOutcome) bool {
	sources := make([]*signedOutcomes, 0, maxRequiredCount)
	for _, received := range included {
		if !received.source.isVerified {
			sources = append(sources, received.source)
		}
	}
	if len(sources) == 0 {
		return true
	}
	c.hashSources(sources)
	c.signatures = c.signatures[:0]
	sources = slices.DeleteFunc(sources, func(source *signedOutcomes) bool {
		if source.isVerified = c.verifiedRoots.hasRoot(&source.signed); !source.isVerified {
			c.signatures = append(c.signatures, source.signed)
		}
		return source.isVerified
	})
	areAllValid := len(sources) == 0 || c.verifySignatures(c.signatures...)
	for _, source := range sources {
		source.isVerified = areAllValid || c.verifySignatures(source.signed)
		if source.isVerified {
			c.verifiedRoots.addRoot(&source.signed)
		} else {
			c.forgers.AddPeer(source.signed.Signer)
			c.selector.recordForgery(source.signed.Signer)
		}
	}
	return areAllValid
}

// verifySignatures accepts only what every terminal accepts. A terminal gets no spare attestation, so one
// that it rejects would void the answer.
func (c *Collector) verifySignatures(signatures ...protocol.SignedDigest) bool {
	return protocol.VerifyStrictly(c.config.Keyring, signatures...)
}

// hashSources sets the tree and the signed digest of each source.
func (c *Collector) hashSources(sources []*signedOutcomes) {
	groups := make([][]payment.Outcome, 0, maxRequiredCount)
	for _, source := range sources {
		groups = append(groups, source.Outcomes)
	}
	for index, tree := range appendOutcomeTrees(make([]merkle.Tree, 0, maxRequiredCount), nil, groups...) {
		source := sources[index]
		source.tree, source.signed.Digest = tree, source.computeDigest(c.config.Members.NetworkID, tree)
	}
}
