// Package recovery decides what a validator may do after a start, whatever its disk holds (R13, and the approvals of R16).
// Other packages read the result as [Permissions]. The package does no I/O and reads no clock.
//
// phase.go has the states of a start. The stale test (staleness.go) asks the other validators whether the disk is current,
// and reservations (reservation.go) let them tell a long downtime from a rollback. The validator then votes again after
// the normal path or the stalled path (restart.go). cosigning.go and lost_votes.go serve a network without a quorum.
package recovery

import (
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// Store holds the state that outlives the write-ahead log. A Machine calls it inside jobs only, and an error is fatal.
type Store interface {
	// SetStale stores the stale mark, and Config.RecoveredNumber when it clears the mark. It is durable on return.
	SetStale(isStale bool) error
	// SaveReservations replaces Config.Reservations and clears Config.HasStoppedCleanly. It is durable on return.
	SaveReservations(encoded []byte) error
	// ClearLostVotes clears Config.HasLostVotes.
	ClearLostVotes() error
}

// Config holds the dependencies of a Machine, and what the disk held at the start.
type Config struct {
	// Members is the first configuration of the series.
	Members *membership.Configuration
	Self    protocol.ValidatorIndex
	Keyring protocol.Keyring
	Store   Store
	Actions *protocol.Actions
	// Random has a new seed at each start.
	Random *rand.Rand

	// IsContinuing means that this process had all its live votes when it applied the boundary before Members.
	IsContinuing bool
	// HandoverNumber is the boundary of the handover since Members that has given this key its seat, or 0 (R20).
	HandoverNumber uint64
	// IsConfirmedCandidate means that a quorum has shown this process that the seat had not begun at its start, and that it has had no Machine since.
	IsConfirmedCandidate bool
	IsStale              bool
	// IsVouched means that the operator has declared the disk current.
	IsVouched bool
	// IsKnownCurrent means that this process has voted on this disk, and has since only replaced a slow replay by a state sync.
	IsKnownCurrent bool
	// HasRegister means that a fencing register would have shown a rollback of the disk (R19).
	HasRegister bool
	// HasLostVotes means that the operator has vouched for the disk although it can lack votes, also before an earlier start.
	HasLostVotes bool
	// AwaitsOffline means that a validator with lost votes needs an answer of every other one, because an offline one can hold final payments.
	AwaitsOffline bool
	// FollowsStateSync means that a state sync has just ended.
	FollowsStateSync bool
	// MissingVoteEpoch is the last epoch in which the fencing register shows votes that the disk lacks, or 0. Unless it is 0, IsStale is set (R19).
	MissingVoteEpoch uint64
	// FirstStampNumber is the checkpoint before which the host registers no vote. It is at least MissingVoteEpoch, and 0 unless IsStale is set (R19).
	FirstStampNumber uint64
	// RecoveredNumber is the checkpoint at which the disk was last migrated or cleared of a stale mark.
	RecoveredNumber uint64
	// Reservations is the argument of the last Store.SaveReservations.
	Reservations []byte
	// HasStoppedCleanly means that the start that saved Reservations ended without a crash.
	HasStoppedCleanly bool
	// HasRecords means that the write-ahead log is not empty.
	HasRecords bool
}

// Env holds the functions that a Machine needs from the rest of the validator.
type Env struct {
	// GetTime returns the time of the current event.
	GetTime func() time.Time
	// GetHeader returns the header of the applied checkpoint.
	GetHeader             func() *ledger.Header
	GetHighestCertificate func() HighestCertificate
	GetEpochInterval      func() time.Duration
	// GetArchivedNumber returns the newest checkpoint of this validator's archive, or 0 without an archive.
	GetArchivedNumber func() uint64
	// GetRetirementNumber returns the boundary of the pending handover if that replaces this key, and otherwise 0.
	GetRetirementNumber func() uint64
	IsFaulty            func(protocol.ValidatorIndex) bool
	MarkFaulty          func(protocol.ValidatorIndex)
	ReportFatalError    func(error)
	// ApplyNextBundle retries a checkpoint that waits for Permissions.CanStore or Machine.IsReserved.
	ApplyNextBundle func()
	// EnableVoting is called once, when Permissions.CanVote becomes true.
	EnableVoting func(now time.Time)

	// FollowSampleView moves the forming checkpoint to the view of the sample.
	FollowSampleView func(now time.Time)
	// GetLockRank returns the rank of this validator's lock on the forming checkpoint, or 0 without a lock.
	GetLockRank func() uint32
	// DiscloseSignedVotes returns this validator's votes on the forming checkpoint for a cosigner.
	DiscloseSignedVotes func() checkpoint.SignedVotes
	// RecordPrepareVote receives each prepare vote that a peer states.
	RecordPrepareVote func(signer protocol.ValidatorIndex, proposalHash protocol.Hash)
	ReviewProposal    func(now time.Time) Review
}

// HighestCertificate describes the highest certificate that a validator has verified. Only numbers up to it count in the stale test.
type HighestCertificate struct {
	Number uint64
	// Certificate is nil until Number rises after the start.
	Certificate *agreement.Certificate
	// ReceivedAt is the time at which Number last rose, or the time of the start.
	ReceivedAt time.Time
}

// IsSuccessorOverdue reports whether no new certificate has arrived for StalledNetworkTimeout.
func (h HighestCertificate) IsSuccessorOverdue(now time.Time) bool {
	return now.Sub(h.ReceivedAt) >= StalledNetworkTimeout
}

// Machine is the state of one start of a validator. It is not safe for concurrent use.
type Machine struct {
	config         Config
	env            Env
	parameters     *params.Parameters
	validatorCount int

	// phase changes only through the methods of phase.go.
	phase Phase
	// hasRollbackProof tells that this start has stored a proof that its disk lacks votes.
	hasRollbackProof bool
	nonce            uint64
	startedAt        time.Time
	// startNumber is the applied checkpoint at the start.
	startNumber uint64
	// firstOwnEpoch is above every epoch in which an earlier start can have sealed a batch.
	firstOwnEpoch uint64

	// replies is indexed by validator. It is nil once the validator votes.
	replies       []progressReply
	queriedAt     time.Time
	queryInterval time.Duration
	// counts summarizes replies for the certificate evaluatedNumber, unless hasNewReply is set.
	counts          replyCounts
	evaluatedNumber uint64
	hasNewReply     bool

	// hasHadTestReplies means that enough validators for a stale test have replied since the start.
	hasHadTestReplies bool
	// hasPassedByLag means that the disk has passed because it is at most maxCurrentLag behind.
	hasPassedByLag bool
	// resumeNumber is c+3 of the normal path, or 0 while it is unknown.
	resumeNumber uint64
	// hasVotingQuorum means that a quorum of others has replied as voting and not resuming. resumeNumber can need fewer.
	hasVotingQuorum bool
	// stalledEpoch is the closing epoch in which this start has taken the stalled path, or 0.
	stalledEpoch uint64
	// lastLostVoteEpoch is the last epoch in which a recent image that has taken the stalled path can lack a vote, as can a voter that was behind.
	lastLostVoteEpoch uint64

	reservations reservationState
	lostVotes    lostVoteState
	cosigning    cosigningState
}

// New returns the Machine of a validator that starts at now. The caller then passes each logged record to RestoreRecord.
func New(now time.Time, config Config, env Env) (*Machine, error) {
	validatorCount := len(config.Members.Validators)
	m := &Machine{
		config: config, env: env, parameters: &config.Members.Parameters, validatorCount: validatorCount,
		phase: selectInitialPhase(&config), nonce: config.Random.Uint64(), startedAt: now, startNumber: env.GetHeader().Number,
		replies: make([]progressReply, validatorCount), hasNewReply: true,
		queriedAt: now.Add(-firstQueryInterval), queryInterval: firstQueryInterval, cosigning: newCosigningState(),
		reservations: reservationState{
			logged: make([]EpochReservation, validatorCount), ackedEpochs: make([]uint64, validatorCount), ackCounts: map[uint64]int{},
			recoveredNumber: config.RecoveredNumber, tableBudget: peerbudget.New(tableLimits), earlyNonces: map[protocol.ValidatorIndex]uint64{},
			hasShownUnsigned: map[protocol.ValidatorIndex]bool{},
		},
	}
	// A batch leaves before it is durable. So an earlier start can have sealed batches in the live epochs
	// that the log lacks, and another batch at such a height would be a fork.
	m.firstOwnEpoch = m.getOpenEpoch() + 1
	if m.getAppliedNumber() == 0 && !config.HasRecords {
		m.firstOwnEpoch = protocol.FirstBatchEpoch
	}
	m.initializeLostVotes()
	hasSavedState := len(config.Reservations) > 0
	restoreReservations := m.restoreSavedState
	if config.Members.UsesLongReservations {
		restoreReservations = m.initializeLongReservations
	}
	if err := restoreReservations(); err != nil {
		return nil, err
	}
	m.initializeSuccessor(hasSavedState)
	if config.IsContinuing {
		m.continueVoting()
	}
	return m, nil
}

// RestoreRecord replays a record of the write-ahead log. It ignores the kinds of other packages.
func (m *Machine) RestoreRecord(record protocol.Record) error {
	switch record.Kind {
	case wire.RecordReservation:
		return m.restoreReservation(record)
	case wire.RecordEarlierReply:
		return m.restoreEarlierReply(record)
	default:
		return nil
	}
}

// HandleMessage processes a message about reservations, tables, approvals or signed votes. It reports whether message has such a kind.
func (m *Machine) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) (isHandled bool) {
	switch wire.Kind(message[0]) {
	case wire.KindReservation:
		m.handleReservation(from, message)
	case wire.KindReservationAck:
		m.handleReservationAck(from, message)
	case wire.KindReservationTableRequest:
		m.handleTableRequest(now, from, message)
	case wire.KindReservationTable:
		m.handleTable(from, message)
	case checkpoint.KindApprovalRequest:
		m.handleApprovalRequest(from, message)
	case checkpoint.KindApproval:
		m.handleApproval(now, from, message)
	case checkpoint.KindSignedVotesRequest:
		m.handleSignedVotesRequest(from, message)
	case checkpoint.KindSignedVotes:
		m.handleSignedVotes(from, message)
	default:
		return false
	}
	return true
}

// TickRestart advances the phase and renews the reservation. It precedes the rest of a tick, which reads the Permissions.
func (m *Machine) TickRestart(now time.Time) {
	if !m.isVoting() {
		m.tickFollower(now)
	}
	m.tickReservation(now)
}

// TickApprovals sends the due requests for approvals, and answers those of other validators (R16).
func (m *Machine) TickApprovals(now time.Time) {
	m.requestApprovals(now)
	m.answerApprovalRequests(now)
}

// GetNonce returns the random number that identifies this start in its requests.
func (m *Machine) GetNonce() uint64 { return m.nonce }

func (m *Machine) getAppliedNumber() uint64 { return m.env.GetHeader().Number }

func (m *Machine) getClosingEpoch() uint64 { return m.getAppliedNumber() + 1 }

func (m *Machine) getOpenEpoch() uint64 { return m.getAppliedNumber() + protocol.LiveEpochCount }

func (m *Machine) getHighestNumber() uint64 { return m.env.GetHighestCertificate().Number }

func (m *Machine) isCertificateOverdue(now time.Time) bool {
	return m.env.GetHighestCertificate().IsSuccessorOverdue(now)
}
