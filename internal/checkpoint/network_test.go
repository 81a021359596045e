package checkpoint

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const (
	testViewTimeout = time.Second
	testTick        = 50 * time.Millisecond
	// kindTestBroadcast carries a whole broadcast payload: topic kind, view, payload.
	kindTestBroadcast wire.Kind = 200
)

// testNetwork runs Coordinators in virtual time, with a lossy network, slow jobs and a log that can lose
// unsynced records. It stands in for the replica's gossip of views and certificates. It checks on every
// message of an honest validator that the state behind it is durable (R4) and that it does not equivocate.
type testNetwork struct {
	fixture
	t      testing.TB
	random *rand.Rand
	now    time.Time
	events map[int64][]func() // by Unix millisecond
	nodes  []*testNode        // a faulty validator can run as two nodes

	lossRate       float64
	maxDelayMillis int
	// maxJobMillis limits the duration of a job, and previousDurations is Config.PreviousDurations.
	maxJobMillis      int
	previousDurations Durations
	// isBlocked, if set, drops messages. Gossip has the kind wire.KindStatus.
	isBlocked func(from, to *testNode, payload []byte) bool

	signatures    map[[3]uint32]payment.Signature // by validator, phase and view
	envelopes     map[uint32][]byte               // of honest leaders, by view
	proposalOrder []protocol.Hash                 // in order of first broadcast
	decidedHash   protocol.Hash
}

type testNode struct {
	network  *testNetwork
	self     protocol.ValidatorIndex
	lanes    testLanes
	report   Report
	reviewer testReviewer
	// isFaulty exempts the node from all checks, and makes it lose its whole log in a crash.
	isFaulty, isFollowing bool

	coordinator *Coordinator // nil while the node is down
	actions     *protocol.Actions
	records     []protocol.Record
	syncedCount int
	jobEndTime  time.Time
	bundle      *Bundle
	onRecord    func() // called after each appended record
}

func newTestNetwork(t testing.TB, f fixture, seed uint64) *testNetwork {
	return &testNetwork{
		fixture: f, t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.UnixMilli(1e6), events: map[int64][]func(){},
		maxDelayMillis: 10, maxJobMillis: 3, signatures: map[[3]uint32]payment.Signature{}, envelopes: map[uint32][]byte{},
	}
}

func (n *testNetwork) addNode(self int, chains [][]*lane.Batch, report Report) *testNode {
	node := &testNode{network: n, self: protocol.ValidatorIndex(self), lanes: testLanes{chains: chains}, report: report}
	n.nodes = append(n.nodes, node)
	return node
}

func (n *testNetwork) scheduleEvent(delay time.Duration, run func()) {
	key := n.now.Add(max(delay, time.Millisecond)).UnixMilli()
	n.events[key] = append(n.events[key], run)
}

func (n *testNetwork) drawDelay(maxMillis int) time.Duration {
	return time.Duration(1+n.random.IntN(maxMillis)) * time.Millisecond
}

// runFor advances the time by duration, and reports whether every honest node that is up has its bundle.
func (n *testNetwork) runFor(duration time.Duration) bool {
	for end := n.now.Add(duration); n.now.Before(end); {
		n.now = n.now.Add(time.Millisecond)
		for _, run := range n.events[n.now.UnixMilli()] {
			run()
		}
		delete(n.events, n.now.UnixMilli())
	}
	return !slices.ContainsFunc(n.nodes, func(node *testNode) bool { return !node.isFaulty && node.coordinator != nil && node.bundle == nil })
}

// requireBundles runs until every honest node that is up has its bundle, and returns the elapsed time.
func (n *testNetwork) requireBundles(timeout time.Duration) time.Duration {
	n.t.Helper()
	start := n.now
	for !n.runFor(10 * time.Millisecond) {
		if n.now.Sub(start) > timeout {
			n.t.Fatalf("no bundle on every honest validator within %v:\n%s", timeout, n.formatStatus())
		}
	}
	return n.now.Sub(start)
}

// testSample implements Sample. Its members are also the subscribers, and nil stands for all validators.
type testSample struct {
	isCatchingUp, isQuorumBehind bool
	suspectedDuration            time.Duration
	silentShare                  float64
	members                      []protocol.ValidatorIndex
	// probedDuration is the time for which the probed peer has not answered.
	probedDuration time.Duration
}

func (s testSample) ProbePeer(_ protocol.ValidatorIndex, timeout time.Duration) bool {
	return s.probedDuration >= timeout
}

func (s testSample) GetSilentShare() float64 { return s.silentShare }

func (s testSample) IsOutage() bool { return s.silentShare >= 0.24 }

func (testSample) IsOutageStarting() bool { return false }

func (s testSample) GetSuspectedDuration(protocol.ValidatorIndex) time.Duration {
	return s.suspectedDuration
}

func (s testSample) IsCatchingUp(protocol.ValidatorIndex) bool { return s.isCatchingUp }

func (s testSample) HasQuorumApplied() bool { return !s.isQuorumBehind }

func (testSample) GetUnconfirmedShare() float64 { return 0 }

func (s testSample) IsResponsiveMember(peer protocol.ValidatorIndex) bool {
	return s.IsSubscriber(peer)
}

func (s testSample) IsSubscriber(peer protocol.ValidatorIndex) bool {
	return s.members == nil || slices.Contains(s.members, peer)
}

func (node *testNode) restoreCoordinator(actions *protocol.Actions) *Coordinator {
	n := node.network
	coordinator := NewCoordinator(Config{
		Members: n.members, Self: node.self, Keyring: getKeyring(int(node.self)), Actions: actions, Previous: n.previous, Keys: ledger.NewState(n.genesis, getTestAccounts()),
		Requests: NewRequestQueue(egress.NewScheduler(), len(n.members.Validators)), Lanes: &node.lanes, ViewTimeout: testViewTimeout, OnCertificate: node.checkCertificate, OnBundle: node.checkBundle,
		Sample: testSample{}, Reviewer: &node.reviewer, PreviousDurations: n.previousDurations,
		EncodeBroadcast: func(topic broadcast.Topic, payload []byte, _ float64) []protocol.Message {
			others := slices.Delete(listValidators(len(n.members.Validators)), int(node.self), int(node.self)+1)
			return []protocol.Message{{To: others, Payload: append(wire.NewMessage(kindTestBroadcast, uint64(topic.Kind), uint64(topic.Index)), payload...)}}
		},
	})
	for _, record := range node.records[:node.syncedCount] {
		require.NoError(n.t, coordinator.Restore(record))
	}
	return coordinator
}

// start starts the node from its log. Each start offers a report with another clock, to test R7.
func (node *testNode) start() {
	n := node.network
	node.actions, node.bundle = &protocol.Actions{}, nil
	node.coordinator = node.restoreCoordinator(node.actions)
	node.scheduleStep(n.drawDelay(5), func() {
		if !node.isFollowing {
			node.coordinator.EnableVoting(n.now)
		}
		node.coordinator.SubmitReport(n.now, Report{ClockMillis: uint64(n.now.UnixMilli()), Lanes: node.report.Lanes})
	})
	node.scheduleStep(n.drawDelay(50), node.runTick)
}

// crash stops the node, and keeps its first keptCount records, or all synced ones if those are more.
func (node *testNode) crash(keptCount int) {
	node.syncedCount = max(node.syncedCount, keptCount)
	if node.isFaulty {
		node.syncedCount = 0
	}
	node.coordinator, node.records = nil, node.records[:node.syncedCount]
}

// scheduleStep runs step on the node's event loop after delay, unless the node crashes first.
func (node *testNode) scheduleStep(delay time.Duration, step func()) {
	coordinator := node.coordinator
	node.network.scheduleEvent(delay, func() {
		if coordinator != nil && node.coordinator == coordinator {
			step()
			node.performActions()
		}
	})
}

func (node *testNode) runTick() {
	n, c := node.network, node.coordinator
	node.scheduleStep(testTick, node.runTick)
	if node.isFaulty {
		node.forgetLocks()
	}
	c.Tick(n.now)
	var views []uint32
	for index, peer := range n.nodes {
		if peer.coordinator == nil || index >= len(n.members.Validators) || n.isLost(peer, node, []byte{byte(wire.KindStatus)}) {
			continue
		}
		views = append(views, peer.coordinator.GetView())
		if peer.isFaulty {
			views[len(views)-1] = 1 << 20
		} else if certificate := peer.coordinator.certificate; certificate != nil {
			c.HandleCertificate(n.now, peer.self, certificate)
		}
	}
	if faultyCount := n.members.Parameters.FaultyCount; len(views) > faultyCount {
		slices.SortFunc(views, func(first, second uint32) int { return cmp.Compare(second, first) })
		c.AdvanceToView(n.now, views[faultyCount])
	}
}

func (node *testNode) getTimerView() uint32 {
	if node.coordinator == nil {
		return 0
	}
	return node.coordinator.GetView()
}

// forgetLocks makes a faulty node propose and vote against every lock, in the highest timer view of any node.
func (node *testNode) forgetLocks() {
	c := node.coordinator
	state := wire.AppendUvarint(wire.AppendUvarint([]byte{1}, c.voter.GetView()), c.GetView())
	require.NoError(node.network.t, c.voter.Restore(append(state, make([]byte, 2*32+1)...)))
	c.voter.AdvanceTimer(node.network.now, slices.MaxFunc(node.network.nodes, func(first, second *testNode) int {
		return cmp.Compare(first.getTimerView(), second.getTimerView())
	}).getTimerView())
	for _, lead := range c.leaderships {
		lead.lockClaims = nil
	}
}

func (node *testNode) performActions() {
	n, actions := node.network, *node.actions
	*node.actions = protocol.Actions{}
	node.sendMessages(actions.Messages)
	for _, record := range actions.Records {
		node.records = append(node.records, record)
		if node.onRecord != nil {
			if node.onRecord(); node.coordinator == nil {
				return
			}
		}
	}
	if recordCount := len(node.records); len(actions.SyncedMessages) > 0 {
		node.scheduleStep(n.drawDelay(8), func() {
			node.syncedCount = max(node.syncedCount, recordCount)
			node.sendMessages(actions.SyncedMessages)
		})
	}
	for _, job := range actions.Jobs {
		node.jobEndTime = slices.MaxFunc([]time.Time{node.jobEndTime, n.now}, time.Time.Compare).Add(n.drawDelay(n.maxJobMillis))
		node.scheduleStep(node.jobEndTime.Sub(n.now), func() { job.Run()(n.now) })
	}
}

func (n *testNetwork) isLost(from, to *testNode, payload []byte) bool {
	return from != to && (n.random.Float64() < n.lossRate || (n.isBlocked != nil && n.isBlocked(from, to, payload)))
}

func (node *testNode) sendMessages(messages []protocol.Message) {
	n := node.network
	for _, message := range messages {
		node.checkMessage(message.Payload)
		for _, receiver := range n.nodes {
			if slices.Contains(message.To, receiver.self) && !n.isLost(node, receiver, message.Payload) {
				receiver.scheduleStep(n.drawDelay(n.maxDelayMillis), func() { receiver.receiveMessage(node.self, message.Payload) })
			}
		}
	}
}

func parseTestBroadcast(message []byte) (topic broadcast.Topic, payload []byte, isBroadcast bool) {
	reader := wire.NewReader(message)
	isBroadcast = wire.Kind(reader.ReadUint8()) == kindTestBroadcast
	return broadcast.Topic{Kind: reader.ReadUint8(), Epoch: testEpoch, Index: readView(&reader)}, reader.ReadRemaining(), isBroadcast
}

func (node *testNode) receiveMessage(from protocol.ValidatorIndex, message []byte) {
	if topic, payload, isBroadcast := parseTestBroadcast(message); isBroadcast {
		node.coordinator.HandleBroadcast(node.network.now, from, topic, payload)
	} else {
		node.coordinator.HandleMessage(node.network.now, from, message)
	}
}

// checkMessage compares a message that leaves the node with what a restart would recover.
func (node *testNode) checkMessage(message []byte) {
	n := node.network
	if topic, payload, isBroadcast := parseTestBroadcast(message); isBroadcast && topic.Kind == TopicEnvelope {
		node.checkEnvelope(payload)
	}
	if node.isFaulty {
		return
	}
	reader := wire.NewReader(message)
	kind, _ := wire.Kind(reader.ReadUint8()), reader.ReadUvarint()
	if node.isFollowing && (kind == KindReport || kind == KindVote || kind == kindTestBroadcast) {
		n.t.Fatalf("R13: validator %d sent kind %d while following", node.self, kind)
	}
	switch kind {
	case KindEnvelope:
		node.checkEnvelope(reader.ReadRemaining())
	case KindReport:
		decoded, err := DecodeReportMessage(n.members, node.self, message)
		require.NoError(n.t, err)
		if durable := node.restoreCoordinator(nil).report; durable == nil || durable.Signature != decoded.Report.Signature {
			n.t.Fatalf("R4: validator %d sent a report that is not durable", node.self)
		}
		node.checkSingleSignature(agreement.PhaseCount, 0, decoded.Report.Signature)
	case KindVote:
		vote := agreement.Vote{View: readView(&reader), Phase: agreement.Phase(reader.ReadUint8())}
		readView(&reader)
		reader.ReadInto(vote.Signature[:])
		node.checkVote(vote)
	}
}

func (node *testNode) checkSingleSignature(phase agreement.Phase, view uint32, signature payment.Signature) {
	n, key := node.network, [3]uint32{uint32(node.self), uint32(phase), view}
	if earlier, isKnown := n.signatures[key]; isKnown && earlier != signature {
		n.t.Fatalf("R7, R9: validator %d signed twice in phase %d of view %d", node.self, phase, view)
	}
	n.signatures[key] = signature
}

func (node *testNode) checkVote(vote agreement.Vote) {
	n := node.network
	node.checkSingleSignature(vote.Phase, vote.View, vote.Signature)
	if vote.Phase == agreement.PhaseViewChange {
		return
	}
	durable := node.restoreCoordinator(&protocol.Actions{})
	if durable.voter.GetView() < vote.View || (vote.Phase == agreement.PhaseCommit && getLockRank(durable.voter.GetLock()) <= vote.View) {
		n.t.Fatalf("R4: validator %d sent a vote of phase %d, view %d before its view and lock were durable", node.self, vote.Phase, vote.View)
	}
	if !slices.ContainsFunc(durable.holdings.proposals, func(held *heldProposal) bool {
		digest := n.signQuorum(vote.Phase, vote.View, held.Hash, 0).ComputeDigest(n.members.NetworkID, vote.Phase)
		return getKeyring(int(node.self)).Sign(digest) == vote.Signature && durable.fetchBatches(n.now, held, nil)
	}) {
		n.t.Fatalf("R4: validator %d sent a vote in view %d before the proposal and its batches were durable", node.self, vote.View)
	}
}

func (node *testNode) checkEnvelope(encoded []byte) {
	n := node.network
	envelope, err := DecodeEnvelope(encoded)
	require.NoError(n.t, err)
	hash := ComputeProposalHash(n.members.NetworkID, envelope.Proposal)
	if !slices.Contains(n.proposalOrder, hash) {
		n.proposalOrder = append(n.proposalOrder, hash)
	}
	if node.isFaulty {
		return
	}
	if earlier, isKnown := n.envelopes[envelope.View]; isKnown && !bytes.Equal(earlier, encoded) {
		n.t.Fatalf("R9: validator %d sent two envelopes in view %d", node.self, envelope.View)
	}
	n.envelopes[envelope.View] = encoded
	if node.restoreCoordinator(nil).holdings.findProposal(hash) == nil {
		n.t.Fatalf("R4: validator %d sent a proposal that is not durable", node.self)
	}
}

func (node *testNode) checkCertificate(_ time.Time, certificate *agreement.Certificate) {
	n := node.network
	require.NoError(n.t, certificate.Verify(n.members.NetworkID, n.members.Parameters.Quorum, getKeyring(0)))
	if n.decidedHash != (protocol.Hash{}) && n.decidedHash != certificate.ProposalHash {
		n.t.Fatalf("R9: two proposals have certificates:\n%s", n.formatStatus())
	}
	n.decidedHash = certificate.ProposalHash
}

func (node *testNode) checkBundle(_ time.Time, bundle *Bundle) {
	n := node.network
	if node.bundle != nil || bundle.Proposal.Hash != n.decidedHash {
		n.t.Fatalf("validator %d received a second bundle, or one without a certificate", node.self)
	}
	decoded, err := DecodeBundle(n.members, nil, bundle.Encode())
	require.NoError(n.t, err)
	node.bundle = decoded
}
