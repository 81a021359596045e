package gateway

import (
	"runtime"
	"slices"
	"sort"
	"time"

	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const (
	// Once this validator has the outcome, it asks again when no answer has come for missingRetryInterval.
	missingRetryInterval = 150 * time.Millisecond
	// While answers still arrive, or before 1/earlyAnswerDivisor of the attestors have answered, the network is more
	// likely slow than lossy, and a repeated request would slow it further. The first retry then waits for slowRetryInterval.
	earlyAnswerDivisor = 3
	slowRetryInterval  = 4 * missingRetryInterval
	// maxEpochLead is how far beyond the applied checkpoint the epoch of an honest attestation can be.
	maxEpochLead = 4
)

// collection holds the attestations for one request.
type collection struct {
	order []protocol.ValidatorIndex
	// choice is empty until the attestors are asked. The first retry extends it to all of order.
	choice
	received    []receivedOutcome // parallel to positions
	answerCount int
	answeredAt  time.Time // of the latest answer
	// requestedAt is zero until the attestors are asked. The outcome and each retry renew it.
	requestedAt  time.Time
	isAskedAhead bool
	sawOutcome   bool
	retryCount   int
	hasNewAnswer bool
	// namedEntry is zero unless the attestors have only the name of an entry.
	namedEntry entryLocation
}

type receivedOutcome struct {
	source    *signedOutcomes // nil until the attestor answers
	leafIndex int32
	attestor  protocol.ValidatorIndex
}

// signedOutcomes is one message of an attestor.
type signedOutcomes struct {
	Attestations
	tree        merkle.Tree
	signed      protocol.SignedDigest
	isVerified  bool
	pathStorage [maxSharedPathLength][32]byte
}

// newSignedOutcomes copies decoded.
func newSignedOutcomes(signer protocol.ValidatorIndex, decoded *Attestations) *signedOutcomes {
	source := &signedOutcomes{Attestations: *decoded, signed: protocol.SignedDigest{Signer: signer, Signature: decoded.Signature}}
	source.Outcomes, source.SharedPath = slices.Clone(decoded.Outcomes), append(source.pathStorage[:0], decoded.SharedPath...)
	return source
}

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

// setChoice returns the chosen attestors.
func (c *collection) setChoice(chosen choice) []protocol.ValidatorIndex {
	c.choice, c.received = chosen, make([]receivedOutcome, len(chosen.positions))
	for index, position := range chosen.positions {
		c.received[index].attestor = c.order[position]
	}
	return c.listMissing()
}

func (c *collection) listMissing() []protocol.ValidatorIndex {
	missing := make([]protocol.ValidatorIndex, 0, len(c.received)-c.answerCount)
	for _, received := range c.received {
		if received.source == nil {
			missing = append(missing, received.attestor)
		}
	}
	return missing
}

func (c *collection) getEarlyAnswerCount() int {
	if c.referenceCount > 0 { // Faulty attestors can be over two thirds of the fastest.
		return c.referenceCount
	}
	return len(c.received)/earlyAnswerDivisor + 1
}

// isRetryDue applies once the outcome is known.
func (c *collection) isRetryDue(now time.Time) bool {
	waitTime := now.Sub(c.requestedAt)
	if c.retryCount > 0 {
		return waitTime >= missingRetryInterval<<min(c.retryCount, maxBackoffBits)
	}
	return waitTime >= slowRetryInterval || c.answerCount >= c.getEarlyAnswerCount() && min(waitTime, now.Sub(c.answeredAt)) >= missingRetryInterval
}

func (c *collection) startRetry(now time.Time) {
	c.requestedAt, c.retryCount, c.hasNewAnswer = now, c.retryCount+1, true
	positions, received := make([]int, len(c.order)), make([]receivedOutcome, len(c.order))
	for position, attestor := range c.order {
		positions[position], received[position].attestor = position, attestor
	}
	for index, position := range c.positions {
		received[position] = c.received[index]
	}
	c.positions, c.received = positions, received
}

func (c *collection) addAnswer(now time.Time, answer receivedOutcome) {
	index := slices.IndexFunc(c.received, func(received receivedOutcome) bool { return received.attestor == answer.attestor })
	if index < 0 || c.received[index].source != nil {
		return
	}
	c.received[index], c.hasNewAnswer, c.answeredAt = answer, true, now
	c.answerCount++
}

// HandleAttestations stores an attestor's outcomes, and answers the requests that they complete.
func (g *Gateway) HandleAttestations(now time.Time, from protocol.ValidatorIndex, message []byte) {
	decoded := &g.decoded
	if decoded.decodeMessage(message) != nil || g.hasForged[from] {
		return
	}
	// The lookups have a loop of their own, so that the cache misses of their results overlap.
	var found [maxOutcomesPerMessage]*trackedPayment
	for leafIndex := range decoded.Outcomes {
		found[leafIndex] = g.byID[decoded.Outcomes[leafIndex].ID]
	}
	prefetchCollections(found[:len(decoded.Outcomes)])
	var source *signedOutcomes // Most messages come after the threshold, and are not stored.
	for leafIndex := range decoded.Outcomes {
		g.selector.recordAnswer(now, from, &decoded.Outcomes[leafIndex])
		tracked := found[leafIndex]
		if tracked == nil {
			continue
		}
		if attestor := tracked.shared.findUnanswered(from); attestor != nil {
			if source == nil {
				source = newSignedOutcomes(from, decoded)
			}
			attestor.answer.source, attestor.answer.leafIndex, tracked.shared.hasNewAnswer = source, int32(leafIndex), true
		}
		for _, waiting := range tracked.requests {
			if waiting.attested == nil {
				continue
			}
			if source == nil {
				source = newSignedOutcomes(from, decoded)
			}
			waiting.attested.addAnswer(now, receivedOutcome{source: source, leafIndex: int32(leafIndex), attestor: from})
		}
		if tracked.hasOutcome {
			g.answerRequests(now, tracked)
		}
	}
}

func prefetchCollections(payments []*trackedPayment) {
	var loaded int
	for _, tracked := range payments {
		if tracked == nil {
			continue
		}
		attested := &tracked.firstRequest.storage
		if loaded |= len(tracked.requests) | int(tracked.outcome.Status) | attested.answerCount; len(attested.received) > 0 {
			loaded |= int(attested.received[0].attestor)
		}
	}
	runtime.KeepAlive(loaded)
}

// completeCollection returns attestations that meet a threshold, or nil, and the epoch to claim with them.
func (g *Gateway) completeCollection(attested *collection, outcome payment.Outcome) ([]payment.Attestation, uint64) {
	thresholds := g.config.Members.AttestationThresholds
	if !attested.hasNewAnswer || attested.answerCount < g.selector.minRequiredCount {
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
	isAttested := append(storage[:0], make([]bool, len(attested.order))...)
	for index, received := range attested.received {
		source := received.source
		isAttested[attested.positions[index]] = source != nil && !g.hasForged[received.attestor] &&
			source.Outcomes[received.leafIndex].Status == outcome.Status && source.Outcomes[received.leafIndex].Epoch <= maxEpoch
	}
	if !params.MeetsAttestationThreshold(thresholds, isAttested) {
		return nil, outcome.Epoch
	}
	// The terminal verifies every signature that it gets, so it gets no more than it needs.
	prefixLength := sort.Search(len(isAttested), func(length int) bool {
		return params.MeetsAttestationThreshold(thresholds, isAttested[:length])
	})
	included := make([]receivedOutcome, 0, maxRequiredCount)
	for index, position := range attested.positions {
		if position < prefixLength && isAttested[position] {
			included = append(included, attested.received[index])
		}
	}
	if !g.verifySources(included) {
		attested.hasNewAnswer = true
		return g.completeCollection(attested, outcome)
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
func (g *Gateway) verifySources(included []receivedOutcome) bool {
	sources := make([]*signedOutcomes, 0, maxRequiredCount)
	for _, received := range included {
		if !received.source.isVerified {
			sources = append(sources, received.source)
		}
	}
	if len(sources) == 0 {
		return true
	}
	g.hashSources(sources)
	g.signatures = g.signatures[:0]
	sources = slices.DeleteFunc(sources, func(source *signedOutcomes) bool {
		if source.isVerified = g.verifiedRoots.hasRoot(&source.signed); !source.isVerified {
			g.signatures = append(g.signatures, source.signed)
		}
		return source.isVerified
	})
	areAllValid := len(sources) == 0 || g.verifySignatures(g.signatures...)
	for _, source := range sources {
		source.isVerified = areAllValid || g.verifySignatures(source.signed)
		if source.isVerified {
			g.verifiedRoots.addRoot(&source.signed)
		} else {
			g.hasForged[source.signed.Signer] = true
			g.selector.recordForgery(source.signed.Signer)
		}
	}
	return areAllValid
}

// strictKeyring is a protocol.Keyring with Ed25519 signatures, on some of which verifiers disagree.
type strictKeyring interface {
	VerifyStrictly(signatures ...protocol.SignedDigest) bool
}

// verifySignatures accepts only what every terminal accepts. A terminal gets no spare attestation, so one
// that it rejects would void the answer.
func (g *Gateway) verifySignatures(signatures ...protocol.SignedDigest) bool {
	if keyring, isStrict := g.config.Keyring.(strictKeyring); isStrict {
		return keyring.VerifyStrictly(signatures...)
	}
	return g.config.Keyring.Verify(signatures...)
}

// hashSources sets the tree and the signed digest of each source.
func (g *Gateway) hashSources(sources []*signedOutcomes) {
	groups := make([][]payment.Outcome, 0, maxRequiredCount)
	for _, source := range sources {
		groups = append(groups, source.Outcomes)
	}
	for index, tree := range appendOutcomeTrees(make([]merkle.Tree, 0, maxRequiredCount), nil, groups...) {
		source := sources[index]
		source.tree, source.signed.Digest = tree, source.computeDigest(g.config.Members.NetworkID, tree)
	}
}
