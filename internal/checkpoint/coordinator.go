package checkpoint

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// viewWindow is the number of views above the timer view whose leaders' payloads are accepted.
const viewWindow = 2

// Lanes gives access to this validator's batches of the epoch. It is called on the event loop only.
type Lanes interface {
	// GetChain returns the chain that this validator follows. Its batches are in the write-ahead log.
	GetChain(lane int) []*lane.Batch
	// FindReceivedBatch returns an unverified batch beyond that chain, or nil.
	FindReceivedBatch(lane, height int) *lane.Sealed
	// GetForkProofs returns known fork proofs. Those of this epoch and the next are used.
	GetForkProofs() [][2]lane.SignedHeader
	// GetInvalidBatches returns invalid batches of this epoch and the next whose batchers' signatures are verified.
	GetInvalidBatches() []*lane.Sealed
}

// Sample describes the peers with which this validator exchanges statuses. It is called on the event loop only.
type Sample interface {
	// GetSilentShare estimates the share of the validators that are down or unreachable.
	GetSilentShare() float64
	// GetUnconfirmedShare returns the share of the validators that send statuses but hear too few others. It is 0 with a partial sample.
	GetUnconfirmedShare() float64
	// IsResponsiveMember reports whether peer is in this validator's sample and has sent a status lately.
	IsResponsiveMember(peer protocol.ValidatorIndex) bool
	// IsOutage reports whether more of the sample is silent than a faulty fifth usually is. Payments then wait for checkpoints.
	IsOutage() bool
	// IsOutageStarting reports whether many members seem to have stopped just now. GetSilentShare shows that a second later.
	IsOutageStarting() bool
	// GetSuspectedDuration returns the time since the last status of a suspected member, and 0 for any other peer.
	GetSuspectedDuration(peer protocol.ValidatorIndex) time.Duration
	// ProbePeer reports whether peer has answered no request for timeout. It sends those while it is called in each tick.
	ProbePeer(peer protocol.ValidatorIndex, timeout time.Duration) (isSilent bool)
	// IsCatchingUp reports whether peer is a member whose statuses are several checkpoints behind.
	IsCatchingUp(peer protocol.ValidatorIndex) bool
	// HasQuorumApplied reports whether a quorum's share of the members has applied Config.Previous.
	HasQuorumApplied() bool
	// IsSubscriber reports whether this validator is in the sample of peer.
	IsSubscriber(peer protocol.ValidatorIndex) bool
}

// Config configures a Coordinator.
type Config struct {
	Members  *membership.Configuration
	Self     protocol.ValidatorIndex
	Keyring  protocol.Keyring
	Cache    protocol.Cache
	Actions  *protocol.Actions
	Previous *ledger.Header   // the last applied snapshot
	Keys     lane.Authorities // of the accounts of Previous; called inside jobs
	// CaptureGrace is that of Previous.
	CaptureGrace payment.CaptureGrace
	// PreviousBundle formed Previous, and is nil after a start. Peers that lack a part of it can still request that.
	PreviousBundle *Bundle
	Lanes          Lanes
	Reviewer       Reviewer
	Requests       *RequestQueue
	// EncodeBroadcast is broadcast.Broadcaster.EncodeForSilentShare. It is called inside jobs.
	EncodeBroadcast func(topic broadcast.Topic, payload []byte, silentShare float64) []protocol.Message
	Sample          Sample
	ViewTimeout     time.Duration // of view 0
	// PreviousDurations is GetDurations of the previous Coordinator, if there is one.
	PreviousDurations Durations
	// SelectOperations, if not nil, returns the governance operations for a proposal.
	SelectOperations func() [][]byte
	// OnCertificate receives the verified certificate, once, also if it came through HandleCertificate.
	OnCertificate func(now time.Time, certificate *agreement.Certificate)
	// OnBundle is called once, after OnCertificate, when the proposal and its eligible batches are here.
	OnBundle func(now time.Time, bundle *Bundle)
}

// Coordinator forms checkpoint Config.Previous.Number+1. All methods run on the event loop, and all
// signature verification runs in jobs. The leader drives retransmission: it asks the validators whose
// report or vote is missing, and each answers with that or with a request for what it lacks.
type Coordinator struct {
	config  Config
	epoch   uint64
	root    protocol.Hash // of Config.Previous
	leaders LeaderOrder
	voter   *agreement.Voter
	random  *rand.Rand // selects peers to ask; seeded by epoch and Self
	// retryInterval is the time without progress after which a request is repeated.
	retryInterval time.Duration
	tickedAt      time.Time

	isVoting, isClosed bool
	hasCosigner        bool
	report             *SignedReport
	// announcedRank is 1 + the last timer view whose leader was sent the report; prepareRank
	// and commitRank are 1 + the last view of such a vote. All are 0 for none since the start.
	announcedRank, prepareRank, commitRank uint32
	// offeredRank is 1 + the last timer view for which offerInvalidBatch has decided.
	offeredRank uint32

	viewProposal     *heldProposal // the valid proposal of view viewProposalView, or nil
	viewProposalView uint32
	isEnvelopeSeen   map[uint32]bool // by view, from the current view up to the window
	certificate      *agreement.Certificate
	durations        Durations
	isBundleSent     bool
	// These are the times of the latest proposal, of the latest lock, and of the first tick after the report with Sample.HasQuorumApplied.
	proposedAt, lockedAt, quorumAppliedAt time.Time
	// These are the times of the report and of the first envelope.
	reportedAt, firstEnvelopeAt time.Time
	// proposedViewCount is the number of views whose valid proposal has arrived since the start.
	proposedViewCount int

	// faultyPeers holds peers that sent an invalid payload, which costs this validator one verification each.
	faultyPeers *peerbudget.Penalties
	// isVerifying marks peers with a quorum certificate of a phase in a verification job.
	isVerifying map[verification]bool

	// repeatedBytes counts the reports and votes that leaders have asked for again.
	repeatedBytes *peerbudget.Budget

	// earlyReports holds KindReport messages of the next epoch.
	earlyReports map[protocol.ValidatorIndex][]byte

	holdings    holdings
	pool        reportPool
	review      reviewState
	absence     absenceState
	leaderships []*leadership // of the current view and those next to the timer view; at most four
}

// NewCoordinator returns a Coordinator that only follows until EnableVoting.
func NewCoordinator(config Config) *Coordinator {
	members := config.Members
	c := &Coordinator{
		config: config, epoch: config.Previous.Number + 1, root: config.Previous.ComputeRoot(),
		// A leader needs longer to receive more votes: 100 ms for a few validators, 300 ms for 2,000.
		retryInterval:  min(100*time.Millisecond+time.Duration(members.CountBudgetedValidators())*100*time.Microsecond, config.ViewTimeout/4),
		isEnvelopeSeen: map[uint32]bool{}, faultyPeers: peerbudget.NewPenalties(peerbudget.FirstExclusionDuration), isVerifying: map[verification]bool{},
		repeatedBytes: peerbudget.New(repeatedLimits), earlyReports: map[protocol.ValidatorIndex][]byte{},
		review:   reviewState{isBatchValid: map[protocol.Hash]bool{}},
		holdings: holdings{fetched: map[protocol.Hash]*lane.Sealed{}, isLogged: map[protocol.Hash]bool{}, isChecked: map[*lane.Sealed]bool{}},
	}
	c.leaders = protocol.Memoize(config.Cache, "checkpoint/leaders", func() protocol.Hash { return c.root },
		func() LeaderOrder { return NewLeaderOrder(members, config.Previous) })
	c.random = rand.New(rand.NewPCG(binary.BigEndian.Uint64(c.root[:]), uint64(config.Self)))
	c.voter = agreement.NewVoter(agreement.Config{
		NetworkID: members.NetworkID, Epoch: c.epoch, PreviousRoot: c.root, Keyring: config.Keyring,
		Actions: config.Actions, RecordKind: recordVoter, BaseTimeout: config.ViewTimeout, PreviousViewDuration: config.PreviousDurations.View,
	})
	return c
}

// Restore replays one of this epoch's checkpoint records. Call it in log order, before any other method.
func (c *Coordinator) Restore(record protocol.Record) error {
	if record.Epoch != c.epoch {
		return fmt.Errorf("checkpoint record has epoch %d, expected %d", record.Epoch, c.epoch)
	}
	if err := c.restorePayload(record.Kind, record.Payload); err != nil {
		return fmt.Errorf("restore record of kind %d, epoch %d: %w", record.Kind, record.Epoch, err)
	}
	return nil
}

func (c *Coordinator) restorePayload(kind wire.RecordKind, payload []byte) error {
	reader := wire.NewReader(payload)
	switch kind {
	case recordReport:
		switch version := reader.ReadUint8(); version {
		case 1:
			c.report = readVersion1Report(c.config.Members, &reader, c.config.Self)
		case reportRecordVersion:
			c.report = readSignedReport(c.config.Members, &reader, c.config.Self)
		default:
			return fmt.Errorf("record version is %d, expected 1 to %d", version, reportRecordVersion)
		}
		return reader.Finish()
	case recordVoter:
		return c.voter.Restore(payload)
	case recordEnvelope:
		if version := reader.ReadUint8(); version != envelopeRecordVersion {
			return fmt.Errorf("record version is %d, expected %d", version, envelopeRecordVersion)
		}
		return c.restoreEnvelope(reader.ReadRemaining())
	case recordProposal:
		_, err := c.restoreProposal(payload)
		return err
	case recordBatch:
		return c.restoreBatch(payload)
	}
	return fmt.Errorf("unknown record kind %d", kind)
}

// EnableVoting ends following (R13). From then on the validator sends reports, votes and proposals.
func (c *Coordinator) EnableVoting(now time.Time) {
	c.isVoting = true
	c.advanceState(now)
}

// HasReport reports whether this validator has signed its report of the epoch, also before a restart.
func (c *Coordinator) HasReport() bool { return c.report != nil }

// SubmitReport signs the report of a frozen epoch. It ignores every report after the first (R7).
// The report is sent and the view timer starts once voting is enabled.
func (c *Coordinator) SubmitReport(now time.Time, report Report) {
	if c.report != nil {
		return
	}
	c.reportedAt = now
	c.skipAbsentLeader(now)
	c.ReplaceReport(report)
	c.advanceState(now) // The first leader gets the report also if it is suspected.
	c.skipSuspectedLeaders(now)
	c.advanceState(now)
}

// ReplaceReport signs the report for the leaders of the next views. Only a veto permits a second one (R16).
func (c *Coordinator) ReplaceReport(report Report) {
	c.report = SignReport(c.config.Members, c.config.Keyring, c.config.Self, c.epoch, report)
	c.config.Actions.AppendRecord(c.epoch, recordReport, c.report.appendTo([]byte{reportRecordVersion}))
}

// GetView returns the view that this validator's timer has reached.
func (c *Coordinator) GetView() uint32 { return c.voter.GetTimerView() }

// AdvanceToView raises the timer view. The caller has seen at least one honest validator in view or later.
func (c *Coordinator) AdvanceToView(now time.Time, view uint32) {
	if view > c.voter.GetTimerView() {
		c.voter.AdvanceTimer(now, view)
		c.advanceState(now)
	}
}

// Tick runs the view timer, answers queued requests and repeats its own. Call it about every 50 ms.
func (c *Coordinator) Tick(now time.Time) {
	c.faultyPeers.AdvanceTime(now)
	if c.tickedAt = now; c.certificate == nil {
		c.tickTimer(now)
	}
	c.serveRequests(now)
	c.advanceState(now)
}

// Close suppresses the callbacks of jobs that are still running.
// Call it when the checkpoint was applied from another source.
func (c *Coordinator) Close() { c.isClosed = true }

// HandleMessage processes a message of a checkpoint kind. It can retain message.
func (c *Coordinator) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader := wire.NewReader(message)
	kind, epoch := wire.Kind(reader.ReadUint8()), reader.ReadUvarint()
	if epoch == c.epoch+1 && kind == KindReport {
		c.holdEarlyReport(from, message)
	}
	isForPreviousBundle := epoch == c.epoch-1 && (kind == KindProposalRequest || kind == KindEligibleRequest)
	if (epoch != c.epoch && !isForPreviousBundle) || int(from) >= len(c.config.Members.Validators) || c.faultyPeers.HasPeer(from) {
		return
	}
	switch kind {
	case KindReport:
		c.handleReport(from, readView(&reader), message)
	case KindVote:
		c.handleVote(now, from, &reader)
	case KindVoteRequest:
		c.handleVoteRequest(now, from, &reader)
	case KindEnvelope:
		c.handleEnvelope(from, reader.ReadRemaining())
	case KindLock:
		c.handleLockReply(from, reader.ReadRemaining())
	case KindProposal:
		c.handleProposal(from, reader.ReadRemaining())
	case KindChain:
		c.handleChain(from, reader.ReadRemaining())
	case KindEligible:
		c.handleEligibleBatch(now, reader.ReadRemaining())
	case KindInvalidBatch:
		view := readView(&reader)
		c.handleInvalidBatch(from, view, reader.ReadRemaining())
	default:
		c.handleRequest(now, from, kind, epoch, &reader)
	}
}

// Authorize is broadcast.Config.Authorize for the checkpoint topics of this epoch.
// It defers a view until the timer reaches it, so that only one leader at a time can make this validator relay.
func (c *Coordinator) Authorize(origin protocol.ValidatorIndex, topic broadcast.Topic, payloadSize int) broadcast.Verdict {
	switch {
	case !c.isValidBroadcast(origin, topic, payloadSize):
		return broadcast.Reject
	case topic.Index > c.voter.GetTimerView():
		return broadcast.Defer
	}
	return broadcast.Accept
}

func (c *Coordinator) isValidBroadcast(origin protocol.ValidatorIndex, topic broadcast.Topic, payloadSize int) bool {
	maxSize := agreement.GetMaxCertificateSize(len(c.config.Members.Validators))
	if topic.Kind == TopicEnvelope {
		maxSize = c.getMaxBroadcastEnvelopeSize(topic.Index)
	}
	return topic.Kind >= TopicEnvelope && topic.Kind <= TopicCertificate && topic.Epoch == c.epoch && topic.Index <= agreement.MaxView &&
		payloadSize <= maxSize && origin == c.leaders.GetLeader(topic.Index) && !c.faultyPeers.HasPeer(origin)
}

// getMaxBroadcastEnvelopeSize limits what a leader can make this validator relay before any validator can verify it.
// Honest reports resemble this validator's own, which gives an estimate. Each view that has timed out
// multiplies that by 4, so every valid proposal can be broadcast in some view.
func (c *Coordinator) getMaxBroadcastEnvelopeSize(view uint32) int {
	const baseBytes, baseReportBytes, maxGrowthViews = 128 << 10, 256, 4
	members, reportBytes := c.config.Members, baseReportBytes
	if c.report != nil {
		for _, section := range c.report.Sections {
			reportBytes += 2 * len(section.groups)
		}
	}
	estimatedBytes := int64(baseBytes + getMaxBatchSize(members) + len(members.Validators)*reportBytes)
	return getMaxEnvelopeOverhead(members) + int(min(estimatedBytes<<(2*min(view, c.voter.GetTimerView(), maxGrowthViews)), int64(getMaxProposalSize(members))))
}

// HandleBroadcast processes a delivered payload of a checkpoint topic. It can retain payload.
func (c *Coordinator) HandleBroadcast(_ time.Time, origin protocol.ValidatorIndex, topic broadcast.Topic, payload []byte) {
	if !c.isValidBroadcast(origin, topic, len(payload)) || !c.isInWindow(topic.Index) {
		return
	}
	switch topic.Kind {
	case TopicEnvelope:
		c.handleEnvelope(origin, payload)
	case TopicLock:
		c.handleQuorumCertificate(origin, agreement.PhasePrepare, topic.Index, payload)
	case TopicCertificate:
		c.handleQuorumCertificate(origin, agreement.PhaseCommit, topic.Index, payload)
	}
}

// HandleCertificate accepts the verified certificate of this epoch, and fetches
// the proposal and batches that are missing, first from the peer from.
func (c *Coordinator) HandleCertificate(now time.Time, from protocol.ValidatorIndex, certificate *agreement.Certificate) {
	if c.certificate != nil || certificate.Epoch != c.epoch || c.isClosed {
		return
	}
	c.certificate, c.leaderships, c.pool = certificate, nil, reportPool{}
	c.durations = c.measureDurations(now, certificate.View)
	c.holdings.suggestPeer(from)
	c.config.OnCertificate(now, certificate)
	c.advanceState(now)
}

func (c *Coordinator) isInWindow(view uint32) bool { return view <= c.voter.GetTimerView()+viewWindow }

// advanceState takes every step that the current state allows. It is idempotent.
func (c *Coordinator) advanceState(now time.Time) {
	switch {
	case c.isClosed:
	case c.certificate != nil:
		c.deliverBundle(now)
	case c.isVoting:
		c.offerInvalidBatch()
		c.announceView(now)
		c.castVotes(now)
		c.advanceLeaderships(now)
	}
}

func (c *Coordinator) deliverBundle(now time.Time) {
	if c.isBundleSent {
		return
	}
	if held := c.fetchCertified(now, c.certificate); held != nil {
		c.isBundleSent = true
		c.config.OnBundle(now, &Bundle{Certificate: c.certificate, Proposal: held.Proposal, Batches: held.batches})
	}
}

// startJob runs a function off the event loop, then its completion, then advance.
func (c *Coordinator) startJob(run func() protocol.Completion) {
	c.config.Actions.StartJob(protocol.JobAgreement, func() protocol.Completion {
		complete := run()
		return func(now time.Time) {
			complete(now)
			c.advanceState(now)
		}
	})
}
