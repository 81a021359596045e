package statesync

import (
	"context"
	"sync"
	"time"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/imagefile"
)

// Limits of a Server.
const (
	// minReplyCostBytes is the least charge to the quota. It also bounds the request rate, at egress.MaxBytesPerSecond.
	minReplyCostBytes = 32 << 10
	// droppedRequestDelay paces the requests that the quota refuses.
	droppedRequestDelay = 250 * time.Millisecond
	// maxQueuedRequests is per peer and requestGroup. Further requests are dropped.
	maxQueuedRequests = 2 * maxPeerRequests
)

// ImageSource is the part of storage.Store that a Server reads.
type ImageSource interface {
	ListImages() []uint64
	ReadImageDescriptor(number uint64) (descriptor *imagefile.Descriptor, isStored bool)
	ReadImageChunk(number uint64, index int) (chunk []byte, isStored bool)
	// ReadCheckpointPart returns nil if the part is not stored.
	ReadCheckpointPart(number uint64, part int) []byte
}

// Server answers state sync requests, one at a time. The peer that has used the least of its quota goes first,
// so peers that request without end delay only each other.
type Server struct {
	source ImageSource
	send   func([]protocol.Message)
	quota  quota
	flows  [requestGroupCount]*egress.Flow
	ctx    context.Context
	cancel context.CancelFunc
	wakeUp chan struct{} // has capacity 1
	worker sync.WaitGroup

	mutex sync.Mutex
	peers []*servedPeer // by peer ID
}

// requestGroup selects a queue and a Flow. Offers have short timeouts, so they must not wait for the upload of chunks.
type requestGroup int

const (
	groupControl requestGroup = iota
	groupData
	requestGroupCount
)

func (m message) getGroup() requestGroup {
	if m.kind == kindOfferRequest || m.chunkIndex == keepAliveChunkIndex {
		return groupControl
	}
	return groupData
}

type servedPeer struct {
	requests [requestGroupCount][]message
	// Only the worker uses the following fields. After a refused request, the next one waits until readyAt.
	readyAt time.Time
	usage   peerUsage
}

// NewServer returns a server that replies through send, which must not block. isArchive tells that source keeps every checkpoint.
func NewServer(source ImageSource, validatorCount int, isArchive bool, scheduler *egress.Scheduler, send func([]protocol.Message)) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{
		source: source, send: send, quota: quota{validatorCount: validatorCount, isArchive: isArchive}, ctx: ctx, cancel: cancel,
		wakeUp: make(chan struct{}, 1),
	}
	for group := range s.flows {
		s.flows[group] = scheduler.NewFlow(egress.ClassStateSync)
	}
	s.worker.Go(s.serveRequests)
	return s
}

// HandleMessage queues a request without blocking, and ignores any other message.
func (s *Server) HandleMessage(from protocol.ValidatorIndex, encoded []byte) {
	request, err := decodeMessage(encoded)
	if err != nil || !request.isRequest() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.peers) <= int(from) {
		s.peers = append(s.peers, &servedPeer{})
	}
	if queued := &s.peers[from].requests[request.getGroup()]; len(*queued) < maxQueuedRequests {
		*queued = append(*queued, request)
		select {
		case s.wakeUp <- struct{}{}:
		default:
		}
	}
}

// takeRequest removes the next request. Without one that is ready, it returns the time after which to try again.
func (s *Server) takeRequest(now time.Time, group requestGroup) (from protocol.ValidatorIndex, request message, delay time.Duration) {
	if delay = s.flows[group].GetDelay(now); delay > 0 {
		return 0, message{}, min(delay, schedulePeriod) // The rate can rise meanwhile.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var next *servedPeer
	delay = time.Hour
	for index, peer := range s.peers {
		switch {
		case len(peer.requests[group]) == 0:
		case peer.readyAt.After(now):
			delay = min(delay, peer.readyAt.Sub(now))
		case next == nil || peer.usage.paidAt.Before(next.usage.paidAt):
			next, from = peer, protocol.ValidatorIndex(index)
		}
	}
	if next == nil {
		return 0, message{}, delay
	}
	request, next.requests[group] = next.requests[group][0], next.requests[group][1:]
	return from, request, 0
}

func (s *Server) getPeer(peerID protocol.ValidatorIndex) *servedPeer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.peers[peerID]
}

func (s *Server) serveRequests() {
	for s.ctx.Err() == nil {
		now := time.Now()
		from, request, delay := s.takeRequest(now, groupControl)
		if controlDelay := delay; controlDelay > 0 {
			from, request, delay = s.takeRequest(now, groupData)
			delay = min(delay, controlDelay)
		}
		if delay > 0 {
			s.waitFor(delay, s.wakeUp)
		} else if peer := s.getPeer(from); !s.quota.admitRequest(now, &peer.usage, request) {
			peer.readyAt = now.Add(droppedRequestDelay)
		} else {
			reply := s.buildReply(request)
			encoded := reply.encode()
			s.send([]protocol.Message{{To: []protocol.ValidatorIndex{from}, Payload: encoded}})
			costBytes := max(len(encoded), minReplyCostBytes)
			s.quota.chargeReply(now, &peer.usage, request, reply, costBytes)
			s.flows[request.getGroup()].ChargeBytes(time.Now(), len(encoded))
			s.waitFor(minReplyCostBytes*time.Second/egress.MaxBytesPerSecond, nil)
		}
	}
}

func (s *Server) waitFor(duration time.Duration, wakeUp <-chan struct{}) {
	select {
	case <-time.After(duration):
	case <-wakeUp:
	case <-s.ctx.Done():
	}
}

func (s *Server) buildReply(request message) message {
	if request.kind == kindCheckpointRequest {
		encoded := s.source.ReadCheckpointPart(request.number, request.chunkIndex)
		return message{kind: kindCheckpoint, number: request.number, chunkIndex: request.chunkIndex, payload: encoded}
	}
	if request.kind == kindChunkRequest {
		chunk, _ := s.source.ReadImageChunk(request.number, request.chunkIndex)
		return message{kind: kindChunk, number: request.number, chunkIndex: request.chunkIndex, payload: chunk}
	}
	if numbers := s.source.ListImages(); len(numbers) > 0 && numbers[len(numbers)-1] > request.number {
		newest := numbers[len(numbers)-1]
		if descriptor, isStored := s.source.ReadImageDescriptor(newest); isStored {
			return message{kind: kindOffer, number: newest, payload: descriptor.Encode()}
		}
	}
	return message{kind: kindOffer}
}

// Close drops the queued requests and returns once the source is no longer in use.
func (s *Server) Close() {
	s.cancel()
	s.worker.Wait()
}
