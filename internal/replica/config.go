package replica

import (
	"cmp"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/fastpath"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/networktime"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// Timing holds the intervals of a validator. They affect speed and load, never safety.
type Timing struct {
	// Tick is the interval between rounds, unless they wait for a slower network. Ticks are aligned to the wall clock.
	Tick time.Duration
	// HasFixedRounds omits the interim steps of a small network, which halves its processor time at a low load and
	// doubles its latency. See journal/interim-steps.md.
	HasFixedRounds bool
	// BatchInterval, less half a tick, is the least time between a lane's batches.
	BatchInterval time.Duration
	// EpochInterval is the usual time between checkpoints.
	EpochInterval time.Duration
	// ViewTimeout is the time that the first leader of a checkpoint gets.
	ViewTimeout time.Duration
}

// minDefaultTick is just above the continental delays; see journal/tick.md.
const minDefaultTick = 50 * time.Millisecond

// GetDefaultTiming returns the timing of a network with samples of sampleSize.
func GetDefaultTiming(sampleSize int) Timing {
	tick := max(minDefaultTick, (time.Duration(sampleSize) * time.Second / fastpath.MaxStatusesPerSecond).Round(time.Millisecond))
	return Timing{Tick: tick, BatchInterval: tick, EpochInterval: 2 * time.Second, ViewTimeout: 1500 * time.Millisecond}
}

// WithIntervals returns t with tick and batchInterval. A zero keeps the interval of t.
func (t Timing) WithIntervals(tick, batchInterval time.Duration) Timing {
	t.Tick, t.BatchInterval = cmp.Or(tick, t.Tick), cmp.Or(batchInterval, t.BatchInterval)
	return t
}

// Validate returns an error if an interval is not usable.
func (t Timing) Validate() error {
	if t.Tick < time.Millisecond || t.BatchInterval <= 0 || t.EpochInterval < t.Tick || t.ViewTimeout < t.Tick {
		return fmt.Errorf("timing %+v: expected Tick >= 1ms, BatchInterval > 0, EpochInterval >= Tick and ViewTimeout >= Tick", t)
	}
	return nil
}

// Store is the validator's disk, apart from the write-ahead log. The replica calls it inside jobs only.
// It is safe for concurrent use, and an error is fatal.
type Store interface {
	finality.History
	recovery.Store
	// AppendCheckpoint stores the next checkpoint. It is durable on return.
	AppendCheckpoint(bundle []byte, certificate []byte, transition *ledger.Transition) error
	ReadCheckpoint(number uint64) (bundle []byte, isStored bool)
}

// Config holds the dependencies of a Replica, and what its disk held at the start.
type Config struct {
	// Genesis supplies only the constants of the ledger. Membership has the validators and their parameters.
	Genesis    *genesis.Genesis
	Membership *membership.History
	Self       protocol.ValidatorIndex
	Keyring    protocol.Keyring
	Cache      protocol.Cache
	// SaveChange makes a change durable before Membership has it.
	SaveChange func(*membership.Change) error
	// The Supervisor sets the next three fields. SelectOperations returns the governance operations for a proposal, and
	// OnOperations receives those of an applied one. IsContinuing is recovery.Config.IsContinuing.
	SelectOperations func() [][]byte
	OnOperations     func([][]byte)
	IsContinuing     bool
	// isConfirmedCandidate is recovery.Config.IsConfirmedCandidate.
	isConfirmedCandidate bool
	// steadyClock is nil, or that of the replica of the previous configuration.
	steadyClock *networktime.SteadyClock
	// getKeyring is SupervisorConfig.GetKeyring, or nil without a Supervisor.
	getKeyring func(*membership.Configuration) protocol.Keyring
	// listNonMembers is catchup.Env.ListNonMembers, or nil without a Supervisor.
	listNonMembers func() []protocol.ValidatorIndex
	// Ledger is at the last stored checkpoint.
	Ledger ledger.Ledger
	Store  Store
	Timing Timing
	// Egress is a new Scheduler. A host that sends no answers of its own can leave it nil.
	Egress *egress.Scheduler
	// Preference is the rule for rivals. A share of zero selects that of snow.GetDefaultPreference.
	Preference snow.PreferenceRule
	// FindDecisionAge is attestation.Config.FindDecisionAge. The host has the times, because it publishes Output.Finalized.
	FindDecisionAge func(payment.ID) time.Duration
	// MaxMessageBytes is the size of the largest message that fits one datagram.
	MaxMessageBytes int
	// Seed is fresh randomness for each start.
	Seed [32]byte

	// Certificate is that of the last stored checkpoint, or nil at the genesis.
	Certificate []byte
	IsStale     bool
	// IsVouched means that the operator has declared the disk current (R13).
	IsVouched bool
	// HasLostVotes means that the operator has vouched for the disk although it can lack votes, also before an earlier start (R16).
	HasLostVotes bool
	// AwaitsOffline means that a validator with lost votes needs an answer of every other one, because an offline one can hold final payments.
	AwaitsOffline bool
	// IsKnownCurrent means that this process had Status.IsKnownCurrent before the state sync that has just ended (R13).
	IsKnownCurrent bool
	// HasRegister means that a fencing register would have shown a rollback of the disk (R15, R19).
	HasRegister bool
	// MissingVoteEpoch is the last epoch in which the fencing register shows votes that the disk lacks, or 0. Unless it is 0, IsStale is set (R19).
	MissingVoteEpoch uint64
	// FirstStampNumber is the checkpoint before which the host registers no vote. It is at least MissingVoteEpoch, and 0 unless IsStale is set (R19).
	FirstStampNumber uint64
	// RecoveredNumber is the checkpoint at which the disk was last migrated or cleared of a stale mark.
	RecoveredNumber uint64
	// Reservations is the argument of the last SaveReservations. HasStoppedCleanly means that the same start then ended without a crash.
	Reservations      []byte
	HasStoppedCleanly bool
	// FollowsStateSync means that a state sync has just ended, with or without an image, so the peers' logs are preferred.
	FollowsStateSync bool
	// IsArchive means that an image would leave a gap, so the replica asks for one only if the peers have pruned their logs.
	IsArchive bool
	// GetArchivedNumber, if not nil, returns the newest checkpoint of the archive, recovery.ArchiveOpening or recovery.ArchiveFailed. It must not block.
	GetArchivedNumber func() uint64
	// Conflict is the Status.Conflict of an earlier start, or nil.
	Conflict *Conflict
	// Records is the write-ahead log.
	Records []protocol.Record
}
