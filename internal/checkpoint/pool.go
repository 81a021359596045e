package checkpoint

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// maxChainRequests is the number of chains that a leader requests after one attempt to build a proposal.
const maxChainRequests = 128

// receivedReport is a KindReport message that awaits verification.
type receivedReport struct {
	from    protocol.ValidatorIndex
	message []byte
}

// reportPool is what a leader has collected for the epoch. A report is valid in every view.
// It holds one report per validator, which that of a later view replaces, and one chain per received report and lane.
type reportPool struct {
	hasReported map[protocol.ValidatorIndex]bool
	reportViews map[protocol.ValidatorIndex]uint32
	unverified  []receivedReport
	isVerifying bool
	reports     []*SignedReport // verified; never changed in place, so jobs can share it
	forkProofs  []ForkProof     // verified; one per batcher

	invalidBatch     *lane.Sealed // verified
	isVerifyingBatch bool

	chains       map[chainKey][]ChainHeader // fetched
	chainFetches map[chainKey]*fetchState
	// expectedChainCounts holds the number of unanswered chain requests, by peer.
	expectedChainCounts map[protocol.ValidatorIndex]int

	isLockRequested map[protocol.ValidatorIndex]bool
}

func (c *Coordinator) handleReport(from protocol.ValidatorIndex, view uint32, message []byte) {
	pool := &c.pool
	isRepeated := pool.hasReported[from] && view <= pool.reportViews[from]
	if !c.isVoting || !c.canLead(view) || isRepeated || len(message) > 32+getAcceptedReportSize(c.config.Members)+maxForkProofSize {
		return
	}
	if pool.hasReported == nil {
		pool.hasReported, pool.chains = map[protocol.ValidatorIndex]bool{}, map[chainKey][]ChainHeader{}
		pool.chainFetches, pool.expectedChainCounts = map[chainKey]*fetchState{}, map[protocol.ValidatorIndex]int{}
		pool.reportViews = map[protocol.ValidatorIndex]uint32{}
	}
	c.openLeadership(view)
	pool.hasReported[from], pool.reportViews[from] = true, view
	pool.unverified = append(slices.DeleteFunc(pool.unverified, func(earlier receivedReport) bool { return earlier.from == from }), receivedReport{from, message})
	c.verifyReports()
}

// verifyReports verifies the waiting reports in one job, when there are enough for an efficient batch
// or they could complete a quorum. Reports that arrive during the job form the next batch.
func (c *Coordinator) verifyReports() {
	const efficientBatchSize = 64
	pool, members := &c.pool, c.config.Members
	if pool.isVerifying || len(pool.unverified) == 0 || (len(pool.unverified) < efficientBatchSize && len(pool.hasReported) < c.countRequiredReports(c.config.ViewTimeout)) ||
		!slices.ContainsFunc(c.leaderships, func(lead *leadership) bool { return lead.envelope == nil }) {
		return
	}
	received, forkProofs := pool.unverified, slices.Clone(pool.forkProofs)
	pool.unverified, pool.isVerifying = nil, true
	c.startJob(func() protocol.Completion {
		var reports []*SignedReport
		var signatures []protocol.SignedDigest
		var malformed []protocol.ValidatorIndex
		for _, item := range received {
			decoded, err := DecodeReportMessage(members, item.from, item.message)
			if err != nil {
				malformed = append(malformed, item.from)
				continue
			}
			reports, signatures = append(reports, decoded.Report), append(signatures, decoded.Report.getSignedDigest(members.NetworkID, c.epoch))
			forkProofs = c.mergeForkProofs(forkProofs, decoded.ForkProofs)
		}
		_, invalid := agreement.PartitionValid(c.config.Keyring, signatures)
		reports = slices.DeleteFunc(reports, func(report *SignedReport) bool { return slices.Contains(invalid, report.Signer) })
		return func(time.Time) {
			c.markFaulty(append(invalid, malformed...))
			pool.reports, pool.forkProofs, pool.isVerifying = mergeReports(pool.reports, reports), forkProofs, false
			c.verifyReports()
		}
	})
}

// mergeReports returns a new slice, without the earlier reports of the signers of later.
func mergeReports(earlier, later []*SignedReport) []*SignedReport {
	isReplaced := map[protocol.ValidatorIndex]bool{}
	for _, report := range later {
		isReplaced[report.Signer] = true
	}
	return append(slices.DeleteFunc(slices.Clone(earlier), func(report *SignedReport) bool { return isReplaced[report.Signer] }), later...)
}

// mergeForkProofs runs in a job. It appends the valid candidates that accuse further batchers.
func (c *Coordinator) mergeForkProofs(proofs, candidates []ForkProof) []ForkProof {
	previous := c.config.Previous
	for _, candidate := range candidates {
		batcher, _ := findBatcher(previous, &candidate[0].Header)
		isAccused := slices.ContainsFunc(proofs, func(proof ForkProof) bool {
			accused, _ := findBatcher(previous, &proof[0].Header)
			return accused == batcher
		})
		if !isAccused && verifyForkProof(c.config.Keyring, previous, candidate) {
			proofs = append(proofs, candidate)
		}
	}
	return proofs
}

func (c *Coordinator) requestChains(now time.Time, missingChains []missingChain) {
	fetches := c.pool.chainFetches
	for _, missing := range missingChains {
		if fetches[missing.key] == nil {
			fetches[missing.key] = &fetchState{}
		}
	}
	// The least requested go first, so that chains that nobody serves cannot starve the others.
	slices.SortStableFunc(missingChains, func(first, second missingChain) int {
		return fetches[first.key].attemptCount - fetches[second.key].attemptCount
	})
	requestCount := 0
	for _, missing := range missingChains {
		peers := c.choosePeers(missing.reporters, fetches[missing.key].beginAttempt(now, c.retryInterval))
		if len(peers) == 0 {
			continue
		}
		for _, peer := range peers {
			c.pool.expectedChainCounts[peer]++
		}
		c.config.Actions.Send(wire.NewMessage(KindChainRequest, c.epoch, uint64(missing.key.lane), uint64(missing.key.batchCount)), peers...)
		if requestCount++; requestCount == maxChainRequests {
			return
		}
	}
}

// handleChain keeps the headers of a chain if they hash to a requested chain hash.
func (c *Coordinator) handleChain(from protocol.ValidatorIndex, payload []byte) {
	members := c.config.Members
	if c.pool.expectedChainCounts[from] == 0 || len(payload) > 8+members.MaxEpochBatches*maxHeaderSize {
		return
	}
	c.pool.expectedChainCounts[from]--
	c.startJob(func() protocol.Completion {
		reader := wire.NewReader(payload)
		key := chainKey{lane: reader.ReadInt(members.LaneCount - 1), batchCount: reader.ReadInt(members.MaxEpochBatches)}
		headers := make([]ChainHeader, key.batchCount)
		var parent *ChainHeader
		for height := 0; height < len(headers) && !reader.HasFailed(); height++ {
			headers[height] = readChainLink(members, &reader, c.epoch, key.lane, parent)
			parent, key.hash = &headers[height], headers[height].Hash
		}
		return func(time.Time) {
			if reader.Finish() == nil && c.pool.chainFetches[key] != nil {
				c.pool.chains[key] = headers
			}
		}
	})
}
