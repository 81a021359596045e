package replica

import (
	"fmt"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/catchup"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// observer downloads certified checkpoints from the members of the latest configuration. It signs nothing but its KindReady.
// It needs no stale test, because the Replica of each later configuration tests the disk as of that one's start (R13).
type observer struct {
	downloader *catchup.Downloader
	members    *membership.Configuration
	actions    protocol.Actions
	isFaulty   map[protocol.ValidatorIndex]bool
	isApplying bool
}

func (s *Supervisor) startObserver(latest *membership.Change) error {
	config, o := &s.config, &observer{members: s.scope.members, isFaulty: map[protocol.ValidatorIndex]bool{}}
	o.downloader = catchup.NewDownloader(s.now, catchup.Config{
		Genesis: config.Genesis, Membership: config.Membership, Members: o.members, Self: s.scope.getIndex(config.Self), GetKeyring: config.GetKeyring,
		Cache: s.scope.importConfig(Config{Cache: config.Cache}).Cache, Actions: &o.actions, Random: s.random, Nonce: s.random.Uint64(),
		IsObserver: true, IsArchive: config.IsArchive, FollowsStateSync: config.FollowsStateSync,
	}, catchup.Env{
		GetTime:             func() time.Time { return s.now },
		GetHeader:           config.Ledger.GetHeader,
		GetPermissions:      func() recovery.Permissions { return recovery.Permissions{CanStore: !s.awaitsVersion()} },
		IsFaulty:            func(peer protocol.ValidatorIndex) bool { return o.isFaulty[peer] },
		MarkFaulty:          func(peer protocol.ValidatorIndex) { o.isFaulty[peer] = true },
		IsApplying:          s.isApplying,
		CountEpochBytes:     func() int { return 0 },
		OnCertificate:       func(uint64) {},
		OnPulledCertificate: func(time.Time, protocol.ValidatorIndex, *agreement.Certificate) {},
		OnBundle:            func(*checkpoint.Bundle, bool) { s.applyObservedBundle() },
		RequestImage:        func() { s.output.NeedsSnapshot = true },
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

func (o *observer) handleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	if int(from) >= len(o.members.Validators) {
		return
	}
	if wire.Kind(message[0]) != wire.KindProgress {
		o.downloader.HandleMessage(now, from, message)
	} else if progress, err := recovery.DecodeProgress(message); err == nil {
		o.downloader.RecordProgress(now, from, progress)
	}
}

// hasConflict reports whether R16 forbids any further checkpoint or image.
func (s *Supervisor) hasConflict() bool {
	return s.config.Conflict != nil || s.member != nil && s.member.replica.conflict != nil
}

func (s *Supervisor) tickObserver() {
	if !s.hasConflict() {
		s.observer.downloader.Tick(s.now, false)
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
		transition, _, err := storeCheckpoint(&config, bundle, nil)
		return func(now time.Time) {
			if err != nil {
				s.output.Fatal = fmt.Errorf("apply checkpoint %d: %w", bundle.Certificate.Epoch, err)
				return
			}
			config.Ledger.Commit(transition)
			s.now, o.isApplying, s.config.Certificate = now, false, bundle.Certificate.Encode()
			s.output.Applied = append(s.output.Applied, transition)
			s.operations.removeOperations(bundle.Proposal.Operations)
			if transition.Header.Number+reads.MaxCertificateLag >= o.downloader.GetHighestNumber() {
				s.declareReady(transition.Header.Number)
			}
			if !s.isInLatestSeries() || !s.canRunReplica() {
				s.applyObservedBundle()
			}
		}
	})
}

func (s *Supervisor) declareReady(appliedNumber uint64) {
	if candidate := s.config.Ledger.GetGovernance().FindCandidate(s.config.Self); candidate != nil && candidate.ReadySince == 0 {
		operation := governance.Operation{Kind: governance.KindReady, SeatID: candidate.SeatID, Counter: candidate.AdmittedAt, LastEpoch: appliedNumber + pooledEpochCount}
		s.AddOperation(operation.SignAndEncode(s.config.Genesis.NetworkID, s.config.SignOperation))
	}
}

func (s *Supervisor) describeObserver() Status {
	state, self := s.config.Ledger.GetGovernance(), s.config.Self
	status := Status{
		State: StateFollowing, IsObserver: true, IsStale: s.config.IsStale, HasLostVotes: s.config.HasLostVotes, Conflict: s.config.Conflict,
		Checkpoint: s.config.Ledger.GetHeader().Number, HighestCertificate: s.observer.downloader.GetHighestNumber(), Egress: s.config.Egress.GetStatus(),
	}
	switch number := s.scope.members.Number; {
	case s.awaitsVersion():
		status.Detail = fmt.Sprintf("configuration %d uses wire version %d, and this binary supports %s; run the previous release unless the network has activated one of those",
			number, s.scope.members.ProtocolVersion, s.config.Versions)
	case state.Current.Number != number || status.HighestCertificate > status.Checkpoint+reads.MaxCertificateLag:
		status.State = StateSyncing
		status.Detail = fmt.Sprintf("catching up from checkpoint %d in configuration %d to certificate %d in configuration %d",
			status.Checkpoint, state.Current.Number, status.HighestCertificate, number)
	case state.Pending != nil && state.Current.FindIndex(self) >= 0:
		status.Detail = fmt.Sprintf("this validator's key has no seat any more; the seat's new key takes over in epoch %d", state.Pending.FirstEpoch)
	case state.Pending != nil && state.Pending.FindIndex(self) >= 0:
		status.Detail = fmt.Sprintf("this validator observes, and votes from epoch %d on", state.Pending.FirstEpoch)
	case state.FindCandidate(self) != nil:
		status.Detail = "this validator is admitted, and observes until a configuration includes it"
	default:
		status.Detail = fmt.Sprintf("this validator's key has no seat in configuration %d", number)
	}
	return status
}
