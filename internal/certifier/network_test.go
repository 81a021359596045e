package certifier

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/keyring/keyringtest"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	testValidatorCount, testEpoch = 1000, 3
	testGateway                   = 999
	testMessageBytes              = 1400
	// answerMessageCount messages hold a threshold of signatures.
	answerMessageCount = 7
)

// network runs the Certifier of each validator for one lane, and delivers messages at once.
type network struct {
	t          *testing.T
	now        time.Time
	members    *membership.Configuration
	header     ledger.Header
	certifiers []*Certifier
	actions    []protocol.Actions
	order      *failover.Order
	batchCount int
	// completedCount counts the calls of Config.OnCompleted, and jobCount the jobs.
	completedCount, jobCount int
	// isFinal and editMessage are for tests to replace. A nil payload is lost.
	isFinal     func(validator int, id payment.ID) bool
	editMessage func(from, to protocol.ValidatorIndex, payload []byte) []byte
	// sentCounts counts the datagrams of each kind, and askedAggregators lists the recipients of the requests.
	sentCounts       map[wire.Kind]int
	askedAggregators []protocol.ValidatorIndex
}

func newNetwork(t *testing.T) *network {
	n := &network{
		t: t, now: time.Unix(1e9, 0), actions: make([]protocol.Actions, testValidatorCount), sentCounts: map[wire.Kind]int{},
		order:   failover.DrawOrder(testValidatorCount, rand.New(rand.NewPCG(1, 1))),
		isFinal: func(int, payment.ID) bool { return true }, editMessage: func(_, _ protocol.ValidatorIndex, payload []byte) []byte { return payload },
		members: &membership.Configuration{
			Validators: make([]membership.Validator, testValidatorCount), Parameters: params.Parameters{ValidatorCount: testValidatorCount, SampleSize: 169},
			AttestationThresholds: params.ComputeAttestationThresholds(testValidatorCount), LaneCount: 1, MaxEpochBatches: 50,
		},
	}
	n.header.TimeMillis = uint64(n.now.UnixMilli())
	for index := range testValidatorCount {
		n.certifiers = append(n.certifiers, New(Config{
			Members: n.members, Self: uint16(index), Keyring: keyringtest.PlainKeyring(index), Actions: &n.actions[index], MaxMessageBytes: testMessageBytes,
			IsFinal:     func(_ uint64, entry *lane.Payment) bool { return n.isFinal(index, entry.ID) },
			OnCompleted: func(time.Time) { n.completedCount++ },
		}, 0))
	}
	n.applyCheckpoint()
	return n
}

// applyCheckpoint applies a certificate that lacks the votes of every fourth validator.
func (n *network) applyCheckpoint() {
	certificate := &agreement.Certificate{Epoch: n.header.Number + 1, PreviousRoot: n.header.ComputeRoot(), ProposalHash: protocol.Hash{byte(n.header.Number)}}
	digest := certificate.ComputeDigest(n.members.NetworkID, agreement.PhaseCommit)
	for signer := range protocol.ValidatorIndex(testValidatorCount) {
		if signer%4 > 0 {
			certificate.Signers, certificate.Signatures = append(certificate.Signers, signer), append(certificate.Signatures, keyringtest.PlainKeyring(signer).Sign(digest))
		}
	}
	for _, certifier := range n.certifiers {
		certifier.RecordCheckpoint(&n.header, certificate)
	}
	n.header.Number++
}

// addBatch gives every validator a batch, and returns the gateway's ticket for each entry. An ID starts with its index.
func (n *network) addBatch(paymentCount int) (tickets []*Ticket) {
	batch := &lane.Batch{Sealed: &lane.Sealed{}, Payments: make([]lane.Payment, paymentCount)}
	batch.Epoch, batch.Height = testEpoch, n.batchCount
	for index := range batch.Payments {
		batch.Payments[index].ID = payment.ID{byte(index), byte(n.batchCount)}
	}
	for _, certifier := range n.certifiers {
		certifier.AddBatch(batch)
	}
	for index := range paymentCount {
		tickets = append(tickets, n.certifiers[testGateway].NewTicket(Entry{Epoch: testEpoch, Height: n.batchCount, Index: index}))
	}
	n.batchCount++
	return tickets
}

func (n *network) getLane() *laneState {
	return n.certifiers[testGateway].findLane(laneKey{epoch: testEpoch})
}

func (n *network) deliverMessages() {
	for hasMessages := true; hasMessages; {
		hasMessages = false
		for from := range protocol.ValidatorIndex(testValidatorCount) {
			actions := n.actions[from]
			n.actions[from] = protocol.Actions{}
			for _, job := range actions.Jobs {
				hasMessages, n.jobCount = true, n.jobCount+1
				job.Run()(n.now)
			}
			for _, message := range actions.Messages {
				require.NotEqual(n.t, wire.KindBatchStatement, wire.Kind(message.Payload[0]), "a statement must wait for the log")
			}
			for _, message := range slices.Concat(actions.Messages, actions.SyncedMessages) {
				require.True(n.t, wire.IsWithinLimit(message.Payload) && len(message.Payload) <= testMessageBytes)
				for _, to := range message.To {
					hasMessages = true
					n.deliverMessage(from, to, message.Payload)
				}
			}
		}
	}
}

func (n *network) deliverMessage(from, to protocol.ValidatorIndex, payload []byte) {
	kind := wire.Kind(payload[0])
	if n.sentCounts[kind]++; kind == wire.KindBatchCertificateRequest {
		n.askedAggregators = append(n.askedAggregators, to)
	}
	if payload = n.editMessage(from, to, slices.Clone(payload)); payload != nil {
		n.certifiers[to].HandleMessage(n.now, from, payload)
	}
}

// runRound awaits tickets and signs the batches. It reports whether the gateway still expects all certificates.
func (n *network) runRound(tickets ...*Ticket) (isExpected bool) {
	isExpected = true
	for _, ticket := range tickets {
		isExpected = ticket.Await(n.isFinal(testGateway, ticket.batch.Payments[ticket.Entry.Index].ID)) && isExpected
	}
	n.certifiers[testGateway].Tick(n.now)
	n.deliverMessages()
	for _, certifier := range n.certifiers {
		certifier.SignBatches()
	}
	n.deliverMessages()
	return isExpected
}

// countRounds returns the rounds until each of tickets has a certificate that a terminal accepts.
func (n *network) countRounds(tickets ...*Ticket) (roundCount int) {
	for ; slices.ContainsFunc(tickets, func(ticket *Ticket) bool { return !ticket.IsComplete() }); roundCount++ {
		require.True(n.t, n.runRound(tickets...), "round %d", roundCount)
		require.Less(n.t, roundCount, 20)
	}
	verifier := failover.Verifier{Keyring: keyringtest.PlainKeyring(0), Thresholds: n.members.SelectThresholds(), Committee: n.members.GetCommitteeRule()}
	for _, ticket := range tickets {
		proof := batchcert.Proof{Certificate: ticket.BuildCertificate(Terminal{Attestors: n.order.GetAttestors(), Clock: n.now})}
		outcome := payment.Outcome{ID: ticket.batch.Payments[ticket.Entry.Index].ID, Status: payment.StatusFinal, Epoch: testEpoch}
		require.NoError(n.t, failover.VerifyProof(&verifier, n.order, n.now, outcome, proof))
	}
	return roundCount
}

// rankAggregators runs the rounds after which the gateway has judged the aggregators of its completed requests.
func (n *network) rankAggregators() {
	for range retryRounds {
		n.runRound()
	}
	n.askedAggregators = nil
	clear(n.sentCounts)
}
