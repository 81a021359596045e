package replica

import (
	"cmp"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// Machine is what a host runs on one event loop. *Supervisor and *Replica implement it, and the lab's faulty validators wrap the latter.
type Machine interface {
	// HandleMessage can retain message, unless its kind is wire.KindStatus.
	HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte)
	// Tick runs the timers and returns the time of the next call.
	Tick(now time.Time) (next time.Time)
	// SetHostLoad precedes Tick.
	SetHostLoad(load admission.HostLoad)
	// HandleSuspend tells that time has passed which the arguments of the other methods do not show.
	HandleSuspend()
	Submit(now time.Time, submission gateway.Submission)
	// TakeOutput returns the work since its last call. The result is valid until the next call
	// of another method or of a protocol.Completion.
	TakeOutput() *Output
	// GetAccount returns an account after all final payments.
	GetAccount(address payment.Address) (ledger.Account, bool)
	// IsAccountCurrent reports whether GetAccount reflects every payment that was final reads.MaxReadAge before requestedAt.
	IsAccountCurrent(requestedAt time.Time, address payment.Address) bool
	// IsCheckpointCurrent reports whether no certificate was more than two above the applied checkpoint 5 s before requestedAt.
	// If it or IsAccountCurrent returns false, the output can hold a poll, whose result the next ticks have.
	IsCheckpointCurrent(requestedAt time.Time) bool
	GetStatus() Status
}

// Output is the work that a Machine hands to its host.
type Output struct {
	protocol.Actions
	// Replies and Finalized wait for the write-ahead log, like SyncedMessages (R4).
	Replies   []gateway.Reply
	Finalized []finality.Finalized
	// Batches holds the verified batches whose rounds have just started.
	Batches []*lane.Batch
	// Delayed names the payments that others can make final now, and this validator only after a checkpoint.
	Delayed []payment.ID
	// Applied holds the checkpoints just committed. The log can drop the records of their epochs.
	Applied []*ledger.Transition
	// NextTick, unless it is zero, replaces the time of the next Tick. An idle replica skips ticks that way.
	// A wrapper that needs every tick sets it to zero.
	NextTick time.Time
	// NeedsSnapshot asks the host to run state sync and then to build a new Replica.
	NeedsSnapshot bool
	// Veto is a *Veto for a valid proposal that R16 has rejected, or a *Conflict for a certified one.
	Veto error
	// Fatal means that the validator must stop without releasing anything more.
	Fatal error
}

// moveTo hands the content of o to taken, and takes over the emptied slices of taken.
func (o *Output) moveTo(taken *Output) {
	*o, *taken = Output{
		Actions: protocol.Actions{
			Messages: resetSlice(taken.Messages), Records: resetSlice(taken.Records),
			SyncedMessages: resetSlice(taken.SyncedMessages), Jobs: resetSlice(taken.Jobs),
		},
		Replies: resetSlice(taken.Replies), Finalized: resetSlice(taken.Finalized), Applied: resetSlice(taken.Applied),
		Batches: resetSlice(taken.Batches), Delayed: resetSlice(taken.Delayed),
	}, *o
}

// appendOutput adds the work of other to o.
func (o *Output) appendOutput(other *Output) {
	o.Messages, o.SyncedMessages = append(o.Messages, other.Messages...), append(o.SyncedMessages, other.SyncedMessages...)
	o.Records, o.Jobs = append(o.Records, other.Records...), append(o.Jobs, other.Jobs...)
	o.Replies, o.Finalized = append(o.Replies, other.Replies...), append(o.Finalized, other.Finalized...)
	o.Batches, o.Applied = append(o.Batches, other.Batches...), append(o.Applied, other.Applied...)
	o.Delayed = append(o.Delayed, other.Delayed...)
	o.NextTick, o.NeedsSnapshot = cmp.Or(other.NextTick, o.NextTick), o.NeedsSnapshot || other.NeedsSnapshot
	o.Veto, o.Fatal = cmp.Or(o.Veto, other.Veto), cmp.Or(o.Fatal, other.Fatal)
}

func resetSlice[T any](values []T) []T {
	clear(values)
	return values[:0]
}

// State is a validator's stage after a start (R13).
type State uint8

// States.
const (
	StateSyncing   State = iota // behind the network, or the stale test is open
	StateFollowing              // current, but sends no confidence, report or checkpoint vote
	StateVoting
)

// String returns the name of the state in the HTTP API.
func (s State) String() string { return [...]string{"syncing", "following", "voting"}[s] }

// Status describes a validator for probes and metrics.
type Status struct {
	State State
	// IsReady means that the validator may answer terminals.
	IsReady, IsStale bool
	// IsObserver means that the validator only downloads checkpoints, because it has no seat or is in an earlier configuration.
	IsObserver bool
	// LacksReservation means that the validator votes, and applies no further certified checkpoint until a quorum has acked its reservation (R13).
	LacksReservation bool
	// IsKnownCurrent means that the validator votes, and has asked for an image in place of a replay after which it would have voted on (R13).
	IsKnownCurrent bool
	// IsUpgradeDue means that the network will activate a wire version that this binary lacks.
	IsUpgradeDue bool
	// IsIsolated means that the validator declines payments, because it hears too few others to learn their outcomes.
	IsIsolated bool
	// SilenceAge is reads.Monitor.MeasureSilenceAge.
	SilenceAge time.Duration
	// ContactDuration is the time from this status after which IsReady no longer holds.
	ContactDuration time.Duration
	// Detail says why the validator is not voting.
	Detail                         string
	Checkpoint, HighestCertificate uint64
	View                           uint32
	// BlockReason says why this validator could not propose or vote for the next checkpoint, if that has happened.
	BlockReason string
	// HasLostVotes is true from "vouch --accept-lost-votes" until the validator needs no more approvals (R16).
	HasLostVotes bool
	// Conflict is nil unless the replica has stopped. The host stores it for Config.Conflict.
	Conflict *Conflict

	PendingEntryCount, OpenConflictCount, TrackedPaymentCount int
	Conflicts                                                 snow.ConflictCounts
	Lateness                                                  gateway.Lateness
	// StatusBytes is the size of the latest status.
	StatusBytes      int
	OldestPendingAge time.Duration
	// SampleResponseRate is the share of the sample that has sent a status lately.
	SampleResponseRate float64
	// ClockOffset is the clock in this validator's last report less the time of that checkpoint.
	ClockOffset time.Duration
	Egress      [egress.ClassCount]egress.ClassStatus
	Admission   admission.State
	// HasBacklog is admission.Meter.HasBacklog.
	HasBacklog bool
}
