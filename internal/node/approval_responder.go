package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/transport"
)

// The announcement of an exit is a datagram, so it is repeated. The last interval lets it leave before the transport closes.
const exitAnnouncementCount, exitAnnouncementInterval = 3, 50 * time.Millisecond

// approvalResponder withholds approvals while a validator runs no replica. Validators with lost votes
// would otherwise take it for offline, and replace its checkpoints (R16). The zero value does nothing.
type approvalResponder struct {
	transport interface {
		Send([]protocol.Message)
		Receive() <-chan []transport.Received
	}
	stopping chan struct{}
	reader   sync.WaitGroup
	// deniedRequests holds the last request of each peer that has been denied since a replica last ran.
	deniedRequests map[protocol.ValidatorIndex][]byte
}

// startReading consumes the inbound messages until stopReading.
func (r *approvalResponder) startReading() {
	if r.transport == nil {
		return
	}
	r.stopping = make(chan struct{})
	r.reader.Go(func() {
		for {
			select {
			case batch := <-r.transport.Receive():
				r.answerRequests(batch)
			case <-r.stopping:
				return
			}
		}
	})
}

func (r *approvalResponder) stopReading() {
	if r.transport != nil {
		close(r.stopping)
		r.reader.Wait()
	}
}

func (r *approvalResponder) answerRequests(batch []transport.Received) {
	for _, received := range batch {
		if answer := recovery.WithholdApproval(received.Payload); answer != nil && r.transport != nil {
			r.transport.Send([]protocol.Message{{To: []protocol.ValidatorIndex{received.From}, Payload: answer}})
			r.deniedRequests[received.From] = slices.Clone(received.Payload)
		}
	}
}

// yieldToReplica is stopReading for a replica, whose answers replace the denials. It gives none if ctx has ended.
func (r *approvalResponder) yieldToReplica(ctx context.Context) {
	r.stopReading()
	if ctx.Err() == nil {
		clear(r.deniedRequests)
	}
}

// announceExit is the last stopReading. Without it, the denials would outlast the process.
func (r *approvalResponder) announceExit() {
	r.stopReading()
	var messages []protocol.Message
	for peer, request := range r.deniedRequests {
		messages = append(messages, protocol.Message{To: []protocol.ValidatorIndex{peer}, Payload: recovery.AnnounceExit(request)})
	}
	for count := 0; count < exitAnnouncementCount && len(messages) > 0; count++ {
		r.transport.Send(messages)
		time.Sleep(exitAnnouncementInterval)
	}
}
