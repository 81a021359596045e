package certifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func TestFaultyGatewaysOrderNoMoreAnswersThanThePeakLoad(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB902", "answers per second") {
		return
	}
	n := newNetwork(t)
	ticket := n.addBatch(1)[0]
	n.countRounds(ticket)
	aggregator := n.askedAggregators[0]
	message := (&request{indexes: []uint16{0}}).appendEncoding(encodePrefix(wire.KindBatchCertificateRequest, 0, &ticket.batch.subject))
	n.editMessage = func(_, _ protocol.ValidatorIndex, _ []byte) []byte { return nil }
	clear(n.sentCounts)
	// The first gateway takes the shared part of the budget, and the others their reserved parts.
	for gateway := range protocol.ValidatorIndex(testValidatorCount / 5) {
		for range answersPerSecond * answerPeriodSeconds {
			n.certifiers[aggregator].HandleMessage(n.now, gateway, message)
		}
	}
	n.deliverMessages()
	require.LessOrEqual(t, n.sentCounts[wire.KindBatchSignatures]/answerMessageCount/answerPeriodSeconds, answersPerSecond, "answers per second")
}

// Without a ticket, each terminal needs its own attestations.
func TestBatchCertificatesContinueAfterAChangeOfKeys(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1061", "the first epoch after the boundary has no batch certificate") {
		return
	}
	hasTicket := func(boundaryNumber uint64) bool {
		n := newNetwork(t)
		n.header.BoundaryNumber = boundaryNumber
		n.applyCheckpoint()
		batch := &lane.Batch{Sealed: &lane.Sealed{}, Payments: make([]lane.Payment, 1)}
		batch.Epoch = testEpoch + 1
		n.certifiers[testGateway].AddBatch(batch)
		return n.certifiers[testGateway].NewTicket(Entry{Epoch: batch.Epoch}) != nil
	}
	require.True(t, hasTicket(0), "control without a boundary")
	require.True(t, hasTicket(testEpoch), "the first epoch after the boundary has no batch certificate")
}
