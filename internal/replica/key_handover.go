package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/payment"
)

// R20. A Replica outlasts the handovers of other seats. Their indexes get new peer IDs as soon as the history has the change,
// and new public keys with the checkpoint of the boundary.

// seriesKeyring is the keyring of the closing epoch's configuration. It is safe for concurrent use.
type seriesKeyring struct {
	current atomic.Pointer[protocol.Keyring]
}

func (k *seriesKeyring) GetCurrent() protocol.Keyring { return *k.current.Load() }

func (k *seriesKeyring) Sign(digest protocol.Hash) payment.Signature {
	return k.GetCurrent().Sign(digest)
}

func (k *seriesKeyring) Verify(signatures ...protocol.SignedDigest) bool {
	return k.GetCurrent().Verify(signatures...)
}

func (k *seriesKeyring) Aggregate(signatures []protocol.SignedDigest) *protocol.Response {
	return k.GetCurrent().Aggregate(signatures)
}

func (k *seriesKeyring) VerifyAggregate(signatures []protocol.SignedDigest, response *protocol.Response) bool {
	return k.GetCurrent().VerifyAggregate(signatures, response)
}

func (k *seriesKeyring) ProveVRF(input protocol.Hash) (protocol.VRFProof, protocol.Hash) {
	return k.GetCurrent().ProveVRF(input)
}

func (k *seriesKeyring) VerifyVRF(signer protocol.ValidatorIndex, input protocol.Hash, proof protocol.VRFProof) (protocol.Hash, bool) {
	return k.GetCurrent().VerifyVRF(signer, input, proof)
}

// getKeyring returns the keyring with the public keys of members. It is safe for concurrent use.
func (r *Replica) getKeyring(members *membership.Configuration) protocol.Keyring {
	if r.config.getKeyring == nil {
		return r.keyring.GetCurrent()
	}
	return r.config.getKeyring(members)
}

// followGovernance runs at the start, and after each checkpoint.
func (r *Replica) followGovernance() {
	state := r.config.Ledger.GetGovernance()
	if r.header.ConfigurationRoot != r.configurationHash {
		if len(r.handedOver) == 0 || r.retirementNumber != 0 {
			r.hasEnded = true
			return
		}
		r.configurationHash = r.header.ConfigurationRoot
		r.keyring.current.Store(new(r.getKeyring(state.Current)))
		for _, index := range r.handedOver {
			r.faultyPeers.RemovePeer(index) // The old keyring has rejected whatever the new key has signed.
			r.leases.ReplacePeer(index)
			r.gateway.ReplaceAttestor(index)
			r.certifier.ReplaceSigner(index)
		}
	}
	r.drainNumber, r.handedOver = r.header.BoundaryNumber, state.Current.ListHandedOver(state.Pending)
	if len(r.handedOver) > 0 {
		r.drainNumber, r.hasEnded = 0, r.hasEnded || isRetired(&r.config, r.config.Self)
	}
	if slices.Contains(r.handedOver, r.config.Self) {
		r.retirementNumber = r.header.BoundaryNumber
	}
}

// limitRetiringProgress gives the reply of a retiring key the last checkpoint before its retirement. It then counts only
// for a requester without certificate B-1, whose replies show that the successor has not begun. It confirms no checkpoint.
func (r *Replica) limitRetiringProgress(progress recovery.Progress) recovery.Progress {
	if r.isRetiring() {
		progress.AppliedNumber = r.retirementNumber - membership.RetirementLeadEpochs - 1
		progress.IsVoting, progress.IsResuming, progress.StalledSeconds = false, false, 0
	}
	return progress
}

// isRetiring reports whether this key still votes in the epochs up to its boundary, but answers no read poll.
// It can run beside its successor, whose votes its answers would hide.
func (r *Replica) isRetiring() bool {
	return r.retirementNumber != 0 && r.header.Number+membership.RetirementLeadEpochs >= r.retirementNumber
}

func (r *Replica) getDrainNumber() uint64 { return r.drainNumber }

// isRetired reports whether the key at index has stopped before the boundary of its handover.
func isRetired(config *Config, index protocol.ValidatorIndex) bool {
	state, header := config.Ledger.GetGovernance(), config.Ledger.GetHeader()
	return !state.Current.HasGaplessHandovers() && header.Number+membership.RetirementLeadEpochs >= header.BoundaryNumber && slices.Contains(state.Current.ListHandedOver(state.Pending), index)
}

// replacePeers drops what the old keys of indexes have claimed. It clears every mark of a fault, which can stem from a later certificate.
func (r *Replica) replacePeers(now time.Time, boundary uint64, indexes []protocol.ValidatorIndex) {
	r.faultyPeers = peerbudget.NewPenalties(peerbudget.FirstExclusionDuration)
	r.recovery.HandleHandover(now, boundary, indexes)
	for _, index := range indexes {
		r.reads.DropReplies(index)
	}
}

// followHandovers gives the running Replica the peers of the latest configuration, if that is in its series.
func (s *Supervisor) followHandovers(now time.Time) {
	history := s.config.Membership
	latest := history.GetLatest()
	if s.observer != nil || s.member == nil || latest == s.scope.members || history.GetSeriesStart(latest.Number) != s.scope.series.Number {
		return
	}
	running, previous := s.member.replica, s.scope.members
	s.scope = newScope(latest, s.scope.series)
	s.changes.clearClaims()
	if latest.FindIndex(s.config.Self) < 0 {
		if running.conflict == nil {
			running.endVoting(now)
			running.hasEnded = true
		}
		return
	}
	s.member.scope = s.scope
	running.replacePeers(now, history.GetChange(previous.Number+1).Configuration.FirstEpoch-1, previous.ListReplaced(latest))
	if running.downloader.GetHighestNumber()+1 < latest.FirstEpoch {
		certificate, _ := agreement.DecodeCertificate(history.GetChange(latest.Number).Certificate) // The history has only verified changes.
		running.downloader.RecordCertificate(now, certificate)
	}
}

// canRunReplica reports whether this key has a seat in the ledger's configuration, which no known handover has taken.
func (s *Supervisor) canRunReplica() bool {
	config, current := &s.config, s.config.Ledger.GetGovernance().Current
	if config.Membership.GetConfiguration(config.Ledger.GetHeader().Number+1).Number > current.Number { // compareStoredChange reports the fork.
		return false
	}
	index := current.FindIndex(config.Self)
	return index >= 0 && config.Versions.Contains(current.ProtocolVersion) && !isRetired(&config.Config, protocol.ValidatorIndex(index)) &&
		config.Membership.GetChange(config.Membership.GetSeriesEnd(current.Number)).Configuration.FindIndex(config.Self) == index
}

// isInLatestSeries reports whether no known drain follows the ledger's checkpoint.
func (s *Supervisor) isInLatestSeries() bool {
	return s.config.Ledger.GetGovernance().Current.Number >= s.scope.series.Number
}

// isHandoverPending reports whether the running Replica will outlast the end of the latest configuration.
func (s *Supervisor) isHandoverPending() bool {
	return s.observer == nil && len(s.member.replica.handedOver) > 0 && s.member.replica.configurationHash == s.scope.members.Hash
}
