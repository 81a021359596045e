package fastpath

import (
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// adoptBatches precedes each round. It ends the verification of the batches that enough of the sample already holds (R21).
// So a backlog of verifications lasts only until the sample's next statuses, and a slow validator verifies less.
func (e *Engine) adoptBatches() {
	for _, epoch := range e.epochs {
		for laneIndex := range epoch.lanes {
			live := &epoch.lanes[laneIndex]
			if len(live.verifying) == 0 {
				continue
			}
			chainHashes := live.listNextHashes()
			for _, chainHash := range chainHashes[:e.voter.CountAdoptable(epoch.number, laneIndex, chainHashes)] {
				index := slices.IndexFunc(live.verifying, func(check *batchCheck) bool { return check.sealed.Hash == chainHash })
				if index >= 0 && !e.IsForged(chainHash) {
					e.adoptBatch(live.verifying[index])
				}
			}
		}
	}
}

// listReceivedChains returns the chains that received batches extend. A complete sample needs alpha preferences for a first vote, and so gets none.
func (e *Engine) listReceivedChains() (chains []snow.ReceivedChain) {
	for _, epoch := range e.epochs {
		for laneIndex := range epoch.lanes {
			live := &epoch.lanes[laneIndex]
			if count := len(live.listNextHashes()); count > 0 && !e.voter.IsFrozen(epoch.number) && !e.config.Members.Parameters.IsSampleComplete() {
				chains = append(chains, snow.ReceivedChain{Epoch: epoch.number, Lane: laneIndex, Length: len(live.chain.GetBatches()) + count})
			}
		}
	}
	return chains
}

// listNextHashes returns the chain hashes of the received batches that extend the chain without a gap.
func (l *liveLane) listNextHashes() (chainHashes []protocol.Hash) {
	for height, tip := len(l.chain.GetBatches()), l.chain.GetHash(); ; height++ {
		isNext := func(check *batchCheck) bool { return check.sealed.Height == height && check.sealed.PreviousHash == tip }
		if verified := l.chain.Find(height); verified != nil && verified.PreviousHash == tip {
			tip = verified.Hash
		} else if index := slices.IndexFunc(l.verifying, isNext); index >= 0 {
			tip = l.verifying[index].sealed.Hash
		} else {
			return chainHashes
		}
		chainHashes = append(chainHashes, tip)
	}
}

// decodedBatch holds nil if the batch does not decode.
type decodedBatch struct{ batch *lane.Batch }

// CountDecodedPayments tells a protocol.Cache that charges for processor time how many payments were decoded.
func (d decodedBatch) CountDecodedPayments() int { return batchVerdict{batch: d.batch}.CountPayments() }

// adoptBatch completes check without the signatures of its payments. No chain hash covers the batcher's signature.
func (e *Engine) adoptBatch(check *batchCheck) {
	e.lanes.queue.removeCheck(check)
	verdict := batchVerdict{isSigned: e.config.Keyring.Verify(check.signed)}
	if verdict.isSigned {
		verdict.batch = protocol.Memoize(e.config.Cache, "adopted batch", func() protocol.Hash { return check.key }, func() decodedBatch {
			batch, _ := check.rules.DecodeBatch(check.sealed, e.config.Ledger) // The cause of invalidity changes nothing.
			return decodedBatch{batch}
		}).batch
	}
	check.handleVerdict(verdict)
}
