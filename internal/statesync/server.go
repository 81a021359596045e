package statesync

import (
	"context"
	"sync"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/imagefile"
)

// Limits of a Server. The total is under twice the bandwidth that voting takes at peak load.
const (
	totalBytesPerSecond = 8 << 20
	peerBytesPerSecond  = 4 << 20
	// minReplyCostBytes is charged for a smaller reply, which bounds the request rate.
	minReplyCostBytes = 32 << 10
	// maxQueuedRequests is per peer. Further requests are dropped.
	maxQueuedRequests = 2 * maxPeerRequests
)

// ImageSource is the part of storage.Store that a Server reads.
type ImageSource interface {
	ListImages() []uint64
	ReadImageDescriptor(number uint64) (descriptor *imagefile.Descriptor, isStored bool)
	ReadImageChunk(number uint64, index int) (chunk []byte, isStored bool)
	ReadCheckpoint(number uint64) (encoded []byte, isStored bool)
}

// Server answers state sync requests. Each peer with queued requests has one goroutine, and these
// take turns in FIFO order, so peers get equal shares and one reply is read at a time.
type Server struct {
	source  ImageSource
	send    func([]protocol.Message)
	ctx     context.Context
	cancel  context.CancelFunc
	turn    chan struct{} // a semaphore of capacity 1
	workers sync.WaitGroup

	mutex  sync.Mutex
	queues map[protocol.ValidatorIndex][]message // has a key exactly while that peer's goroutine runs
}

// NewServer returns a server that replies through send, which must not block.
func NewServer(source ImageSource, send func([]protocol.Message)) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{
		source: source, send: send, ctx: ctx, cancel: cancel,
		turn: make(chan struct{}, 1), queues: make(map[protocol.ValidatorIndex][]message),
	}
}

// HandleMessage queues a request without blocking, and ignores any other message.
func (s *Server) HandleMessage(from protocol.ValidatorIndex, encoded []byte) {
	request, err := decodeMessage(encoded)
	if err != nil || !request.isRequest() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue, isActive := s.queues[from]
	if len(queue) >= maxQueuedRequests || s.ctx.Err() != nil {
		return
	}
	s.queues[from] = append(queue, request)
	if !isActive {
		s.workers.Go(func() { s.servePeer(from) })
	}
}

func (s *Server) takeRequest(peer protocol.ValidatorIndex) (request message, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[peer]
	if len(queue) == 0 || s.ctx.Err() != nil {
		delete(s.queues, peer)
		return message{}, false
	}
	s.queues[peer] = queue[1:]
	return queue[0], true
}

func (s *Server) servePeer(peer protocol.ValidatorIndex) {
	for request, isFound := s.takeRequest(peer); isFound; request, isFound = s.takeRequest(peer) {
		s.turn <- struct{}{}
		var costBytes time.Duration
		if s.ctx.Err() == nil {
			reply := s.buildReply(request).encode()
			s.send([]protocol.Message{{To: []protocol.ValidatorIndex{peer}, Payload: reply}})
			costBytes = time.Duration(max(len(reply), minReplyCostBytes))
		}
		turnDuration := costBytes * time.Second / totalBytesPerSecond
		s.waitFor(turnDuration)
		<-s.turn
		s.waitFor(costBytes*time.Second/peerBytesPerSecond - turnDuration)
	}
}

func (s *Server) waitFor(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-s.ctx.Done():
	}
}

func (s *Server) buildReply(request message) message {
	if request.kind == kindCheckpointRequest {
		encoded, _ := s.source.ReadCheckpoint(request.number)
		return message{kind: kindCheckpoint, number: request.number, payload: encoded}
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
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.workers.Wait()
}
