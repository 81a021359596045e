package checkpoint

import (
	"testing"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// startAlone starts validator self of five with chain in lane 0. The test plays the other validators.
func startAlone(t testing.TB, f fixture, self int, chain []*lane.Batch) *testNode {
	n := newTestNetwork(t, f, 1)
	node := n.addNode(self, [][]*lane.Batch{chain, nil}, Report{})
	node.start()
	n.runFor(20 * time.Millisecond)
	return node
}

func (node *testNode) deliverMessage(from protocol.ValidatorIndex, message []byte) {
	node.receiveMessage(from, message)
	node.performActions()
	node.network.runFor(40 * time.Millisecond)
}

func (node *testNode) hasVoted(phase agreement.Phase, view uint32) bool {
	_, isKnown := node.network.signatures[[3]uint32{uint32(node.self), uint32(phase), view}]
	return isKnown
}

func encodeEnvelopeMessage(envelope Envelope) []byte {
	return append(wire.NewMessage(KindEnvelope, testEpoch), envelope.Encode()...)
}

func encodeLockMessage(lock *agreement.Certificate) []byte {
	return append(wire.NewMessage(KindLock, testEpoch, uint64(lock.View)), lock.Encode()...)
}

// TestLockedValidatorChecksEnvelopes offers proposal B in view 2 to a validator that is locked on A in view 0 (R9).
func TestLockedValidatorChecksEnvelopes(t *testing.T) {
	f := newFixture(t, 5, 2)
	draftA, chain := f.buildValidDraft(1)
	draftB, _ := f.buildValidDraft(2)
	proposalA, proposalB := draftA.Encode(), draftB.Encode()
	hashA, hashB := ComputeProposalHash(f.members.NetworkID, proposalA), ComputeProposalHash(f.members.NetworkID, proposalB)
	signViewChange := func(view uint32, signerCount int) *agreement.Certificate {
		return f.signQuorum(agreement.PhaseViewChange, view, protocol.Hash{}, signerCount)
	}
	viewChange, lockB := signViewChange(2, 4), f.signQuorum(agreement.PhasePrepare, 1, hashB, 4)
	for name, test := range map[string]struct {
		from           protocol.ValidatorIndex
		envelope       Envelope
		isVoteExpected bool
	}{
		"locked proposal":          {2, Envelope{2, viewChange, nil, proposalA}, true},
		"later lock":               {2, Envelope{2, viewChange, lockB, proposalB}, true},
		"no lock":                  {2, Envelope{2, viewChange, nil, proposalB}, false},
		"lock below quorum":        {2, Envelope{2, viewChange, f.signQuorum(agreement.PhasePrepare, 1, hashB, 3), proposalB}, false},
		"lock of another phase":    {2, Envelope{2, viewChange, f.signQuorum(agreement.PhaseViewChange, 1, hashB, 4), proposalB}, false},
		"lock of another proposal": {2, Envelope{2, viewChange, lockB, proposalA}, false},
		"not the leader":           {1, Envelope{2, viewChange, lockB, proposalB}, false},
		"no view change":           {2, Envelope{2, nil, lockB, proposalB}, false},
		"view change below quorum": {2, Envelope{2, signViewChange(2, 3), lockB, proposalB}, false},
		"earlier view change":      {2, Envelope{2, signViewChange(1, 4), lockB, proposalB}, false},
	} {
		node := startAlone(t, f, 4, chain)
		node.deliverMessage(0, encodeEnvelopeMessage(Envelope{Proposal: proposalA}))
		node.deliverMessage(0, encodeLockMessage(f.signQuorum(agreement.PhasePrepare, 0, hashA, 4)))
		node.crash(0)
		node.start()
		node.deliverMessage(test.from, encodeEnvelopeMessage(test.envelope))
		if !node.hasVoted(agreement.PhaseCommit, 0) || node.hasVoted(agreement.PhasePrepare, 2) != test.isVoteExpected {
			t.Errorf("%s: vote in view 2 is %t, expected %t", name, node.hasVoted(agreement.PhasePrepare, 2), test.isVoteExpected)
		}
	}
}

// TestVoteWaitsForEligibleBatches also checks that the fetched batches are served after a restart (R4).
func TestVoteWaitsForEligibleBatches(t *testing.T) {
	f := newFixture(t, 5, 2)
	draft, chain := f.buildValidDraft()
	node := startAlone(t, f, 4, chain[:1])
	node.deliverMessage(0, encodeEnvelopeMessage(Envelope{Proposal: draft.Encode()}))
	node.deliverMessage(1, append(wire.NewMessage(KindEligible, testEpoch), f.extendChain(chain[:1], 0, 1, 4)[1].Encoded...))
	if node.hasVoted(agreement.PhasePrepare, 0) {
		t.Fatal("validator voted without an eligible batch")
	}
	node.deliverMessage(1, append(wire.NewMessage(KindEligible, testEpoch), chain[1].Encoded...))
	if !node.hasVoted(agreement.PhasePrepare, 0) {
		t.Fatal("validator did not vote with all eligible batches")
	}
	node.crash(0)
	node.start()
	fresh := node.network.addNode(3, [][]*lane.Batch{nil, nil}, Report{})
	fresh.start()
	certificate := f.signQuorum(agreement.PhaseCommit, 0, ComputeProposalHash(f.members.NetworkID, draft.Encode()), 5)
	fresh.coordinator.HandleCertificate(node.network.now, 4, certificate)
	node.network.requireBundles(2 * time.Second)
}

func TestLeaderIgnoresInvalidSignaturesAndFalseLockClaims(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 10, 2), 1)
	n.addMixedNodes()
	leader := n.nodes[1]
	for _, node := range n.nodes[1:9] {
		node.start()
	}
	n.runFor(500 * time.Millisecond)
	forged := ReportMessage{Epoch: testEpoch, View: 1, Report: SignReport(n.members, getKeyring(8), 9, testEpoch, Report{})}
	leader.deliverMessage(9, EncodeVoteMessage(testEpoch, agreement.Vote{View: 1}, 0))
	leader.deliverMessage(9, forged.Encode())
	claim := agreement.Vote{View: 1, Signature: n.signQuorum(agreement.PhaseViewChange, 1, protocol.Hash{}, 1).Signatures[0]}
	leader.deliverMessage(0, EncodeVoteMessage(testEpoch, claim, 1))
	n.requireBundles(2 * testViewTimeout)
	if view := leader.bundle.Certificate.View; view != 1 || !leader.coordinator.faultyPeers.HasPeer(9) {
		t.Fatalf("certificate has view %d and faulty peers are %v, expected view 1 and validator 9", view, leader.coordinator.faultyPeers)
	}
}

func TestAuthorize(t *testing.T) {
	c := startAlone(t, newFixture(t, 5, 2), 4, nil).coordinator
	for _, test := range []struct {
		origin   protocol.ValidatorIndex
		topic    broadcast.Topic
		size     int
		expected broadcast.Verdict
	}{
		{0, broadcast.Topic{Kind: TopicEnvelope, Epoch: testEpoch}, 10_000, broadcast.Accept},
		{2, broadcast.Topic{Kind: TopicLock, Epoch: testEpoch, Index: 2}, 400, broadcast.Defer},
		{c.leaders.GetLeader(3), broadcast.Topic{Kind: TopicLock, Epoch: testEpoch, Index: 3}, 400, broadcast.Defer},
		{1, broadcast.Topic{Kind: TopicEnvelope, Epoch: testEpoch}, 400, broadcast.Reject},
		{0, broadcast.Topic{Kind: TopicCertificate, Epoch: testEpoch}, 10_000, broadcast.Reject},
		{0, broadcast.Topic{Kind: TopicEnvelope, Epoch: testEpoch}, 1 << 20, broadcast.Reject},
		{0, broadcast.Topic{Kind: TopicEnvelope, Epoch: testEpoch + 1}, 400, broadcast.Reject},
		{0, broadcast.Topic{Kind: TopicCertificate + 1, Epoch: testEpoch}, 400, broadcast.Reject},
	} {
		if actual := c.Authorize(test.origin, test.topic, test.size); actual != test.expected {
			t.Errorf("%+v: verdict is %d", test, actual)
		}
	}
	c.AdvanceToView(time.Time{}, 2)
	if actual := c.Authorize(2, broadcast.Topic{Kind: TopicLock, Epoch: testEpoch, Index: 2}, 400); actual != broadcast.Accept {
		t.Errorf("verdict on a lock of the timer view is %d", actual)
	}
}

func TestServingIsLimitedPerPeer(t *testing.T) {
	f := newFixture(t, 2000, 2)
	chain := f.extendChain(nil, 0, 0, 500)
	node := startAlone(t, f, 4, chain)
	request := append(wire.NewMessage(KindEligibleRequest, testEpoch, 0, 0), chain[0].Hash[:]...)
	countReplies := func(peer protocol.ValidatorIndex, requestCount int) int {
		node.actions.Messages = nil
		for range requestCount {
			node.receiveMessage(peer, request)
		}
		return len(node.actions.Messages)
	}
	if size := countReplies(1, 1000) * len(chain[0].Encoded); size == 0 || size > 256<<10 || countReplies(2, 1) != 1 {
		t.Fatalf("one peer received %d bytes at once, or starved another peer", size)
	}
}

// FuzzHandleMessage sends two messages to a leader that is collecting reports, and replays the first as a record.
func FuzzHandleMessage(fuzz *testing.F) {
	f := newFixture(fuzz, 5, 2)
	draft, chain := f.buildValidDraft()
	report := ReportMessage{Epoch: testEpoch, Report: draft.Reports[1], ForkProofs: []ForkProof{f.buildForkProof(1)}}
	envelope := Envelope{View: 1, ViewChange: f.signQuorum(agreement.PhaseViewChange, 1, protocol.Hash{}, 4), Proposal: draft.Encode()}
	fuzz.Add(report.Encode(), encodeEnvelopeMessage(envelope))
	fuzz.Add(encodeLockMessage(f.signQuorum(agreement.PhasePrepare, 1, protocol.Hash{1}, 4)), append(wire.NewMessage(KindProposal, testEpoch), draft.Encode()...))
	fuzz.Add(EncodeVoteMessage(testEpoch, agreement.Vote{}, 0), append(wire.NewMessage(KindEligible, testEpoch), chain[1].Encoded...))
	for kind := KindReport; kind <= KindInvalidBatch; kind++ {
		fuzz.Add(wire.NewMessage(kind, testEpoch, 1, 1), wire.NewMessage(kind, testEpoch, 0, 1))
	}
	fuzz.Fuzz(func(t *testing.T, first, second []byte) {
		node := startAlone(t, f, 0, chain[:1])
		node.isFaulty = true // the input can forge signatures of keyringtest.PlainKeyring
		node.deliverMessage(1, first)
		node.deliverMessage(1, second)
		if len(first) > 0 {
			_ = node.restoreCoordinator(nil).Restore(protocol.Record{Epoch: testEpoch, Kind: wire.RecordKind(first[0]), Payload: first[1:]})
		}
	})
}

func TestOneInvalidMessageDoesNotExcludeAMemberOfABareQuorum(t *testing.T) {
	n := newTestNetwork(t, newFixture(t, 5, 2), 1)
	n.addMixedNodes()
	for _, node := range n.nodes[:4] {
		node.start()
	}
	for _, node := range n.nodes[:3] {
		node.coordinator.markFaulty([]protocol.ValidatorIndex{3})
	}
	n.nodes[3].coordinator.markFaulty([]protocol.ValidatorIndex{0})
	n.requireBundles(time.Minute)
}
