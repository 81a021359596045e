package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/catchup"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// observer downloads certified checkpoints, and serves those that it holds. It signs nothing but its KindReady.
// It needs no stale test, because the Replica of each later configuration tests the disk as of that one's start (R13).
type observer struct {
	downloader  *catchup.Downloader
	server      *catchup.Server
	egress      *egress.Scheduler
	members     *membership.Configuration
	nonce       uint64
	check       candidateCheck
	actions     protocol.Actions
	faultyPeers *peerbudget.Penalties
	isApplying  bool
}

func (s *Supervisor) startObserver(latest *membership.Change) error {
	config, self := &s.config, s.scope.getIndex(s.config.Self)
	o := &observer{
		egress: config.Egress.Share(), members: s.scope.members, nonce: s.random.Uint64(),
		check: candidateCheck{highestNumbers: map[protocol.ValidatorIndex]uint64{}}, faultyPeers: peerbudget.NewPenalties(peerbudget.FirstExclusionDuration),
	}
	o.downloader = catchup.NewDownloader(s.now, catchup.Config{
		Genesis: config.Genesis, Membership: config.Membership, Members: o.members, Self: self, GetKeyring: config.GetKeyring,
		Cache: s.scope.importConfig(Config{Cache: config.Cache}).Cache, Actions: &o.actions, Random: s.random, Nonce: o.nonce,
		Certificate: config.Certificate, IsObserver: true, IsArchive: config.IsArchive, FollowsStateSync: config.FollowsStateSync,
	}, catchup.Env{
		GetTime:             func() time.Time { return s.now },
		GetHeader:           config.Ledger.GetHeader,
		GetPermissions:      func() recovery.Permissions { return recovery.Permissions{CanStore: !s.awaitsVersion()} },
		IsFaulty:            o.faultyPeers.HasPeer,
		MarkFaulty:          o.faultyPeers.AddPeer,
		ListNonMembers:      s.listNonMembers,
		IsApplying:          s.isApplying,
		CountEpochBytes:     func() int { return 0 },
		OnCertificate:       func(uint64) {},
		OnPulledCertificate: func(time.Time, protocol.ValidatorIndex, *agreement.Certificate) {},
		OnBundle:            func(*checkpoint.Bundle, bool) { s.applyObservedBundle() },
		RequestImage:        func() { s.output.NeedsSnapshot = true },
	})
	o.server = catchup.NewServer(catchup.ServerConfig{Members: o.members, Self: self, Actions: &o.actions, Egress: o.egress}, catchup.ServerEnv{
		GetHeader:             config.Ledger.GetHeader,
		GetHighestCertificate: o.downloader.GetHighestCertificate,
		GetCertificateMessage: o.downloader.GetCertificateMessage,
		ReadCheckpoint:        config.Store.ReadCheckpoint,
		IsSubscriber:          func(protocol.ValidatorIndex) bool { return false },
	})
	if s.observer = o; latest.Certificate == nil {
		return nil
	}
	certificate, err := agreement.DecodeCertificate(latest.Certificate)
	if err == nil {
		o.downloader.RecordCertificate(s.now, certificate)
	}
	return err
}

func (s *Supervisor) stopObserver() {
	if s.observer != nil {
		s.observer.egress.RemoveFlows()
		s.observer = nil
	}
}

// listNonMembers implements catchup.Env.ListNonMembers.
func (s *Supervisor) listNonMembers() (indexes []protocol.ValidatorIndex) {
	peerIDs := slices.Collect(maps.Keys(s.requesters))
	for _, peer := range slices.Concat(s.config.Ledger.GetGovernance().ListPeers(), s.config.Membership.GetPrevious().Validators) {
		peerIDs = append(peerIDs, peer.PeerID)
	}
	for _, peerID := range peerIDs {
		if index := s.scope.getIndex(peerID); int(index) >= len(s.scope.members.Validators) && peerID != s.config.Self {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (s *Supervisor) handleObserverMessage(from protocol.ValidatorIndex, message []byte) {
	o := s.observer
	switch kind := wire.Kind(message[0]); {
	case kind == wire.KindProgress:
		if progress, err := recovery.DecodeProgress(message); err == nil && progress.Nonce == o.nonce {
			if o.downloader.RecordProgress(s.now, from, progress); int(from) < len(o.members.Validators) {
				o.check.recordReply(from, progress.HighestNumber)
			}
		}
	case kind == wire.KindCertificate, kind == wire.KindBundleNotice, kind == wire.KindBundle:
		o.downloader.HandleMessage(s.now, from, message)
	case kind == checkpoint.KindApprovalRequest:
		s.waiveApproval(from, message)
	case !s.canObserverServe():
	case kind == wire.KindProgressRequest:
		reader := wire.NewReader(message[1:])
		if nonce := reader.ReadUvarint(); reader.Finish() == nil {
			o.actions.Send(encodeUncountedProgress(nonce, o.downloader.GetHighestNumber(), s.config.Ledger.GetHeader().Number), from)
		}
	case kind == wire.KindCertificateRequest:
		o.server.HandleCertificateRequest(s.now, from, message)
	case kind == wire.KindBundleRequest:
		o.server.HandleBundleRequest(s.now, from, message)
	}
}

// canObserverServe is false after a conflict (R16), and for an old key until its handover, because the peers still take that for its seat (R20).
// In a stalled network such a key serves, because the last checkpoints can be on its disk alone.
func (s *Supervisor) canObserverServe() bool {
	return !s.hasConflict() && (!s.isHandingOver() || s.observer.downloader.GetHighestCertificate().IsSuccessorOverdue(s.now))
}

func (s *Supervisor) isHandingOver() bool {
	return s.config.Ledger.GetGovernance().Current.Number == s.scope.members.Number && isRetired(&s.config.Config, s.scope.getIndex(s.config.Self))
}

// waiveApproval answers for the seat of an old key that has stopped before its boundary, because a recovery awaits every seat (R16).
// The key stays silent for an epoch in which it can hold a final payment or a checkpoint.
func (s *Supervisor) waiveApproval(requester protocol.ValidatorIndex, message []byte) {
	if s.hasConflict() || !s.isHandingOver() {
		return
	}
	lastVotedEpoch := s.config.Ledger.GetHeader().BoundaryNumber - membership.RetirementLeadEpochs + 1
	lastKnownEpoch := max(lastVotedEpoch, s.observer.downloader.GetHighestNumber())
	if s.config.GetArchivedNumber != nil {
		lastKnownEpoch = max(lastKnownEpoch, s.config.GetArchivedNumber())
	}
	if answer := recovery.WaiveApproval(message, lastKnownEpoch); answer != nil {
		s.observer.actions.Send(answer, requester)
	}
}

// hasConflict reports whether R16 forbids any further checkpoint or image.
func (s *Supervisor) hasConflict() bool {
	return s.config.Conflict != nil || s.member != nil && s.member.replica.conflict != nil
}

func (s *Supervisor) tickObserver() {
	if !s.hasConflict() {
		s.observer.faultyPeers.AdvanceTime(s.now)
		s.observer.downloader.Tick(s.now, false)
		s.observer.server.Tick(s.now)
		s.tickCandidate()
		s.applyObservedBundle()
	}
}

// applyObservedBundle leaves the execution to the Replica, if there is one (R16).
func (s *Supervisor) applyObservedBundle() {
	o := s.observer
	// R20: an observer that lacked a change can have verified later bundles with the wrong keys.
	if o == nil || o.members != s.config.Membership.GetLatest() || s.config.Ledger.GetGovernance().Current.Number > o.members.Number || s.isApplying() || s.hasConflict() || s.awaitsVersion() {
		return
	}
	o.downloader.DropAppliedBundle()
	bundle := o.downloader.GetNextBundle()
	if bundle == nil || o.downloader.PrefersImage() {
		return
	}
	if s.member != nil {
		s.member.replica.downloader.AddBundle(s.now, bundle)
		return
	}
	o.isApplying = true
	config := s.config.Config
	o.actions.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		transition, bundleBytes, err := storeCheckpoint(&config, bundle, nil)
		return func(now time.Time) {
			if err != nil {
				s.output.Fatal = fmt.Errorf("apply checkpoint %d: %w", bundle.Certificate.Epoch, err)
				return
			}
			config.Ledger.Commit(transition)
			s.now, o.isApplying, s.config.Certificate = now, false, bundle.Certificate.Encode()
			s.output.Applied = append(s.output.Applied, transition)
			s.operations.removeOperations(bundle.Proposal.Operations)
			o.server.RefillQuotas(bundleBytes)
			s.declareReady()
			if !s.isInLatestSeries() || !s.canRunReplica() {
				s.applyObservedBundle()
			}
		}
	})
}

func (s *Supervisor) describeObserver() Status {
	state, self, isStale := s.config.Ledger.GetGovernance(), s.config.Self, s.config.IsStale
	if s.member != nil { // config has the mark of that Replica's start.
		isStale = s.member.replica.recovery.GetPhase().IsStale()
	}
	status := Status{
		State: StateFollowing, IsObserver: true, IsStale: isStale, HasLostVotes: s.config.HasLostVotes, Conflict: s.config.Conflict,
		Checkpoint: s.config.Ledger.GetHeader().Number, HighestCertificate: s.observer.downloader.GetHighestNumber(), Egress: s.config.Egress.GetStatus(),
	}
	switch number, candidateWait := s.scope.members.Number, s.describeCandidateWait(); {
	case s.awaitsVersion():
		status.Detail = fmt.Sprintf("configuration %d uses wire version %d, and this binary supports %s; run the previous release unless the network has activated one of those",
			number, s.scope.members.ProtocolVersion, s.config.Versions)
	case state.Current.Number > number:
		status.State, status.Detail = StateSyncing, fmt.Sprintf("membership/%d.change of the data directory is missing or damaged, and no peer has supplied it yet", number+1)
	case state.Current.Number != number || status.HighestCertificate > status.Checkpoint+reads.MaxCertificateLag:
		status.State = StateSyncing
		status.Detail = fmt.Sprintf("catching up from checkpoint %d in configuration %d to certificate %d in configuration %d",
			status.Checkpoint, state.Current.Number, status.HighestCertificate, number)
	case candidateWait != "":
		status.State, status.Detail = StateSyncing, candidateWait
	case state.Pending != nil && state.Current.FindIndex(self) >= 0:
		status.Detail = fmt.Sprintf("this validator's key has no seat any more; the seat's new key takes over in epoch %d", state.Pending.FirstEpoch)
	case state.Pending != nil && state.Pending.FindIndex(self) >= 0:
		status.Detail = fmt.Sprintf("this validator observes, and votes from epoch %d on", state.Pending.FirstEpoch)
	case state.FindCandidate(self) != nil:
		status.Detail = "this validator is admitted, and observes until a configuration includes it"
	case status.Checkpoint < state.Current.FirstEpoch && s.config.Membership.GetPrevious().FindIndex(self) >= 0:
		status.Detail = fmt.Sprintf("this validator's key is retired; keep it running until configuration %d has formed a checkpoint, because its members can lack checkpoint %d", number, status.Checkpoint)
	default:
		status.Detail = fmt.Sprintf("this validator's key has no seat in configuration %d", number)
	}
	return status
}
