package replica

import (
	"crypto/sha256"
	"slices"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// A certificate request is the requester's highest certificate number. Its answer is the sender's highest certificate, if that is higher.
const (
	// certificatePullDelay lets the broadcast deliver a certificate that a status has announced.
	certificatePullDelay    = 100 * time.Millisecond
	certificatePullInterval = 100 * time.Millisecond
	// certificateCooldown is the time between requests to one peer, so that liars cannot absorb them all.
	certificateCooldown = time.Second
	// bundlePullDelay lets the coordinator fetch the parts of the newest checkpoint first.
	bundlePullDelay = 400 * time.Millisecond
	// prunedAnswerCount peers must lack a bundle before the validator gives up on the log.
	prunedAnswerCount = 12
	// snapshotMarginCheckpoints is the time that peers get to finish writing an image.
	snapshotMarginCheckpoints = 32
)

type catchUpState struct {
	// startNumber is the applied checkpoint at the start.
	startNumber uint64
	// highestNumber is that of the highest verified certificate. Only numbers up to it are backed (R13).
	highestNumber  uint64
	highestMessage []byte // a wire.KindCertificate message, encoded on demand from highest
	highest        *agreement.Certificate
	certifiedAt    time.Time // when highestNumber last rose, or the start

	// claimants have announced a certificate above highestNumber since claimedAt.
	claimants           []protocol.ValidatorIndex
	claimedAt, pulledAt time.Time
	certificateAskedAt  map[protocol.ValidatorIndex]time.Time
	isAwaited           map[protocol.ValidatorIndex]bool

	bundles         map[uint64]*checkpoint.Bundle
	pulls           map[uint64]*bundlePull
	isApplying      bool
	applyDelay      time.Duration // from certifiedAt
	isAwaitingImage bool
	clockOffset     time.Duration

	// downloadedAt is when a pulled bundle last arrived, and downloadBytesPerSecond its rate since the request.
	downloadedAt           time.Time
	downloadBytesPerSecond int
	replayRate             replayRate
}

func (r *Replica) initializeCatchUp(now time.Time) {
	r.catchUp = catchUpState{
		startNumber: r.header.Number, highestNumber: r.header.Number, certifiedAt: now,
		certificateAskedAt: map[protocol.ValidatorIndex]time.Time{}, isAwaited: map[protocol.ValidatorIndex]bool{},
		bundles: map[uint64]*checkpoint.Bundle{}, pulls: map[uint64]*bundlePull{},
	}
	if r.config.Certificate != nil {
		r.catchUp.highestMessage = append([]byte{byte(wire.KindCertificate)}, r.config.Certificate...)
	}
}

// recordCertificate acts on a verified certificate.
func (r *Replica) recordCertificate(now time.Time, certificate *agreement.Certificate) {
	state := &r.catchUp
	if certificate.Epoch <= state.highestNumber {
		return
	}
	state.highestNumber, state.highest, state.highestMessage, state.certifiedAt = certificate.Epoch, certificate, nil, now
	state.claimants = state.claimants[:0]
	if certificate.Epoch > r.header.Number+1 {
		r.recovery.RecordLag(certificate.Epoch)
	}
	r.voter.MarkCertified(certificate.Epoch) // R7
}

// recordCertificateClaim notes an unverified certificate number from a status, a lease ack or a progress message.
func (r *Replica) recordCertificateClaim(now time.Time, from protocol.ValidatorIndex, number uint64) {
	const maxClaimants = 256
	state := &r.catchUp
	isFull := len(state.claimants) >= maxClaimants && r.findOwnProvider(from) == nil
	if number <= state.highestNumber || r.peers[from].isFaulty || isFull || slices.Contains(state.claimants, from) {
		return
	}
	if len(state.claimants) == 0 {
		state.claimedAt = now
	}
	state.claimants = append(state.claimants, from)
}

func (r *Replica) tickCatchUp(now time.Time) {
	if !r.isReady() {
		r.probeProviders(now)
	}
	r.pullCertificate(now)
	r.measureReplayRate(now)
	state := &r.catchUp
	lag := state.highestNumber - r.header.Number
	if lag == 0 || !r.recovery.GetPermissions().CanStore || state.isAwaitingImage || (lag == 1 && now.Sub(state.certifiedAt) < bundlePullDelay) {
		return
	}
	if r.needsSnapshot() {
		state.isAwaitingImage, r.output.NeedsSnapshot = true, true
		return
	}
	r.downloadBundles(now)
}

// isCertificateOverdue reports whether no new certificate has arrived for recovery.StalledNetworkTimeout.
func (r *Replica) isCertificateOverdue(now time.Time) bool {
	return r.getHighestCertificate().IsSuccessorOverdue(now)
}

func (r *Replica) getHighestCertificate() recovery.HighestCertificate {
	return recovery.HighestCertificate{Number: r.catchUp.highestNumber, Certificate: r.catchUp.highest, ReceivedAt: r.catchUp.certifiedAt}
}

// pullCertificate asks one claimant, or two at once if over a third of a sample's size have claimed, because the open
// epoch then probably needs this validator's votes. It prefers providers, which answer soon even if this validator's leases have ended.
func (r *Replica) pullCertificate(now time.Time) {
	state := &r.catchUp
	requestCount, delay := 1, certificatePullDelay
	if 3*len(state.claimants) > r.members.Parameters.SampleSize {
		requestCount, delay = 2, 0
	}
	if now.Sub(state.claimedAt) < delay || now.Sub(state.pulledAt) < certificatePullInterval {
		return
	}
	for requestCount > 0 && len(state.claimants) > 0 {
		position := slices.IndexFunc(state.claimants, func(peer protocol.ValidatorIndex) bool { return r.findOwnProvider(peer) != nil })
		// Liars among the providers can claim without end, so half of the requests go to any claimant.
		if position < 0 || r.random.IntN(2) == 0 {
			position = r.random.IntN(len(state.claimants))
		}
		peer := state.claimants[position]
		state.claimants = slices.Delete(state.claimants, position, position+1)
		if now.Sub(state.certificateAskedAt[peer]) >= certificateCooldown {
			state.certificateAskedAt[peer], state.isAwaited[peer], state.pulledAt = now, true, now
			r.output.Send(wire.NewMessage(wire.KindCertificateRequest, state.highestNumber), peer)
			requestCount--
		}
	}
}

func (r *Replica) verifyCertificate(certificate *agreement.Certificate) bool {
	members := r.config.Membership.GetConfiguration(certificate.Epoch)
	return protocol.Memoize(r.config.Cache, "pulled certificate", func() protocol.Hash { return sha256.Sum256(certificate.Encode()) }, func() bool {
		return certificate.Verify(members.NetworkID, members.Parameters.Quorum, r.config.Keyring) == nil
	})
}

func (r *Replica) handlePulledCertificate(from protocol.ValidatorIndex, message []byte) {
	if !r.catchUp.isAwaited[from] {
		return
	}
	delete(r.catchUp.isAwaited, from)
	certificate, err := agreement.DecodeCertificate(message[1:])
	if err != nil || certificate.Epoch <= r.catchUp.highestNumber {
		return
	}
	r.output.StartJob(protocol.JobCheckpoint, func() protocol.Completion {
		isValid := r.verifyCertificate(certificate)
		return func(now time.Time) {
			if !isValid {
				r.peers[from].isFaulty = true
				return
			}
			r.recordCertificate(now, certificate)
			r.peers[from].applied = max(r.peers[from].applied, certificate.Epoch-1)
			if certificate.Epoch == r.epochs[0].number {
				r.coordinator.HandleCertificate(now, from, certificate)
			}
		}
	})
}

// needsSnapshot reports whether an image is the shorter way, or the only way, to catch up.
func (r *Replica) needsSnapshot() bool {
	network, state := r.config.Genesis, &r.catchUp
	interval := uint64(network.ImageInterval)
	nextImage := (r.header.Number/interval + 1) * interval
	pull := state.pulls[r.header.Number+1]
	isPruned := pull != nil && r.isPruned(pull)
	switch {
	case state.isApplying:
		return false
	case state.highestNumber <= nextImage: // Only a restore from an archive gives an image between the intervals.
		return isPruned && r.isRecoveringWithoutQuorum()
	}
	return isPruned || r.prefersImage() || state.replayRate.isImageShorter
}

// isRecoveringWithoutQuorum reports whether no certificate forms, and this validator does not vote or has lost its votes.
func (r *Replica) isRecoveringWithoutQuorum() bool {
	return (!r.isVoting() || r.recovery.GetPermissions().NeedsApprovals) && r.isCertificateOverdue(r.now)
}

// isPruned reports whether the peers have pruned a bundle. A network without a quorum can have a single surviving log,
// so there one answer suffices once every holder has had the time to send the bundle.
func (r *Replica) isPruned(pull *bundlePull) bool {
	requiredCount := min(prunedAnswerCount, r.members.Parameters.FaultyCount+1)
	hasNoHolder := len(pull.senders)+pull.verifyingCount == 0 && r.now.Sub(pull.startedAt) >= 2*requestLifetime
	if hasNoHolder && r.isRecoveringWithoutQuorum() {
		requiredCount = 1
	}
	return len(pull.prunedBy) >= requiredCount
}

// prefersImage reports whether a start that is far behind should now leave the log for an image. A disk with
// checkpoints first applies those of its two live epochs, which show whether the network has kept its history (R16).
// A voter stays with the log unless that is slow: after an image it would need a new stale test (R13), and lack the skipped payments.
func (r *Replica) prefersImage() bool {
	number := r.catchUp.startNumber
	if number > 0 {
		number += uint64(len(r.epochs))
	}
	// After a state sync, the log comes first: there was no image, or the next one would be as old once it has arrived.
	isPermitted := !r.config.IsArchive && !r.config.FollowsStateSync && !r.isVoting()
	return isPermitted && r.header.Number == number && r.catchUp.highestNumber > r.header.Number+uint64(r.config.Genesis.ImageInterval)+snapshotMarginCheckpoints
}

// finishCatchUpStep drops the state that the applied checkpoint has made obsolete.
func (r *Replica) finishCatchUpStep() {
	state := &r.catchUp
	state.isApplying = false
	delete(state.bundles, r.header.Number)
	delete(state.pulls, r.header.Number)
	r.measureClockOffset()
	r.rounds.reportedAt = time.Time{}
}
