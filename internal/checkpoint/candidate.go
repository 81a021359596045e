package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// A leader publishes a new proposal only if it could vote for it. One with provisional entries is
// its candidate until it has fetched and checked their batches.

const (
	// failedViewThreshold is the number of views with a valid proposal and no certificate that suggests a veto (R16).
	failedViewThreshold = 2
	// retentionDoublings raises the size limit of the selector, because a report with locks that the others lack is an outlier.
	retentionDoublings = 4
)

// candidateState is the part of a leadership that builds a new proposal.
type candidateState struct {
	quorumTime    time.Time // when the view had begun with a quorum of reports
	nextBuildTime time.Time
	isBuilding    bool

	candidate *heldProposal // or nil
	// holders have reported the batches of candidate that this validator lacks.
	holders []protocol.ValidatorIndex
	// reportCount is the number of reports that the pool had for candidate.
	reportCount int
	// missingCount is the number of batches that candidate lacked at candidateTime.
	missingCount                      int
	candidateTime, firstCandidateTime time.Time

	// hasOwnVeto means that an earlier candidate lacked or contradicted a final payment of this validator.
	hasOwnVeto bool
	// hasTriedHeldBatches means that an earlier candidate had buildPolicy.heldBatches.
	hasTriedHeldBatches bool
	// Later candidates list the entries in these two sets only if R8 cannot exclude them.
	rejectedEntries    map[EntryKey]bool
	unavailableBatches map[protocol.Hash]bool
}

// buildPolicy selects what a candidate does with the entries that the counts of R8 do not make eligible.
type buildPolicy struct {
	// listsUndetermined makes the entries provisional that are not excludable.
	listsUndetermined bool
	// retainsLocks does so for every entry with a lock. If over a fifth have lost their votes, such an entry can be decided.
	retainsLocks bool
	// heldBatches, unless it is nil, limits retainsLocks to the batches that need no fetch.
	heldBatches map[protocol.Hash]bool
	// requiresLocks is Draft.RequiresLocks. It removes the rivals for which those validators have voted since.
	requiresLocks bool
	// decidedEntries are retained too. They are this validator's, whose report lacks a decision by adoption after the freeze.
	decidedEntries map[EntryKey]bool
}

// choosePolicy retains locks in at most every other view after the first ones, because false locks can fail such a view.
// Liars can also send their batches slowly. So it fetches for half of the view's timeout, and stops retaining after another quarter.
func (c *Coordinator) choosePolicy(now time.Time, lead *leadership) buildPolicy {
	hasFailedViews := c.proposedViewCount >= failedViewThreshold
	isVetoLikely := lead.hasOwnVeto || (hasFailedViews && lead.view%2 == 1)
	retainsLocks := isVetoLikely || (!hasFailedViews && c.config.Reviewer.IsRecovering())
	// Further reports usually determine every entry, at a lower cost. An outage leaves too few for that.
	listsUndetermined := now.Sub(lead.quorumTime) >= c.config.ViewTimeout/4 || c.config.Sample.IsOutage()
	policy := buildPolicy{listsUndetermined: listsUndetermined, retainsLocks: retainsLocks, requiresLocks: isVetoLikely}
	if lead.hasOwnVeto {
		policy.decidedEntries = c.config.Reviewer.GetDecidedEntries()
	}
	if !retainsLocks || lead.firstCandidateTime.IsZero() {
		return policy
	}
	switch elapsed, timeout := now.Sub(lead.firstCandidateTime), c.voter.GetTimeout(lead.view); {
	case elapsed >= timeout*3/4 && !lead.hasOwnVeto && lead.hasTriedHeldBatches:
		return buildPolicy{listsUndetermined: true}
	case elapsed >= timeout/2:
		policy.heldBatches, lead.hasTriedHeldBatches = c.getHeldBatches(), true
	}
	return policy
}

func (c *Coordinator) getHeldBatches() map[protocol.Hash]bool {
	isHeld := map[protocol.Hash]bool{}
	for hash := range c.holdings.fetched {
		isHeld[hash] = true
	}
	for laneIndex := range c.config.Members.LaneCount {
		for _, batch := range c.config.Lanes.GetChain(laneIndex) {
			isHeld[batch.Hash] = true
		}
	}
	return isHeld
}

// awaitsReports reports whether a candidate that retains locks should wait for a validator whose report it lacks.
func (c *Coordinator) awaitsReports(proposal *Proposal, elapsed time.Duration) bool {
	for index := range c.config.Members.Validators {
		validator := protocol.ValidatorIndex(index)
		if _, hasReport := slices.BinarySearch(proposal.Reporters, validator); hasReport || c.faultyPeers.HasPeer(validator) {
			continue
		}
		if elapsed < c.config.ViewTimeout/4 || (elapsed < c.config.ViewTimeout && (c.pool.hasReported[validator] || c.config.Sample.IsResponsiveMember(validator))) {
			return true
		}
	}
	return false
}

func (c *Coordinator) newSelector(elapsed time.Duration, policy buildPolicy) *selector {
	members := c.config.Members
	selection := &selector{
		members: members, epoch: c.epoch, reports: slices.Clip(c.pool.reports), fetchedChains: map[chainKey][]ChainHeader{},
		doublingCount: int(elapsed * doublingsPerTimeout / max(c.config.ViewTimeout, 1)),
	}
	if policy.retainsLocks {
		selection.doublingCount += retentionDoublings
	}
	for laneIndex := range members.LaneCount {
		chain := c.config.Lanes.GetChain(laneIndex)
		headers := make([]ChainHeader, min(len(chain), members.MaxEpochBatches))
		for height := range headers {
			headers[height] = ChainHeader{Header: chain[height].Header, Hash: chain[height].Hash}
		}
		selection.ownChains = append(selection.ownChains, headers)
		c.addReceivedChains(selection.fetchedChains, laneIndex, headers)
	}
	maps.Copy(selection.fetchedChains, c.pool.chains)
	return selection
}

// buildProposal reviews the candidate, or starts a job that selects reports for the next one (R8).
func (c *Coordinator) buildProposal(now time.Time, lead *leadership) {
	pool, members := &c.pool, c.config.Members
	c.verifyReports()
	if lead.candidate != nil {
		c.reviewCandidate(now, lead)
		return
	}
	if len(pool.reports) < c.countRequiredReports(c.config.ViewTimeout) || lead.isBuilding {
		return
	}
	if lead.quorumTime.IsZero() {
		lead.quorumTime, lead.rejectedEntries, lead.unavailableBatches = now, map[EntryKey]bool{}, map[protocol.Hash]bool{}
	}
	elapsed := now.Sub(lead.quorumTime)
	// In an outage no further report ends the wait, so it would last until the second tick.
	isLingerOver := elapsed >= lingerDuration || (c.config.Sample.IsOutage() && c.tickedAt.After(lead.quorumTime))
	if (!isLingerOver && len(pool.reports) < len(members.Validators)) || now.Before(lead.nextBuildTime) {
		return
	}
	policy := c.choosePolicy(now, lead)
	selection := c.newSelector(elapsed, policy)
	verifiedProofs, ownProofs := slices.Clone(pool.forkProofs), slices.Clone(c.config.Lanes.GetForkProofs())
	invalidBatch := cmp.Or(pool.invalidBatch, c.findInvalidBatch())
	lead.isBuilding = true
	operations := c.selectOperations()
	indexProposal := c.config.Reviewer.PrepareAudit()
	c.startJob(func() protocol.Completion {
		draft, missingChains := selection.selectReports()
		if policy.decidedEntries != nil {
			for _, chain := range selection.ownChains {
				draft.addHeaders(chain)
			}
		}
		proposal, err := c.recountWithPolicy(draft, policy, lead.view, &lead.candidateState)
		var holders []protocol.ValidatorIndex
		if err == nil {
			draft.PreviousRoot, draft.ForkProofs = c.root, c.mergeForkProofs(verifiedProofs, ownProofs)
			draft.BalancesLanes, draft.ClosesLanes, holders = canBalanceLanes(members), true, selection.listHolders(draft, proposal.Eligible)
			draft.Operations = operations
			draft.AggregateSignatures(members.NetworkID, c.config.Keyring)
			// Decoding gives the leader exactly the Proposal that every other validator computes.
			proposal, err = DecodeProposal(members, c.config.Cache, draft.encodeWithBatchIfItFits(members, invalidBatch))
		}
		storeIndex := func(time.Time) {}
		if err == nil {
			storeIndex = indexProposal(proposal)
		}
		return func(now time.Time) {
			storeIndex(now)
			lead.isBuilding, lead.nextBuildTime = false, now.Add(lingerDuration)
			switch {
			case c.isClosed || !c.canLead(lead.view) || lead.envelope != nil || c.isEarlierViewProgressing(now, lead.view):
			case err != nil:
				c.recordBlockReason("this validator has no valid proposal for view %d: %v", lead.view, err)
				c.requestChains(now, missingChains)
			case len(proposal.Reporters) < c.countRequiredReports(elapsed), policy.retainsLocks && c.awaitsReports(proposal, elapsed):
				c.requestChains(now, missingChains)
			case c.voter.GetLock() != nil:
			case proposal.HasProvisionalEntries():
				lead.candidate, lead.holders = c.holdings.addProposal(proposal, lead.view), holders
				lead.reportCount, lead.missingCount, lead.candidateTime = len(selection.reports), 0, now
				lead.firstCandidateTime = cmp.Or(lead.firstCandidateTime, now)
				c.requestChains(now, missingChains) // for the next candidate, if this one fails
			default:
				c.publishUnlessVetoed(now, lead, proposal)
			}
		}
	})
}

// recountWithPolicy runs in a job. The sets of state change only while there is a candidate, and so no job.
func (c *Coordinator) recountWithPolicy(draft *Draft, policy buildPolicy, view uint32, state *candidateState) (*Proposal, error) {
	members := c.config.Members
	if draft.RequiresLocks = policy.requiresLocks; policy.retainsLocks {
		draft.markProvisional(members, view, func(key EntryKey, count voteCount) bool {
			isAvailable := policy.heldBatches[key.BatchHash] || (policy.heldBatches == nil && !state.unavailableBatches[key.BatchHash])
			return (count.locks > 0 || policy.decidedEntries[key]) && isAvailable && !state.rejectedEntries[key]
		})
		return recountDraft(members, draft)
	}
	proposal, err := recountDraft(members, draft)
	if policy.listsUndetermined && errors.Is(err, errUndetermined) {
		draft.markProvisional(members, view, nil)
		return recountDraft(members, draft)
	}
	return proposal, err
}

// reviewCandidate publishes the candidate if it passes R15 and R16, and otherwise discards it.
func (c *Coordinator) reviewCandidate(now time.Time, lead *leadership) {
	held := lead.candidate
	if !c.fetchBatches(now, held, lead.holders) {
		c.awaitCandidateBatches(now, lead)
		return
	}
	if !c.verifyProvisionalBatches(held) {
		return
	}
	rejected, err := c.checkProvisional(held)
	for _, key := range rejected {
		lead.rejectedEntries[key] = true
	}
	if err != nil {
		c.discardCandidate(now, lead, err)
		return
	}
	c.publishUnlessVetoed(now, lead, held.Proposal)
}

// publishUnlessVetoed applies R16 to the batches that are here, which include those of this validator's final payments.
func (c *Coordinator) publishUnlessVetoed(now time.Time, lead *leadership, proposal *Proposal) {
	batches := make([]*lane.Sealed, len(proposal.Eligible))
	for index, eligible := range proposal.Eligible {
		batches[index] = c.findBatch(eligible.Lane, eligible.Height, eligible.Hash)
	}
	if err := c.config.Reviewer.CheckFinalPayments(proposal, batches); err != nil {
		lead.hasOwnVeto = true
		c.discardCandidate(now, lead, err)
		return
	}
	c.publishProposal(now, lead, proposal, nil)
}

// awaitCandidateBatches discards a candidate after a quarter of the view's timeout or a further report, because the next one
// can need fewer batches. The fetched ones stay. If none has arrived in that time, the missing ones count as unavailable.
func (c *Coordinator) awaitCandidateBatches(now time.Time, lead *leadership) {
	held := lead.candidate
	lead.missingCount = cmp.Or(lead.missingCount, len(held.missing))
	isExpired := now.Sub(lead.candidateTime) >= c.voter.GetTimeout(lead.view)/4
	if !isExpired && len(c.pool.reports) == lead.reportCount {
		return
	}
	if isExpired && len(held.missing) == lead.missingCount {
		for hash := range held.missing {
			lead.unavailableBatches[hash] = true
		}
	}
	c.discardCandidate(now, lead, fmt.Errorf("the reporters of %d batches have not sent them", len(held.missing)))
}

// discardCandidate keeps the proposal in the holdings only if an earlier leader has proposed the same one.
func (c *Coordinator) discardCandidate(now time.Time, lead *leadership, cause error) {
	c.recordBlockReason("this validator has no valid proposal for view %d: %v", lead.view, cause)
	c.holdings.proposals = slices.DeleteFunc(c.holdings.proposals, func(held *heldProposal) bool {
		return held == lead.candidate && held != c.viewProposal && !c.holdings.isLogged[held.Hash]
	})
	lead.candidate, lead.nextBuildTime = nil, now.Add(c.retryInterval/2)
}
