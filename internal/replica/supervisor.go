package replica

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// SupervisorConfig holds the dependencies of a Supervisor.
type SupervisorConfig struct {
	// Config has this validator's peer ID as Self, and no Keyring.
	Config
	// GetKeyring returns the keyring with the public keys of members. It is safe for concurrent use.
	GetKeyring func(members *membership.Configuration) protocol.Keyring
	// GetTiming replaces Config.Timing.
	GetTiming func(members *membership.Configuration) Timing
	// SignOperation signs with the voting key.
	SignOperation governance.Signer
	// FirstOperatorKey is zero, or the key that replaces the voting key as the operator key of a seat of the genesis.
	FirstOperatorKey [32]byte
	// Versions defaults to wire.GetSupportedVersions.
	Versions wire.VersionRange
	// WrapReplica, if not nil, is called for each new Replica, and its result runs instead of that.
	WrapReplica func(Config, *Replica) Machine
}

// Supervisor is the Machine of a validator across configurations (R20). Its messages name peer IDs instead of validator indexes.
//
// It runs a Replica while the validator is a member of the ledger's configuration. It runs an observer while the validator
// is no member of that, its key is retired, or a later series has begun. It is not safe for concurrent use.
type Supervisor struct {
	// config describes the disk for the next Replica.
	config        SupervisorConfig
	output, taken Output
	random        *rand.Rand
	now           time.Time
	// scope is that of the latest configuration in config.Membership.
	scope *scope
	// At least one of member and observer is not nil.
	member   *member
	observer *observer
	// ended is the previous member until the next checkpoint. Its last jobs can still broadcast the certificate of the boundary.
	ended      *member
	changes    changeSync
	handover   handover
	operations operationPool
	// requesters have asked for this validator's progress in scope. The host can know a peer that the ledger does not have yet.
	requesters map[membership.PeerID]bool
}

// member is a Replica with the Machine that wraps it.
type member struct {
	Machine
	replica *Replica
	scope   *scope
}

// NewSupervisor returns a Supervisor that resumes from the disk that config describes.
func NewSupervisor(now time.Time, config SupervisorConfig) (*Supervisor, error) {
	if config.Egress == nil {
		config.Egress = egress.NewScheduler()
	}
	config.Versions = cmp.Or(config.Versions, wire.GetSupportedVersions())
	s := &Supervisor{config: config, now: now, random: rand.New(rand.NewChaCha8(sha256.Sum256(config.Seed[:])))}
	s.config.SelectOperations, s.config.OnOperations = s.operations.selectForProposal, s.operations.removeOperations
	s.handover.submissions = map[uint64]gateway.Submission{}
	s.changes = changeSync{isClaimant: map[membership.PeerID]bool{}, isAwaited: map[membership.PeerID]bool{}, earlyMessages: map[membership.PeerID][][]byte{}}
	return s, s.selectRoles()
}

// GetReplica returns nil while the validator only observes.
func (s *Supervisor) GetReplica() *Replica {
	if s.member == nil {
		return nil
	}
	return s.member.replica
}

func (s *Supervisor) isApplying() bool {
	return s.member != nil && s.member.replica.isApplying || s.observer != nil && s.observer.isApplying
}

// selectRoles starts and ends the Replica and the observer, so that they match the ledger and the history.
func (s *Supervisor) selectRoles() error {
	if s.followHandovers(s.now); s.isApplying() {
		return nil
	}
	history, number := s.config.Membership, s.config.Ledger.GetGovernance().Current.Number
	latest, isStart := history.GetLatest(), s.scope == nil
	if isStart || s.scope.members != latest {
		s.scope, s.requesters = s.buildScope(latest.Number), map[membership.PeerID]bool{}
		s.stopObserver()
	}
	if err := s.checkVersion(latest); err != nil {
		return err
	}
	isContinuing := false
	if s.member != nil && s.member.replica.hasEnded {
		isContinuing = s.endMember()
	}
	// After a start, the log can hold final payments and checkpoint votes of an earlier configuration.
	if s.member == nil && number <= latest.Number && (isStart || s.isInLatestSeries()) && s.canRunReplica() {
		if err := s.startMember(s.buildScope(history.GetSeriesEnd(number)), isContinuing); err != nil {
			return err
		}
		if s.ended != nil {
			s.member.replica.reads.ContinueHearing(s.now, s.ended.replica.reads)
		}
		if !isStart {
			s.output.NextTick = s.member.Tick(s.now)
			s.replayEarlyMessages()
		}
	}
	if s.observer != nil || s.member != nil && (s.isInLatestSeries() || s.member.replica.conflict != nil) {
		return nil
	}
	if s.member != nil {
		certificate, err := agreement.DecodeCertificate(history.GetChange(history.GetSeriesEnd(number) + 1).Certificate)
		if err != nil {
			return err
		}
		s.member.replica.handleBoundaryCertificate(s.now, certificate)
	}
	return s.startObserver(history.GetChange(latest.Number))
}

func (s *Supervisor) buildScope(number uint64) *scope {
	history := s.config.Membership
	return newScope(history.GetChange(number).Configuration, history.GetChange(history.GetSeriesStart(number)).Configuration)
}

func (s *Supervisor) startMember(scope *scope, isContinuing bool) error {
	config, host := scope.importConfig(s.config.Config), &s.config
	config.Keyring, config.Timing, config.IsContinuing = host.GetKeyring(host.Ledger.GetGovernance().Current), host.GetTiming(scope.members), isContinuing
	config.Egress, config.getKeyring, config.listNonMembers = host.Egress.Share(), host.GetKeyring, s.listNonMembers
	created, err := New(s.now, config)
	if err != nil {
		return err
	}
	s.member = &member{Machine: created, replica: created, scope: scope}
	host.steadyClock = created.steadyClock
	s.stopObserver()
	if host.WrapReplica != nil {
		s.member.Machine = host.WrapReplica(config, created)
	}
	host.Records, host.Reservations, host.IsVouched = nil, nil, false
	host.IsKnownCurrent, host.isConfirmedCandidate = false, false
	host.Seed = protocol.ComputeDigest("voltra/next-seed/1", scope.members.NetworkID, host.Seed[:])
	return nil
}

// endMember drops a Replica whose last output has been taken, and reports whether the next one can skip the stale test.
func (s *Supervisor) endMember() (isContinuing bool) {
	ended, config := s.member.replica, &s.config
	s.ended, s.member, s.handover.readyUntil = s.member, nil, ended.ending.readyUntil
	config.Certificate = ended.config.Certificate
	ended.config.Egress.RemoveFlows()
	config.IsStale, config.HasLostVotes = ended.recovery.GetPhase().IsStale(), ended.recovery.GetPermissions().NeedsApprovals
	if !config.IsStale {
		config.MissingVoteEpoch, config.FirstStampNumber = 0, 0
	}
	return ended.ending.hadAllLiveVotes
}

// HandleMessage implements Machine.
func (s *Supervisor) HandleMessage(now time.Time, from membership.PeerID, message []byte) {
	if len(message) == 0 || from >= membership.PeerIDCount {
		return
	}
	s.now = now
	s.followHandovers(now)
	if number, content, isScoped := unwrapMessage(message); isScoped {
		if number != s.scope.members.Number && !s.handleOtherScope(from, number, message) {
			return
		}
		message = content
	}
	kind := wire.Kind(message[0])
	if kind == wire.KindProgressRequest {
		delete(s.changes.contradictingPeers, from) // It has started in this configuration, so without the change.
		s.requesters[from] = true
	}
	switch {
	case kind == wire.KindChangeNotice || kind == wire.KindChangeRequest || kind == wire.KindChange:
		s.handleChangeMessage(from, message)
	case kind == wire.KindOperations:
		s.handleOperations(from, message)
	case s.observer == nil || s.member != nil && (kind.IsCheckpoint() || kind == wire.KindShard):
		s.member.HandleMessage(now, s.member.scope.getIndex(from), message)
	default:
		s.handleObserverMessage(s.scope.getIndex(from), message)
	}
}

// Tick implements Machine.
func (s *Supervisor) Tick(now time.Time) time.Time {
	s.now = now
	next := now.Add(minDefaultTick)
	if s.member != nil {
		next = s.member.Tick(now)
	}
	if s.observer != nil {
		s.tickObserver()
	}
	s.tickChanges()
	s.releaseSubmissions()
	return next
}

// TakeOutput implements Machine.
func (s *Supervisor) TakeOutput() *Output {
	s.collectOutput()
	previousMember, previousObserver := s.member, s.observer
	if err := s.selectRoles(); err != nil {
		s.output.Fatal = fmt.Errorf("start configuration %d: %w", s.scope.members.Number, err)
	} else if s.member != previousMember || s.observer != previousObserver {
		s.collectOutput()
	}
	if len(s.output.Applied) > 0 {
		s.declareVersion()
		s.setFirstOperatorKey()
		s.relayOperations()
	}
	s.holdRejections()
	s.output.moveTo(&s.taken)
	return &s.taken
}

func (s *Supervisor) collectOutput() {
	if s.ended != nil {
		actions := protocol.Actions{Messages: s.ended.replica.TakeOutput().Messages}
		s.ended.scope.exportActions(&actions)
		if s.output.appendOutput(&Output{Actions: actions}); s.ended.replica.header != s.config.Ledger.GetHeader() {
			s.ended = nil
		}
	}
	if s.member != nil {
		if s.member.replica.now.After(s.now) { // A completion has run.
			s.now = s.member.replica.now
		}
		output := s.member.TakeOutput()
		s.member.scope.exportActions(&output.Actions)
		s.output.appendOutput(output)
	}
	if s.observer != nil {
		s.scope.exportActions(&s.observer.actions)
		s.output.appendOutput(&Output{Actions: s.observer.actions})
		s.observer.actions = protocol.Actions{}
	}
}

// SetHostLoad implements Machine.
func (s *Supervisor) SetHostLoad(load admission.HostLoad) {
	if s.member != nil {
		s.member.SetHostLoad(load)
	}
}

// HandleSuspend implements Machine.
func (s *Supervisor) HandleSuspend() {
	if s.handover.readyUntil = (time.Time{}); s.member != nil {
		s.member.HandleSuspend()
	}
}

func (s *Supervisor) isMemberReady() bool { return s.member != nil && s.member.replica.isReady() }

// GetAccount implements Machine.
func (s *Supervisor) GetAccount(address payment.Address) (ledger.Account, bool) {
	if s.member == nil {
		return ledger.Account{}, false
	}
	return s.member.GetAccount(address)
}

// IsAccountCurrent implements Machine.
func (s *Supervisor) IsAccountCurrent(requestedAt time.Time, address payment.Address) bool {
	return s.isMemberReady() && s.member.IsAccountCurrent(requestedAt, address)
}

// IsCheckpointCurrent implements Machine.
func (s *Supervisor) IsCheckpointCurrent(requestedAt time.Time) bool {
	return s.isMemberReady() && s.member.IsCheckpointCurrent(requestedAt)
}

// GetStatus implements Machine.
func (s *Supervisor) GetStatus() Status {
	if s.member == nil {
		return s.describeObserver()
	}
	status := s.member.GetStatus()
	status.IsUpgradeDue = s.isUpgradeDue()
	readyUntil := s.handover.readyUntil
	if ending := s.member.replica.ending; ending != nil {
		readyUntil = ending.readyUntil
	}
	switch {
	case status.IsReady || status.Conflict != nil:
	case s.expectsReadiness(): // Requests wait for the new Replica.
		status.State, status.Detail, status.IsReady, status.IsIsolated, status.ContactDuration = StateVoting, "", true, false, readyUntil.Sub(s.now)
	case s.observer != nil:
		return s.describeObserver()
	}
	return status
}
