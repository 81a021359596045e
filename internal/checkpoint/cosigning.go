package checkpoint

import (
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// R13. A cosigner adds its signature to a checkpoint vote of quorum-1 others, and signs no report; see recovery/cosigning.go.

// PermitsCosigning reports whether any quorum-1 validators share an honest one with every quorum, and suffice for R8 and R15.
func PermitsCosigning(p *params.Parameters) bool {
	return p.IsSampleComplete() && 2*p.Quorum-1-p.ValidatorCount > p.FaultyCount && p.ExcludeReports < p.Quorum
}

// getMinReportCount returns the fewest reports of a valid proposal (R8).
func getMinReportCount(p *params.Parameters) int {
	if PermitsCosigning(p) {
		return p.Quorum - 1
	}
	return max(p.Quorum, 1)
}

// SignedVotes holds the proposal hashes of a validator's votes in View. A zero hash means no vote.
type SignedVotes struct {
	View                        uint32
	PreparedHash, CommittedHash protocol.Hash
}

// RecordCosigner tells that a validator claims to cosign, so that its report will be missing.
func (c *Coordinator) RecordCosigner() { c.hasCosigner = true }

// GetSignedVotes returns this validator's votes of the current view.
func (c *Coordinator) GetSignedVotes() SignedVotes {
	votes := SignedVotes{View: c.voter.GetView(), PreparedHash: c.voter.GetPreparedHash()}
	if lock := c.voter.GetLock(); c.commitRank > votes.View {
		votes.CommittedHash = lock.ProposalHash
	}
	return votes
}

// countRequiredReports returns the fewest reports of this validator's own proposal. A false cosigner
// gains nothing from the lower count, because the last report has a quarter of a view timeout to arrive.
func (c *Coordinator) countRequiredReports(elapsed time.Duration) int {
	if p := &c.config.Members.Parameters; c.hasCosigner && elapsed >= c.config.ViewTimeout/4 {
		return getMinReportCount(p)
	}
	return c.config.Members.Parameters.Quorum
}

// canSignVote is true for a voting validator, and for a cosigner once enough others have signed the same vote.
func (c *Coordinator) canSignVote(phase agreement.Phase, view uint32, held *heldProposal) bool {
	return c.isVoting || c.config.Reviewer.CanCosign(phase, view, held.Proposal, held.batches)
}
