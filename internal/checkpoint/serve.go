package checkpoint

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const (
	// Each peer has an equal share of a quota of servedBytesPerSecond over
	// sharePeriod. A share is small in a large network, where a validator has as many more peers to ask.
	servedBytesPerSecond = 4 << 20
	sharePeriod          = time.Minute
	// Liars can make all validators answer at once, and the answers compete with the statuses. So the ordinary
	// requests share a validator's part of networkBytesPerSecond, and at least minOrdinaryBytesPerSecond (23 datagrams).
	networkBytesPerSecond     = 32 << 20
	minOrdinaryBytesPerSecond = 32 << 10
	// From urgentView on every request is urgent: a faulty batcher can leave half of the validators without megabytes of eligible batches.
	urgentView = 2
	// requestCostBytes is the charge for a request, and the least charge for an answer.
	requestCostBytes = 512
	// requestLifetime exceeds every interval at which a request is repeated.
	requestLifetime = time.Second
)

// request names one answer. Each kind uses only some of the fields.
type request struct {
	kind  wire.Kind
	epoch uint64
	view  uint32
	// height is the batch count in a request for a chain.
	lane, height int
	hash         protocol.Hash
}

// RequestQueue holds the requests of peers and their charges. It passes from one Coordinator to the next,
// so that a new epoch does not renew the peers' shares.
type RequestQueue struct {
	urgent, ordinary *egress.Queue[request]
	shares           *peerbudget.Budget
	// unanswered limits the bytes of this validator's own batch requests that get no answer, which use up its shares at the holders.
	unanswered *rate.Limiter
}

// NewRequestQueue returns an empty RequestQueue.
func NewRequestQueue(scheduler *egress.Scheduler, validatorCount int) *RequestQueue {
	newQueue := func(class egress.Class, quota egress.SharedQuota) *egress.Queue[request] {
		return egress.NewQueue[request](scheduler, egress.QueueLimits{
			Class: class, SharedQuota: quota, RequestBytes: requestCostBytes, MaxPeerRequests: maxBatchRequests * maxRequestBatches, Lifetime: requestLifetime,
		})
	}
	ordinaryRate := max(egress.DivideNetworkQuota(networkBytesPerSecond, validatorCount), minOrdinaryBytesPerSecond)
	return &RequestQueue{
		urgent:   newQueue(egress.ClassAgreement, egress.SharedQuota{}),
		ordinary: newQueue(egress.ClassRepair, egress.SharedQuota{BytesPerSecond: ordinaryRate, BurstBytes: min(ordinaryRate, egress.MaxBurstBytes)}),
		shares:   peerbudget.New(peerbudget.Limits{Reserved: servedBytesPerSecond * int(sharePeriod/time.Second) / validatorCount, Period: sharePeriod}),

		unanswered: rate.NewLimiter(unansweredBytesPerSecond, unansweredBurstBytes),
	}
}

// CountWaiting returns the number of peers with a queued request. A peer counts once for each queue.
func (q *RequestQueue) CountWaiting() int {
	return q.urgent.CountWaiting() + q.ordinary.CountWaiting()
}

// selectQueue returns nil for a request that is not served. Batches go only to subscribers unless the request is
// urgent. Many validators lack batches after a fork or in an outage, and only the liars among the subscribers then get the full rate too.
func (c *Coordinator) selectQueue(from protocol.ValidatorIndex, next request) *egress.Queue[request] {
	switch isForBatch := next.kind == KindEligibleRequest; {
	case c.isUrgent(from, next):
		return c.config.Requests.urgent
	case isForBatch && !c.config.Sample.IsSubscriber(from):
		return nil
	case isForBatch && (c.config.Sample.IsOutage() || c.isForked(next.epoch, next.lane)):
		return c.config.Requests.urgent
	}
	return c.config.Requests.ordinary
}

// isUrgent reports whether the checkpoint is late, or whether the request is from or to one of its leaders.
func (c *Coordinator) isUrgent(from protocol.ValidatorIndex, next request) bool {
	if c.voter.GetTimerView() >= urgentView {
		return true
	}
	for view := c.voter.GetView(); c.isInWindow(view); view++ {
		if leader := c.leaders.GetLeader(view); leader == from || (leader == c.config.Self && (next.kind == KindEnvelopeRequest || next.kind == KindLockRequest)) {
			return true
		}
	}
	return false
}

// isForked reports whether this validator has a fork proof of the lane, which costs the liars a batcher.
func (c *Coordinator) isForked(epoch uint64, laneIndex int) bool {
	isInLane := func(proof ForkProof) bool { return proof[0].Epoch == epoch && proof[0].Lane == laneIndex }
	previous := c.config.PreviousBundle
	return slices.ContainsFunc(c.config.Lanes.GetForkProofs(), isInLane) || (previous != nil && slices.ContainsFunc(previous.Proposal.ForkProofs, isInLane))
}

// handleRequest queues a request for an envelope, a lock, a proposal, a chain or batches.
//
// A batch is charged when it is requested, whether or not it is sent. An honest peer spreads its requests over many
// holders, and a peer that asks all the time has no share left when a fork or a late view opens the urgent queue.
func (c *Coordinator) handleRequest(now time.Time, from protocol.ValidatorIndex, kind wire.Kind, epoch uint64, reader *wire.Reader) {
	members, queues := c.config.Members, c.config.Requests
	if queues.shares.Renew(now); queues.shares.GetAvailable(from) == 0 {
		return
	}
	named := make([]request, 0, maxRequestBatches)
	for range maxRequestBatches {
		next := request{kind: kind, epoch: epoch}
		switch kind {
		case KindEnvelopeRequest, KindLockRequest:
			next.view = readView(reader)
		case KindChainRequest, KindEligibleRequest:
			next.lane, next.height = reader.ReadInt(members.LaneCount-1), reader.ReadInt(members.MaxEpochBatches)
		}
		if kind == KindProposalRequest || kind == KindEligibleRequest {
			reader.ReadInto(next.hash[:])
		}
		if reader.HasFailed() {
			break
		}
		answer := c.findAnswer(next)
		isServed := answer.appendBody != nil && queues.shares.GetAvailable(from) > 0 && !slices.Contains(named, next)
		if queue := c.selectQueue(from, next); queue != nil && isServed {
			// Only a request that competes with others waits for the next tick.
			if queue.AddRequest(now, from, next, answer.maxBodyBytes); queue.CountWaiting() == 1 {
				c.serveQueue(now, queue)
			}
		}
		if kind != KindEligibleRequest {
			break
		}
		named = append(named, next)
		queues.shares.Charge(from, max(answer.maxBodyBytes, requestCostBytes))
	}
}

// serveRequests sends the answers that the rates allow.
func (c *Coordinator) serveRequests(now time.Time) {
	c.serveQueue(now, c.config.Requests.urgent)
	c.serveQueue(now, c.config.Requests.ordinary)
}

func (c *Coordinator) serveQueue(now time.Time, queue *egress.Queue[request]) {
	shares := c.config.Requests.shares
	for peer, next, isFound := queue.TakeRequest(now); isFound; peer, next, isFound = queue.TakeRequest(now) {
		var message []byte
		isCharged := next.kind == KindEligibleRequest
		if answer := c.findAnswer(next); answer.appendBody != nil && (isCharged || shares.GetAvailable(peer) > 0) {
			message = answer.appendBody(wire.NewMessage(answer.kind, next.epoch))
			if answer.kind == KindEnvelope {
				c.config.Actions.SendAfterSync(message, peer) // R4
			} else {
				c.config.Actions.Send(message, peer)
			}
		}
		if chargedBytes := queue.ChargeAnswer(now, len(message)); !isCharged {
			shares.Charge(peer, chargedBytes)
		}
	}
}

// answer is encoded only when it is sent, so a request that stays queued costs no copy.
type answer struct {
	kind         wire.Kind
	maxBodyBytes int
	appendBody   func(message []byte) []byte // nil if there is no answer
}

func newEncodedAnswer(kind wire.Kind, body []byte) answer {
	return answer{kind, len(body), func(message []byte) []byte { return append(message, body...) }}
}

// findAnswer serves the Coordinator's epoch, and the proposal and the batches of Config.PreviousBundle.
func (c *Coordinator) findAnswer(next request) answer {
	if next.epoch != c.epoch {
		return c.findPreviousAnswer(next)
	}
	switch next.kind {
	case KindEnvelopeRequest:
		if lead := c.findLeadership(next.view); lead != nil && lead.isPublished {
			return newEncodedAnswer(KindEnvelope, lead.envelope)
		}
	case KindLockRequest:
		if lock := c.voter.GetLock(); getLockRank(lock) > next.view {
			return answer{KindLock, agreement.GetMaxCertificateSize(len(c.config.Members.Validators)), func(message []byte) []byte {
				return append(wire.AppendUvarint(message, lock.View), lock.Encode()...)
			}}
		}
	case KindProposalRequest:
		if held := c.holdings.findProposal(next.hash); held != nil {
			return newEncodedAnswer(KindProposal, held.Encoded)
		}
	case KindChainRequest:
		if chain := c.config.Lanes.GetChain(next.lane); next.height > 0 && next.height <= len(chain) {
			return answer{KindChain, next.height * maxHeaderSize, func(message []byte) []byte { return appendChain(message, next.lane, chain[:next.height]) }}
		}
	case KindEligibleRequest:
		if batch := c.findBatch(next.lane, next.height, next.hash); batch != nil {
			return newEncodedAnswer(KindEligible, batch.Encoded)
		}
	}
	return answer{}
}

func (c *Coordinator) findPreviousAnswer(next request) answer {
	bundle := c.config.PreviousBundle
	switch {
	case bundle == nil || next.epoch != c.epoch-1:
	case next.kind == KindProposalRequest && next.hash == bundle.Proposal.Hash:
		return newEncodedAnswer(KindProposal, bundle.Proposal.Encoded)
	case next.kind == KindEligibleRequest:
		for _, batch := range bundle.Batches {
			if batch.Hash == next.hash && batch.Lane == next.lane {
				return newEncodedAnswer(KindEligible, batch.Encoded)
			}
		}
	}
	return answer{}
}

func appendChain(message []byte, laneIndex int, chain []*lane.Batch) []byte {
	message = wire.AppendUvarint(wire.AppendUvarint(message, laneIndex), len(chain))
	for _, batch := range chain {
		message = wire.AppendUvarint(append(message, batch.BodyHash[:]...), batch.PaymentCount)
	}
	return message
}
