package certifier

import (
	"slices"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/protocol"
)

// batchState is a batch of this validator's chains.
type batchState struct {
	*lane.Batch
	lane *laneState
	// The following fields are zero until prepareBatch.
	tree    merkle.Tree
	subject batchcert.Subject
	// pending is ascending, and has every entry that is not final. signedCount is its length at the latest statement.
	pending     []uint16
	signedCount int
	// fetch is nil until a terminal waits for an entry.
	fetch *fetch
}

// AddBatch takes each batch whose rounds start.
func (c *Certifier) AddBatch(batch *lane.Batch) {
	state := c.findLane(laneKey{batch.Epoch, uint8(batch.Lane)})
	if state == nil || state.seed == nil || batch.Height != len(state.batches) {
		return
	}
	added := &batchState{Batch: batch, lane: state}
	state.batches = append(state.batches, added)
	if len(batch.Payments) > 0 && slices.Contains(state.committee, c.config.Self) {
		added.prepareBatch()
		c.unsigned = append(c.unsigned, added)
	}
}

func (b *batchState) prepareBatch() {
	count := len(b.Payments)
	if b.subject.LeafCount > 0 {
		return
	}
	b.tree, _ = merkle.NewTree(make([]protocol.Hash, merkle.CountNodes(count)), count)
	b.pending, b.signedCount = make([]uint16, count), count
	for index := range b.Payments {
		b.tree.GetLeaves()[index], b.pending[index] = batchcert.HashLeaf(b.Payments[index].ID), uint16(index)
	}
	merkle.HashLevels(b.tree)
	b.subject = batchcert.Subject{Epoch: b.Epoch, LeafCount: uint16(count), Root: b.tree.GetRoot()}
}

// updatePending removes the final entries of a live batch, and reports whether a statement can exclude the others.
func (c *Certifier) updatePending(batch *batchState) (isSignable bool) {
	keptCount := 0
	batch.pending = slices.DeleteFunc(batch.pending, func(index uint16) bool {
		if keptCount <= batchcert.MaxExcludedCount && c.config.IsFinal(batch.Epoch, &batch.Payments[index]) {
			return true
		}
		keptCount++
		return false
	})
	return keptCount <= batchcert.MaxExcludedCount
}

// mayBeSignable probes a few entries of a batch that has too many pending ones, which saves most lookups before its decision.
// The probes change with each tick, so a wrong result only delays a statement.
func (c *Certifier) mayBeSignable(batch *batchState) bool {
	const probeCount = 4
	count := len(batch.pending)
	if count <= batchcert.MaxExcludedCount {
		return true
	}
	for probe := range probeCount {
		if c.config.IsFinal(batch.Epoch, &batch.Payments[batch.pending[(c.tickCount+probe*count/probeCount)%count]]) {
			return true
		}
	}
	return false
}

// SignBatches sends a statement about each batch with new final entries. The caller has logged the decisions (R4).
func (c *Certifier) SignBatches() {
	c.unsigned = slices.DeleteFunc(c.unsigned, func(batch *batchState) bool {
		if c.mayBeSignable(batch) && c.updatePending(batch) && len(batch.pending) < batch.signedCount {
			batch.signedCount = len(batch.pending)
			signature := batchcert.Signature{
				Position: uint8(slices.Index(batch.lane.committee, c.config.Self)),
				Value:    c.config.Keyring.Sign(batch.subject.ComputeDigest(c.config.Members.NetworkID, batch.pending)),
			}
			statement := batchcert.Group{Excluded: batch.pending, Signatures: []batchcert.Signature{signature}}
			c.config.Actions.SendAfterSync(EncodeStatement(batch.lane.lane, &batch.subject, statement), batch.lane.aggregators...)
		}
		return batch.signedCount == 0
	})
}
