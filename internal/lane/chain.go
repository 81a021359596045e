package lane

import "voltra.dev/voltra/internal/protocol"

// Chain is the first chain of verified batches that a validator sees of one lane in one epoch.
// The zero value is empty.
type Chain struct {
	batches   []*Batch
	detached  map[int]*Batch // by height: batches whose predecessor is missing
	forkProof *[2]SignedHeader
}

// GetBatches returns the linked batches, by height.
func (c *Chain) GetBatches() []*Batch { return c.batches }

// GetHash returns the chain hash at the last linked batch, or zero.
func (c *Chain) GetHash() protocol.Hash {
	if len(c.batches) == 0 {
		return protocol.Hash{}
	}
	return c.batches[len(c.batches)-1].Hash
}

// GetForkProof returns two headers of one height that the batcher signed, or nil.
func (c *Chain) GetForkProof() *[2]SignedHeader { return c.forkProof }

// Find returns the linked or detached batch at height, or nil.
func (c *Chain) Find(height int) *Batch {
	if height < len(c.batches) {
		return c.batches[height]
	}
	return c.detached[height]
}

// Add stores a verified batch and returns the batches that became linked. A second batch for
// one height is a fork: the chain keeps the first, and both headers as proof.
func (c *Chain) Add(batch *Batch) []*Batch {
	if held := c.Find(batch.Height); held != nil {
		if held.Hash != batch.Hash && c.forkProof == nil {
			c.forkProof = &[2]SignedHeader{held.SignedHeader, batch.SignedHeader}
		}
		return nil
	}
	if c.detached == nil {
		c.detached = map[int]*Batch{}
	}
	c.detached[batch.Height] = batch
	previousCount := len(c.batches)
	for {
		next := c.detached[len(c.batches)]
		if next == nil || next.PreviousHash != c.GetHash() {
			return c.batches[previousCount:]
		}
		delete(c.detached, next.Height)
		c.batches = append(c.batches, next)
	}
}

// Truncate drops every batch at height length and above. The caller adds no batch afterwards.
func (c *Chain) Truncate(length int) { c.batches, c.detached = c.batches[:length], nil }
