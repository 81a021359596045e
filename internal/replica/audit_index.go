package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// The job that builds or verifies a proposal also indexes its payments for R16, as far as this validator's chains hold them.
// The event loop then adds only the fetched batches, and compares only the payments that have become final since.

type indexedProposal struct {
	hash  protocol.Hash
	index *finality.AuditIndex
	// batches is by index in Proposal.Eligible, and has nil for a batch that index lacks.
	batches []*lane.Batch
}

func (p *proposalReviewer) PrepareAudit() func(*checkpoint.Proposal) protocol.Completion {
	chained, index := p.replica.getClosingEpoch().IndexBatches(), p.replica.tracker.NewAuditIndex()
	return func(proposal *checkpoint.Proposal) protocol.Completion {
		batches := make([]*lane.Batch, len(proposal.Eligible))
		for position := range batches {
			batches[position] = chained[proposal.Eligible[position].Hash]
		}
		index.BuildIndex(proposal.ListPayments(batches))
		return func(time.Time) { p.indexed = &indexedProposal{hash: proposal.Hash, index: index, batches: batches} }
	}
}

// adoptIndex gives the new audit of proposal its index, if there is one.
func (p *proposalReviewer) adoptIndex(proposal *checkpoint.Proposal) {
	indexed := p.indexed
	if indexed == nil || indexed.hash != proposal.Hash {
		return
	}
	unindexed := slices.Clone(p.batches)
	for position, batch := range indexed.batches {
		if batch != nil && unindexed[position] == nil { // The audit treats that batch as excluded.
			return
		}
		if batch != nil {
			unindexed[position] = nil
		}
	}
	p.indexed = nil
	p.audit.AdoptIndex(indexed.index, proposal.ListPayments(unindexed))
}
