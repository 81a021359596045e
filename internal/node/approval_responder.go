package node

import (
	"sync"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/transport"
)

// approvalResponder withholds approvals while a validator runs no replica. Validators with lost votes
// would otherwise take it for offline, and replace its checkpoints (R16). The zero value does nothing.
type approvalResponder struct {
	transport *transport.Endpoint
	stopping  chan struct{}
	reader    sync.WaitGroup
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
		}
	}
}
