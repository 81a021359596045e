package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/internal/wire"
)

// recordingTransport keeps the last payload for each peer.
type recordingTransport struct {
	inbound      chan []transport.Received
	lastPayloads map[protocol.ValidatorIndex][]byte
}

func (r *recordingTransport) Receive() <-chan []transport.Received { return r.inbound }

func (r *recordingTransport) Send(messages []protocol.Message) {
	for _, message := range messages {
		r.lastPayloads[message.To[0]] = message.Payload
	}
}

// KB1441. An announcement to peer 1 would replace the answer of the replica.
func TestExitIsAnnouncedToThePeersThatWereDeniedSinceTheLastReplica(t *testing.T) {
	endpoint := &recordingTransport{inbound: make(chan []transport.Received), lastPayloads: map[protocol.ValidatorIndex][]byte{}}
	responder := approvalResponder{transport: endpoint, deniedRequests: map[protocol.ValidatorIndex][]byte{}}
	request := wire.NewMessage(checkpoint.KindApprovalRequest, 7)
	responder.startReading()
	endpoint.inbound <- []transport.Received{{From: 1, Payload: request}}
	responder.yieldToReplica(t.Context())
	responder.startReading()
	endpoint.inbound <- []transport.Received{{From: 2, Payload: request}}
	responder.announceExit()
	require.Equal(t, map[protocol.ValidatorIndex][]byte{1: recovery.WithholdApproval(request), 2: recovery.AnnounceExit(request)}, endpoint.lastPayloads)
}

// KB1441. A replica that is created after the stop answers nobody.
func TestExitIsAnnouncedAfterAStopWhileLoading(t *testing.T) {
	endpoint := &recordingTransport{inbound: make(chan []transport.Received), lastPayloads: map[protocol.ValidatorIndex][]byte{}}
	responder := approvalResponder{transport: endpoint, deniedRequests: map[protocol.ValidatorIndex][]byte{}}
	request := wire.NewMessage(checkpoint.KindApprovalRequest, 7)
	ctx, cancel := context.WithCancel(t.Context())
	responder.startReading()
	endpoint.inbound <- []transport.Received{{From: 1, Payload: request}}
	cancel()
	responder.yieldToReplica(ctx)
	responder.startReading()
	responder.announceExit()
	require.Equal(t, recovery.AnnounceExit(request), endpoint.lastPayloads[1])
}
