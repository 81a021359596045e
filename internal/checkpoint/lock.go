package checkpoint

// GetLockRank returns 1 plus the view of this validator's lock, or 0 without one. It has a lock before it signs a commit vote.
func (c *Coordinator) GetLockRank() uint32 { return getLockRank(c.voter.GetLock()) }

// HoldsLockedBatches reports whether this validator has a lock, and its chains hold every eligible batch of that lock's proposal.
func (c *Coordinator) HoldsLockedBatches() bool {
	lock := c.voter.GetLock()
	if lock == nil {
		return false
	}
	held := c.holdings.findProposal(lock.ProposalHash)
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
