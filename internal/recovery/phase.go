package recovery

import (
	"fmt"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// Phase is the state of a start. Each transition is one method:
//
//	becomeDeferred      Testing                          -> Deferred
//	becomePassed        Testing, Deferred, ClearingMark  -> Passed
//	becomeMarkingStale  Testing, Deferred, Passed        -> MarkingStale
//	becomeStale         MarkingStale                     -> Stale
//	becomeClearingMark  Stale                            -> ClearingMark
//	becomeVoting        Passed                           -> Voting
//	StopVoting          Voting                           -> Passed
type Phase uint8

const (
	// PhaseTesting means that the stale test is open, and that the validator stores no checkpoint.
	PhaseTesting Phase = iota
	// PhaseDeferred means that the stale test is open and durable, so the validator can catch up meanwhile.
	PhaseDeferred
	// PhaseMarkingStale means that a rollback is proven, and that the stale mark is not durable yet.
	PhaseMarkingStale
	// PhaseStale means that the stale mark is durable. Only the normal path ends it.
	PhaseStale
	// PhaseClearingMark means that the normal path has ended, and that the removal of the mark is not durable yet.
	PhaseClearingMark
	// PhasePassed means that the disk counts as current. The validator waits for the normal or the stalled path, and for its reservation.
	PhasePassed
	// PhaseVoting means that the start is complete.
	PhaseVoting
)

// IsTestOpen reports whether the stale test has no result yet.
func (p Phase) IsTestOpen() bool { return p == PhaseTesting || p == PhaseDeferred }

// IsStale reports whether the disk is known to lack votes.
func (p Phase) IsStale() bool {
	return p == PhaseMarkingStale || p == PhaseStale || p == PhaseClearingMark
}

// HasPassed reports whether the stale test or the normal path has ended without a stale mark, or the operator has vouched.
func (p Phase) HasPassed() bool { return p == PhasePassed || p == PhaseVoting }

// Permissions says what a validator may do at one moment.
type Permissions struct {
	// CanStore permits the validator to store checkpoints.
	CanStore bool
	// CanVote permits confidences, reports, checkpoint votes and answers to terminals.
	CanVote bool
	// CanCosign permits the checkpoint votes that Machine.AuthorizeCosignature accepts. It excludes CanVote.
	CanCosign bool
	// HasAllLiveVotes means that the validator votes, and has all its votes of the live epochs whatever disk it has started on.
	HasAllLiveVotes bool
	// CanBeImage means that the disk can lack votes of the live epochs from before this start (R15).
	CanBeImage bool
	// NeedsApprovals means that the validator has lost votes, so it states no claim and needs Machine.CheckApprovals (R16).
	NeedsApprovals bool
	// FirstOwnEpoch is the first epoch in which this start may seal batches.
	FirstOwnEpoch uint64
}

// GetPermissions returns the present Permissions. Any other method, a job or a checkpoint can change them.
func (m *Machine) GetPermissions() Permissions {
	return Permissions{
		CanStore: m.canStore(), CanVote: m.isVoting(), CanCosign: m.isCosigning(),
		HasAllLiveVotes: m.hasAllLiveVotes(), CanBeImage: m.canBeImage(), NeedsApprovals: m.hasLostVotes(), FirstOwnEpoch: m.firstOwnEpoch,
	}
}

// GetPhase returns the present Phase.
func (m *Machine) GetPhase() Phase { return m.phase }

func (m *Machine) isTestOpen() bool { return m.phase.IsTestOpen() }

func (m *Machine) isStale() bool { return m.phase.IsStale() }

func (m *Machine) hasPassed() bool { return m.phase.HasPassed() }

func (m *Machine) isVoting() bool { return m.phase == PhaseVoting }

// canStore reports whether the disk has passed, or the stale mark or savedState.openTest is durable.
func (m *Machine) canStore() bool { return m.phase != PhaseTesting && m.phase != PhaseMarkingStale }

func (m *Machine) isWritingMark() bool {
	return m.phase == PhaseMarkingStale || m.phase == PhaseClearingMark
}

func selectInitialPhase(config *Config) Phase {
	switch {
	case config.IsStale:
		return PhaseStale
	case config.IsVouched:
		return PhasePassed
	default:
		return PhaseTesting
	}
}

func (m *Machine) becomeDeferred() { m.phase = PhaseDeferred }

func (m *Machine) becomePassed() { m.phase = PhasePassed }

func (m *Machine) becomeMarkingStale() {
	m.phase = PhaseMarkingStale
	m.writeStaleMark(true, func(time.Time) { m.becomeStale() })
}

func (m *Machine) becomeStale() { m.phase = PhaseStale }

func (m *Machine) becomeClearingMark() {
	m.phase = PhaseClearingMark
	m.writeStaleMark(false, func(now time.Time) {
		m.becomePassed()
		m.recordRecovery(now)
	})
}

func (m *Machine) writeStaleMark(isStale bool, onDurable func(now time.Time)) {
	store := m.config.Store
	m.config.Actions.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		err := store.SetStale(isStale)
		return func(now time.Time) {
			if err != nil {
				m.env.ReportFatalError(fmt.Errorf("set the stale mark to %t: %w", isStale, err))
				return
			}
			onDurable(now)
			m.env.ApplyNextBundle()
		}
	})
}

func (m *Machine) becomeVoting(now time.Time) {
	m.phase, m.replies = PhaseVoting, nil
	m.config.Actions.AppendRecord(m.getOpenEpoch(), wire.RecordStart, nil)
	m.env.EnableVoting(now)
}

// StopVoting revokes Permissions.CanVote after a conflict (R16). The caller must then deliver no further tick or message.
func (m *Machine) StopVoting() {
	if m.isVoting() {
		m.phase = PhasePassed
	}
}
