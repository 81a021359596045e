package checkpoint

import (
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// A validator serves at most totalServeRate bytes per second, and one peer at most its share of twice
	// that, but at least minPeerServeRate. Each limit has a burst of its rate times its burst duration.
	totalServeRate   = 4 << 20
	minPeerServeRate = 256 << 10
	totalServeBurst  = 500 * time.Millisecond
	peerServeBurst   = 2 * time.Second
	// requestCostBytes is charged for each request, whatever its reply, and covers a signature.
	requestCostBytes = 2 << 10
)

// serveLimiter limits replies with the generic cell rate algorithm. A reply is charged after it is
// sent, so one that exceeds the burst is still possible.
type serveLimiter struct {
	totalIdleTime time.Time
	peerIdleTimes map[protocol.ValidatorIndex]time.Time
}

func (l *serveLimiter) isTotalExhausted(now time.Time) bool {
	return l.totalIdleTime.After(now.Add(totalServeBurst))
}

func (l *serveLimiter) isPeerExhausted(now time.Time, peer protocol.ValidatorIndex) bool {
	return l.peerIdleTimes[peer].After(now.Add(peerServeBurst))
}

func (c *Coordinator) chargeReply(now time.Time, peer protocol.ValidatorIndex, size int) {
	addCost := func(idleTime time.Time, rate int) time.Time {
		if idleTime.Before(now) {
			idleTime = now
		}
		return idleTime.Add(time.Duration(size+requestCostBytes) * time.Second / time.Duration(rate))
	}
	if c.limiter.peerIdleTimes == nil {
		c.limiter.peerIdleTimes = map[protocol.ValidatorIndex]time.Time{}
	}
	peerRate := max(minPeerServeRate, 2*totalServeRate/len(c.config.Genesis.Validators))
	c.limiter.totalIdleTime = addCost(c.limiter.totalIdleTime, totalServeRate)
	c.limiter.peerIdleTimes[peer] = addCost(c.limiter.peerIdleTimes[peer], peerRate)
}

// serveRequest answers a request for an envelope, a lock, a proposal, a chain or batches.
func (c *Coordinator) serveRequest(now time.Time, from protocol.ValidatorIndex, kind wire.Kind, epoch uint64, reader *wire.Reader) {
	if c.limiter.isTotalExhausted(now) || c.limiter.isPeerExhausted(now, from) {
		return
	}
	size := 0
	sendReply := func(message []byte) {
		size += len(message)
		c.config.Actions.Send(message, from)
	}
	var hash protocol.Hash
	switch kind {
	case KindEnvelopeRequest:
		if lead := c.findLeadership(readView(reader)); lead != nil && lead.isPublished {
			size = len(lead.envelope)
			c.config.Actions.SendAfterSync(append(wire.NewMessage(KindEnvelope, c.epoch), lead.envelope...), from) // R4
		}
	case KindLockRequest:
		if lock := c.voter.GetLock(); getLockRank(lock) > readView(reader) {
			sendReply(append(wire.NewMessage(KindLock, c.epoch, uint64(lock.View)), lock.Encode()...))
		}
	case KindProposalRequest:
		reader.ReadInto(hash[:])
		if proposal := c.findServedProposal(epoch, hash); proposal != nil {
			sendReply(append(wire.NewMessage(KindProposal, epoch), proposal.Encoded...))
		}
	case KindChainRequest:
		laneIndex, batchCount := reader.ReadInt(c.config.Genesis.LaneCount-1), reader.ReadInt(c.config.Genesis.MaxEpochBatches)
		if chain := c.config.Lanes.GetChain(laneIndex); batchCount > 0 && batchCount <= len(chain) {
			reply := wire.NewMessage(KindChain, c.epoch, uint64(laneIndex), uint64(batchCount))
			for _, batch := range chain[:batchCount] {
				reply = wire.AppendUvarint(append(reply, batch.BodyHash[:]...), batch.PaymentCount)
			}
			sendReply(reply)
		}
	case KindEligibleRequest:
		for count := 0; count < maxRequestBatches && reader.CountRemaining() > 0; count++ {
			laneIndex, height := reader.ReadInt(c.config.Genesis.LaneCount-1), reader.ReadInt(c.config.Genesis.MaxEpochBatches)
			reader.ReadInto(hash[:])
			if batch := c.findServedBatch(epoch, laneIndex, height, hash); batch != nil {
				sendReply(append(wire.NewMessage(KindEligible, epoch), batch.Encoded...))
			}
		}
	}
	c.chargeReply(now, from, size)
}

// findServedProposal takes the Coordinator's epoch or that of Config.PreviousBundle. It returns nil for an unknown hash.
func (c *Coordinator) findServedProposal(epoch uint64, hash protocol.Hash) *Proposal {
	if epoch == c.epoch {
		if held := c.holdings.findProposal(hash); held != nil {
			return held.Proposal
		}
		return nil
	}
	if proposal := c.config.PreviousBundle.Proposal; proposal.Hash == hash {
		return proposal
	}
	return nil
}

// findServedBatch is findServedProposal for a batch.
func (c *Coordinator) findServedBatch(epoch uint64, laneIndex, height int, hash protocol.Hash) *lane.Sealed {
	if epoch == c.epoch {
		return c.findBatch(laneIndex, height, hash)
	}
	for _, batch := range c.config.PreviousBundle.Batches {
		if batch.Hash == hash {
			return batch
		}
	}
	return nil
}
