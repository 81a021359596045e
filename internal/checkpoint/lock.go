package checkpoint

import "voltra.dev/voltra/internal/lane"

// GetLockRank returns 1 plus the view of this validator's lock, or 0 without one. It has a lock before it signs a commit vote.
func (c *Coordinator) GetLockRank() uint32 { return getLockRank(c.voter.GetLock()) }

// HoldsLockedBatches reports whether this validator has a lock, and its chains hold every eligible batch of that lock's proposal.
func (c *Coordinator) HoldsLockedBatches() bool {
	held := c.findLockedProposal()
	if held == nil {
		return false
	}
	for index := range held.Eligible {
		eligible := &held.Eligible[index]
		if chain := c.config.Lanes.GetChain(eligible.Lane); eligible.Height >= len(chain) || chain[eligible.Height].Hash != eligible.Hash {
			return false
		}
	}
	return true
}

// ListLockedBatches returns the eligible batches of the lock's proposal, or nil if this validator lacks either.
func (c *Coordinator) ListLockedBatches() []EligibleBatch {
	if held := c.findLockedProposal(); held != nil {
		return held.Eligible
	}
	return nil
}

// GetLockedProposal returns the lock's proposal with its eligible batches, or nil until all of those are here.
func (c *Coordinator) GetLockedProposal() (*Proposal, []*lane.Sealed) {
	if held := c.findLockedProposal(); held != nil && held.missing != nil && len(held.missing) == 0 {
		return held.Proposal, held.batches
	}
	return nil, nil
}

func (c *Coordinator) findLockedProposal() *heldProposal {
	if lock := c.voter.GetLock(); lock != nil {
		return c.holdings.findProposal(lock.ProposalHash)
	}
	return nil
}
