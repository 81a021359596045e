// Package replica is one validator's state machine. It passes messages and ticks to the packages fastpath, recovery,
// catchup, reads and gateway, reviews and applies the checkpoints, and orders all output behind the write-ahead log (R4).
// It does no I/O and reads no clock, so a validator process and the simulator run the same code.
package replica

import (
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
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/networktime"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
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
	// retirementNumber is the boundary of the pending handover if that replaces this key, and otherwise 0.
	retirementNumber uint64
	// ending is nil until the boundary of a drain is certified, or this key is retired. hasEnded means that no further checkpoint is applied.
	ending   *ending
	hasEnded bool

	peers []peerState
	// faultyPeers holds those that have sent a certificate, checkpoint or batch that no honest validator sends.
	faultyPeers *peerbudget.Penalties
	idle        idleState
	returns     returnState

	opposedAccounts opposedAccounts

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

// peerState is what a validator knows about one other. Nothing in it is verified.
type peerState struct {
	view uint32
	// statusAt is the arrival of the last status, or zero.
	statusAt time.Time
	// nonce identifies the latest start of the peer.
	nonce uint64
}

// SetTiming replaces the timing from the next tick on. It ignores a timing that is not valid.
func (r *Replica) SetTiming(timing Timing) {
	if timing.Validate() == nil {
		r.config.Timing = timing
	}
}

// Tick implements Machine.
func (r *Replica) Tick(now time.Time) time.Time {
	r.now = now
	r.faultyPeers.AdvanceTime(now)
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
	r.announceReturn(now)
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
		r.detectAdoptedForgery()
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

func (r *Replica) isFaulty(peer protocol.ValidatorIndex) bool { return r.faultyPeers.HasPeer(peer) }

func (r *Replica) markFaulty(peer protocol.ValidatorIndex) { r.faultyPeers.AddPeer(peer) }
