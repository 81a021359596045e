// Package fastpath makes payments final without a checkpoint. An [Engine] seals, relays, verifies and repairs the batches
// of the two live epochs, runs the rounds on them, and decides when the closing epoch ends. It does no I/O and reads no clock.
//
// Each tick seals a batch, pulls missing ones, and permits one round, which has these stages:
//
//  1. Raise the confidences by the statuses received so far.
//  2. Log the new batches and confidences. One fsync covers them.
//  3. Send the status, attestations and replies, all of which wait for that fsync (R4).
//
// Between two rounds, the same stages can run once more for the batches that become decided, without a status.
package fastpath

import (
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// Timing holds the intervals of an Engine. They affect speed and load, never safety.
type Timing struct {
	// Tick is the usual time between rounds, BatchInterval is the least time between a lane's batches,
	// and EpochInterval is the usual time between checkpoints.
	Tick, BatchInterval, EpochInterval time.Duration
	// HasFixedRounds omits the interim steps.
	HasFixedRounds bool
}

// Gateway is the part of gateway.Gateway that follows the lanes and the rounds.
type Gateway interface {
	SetBatchers(batchers []protocol.ValidatorIndex)
	AvoidBatchers(until time.Time, isUnresponsive func(protocol.ValidatorIndex) bool)
	ResetLane(laneIndex int)
	RecordArrival(now time.Time, laneIndex int, batcher protocol.ValidatorIndex, paymentCount int)
	RecordBatch(laneIndex int)
	RecordEntries(now time.Time, payments []lane.Payment)
	SetVerificationDelay(delay time.Duration)
	SetRoundInterval(interval time.Duration)
	RecordImpairment(now time.Time, laneIndex int)
	RecordRoundTimeout()
	RecordOutage(isOutage bool)
	SetQuorumAge(now time.Time, age, suspicionTimeout time.Duration)
	SetWindowsFull(areFull bool)
	SetLaneWindow(laneIndex int, isFull, isLagging bool)
	IsLaneIdle(laneIndex int) bool
	HasQueuedPayments() bool
	Tick(now time.Time, isStalled bool)
	AnswerSettled(now time.Time)
	SetFollowsEntries(followsEntries bool)
	FollowNewEntries(now time.Time)
}

// Attestor is the part of attestation.Attestor that follows the rounds.
type Attestor interface {
	Tick(now time.Time)
	SendOutcomes()
	WatchArrivedEntries(now time.Time)
}

// Config holds the dependencies of an Engine.
type Config struct {
	Members *membership.Configuration
	Self    protocol.ValidatorIndex
	Keyring protocol.Keyring
	Cache   protocol.Cache
	Ledger  ledger.Ledger
	Actions *protocol.Actions
	Egress  *egress.Scheduler
	// Random has a secret seed.
	Random *rand.Rand
	// MaxMessageBytes is the size of the largest message that fits one datagram.
	MaxMessageBytes int

	// The Engine advances Voter and Leases at each checkpoint.
	Voter       *snow.Voter
	Leases      *snow.Leases
	Batcher     *batcher.Batcher
	VoidBatcher *batcher.VoidBatcher
	Gateway     Gateway
	Attestor    Attestor
}

// Env holds the functions that an Engine needs from the rest of the validator.
type Env struct {
	// GetTime returns the time of the current event.
	GetTime            func() time.Time
	GetNextTickTime    func() time.Time
	GetVotingStartTime func() time.Time
	GetTiming          func() Timing
	// GetHeader returns the header of the applied checkpoint.
	GetHeader func() *ledger.Header
	// GetDrainNumber returns the boundary of the pending configuration, or 0 if there is none or it is a handover (R20).
	GetDrainNumber func() uint64
	GetPermissions func() recovery.Permissions

	IsFaulty   func(protocol.ValidatorIndex) bool
	MarkFaulty func(protocol.ValidatorIndex)
	// GetProposal is checkpoint.Coordinator.GetProposal.
	GetProposal func() *checkpoint.Proposal
	// GetLockTime is checkpoint.Coordinator.GetLockTime for the closing epoch.
	GetLockTime func() time.Time
	// CountMembersAt returns how many other members of the open epoch's sample have applied exactly checkpoint number.
	CountMembersAt func(number uint64) int
	// AreLinksCongested reports whether more statuses have waited for minQueueDelay than the faulty validators can cause.
	AreLinksCongested func(now time.Time, minQueueDelay time.Duration) bool
	// HasQueueDelay reports whether this validator's work or the statuses of its sample wait for a noticeable part of a tick.
	HasQueueDelay func() bool
	// HasSaturatedMembers is admission.Meter.HasSaturatedMembers.
	HasSaturatedMembers func() bool
	// EncodeBroadcast returns the first hop of a batch that does not travel inside statuses.
	EncodeBroadcast func(topic broadcast.Topic, payload []byte) []protocol.Message

	// BuildStatusHeader returns the fields of a status that describe the checkpoints and the clock.
	BuildStatusHeader func(now time.Time) snow.StatusHeader
	// OmitsStatuses reports whether no status may leave. appliedAt is the time at which the open epoch was opened.
	OmitsStatuses func(now, appliedAt time.Time) bool
	// OnStatus receives the header of each valid status, before any round that the status completes.
	OnStatus func(now time.Time, from protocol.ValidatorIndex, header snow.StatusHeader)
	// OnBatch receives each batch whose rounds start.
	OnBatch func(*lane.Batch)
	// OnExcludedBatch receives each verified batch that an early freeze keeps out of the rounds. The others can still decide it.
	OnExcludedBatch func(*lane.Batch)
	// DriveCheckpoint runs in each round, between its stages 1 and 2. If isReportDue, it can call FreezeEpoch.
	DriveCheckpoint func(now time.Time, isReportDue bool)
}

// Engine holds the live epochs of one validator. It is not safe for concurrent use.
type Engine struct {
	config   Config
	env      Env
	voter    *snow.Voter
	leases   *snow.Leases
	detector *peerhealth.Detector
	gateway  Gateway
	// sampleRoute is nil unless the batches travel inside statuses.
	sampleRoute *broadcast.SampleRoute
	// epochs holds the two epochs after the applied checkpoint.
	epochs  [protocol.LiveEpochCount]*Epoch
	interim interimState
	rounds  roundState
	lanes   laneState
	pulls   pullQueues
	windows windowState
}

// New returns an Engine with empty chains, and gives config.Gateway the batchers of the open epoch.
func New(now time.Time, config Config, env Env) *Engine {
	members := config.Members
	e := &Engine{config: config, env: env, voter: config.Voter, leases: config.Leases, detector: config.Leases.GetDetector(), gateway: config.Gateway}
	e.lanes.expectedBatches, e.lanes.packedAt = map[protocol.ValidatorIndex]int{}, now
	if broadcast.UsesSamples(len(members.Validators), members.Parameters.SampleSize, members.LaneCount) {
		e.sampleRoute = e.buildSampleRoute()
	}
	e.setEpochs(e.newEpoch(now, 0), e.newEpoch(now, 1))
	e.lanes.ownBudget = e.epochs[1].rules.NewBudget(now, ownBurstTime)
	e.pulls, e.windows.lanes = e.newPullQueues(), make([]laneWindow, members.LaneCount)
	e.gateway.SetBatchers(e.epochs[1].batchers)
	return e
}

// HandleMessage processes a status, a shard of the sample route, a forward, or a request for a batch or its answer.
func (e *Engine) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	switch wire.Kind(message[0]) {
	case wire.KindStatus:
		e.handleStatus(now, from, message)
	case wire.KindLaneShard, wire.KindSampleShard:
		if e.sampleRoute != nil {
			e.sampleRoute.HandleShard(now, from, message)
		}
	case wire.KindBatchRequest:
		e.handleBatchRequest(from, message)
	case wire.KindBatch:
		e.handlePulledBatch(from, message)
	case wire.KindForward:
		if batcher.IsVoidForward(message) {
			e.config.VoidBatcher.HandleForward(now, from, message)
		} else {
			e.config.Batcher.HandleForward(now, from, message)
			e.interim.hasForward = true
		}
	default:
	}
}

// TickRounds permits one round and seals the due batches. A validator that does not vote only relays shards.
func (e *Engine) TickRounds(now time.Time) {
	e.updateWindows(now)
	if e.env.GetPermissions().CanVote {
		e.detectFailures(now)
		e.tickRound(now)
		e.tickBatcher(now)
	} else {
		e.relayBatches(now)
	}
}

// TickRequests follows TickRounds. It drops the expired forwards, renews the leases and pulls the missing batches.
func (e *Engine) TickRequests(now time.Time) {
	e.config.Batcher.DropExpired(now)
	e.config.VoidBatcher.DropExpired(now)
	e.leases.Tick(now)
	e.pullMissingBatches()
}

// IsIdle reports whether the ticks before the next refresh and before GetGracePeriodEnd have no work.
func (e *Engine) IsIdle() bool {
	return len(e.lanes.unlogged) == 0 && !e.holdsShards() && !e.voter.IsFrozen(e.epochs[0].number) &&
		e.pulls.withinShare.CountWaiting()+e.pulls.beyondShare.CountWaiting() == 0 && !e.needsEmptyBatch() && e.voter.IsIdle()
}

// Health describes the rounds as of the latest one.
type Health struct {
	// IsStalled means that too few validators take part for the rounds to decide anything.
	IsStalled bool
	// StatusBytes is the size of the latest status.
	StatusBytes int
}

// GetHealth returns the present Health.
func (e *Engine) GetHealth() Health {
	return Health{IsStalled: e.rounds.isStalled, StatusBytes: e.rounds.statusBytes}
}
