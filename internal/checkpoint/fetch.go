package checkpoint

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// fetchWindowBytes limits the batches of one attempt, so that a single holder sends them within requestLifetime.
	fetchWindowBytes = servedBytesPerSecond / 2
	// Holders charge unanswered requests too. The shares of a quorum are renewed at more than unansweredBytesPerSecond.
	unansweredBytesPerSecond = servedBytesPerSecond / 2
	unansweredBurstBytes     = unansweredBytesPerSecond * int(sharePeriod/time.Second) / 3
)

// batchFetch paces the requests for the eligible batches of one proposal.
type batchFetch struct {
	fetchState
	// The last attempt requested the batches at indexes of Eligible, each from peerCount holders.
	indexes   []int
	peerCount int
}

// getMissingBytes returns the largest possible size of an eligible batch, or 0 if the batch is here.
func (p *heldProposal) getMissingBytes(index int) int {
	if p.batches[index] != nil {
		return 0
	}
	return max(p.Eligible[index].PaymentCount*lane.MaxPaymentSize, requestCostBytes)
}

// beginBatchAttempt selects the next batches to request, and reports whether that request is due.
func (c *Coordinator) beginBatchAttempt(now time.Time, held *heldProposal) bool {
	fetch, unansweredBytes := &held.fetch, 0
	for _, index := range fetch.indexes {
		unansweredBytes += fetch.peerCount * held.getMissingBytes(index)
	}
	if unansweredBytes == 0 && len(fetch.indexes) > 0 {
		fetch.fetchState = fetchState{}
	}
	if now.Before(fetch.nextTime) || !c.config.Requests.unanswered.AllowN(now, min(unansweredBytes, c.config.Requests.unanswered.Burst())) {
		return false
	}
	fetch.indexes, fetch.peerCount = nil, fetch.beginAttempt(now, c.retryInterval)
	windowBytes := 0
	for index := 0; index < len(held.Eligible) && windowBytes < fetchWindowBytes && len(fetch.indexes) < maxBatchRequests*maxRequestBatches; index++ {
		if missingBytes := held.getMissingBytes(index); missingBytes > 0 {
			fetch.indexes, windowBytes = append(fetch.indexes, index), windowBytes+missingBytes
		}
	}
	return true
}

// requestBatches asks holders for some of the missing batches of held, if an attempt is due.
func (c *Coordinator) requestBatches(now time.Time, held *heldProposal, holders []protocol.ValidatorIndex) {
	if !c.beginBatchAttempt(now, held) {
		return
	}
	// A holder serves only its subscribers before urgentView. From then on, half of the attempts go to any holder.
	members := slices.DeleteFunc(slices.Clone(holders), func(holder protocol.ValidatorIndex) bool { return !c.config.Sample.IsResponsiveMember(holder) })
	if len(members) > 0 && (c.voter.GetTimerView() < urgentView || held.fetch.attemptCount%2 == 1) {
		holders = members
	}
	// A peer whose queue is full of liars' requests answers only a first request at once, so many peers are asked for little.
	for indexes := range slices.Chunk(held.fetch.indexes, (len(held.fetch.indexes)+maxBatchRequests-1)/maxBatchRequests) {
		request := wire.NewMessage(KindEligibleRequest, c.epoch)
		for _, index := range indexes {
			eligible := &held.Eligible[index]
			request = append(wire.AppendUvarint(wire.AppendUvarint(request, eligible.Lane), eligible.Height), eligible.Hash[:]...)
		}
		c.config.Actions.Send(request, c.choosePeers(holders, held.fetch.peerCount)...)
	}
}
