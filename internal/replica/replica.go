// Package replica is one validator's state machine. It passes messages and ticks to the packages fastpath, recovery,
// catchup, reads and gateway, reviews and applies the checkpoints, and orders all output behind the write-ahead log (R4).
// It does no I/O and reads no clock, so a validator process and the simulator run the same code.
package replica

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/catchup"
	"voltra.dev/voltra/internal/certifier"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/networktime"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// MaxShardBytes limits shards where datagrams can be larger. Fewer, larger shards need more parity.
const MaxShardBytes = 4400

// Replica is one validator. It is not safe for concurrent use.
type Replica struct {
	config Config
	// members is the first configuration of the series, so its keys can be outdated. Another series needs a new Replica.
	members       *membership.Configuration
	output, taken Output
	random        *rand.Rand
	// now is the time of the current event, for callbacks that do not carry it.
	now time.Time

	// header is that of the applied checkpoint.
	header      *ledger.Header
	fastPath    *fastpath.Engine
	recovery    *recovery.Machine
	downloader  *catchup.Downloader
	server      *catchup.Server
	prober      *egress.Prober
	queueDelays admission.Meter
	waits       admission.Waits // of the latest tick

	reads       *reads.Monitor
	leases      *snow.Leases
	detector    *peerhealth.Detector
	voter       *snow.Voter
	tracker     *finality.Tracker
	watcher     *finality.Watcher
	voidGuard   *finality.VoidGuard
	gateway     *gateway.Gateway
	attestor    *attestation.Attestor
	certifier   *certifier.Certifier
	spendProofs *attestation.SpendProofVerifier
	broadcaster *broadcast.Broadcaster
	coordinator *checkpoint.Coordinator
	// reviewer belongs to coordinator.
	reviewer *proposalReviewer
	// conflict is nil unless the replica has stopped.
	conflict *Conflict

	// configurationHash and keyring belong to the closing epoch's configuration.
	configurationHash protocol.Hash
	keyring           seriesKeyring
	// handedOver holds the seats of a pending handover. drainNumber is the boundary of any other pending change, or 0.
	handedOver  []protocol.ValidatorIndex
	drainNumber uint64
	// ending is nil until the boundary of a drain is certified, or this key is retired. hasEnded means that no further checkpoint is applied.
	ending   *ending
	hasEnded bool

	peers []peerState
	idle  idleState

	networkClock *networktime.Clock
	steadyClock  *networktime.SteadyClock
	outageVoids  outageVoidState

	// checkpointParts outlives the coordinators that serve it.
	checkpointParts *checkpoint.RequestQueue
	isApplying      bool
	// applyDelay is the time from the highest certificate to the execution of the next checkpoint.
	applyDelay time.Duration
	// view is that of the forming checkpoint at the last tick.
	view uint32
	// hasHighView means that a status has named a view above 0 since the last followSampleView.
	hasHighView bool
	// votingSince is zero until this start votes.
	votingSince time.Time
	// linksQueuedAt is the latest tick in which the statuses had a queue delay.
	linksQueuedAt time.Time
	// reportedAt is zero until this start reports the closing epoch.
	reportedAt time.Time
	// lastReportOffset is the latest measurement of measureClockOffset, and clockOffset is its result.
	lastReportOffset, clockOffset time.Duration
}

// peerState is what a validator knows about one other. Nothing in it is verified except isFaulty.
type peerState struct {
	view uint32
	// nonce identifies the latest start of the peer.
	nonce uint64
	// isFaulty means that it has sent a certificate, checkpoint or batch that no honest validator sends.
	isFaulty bool
}

// New returns a Replica that resumes from config.Ledger and config.Records, and only follows (R13).
func New(now time.Time, config Config) (*Replica, error) {
	if err := config.Timing.Validate(); err != nil {
		return nil, err
	}
	defaults := snow.GetDefaultPreference()
	config.Preference.VotedPercent = cmp.Or(config.Preference.VotedPercent, defaults.VotedPercent)
	config.Preference.PreferredPercent = cmp.Or(config.Preference.PreferredPercent, defaults.PreferredPercent)
	config.MaxMessageBytes = min(config.MaxMessageBytes, MaxShardBytes)
	if config.Egress == nil {
		config.Egress = egress.NewScheduler()
	}
	records := config.Records
	config.Records = nil
	current := config.Membership.GetConfiguration(config.Ledger.GetHeader().Number + 1)
	members := config.Membership.GetChange(config.Membership.GetSeriesStart(current.Number)).Configuration
	r := &Replica{
		config: config, members: members, now: now, random: rand.New(rand.NewChaCha8(config.Seed)),
		header: config.Ledger.GetHeader(), peers: make([]peerState, len(members.Validators)), conflict: config.Conflict, configurationHash: current.Hash,
	}
	r.keyring.current.Store(new(config.Keyring))
	r.config.Keyring = &r.keyring
	r.followGovernance()
	r.checkpointParts = checkpoint.NewRequestQueue(config.Egress, r.members.CountBudgetedValidators())
	r.networkClock = networktime.NewClock(now, &members.Parameters)
	r.steadyClock = networktime.NewSteadyClock(now, r.header.GetTimeFloorMillis(1), maxMeasuredEpochDuration)
	var err error
	if r.recovery, err = r.newRecovery(now, len(records) > 0, current.Validators[config.Self].PeerID != members.Validators[config.Self].PeerID); err != nil {
		return nil, err
	}
	r.config.Reservations = nil
	r.downloader = r.newDownloader(now)
	r.server = r.newServer()
	r.prober = egress.NewProber(now, config.Egress, r.downloader.ListProviders(), &r.output.Actions)
	r.composePackages(now)
	r.startCheckpoint(now, nil)
	if err := r.fastPath.RestoreRecords(records, r.restoreRecord); err != nil {
		return nil, fmt.Errorf("restore the write-ahead log after checkpoint %d: %w", r.header.Number, err)
	}
	return r, nil
}

func (r *Replica) composePackages(now time.Time) {
	config, actions := &r.config, &r.output.Actions
	members := r.members
	r.tracker = finality.NewTracker(config.Ledger, config.Genesis.MinFirstDeposit, func(final finality.Finalized) {
		r.output.Finalized = append(r.output.Finalized, final)
		r.watcher.HandleFinal(final)
		r.gateway.RecordFinal()
	})
	r.watcher = finality.NewWatcher(r.tracker, config.Store, actions)
	r.leases = snow.NewLeases(now, snow.LeaseConfig{
		NetworkID: members.NetworkID, Parameters: &members.Parameters, Self: config.Self,
		Keyring: config.Keyring, Cache: config.Cache, Actions: actions,
	}, r.header.Number)
	r.detector = r.leases.GetDetector()
	r.voidGuard = finality.NewVoidGuard(r.tracker, r.canWitness)
	replayGuard := finality.NewReplayGuard(r.tracker)
	r.voter = snow.NewVoter(snow.Config{
		Parameters: &members.Parameters, LaneCount: members.LaneCount, Preference: config.Preference,
		GetSample: r.leases.GetSample, IsSpent: r.tracker.IsSpent, OnDecided: r.tracker.AddDecided,
		PrefetchPayers: r.tracker.PrefetchPayers, PrefetchDecided: func(epoch uint64, payments []lane.Payment) {
			r.tracker.PrefetchDecided(epoch, payments)
			r.watcher.PrefetchFinal(payments)
		},
		ListOpposed: func(batch *lane.Batch) (opposed, suspended []int) {
			opposed = append(r.voidGuard.AddBatch(batch, r.isVoting()), r.listExpiredEntries(batch)...)
			return replayGuard.AddBatch(batch, opposed)
		},
		ResumeEntry:     replayGuard.ResumeEntry,
		OmitsClaims:     r.omitsClaims,
		LockBudgetBytes: checkpoint.ComputeBudget(members).LevelBytes,
	}, r.header.Number)
	r.reads = r.newReadMonitor(now)
	r.certifier = certifier.New(certifier.Config{
		Members: members, Self: config.Self, Keyring: config.Keyring, Actions: actions, MaxMessageBytes: config.MaxMessageBytes, IsFinal: r.tracker.IsFinalIn,
	}, r.header.Number)
	shared := gateway.Config{
		Activity: &payerchain.Activity{}, Certifier: r.certifier,
		Members: members, Self: config.Self, Keyring: config.Keyring, Actions: actions, Ledger: config.Ledger,
		Voter: r.voter, Tracker: r.tracker, Watcher: r.watcher, IsAccountCurrent: r.IsAccountCurrent,
	}
	r.gateway = gateway.New(shared, func(reply gateway.Reply) { r.output.Replies = append(r.output.Replies, reply) })
	r.attestor = attestation.NewAttestor(attestation.Config{
		Members: r.members, Keyring: config.Keyring, Actions: actions, Watcher: r.watcher, MaxMessageBytes: config.MaxMessageBytes,
		GetHeader: config.Ledger.GetHeader, GetPayer: r.tracker.GetPayer, IsSettled: r.tracker.IsSettled, FindPayment: r.voter.FindPayment,
		HoldsFinalEntries: func(at time.Time) bool { return r.reads.HoldsFinalEntries(at) },
	})
	r.spendProofs = attestation.NewSpendProofVerifier(r.attestor)
	hasSampleRoute := broadcast.UsesSamples(len(members.Validators), members.Parameters.SampleSize, members.LaneCount)
	r.broadcaster = broadcast.New(broadcast.Config{
		NetworkID: members.NetworkID, Self: config.Self, ValidatorCount: len(members.Validators), HasSampleRoute: hasSampleRoute,
		MaxMessageBytes: config.MaxMessageBytes, Keyring: config.Keyring, Cache: config.Cache, Actions: actions,
		Authorize: r.authorizeBroadcast, Deliver: r.deliverBroadcast,
	})
	r.broadcaster.DropThrough(r.header.Number)
	r.fastPath = r.newFastPath(now, shared.Activity)
}

// restoreRecord rebuilds the report, view and lock of the closing epoch (R4), and the reservations.
// Records of other epochs are obsolete, or belong to a stale disk, which never votes in those epochs.
func (r *Replica) restoreRecord(record protocol.Record) error {
	if wire.RecordFirstCheckpoint <= record.Kind && record.Kind <= wire.RecordLastCheckpoint && record.Epoch == r.header.Number+1 {
		return r.coordinator.Restore(record)
	}
	return r.recovery.RestoreRecord(record)
}

// SetTiming replaces the timing from the next tick on. It ignores a timing that is not valid.
func (r *Replica) SetTiming(timing Timing) {
	if timing.Validate() == nil {
		r.config.Timing = timing
	}
}

// HandleMessage implements Machine.
func (r *Replica) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	if len(message) == 0 || int(from) >= len(r.peers) && !isObserverRequest(wire.Kind(message[0])) || r.conflict != nil || r.hasEnded {
		return
	}
	r.now = now
	kind := wire.Kind(message[0])
	r.idle.recordActivity(now, kind)
	switch kind {
	case wire.KindStatus, wire.KindLaneShard, wire.KindSampleShard, wire.KindBatchRequest, wire.KindBatch, wire.KindForward:
		r.fastPath.HandleMessage(now, from, message)
	case wire.KindLease:
		r.leases.HandleRequest(now, from, message, r.downloader.GetHighestNumber(), r.reads.GetClockMillis(now))
	case wire.KindLeaseAck:
		if ack, isValid := r.leases.HandleAck(now, from, message); isValid {
			r.reads.RecordLeaseAck(now, from, ack)
			r.downloader.RecordClaim(now, from, ack.CertificateNumber)
			r.networkClock.RecordPeerClock(now, from, ack.RequestedAt, ack.UnixMillis)
		}
	case wire.KindReadPoll:
		r.reads.HandlePollRequest(now, from, message)
	case wire.KindReadPollReply:
		r.reads.HandlePollReply(from, message)
	case wire.KindEchoRequest:
		r.output.Messages = append(r.output.Messages, egress.BuildEcho(from, message))
	case wire.KindEcho:
		r.prober.HandleEcho(now, from, message)
		r.detector.RecordProbeReply(from)
	case wire.KindShard:
		r.broadcaster.HandleShard(now, from, message)
	case wire.KindAttestationRequest, wire.KindEntryAttestationRequest:
		if r.isVoting() && !r.reads.IsBehind() { // An outcome never becomes old, so it needs no contact.
			r.attestor.HandleRequest(now, from, message)
		}
	case wire.KindSpendProof:
		if !r.reads.IsBehind() && r.isVoting() {
			r.spendProofs.HandleProof(now, from, message)
		}
	case wire.KindAttestations:
		r.gateway.HandleAttestations(now, from, message)
	case wire.KindBatchStatement, wire.KindBatchCertificateRequest, wire.KindBatchSignatures:
		if r.certifier.HandleMessage(now, from, message) {
			r.fastPath.LogDecisions()
			r.gateway.AnswerSettled(now)
		}
	case wire.KindProgressRequest:
		r.handleProgressRequest(from, message)
	case wire.KindProgress:
		r.handleProgress(now, from, message)
	case wire.KindCertificateRequest:
		r.server.HandleCertificateRequest(now, from, message)
	case wire.KindBundleRequest:
		r.server.HandleBundleRequest(now, from, message)
	case wire.KindCertificate, wire.KindBundleNotice, wire.KindBundle:
		r.downloader.HandleMessage(now, from, message)
	default:
		if reader := wire.NewReader(message[1:]); kind.IsCheckpoint() && reader.ReadUvarint() == r.getClosingEpoch().GetNumber() {
			r.idle.formingEpoch = r.getClosingEpoch().GetNumber()
		}
		if !r.recovery.HandleMessage(now, from, message) && kind.IsCheckpoint() {
			r.coordinator.HandleMessage(now, from, message)
		}
	}
}

// Tick implements Machine.
func (r *Replica) Tick(now time.Time) time.Time {
	r.now = now
	if r.conflict != nil {
		r.gateway.ExpireRequests(now)
		return now.Add(fastpath.RefreshInterval)
	}
	if r.ending != nil {
		if !r.hasEnded {
			r.tickCheckpoint(now)
		}
		return now.Add(r.config.Timing.Tick)
	}
	r.measureQueueDelays(now)
	r.recordOutageVoids(now)
	r.recovery.TickRestart(now)
	r.reads.Tick(now)
	r.steadyClock.RecordFloor(now, r.header.GetTimeFloorMillis(1))
	if r.reads.IsIsolated() {
		r.gateway.ExpireRequests(now)
	}
	r.fastPath.TickRounds(now)
	if r.isVoting() {
		r.followSampleView(now)
	}
	r.fastPath.TickRequests(now)
	r.tickCheckpoint(now)
	r.downloader.Tick(now, r.isReady())
	r.fastPath.ServePulls(now)
	r.server.Tick(now)

	// When all validators tick together, their rounds need not wait for each other.
	tick := r.config.Timing.Tick
	wait := getTimeToNextMultiple(now, tick)
	if wait < tick/4 {
		wait += tick
	}
	r.idle.regularTick, r.idle.hasTicked = now.Add(wait), true
	return r.idle.regularTick
}

// getTimeToNextMultiple returns the time from now to the next multiple of interval in Unix time, in (0, interval].
func getTimeToNextMultiple(now time.Time, interval time.Duration) time.Duration {
	return interval - time.Duration(now.UnixNano())%interval
}

// Submit implements Machine.
func (r *Replica) Submit(now time.Time, submission gateway.Submission) {
	r.now = now
	r.idle.recordRequest(now)
	if !r.isReady() || r.reads.IsIsolated() {
		r.output.Replies = append(r.output.Replies, buildNotReadyReply(&submission))
		return
	}
	r.gateway.Submit(now, submission)
}

func buildNotReadyReply(submission *gateway.Submission) gateway.Reply {
	return gateway.Reply{RequestID: submission.RequestID, Outcome: payment.Outcome{ID: submission.Payment.ID}, Decline: gateway.DeclineNotReady}
}

// TakeOutput implements Machine.
func (r *Replica) TakeOutput() *Output {
	if r.conflict == nil && r.ending == nil {
		r.fastPath.RunInterimStep(r.now)
	}
	if r.isVoting() && r.attestor.TakeLateAnswer(r.now) {
		r.fastPath.LogDecisions()
		r.attestor.SendOutcomes()
	}
	r.moveNextTick()
	for index, job := range r.output.Jobs {
		r.output.Jobs[index].Run = func() protocol.Completion { return r.recordCompletionTime(job.Run()) }
	}
	r.output.moveTo(&r.taken)
	return &r.taken
}

// recordCompletionTime makes complete, which can be nil, an event with a time of its own.
func (r *Replica) recordCompletionTime(complete protocol.Completion) protocol.Completion {
	if complete == nil {
		return nil
	}
	return func(now time.Time) {
		r.now = now
		complete(now)
	}
}

// GetAccount implements Machine.
func (r *Replica) GetAccount(address payment.Address) (ledger.Account, bool) {
	return r.tracker.GetAccount(&address)
}

// ListContestedEntries appends the entries of the open conflicts.
func (r *Replica) ListContestedEntries(entries []snow.Entry) []snow.Entry {
	return r.voter.ListContestedEntries(entries)
}

func (r *Replica) getTime() time.Time { return r.now }

func (r *Replica) getHeader() *ledger.Header { return r.header }

func (r *Replica) isFaulty(peer protocol.ValidatorIndex) bool { return r.peers[peer].isFaulty }

func (r *Replica) markFaulty(peer protocol.ValidatorIndex) { r.peers[peer].isFaulty = true }

// GetStatus implements Machine.
func (r *Replica) GetStatus() Status {
	progress := r.voter.GetProgress()
	status := Status{
		State: StateVoting, IsReady: r.isReady(), IsIsolated: r.reads.IsIsolated(), IsStale: r.recovery.GetPhase().IsStale(), Detail: r.recovery.DescribeWait(),
		Checkpoint: r.header.Number, HighestCertificate: r.downloader.GetHighestNumber(), View: r.coordinator.GetView(),
		PendingEntryCount: progress.PendingEntryCount, OpenConflictCount: progress.OpenConflictCount, Conflicts: progress.Conflicts,
		TrackedPaymentCount: r.gateway.CountTracked(), Lateness: r.gateway.GetLateness(), StatusBytes: r.fastPath.GetHealth().StatusBytes,
		OldestPendingAge:   time.Duration(progress.OldestPendingTicks) * r.config.Timing.Tick,
		SampleResponseRate: float64(r.detector.CountResponsive(r.now)) / float64(r.members.Parameters.SampleSize),
		ClockOffset:        r.clockOffset, ContactDuration: r.reads.GetContactDuration(), Egress: r.config.Egress.GetStatus(),
		BlockReason: r.coordinator.GetBlockReason(), HasLostVotes: r.recovery.GetPermissions().NeedsApprovals, Conflict: r.conflict,
		Admission: r.gateway.GetAdmission(), HasBacklog: r.queueDelays.HasBacklog(),
	}
	switch {
	case r.conflict != nil:
		status.State, status.Detail = StateFollowing, r.conflict.Error()
	case r.reads.IsBehind():
		status.State = StateSyncing
		status.Detail = fmt.Sprintf("catching up from checkpoint %d to certificate %d", r.header.Number, r.downloader.GetHighestNumber())
	case !r.recovery.GetPermissions().CanStore:
		status.State = StateSyncing
	case !r.isVoting():
		status.State = StateFollowing
	case !r.reads.HasContact():
		status.Detail = "too few validators have confirmed the applied checkpoint, so the local state may be old"
	}
	return status
}
