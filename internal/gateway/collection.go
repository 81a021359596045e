package gateway

import (
	"slices"
	"sort"
	"time"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	// missingRetryInterval paces the requests for missing attestations once this validator has the outcome.
	missingRetryInterval = 150 * time.Millisecond
	// The first interval starts when 1/earlyAnswerDivisor of the attestors have answered. Until then the network
	// is more likely slow than lossy, and a repeated request would slow it further, so the interval is slowRetryInterval.
	earlyAnswerDivisor = 3
	slowRetryInterval  = 4 * missingRetryInterval
	// maxEpochLead is how far beyond the applied checkpoint the epoch of an honest attestation can be.
	maxEpochLead = 4
)

// collection holds the attestations for one request.
type collection struct {
	// attestors is the prefix of the terminal's order that is asked. The first retry extends it to all of order.
	order, attestors []protocol.ValidatorIndex
	received         []receivedOutcome // by position in attestors
	answerCount      int
	// requestedAt is zero until the attestors are asked.
	requestedAt  time.Time
	sawOutcome   bool
	retryCount   int
	hasNewAnswer bool
}

type receivedOutcome struct {
	source    *signedOutcomes // nil until the attestor answers
	leafIndex int
}

// signedOutcomes is one message of an attestor.
type signedOutcomes struct {
	Attestations
	tree       merkle.Tree
	signed     protocol.SignedDigest
	isVerified bool
}

// rootCache holds an attestor's latest valid signature, which its next messages can share. Attestors share slots.
type rootCache [64]*protocol.SignedDigest

func (c *rootCache) addRoot(signed *protocol.SignedDigest) {
	c[int(signed.Signer)%len(c)] = new(*signed)
}

func (c *rootCache) hasRoot(signed *protocol.SignedDigest) bool {
	cached := c[int(signed.Signer)%len(c)]
	return cached != nil && *cached == *signed
}

func newCollection(order []protocol.ValidatorIndex, validatorCount int) *collection {
	firstCount, _ := params.ChooseAttestorCount(validatorCount)
	attestors := order[:min(len(order), firstCount)]
	return &collection{order: order, attestors: attestors, received: make([]receivedOutcome, len(attestors))}
}

func (c *collection) getEarlyAnswerCount() int { return len(c.attestors)/earlyAnswerDivisor + 1 }

// getRetryInterval returns the time from requestedAt to the next request, once the outcome is known.
func (c *collection) getRetryInterval() time.Duration {
	if c.retryCount == 0 && c.answerCount < c.getEarlyAnswerCount() {
		return slowRetryInterval
	}
	return missingRetryInterval << min(c.retryCount, maxBackoffBits)
}

func (c *collection) startRetry() {
	c.retryCount, c.hasNewAnswer = c.retryCount+1, true
	c.attestors, c.received = c.order, append(c.received, make([]receivedOutcome, len(c.order)-len(c.attestors))...)
}

func (c *collection) addAnswer(now time.Time, from protocol.ValidatorIndex, answer receivedOutcome) {
	position := slices.Index(c.attestors, from)
	if position < 0 || c.received[position].source != nil {
		return
	}
	c.received[position], c.hasNewAnswer = answer, true
	if c.answerCount++; c.answerCount == c.getEarlyAnswerCount() && c.sawOutcome && c.retryCount == 0 {
		c.requestedAt = now
	}
}

// isRequestTick is true in one of every beta-2 ticks. The rounds take longer than that, so requests
// can wait for it and share datagrams.
func (g *Gateway) isRequestTick() bool {
	return (g.tickCount+int(g.config.Self))%max(1, g.config.Genesis.Parameters.Beta-2) == 0
}

// requestAttestations asks the attestors ahead of the outcome, and the silent ones again after it.
func (g *Gateway) requestAttestations(now time.Time, tracked *trackedPayment) {
	for _, waiting := range tracked.requests {
		attested := waiting.attested
		// A payment without an entry costs the attestors nothing, so that an overload does not multiply their traffic.
		isDue := tracked.hasOutcome || (tracked.route.hasSeenEntry() && g.isRequestTick())
		if attested == nil || !isDue {
			continue
		}
		interval := watchLifetime / 2
		if tracked.hasOutcome {
			interval = attested.getRetryInterval()
			if !attested.sawOutcome && !attested.requestedAt.IsZero() {
				attested.requestedAt = now
			}
			attested.sawOutcome = true
		}
		if !attested.requestedAt.IsZero() {
			if now.Sub(attested.requestedAt) < interval {
				continue
			}
			if tracked.hasOutcome {
				attested.startRetry()
			}
		}
		attested.requestedAt = now
		missing := make([]protocol.ValidatorIndex, 0, len(attested.attestors))
		for position, attestor := range attested.attestors {
			if attested.received[position].source == nil {
				missing = append(missing, attestor)
			}
		}
		if len(missing) > 0 {
			g.config.Actions.Send(encodeAttestationRequest(tracked.watch.Payment), missing...)
		}
	}
}

// HandleAttestations stores an attestor's outcomes, and answers the requests that they complete.
func (g *Gateway) HandleAttestations(now time.Time, from protocol.ValidatorIndex, message []byte) {
	decoded, err := DecodeAttestations(message)
	if err != nil || g.hasForged[from] {
		return
	}
	source := &signedOutcomes{Attestations: decoded, signed: protocol.SignedDigest{Signer: from, Signature: decoded.Signature}}
	for leafIndex, outcome := range decoded.Outcomes {
		tracked := g.byID[outcome.ID]
		if tracked == nil {
			continue
		}
		for _, waiting := range tracked.requests {
			if waiting.attested != nil {
				waiting.attested.addAnswer(now, from, receivedOutcome{source: source, leafIndex: leafIndex})
			}
		}
		if tracked.hasOutcome {
			g.answerRequests(now, tracked)
		}
	}
}

// completeCollection returns attestations that meet a threshold, or nil, and the epoch to claim with them.
func (g *Gateway) completeCollection(attested *collection, outcome payment.Outcome) ([]payment.Attestation, uint64) {
	if !attested.hasNewAnswer {
		return nil, outcome.Epoch
	}
	attested.hasNewAnswer = false
	// Honest validators can name a later epoch. Such attestations count only if the others do not suffice,
	// so that liars cannot raise the claimed epoch of an ordinary payment.
	maxEpoch := outcome.Epoch
	if attested.retryCount > 0 || outcome.Status == payment.StatusRefused {
		maxEpoch = g.config.Ledger.GetHeader().Number + maxEpochLead
	}
	var storage [256]bool
	isAttested := storage[:0]
	for _, received := range attested.received {
		source := received.source
		isAttested = append(isAttested, source != nil && !g.hasForged[source.signed.Signer] &&
			source.Outcomes[received.leafIndex].Status == outcome.Status && source.Outcomes[received.leafIndex].Epoch <= maxEpoch)
	}
	thresholds := g.config.Genesis.AttestationThresholds
	if !params.MeetsAttestationThreshold(thresholds, isAttested) {
		return nil, outcome.Epoch
	}
	// The terminal verifies every signature that it gets, so it gets no more than it needs.
	isAttested = isAttested[:sort.Search(len(isAttested), func(length int) bool {
		return params.MeetsAttestationThreshold(thresholds, isAttested[:length])
	})]
	if !g.verifySources(attested, isAttested) {
		attested.hasNewAnswer = true
		return g.completeCollection(attested, outcome)
	}
	attestations, epoch := make([]payment.Attestation, 0, len(isAttested)), outcome.Epoch
	for position, isIncluded := range isAttested {
		if received := attested.received[position]; isIncluded {
			source := received.source
			attestations = append(attestations, source.buildAttestation(source.signed.Signer, source.tree, received.leafIndex))
			epoch = max(epoch, source.Outcomes[received.leafIndex].Epoch)
		}
	}
	return attestations, epoch
}

// verifySources verifies the messages behind the included attestations, and marks the attestors of invalid ones.
func (g *Gateway) verifySources(attested *collection, isIncluded []bool) bool {
	var sources []*signedOutcomes
	var signatures []protocol.SignedDigest
	for position := range isIncluded {
		if source := attested.received[position].source; isIncluded[position] && !source.isVerified {
			source.tree = buildOutcomeTree(source.Outcomes)
			source.signed.Digest = source.computeDigest(g.config.Genesis.NetworkID, source.tree)
			if source.isVerified = g.verifiedRoots.hasRoot(&source.signed); !source.isVerified {
				sources, signatures = append(sources, source), append(signatures, source.signed)
			}
		}
	}
	areAllValid := len(signatures) == 0 || g.config.Keyring.Verify(signatures...)
	for _, source := range sources {
		source.isVerified = areAllValid || g.config.Keyring.Verify(source.signed)
		if source.isVerified {
			g.verifiedRoots.addRoot(&source.signed)
		} else {
			g.hasForged[source.signed.Signer] = true
		}
	}
	return areAllValid
}
