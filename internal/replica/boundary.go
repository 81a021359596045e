package replica

import (
	"crypto/sha256"
	"time"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// R20. A Replica runs one series of configurations, and ends with the boundary of a drain. The Supervisor then builds the next one.

// storeCheckpoint executes and stores the checkpoint after config.Ledger. It runs in a job, and returns the size of the bundle.
func storeCheckpoint(config *Config, bundle *checkpoint.Bundle, decoded map[protocol.Hash]*lane.Batch) (transition *ledger.Transition, bundleBytes int, err error) {
	previous, pending := config.Ledger.GetHeader(), config.Ledger.GetGovernance().Pending
	transition, err = checkpoint.Execute(config.Membership.GetConfiguration(previous.Number+1), config.Ledger, bundle, decoded, config.Cache)
	if err != nil {
		return nil, 0, err
	}
	certificate := bundle.Certificate.Encode()
	if transition.Header.Number == previous.BoundaryNumber {
		change := &membership.Change{Configuration: pending, Header: previous.Encode(), Certificate: certificate}
		if err := config.Membership.AppendChange(change, config.SaveChange); err != nil {
			return nil, 0, err
		}
	}
	// R4: the certificate is durable before anything acts on the checkpoint.
	encoded := protocol.Memoize(config.Cache, "bundle encoding", func() protocol.Hash { return sha256.Sum256(certificate) }, bundle.Encode)
	return transition, len(encoded), config.Store.AppendCheckpoint(encoded, certificate, transition)
}

// ending describes a Replica that knows the certificate of its boundary, and so votes no more.
type ending struct {
	// hadAllLiveVotes shows that no earlier start can have voted in the next configuration (R13).
	hadAllLiveVotes bool
	// readyUntil is the end of the confirmations, if the replica was ready.
	readyUntil time.Time
}

// endVoting returns the open requests as rejections.
func (r *Replica) endVoting(now time.Time) {
	if r.ending != nil {
		return
	}
	r.ending = &ending{hadAllLiveVotes: r.recovery.GetPermissions().HasAllLiveVotes}
	if r.isReady() {
		r.ending.readyUntil = now.Add(r.reads.GetContactDuration())
	}
	r.gateway.ExpireRequests(now)
	r.recovery.StopVoting()
	r.coordinator.DisableVoting()
}

// handleBoundaryCertificate takes a verified certificate that is durable in Config.Membership. The replica
// goes on only to complete that checkpoint from its own log, and to compare the remaining ones with its final payments (R16).
func (r *Replica) handleBoundaryCertificate(now time.Time, certificate *agreement.Certificate) {
	r.now = now
	r.downloader.RecordCertificate(now, certificate)
	r.endVoting(now)
	r.coordinator.HandleCertificate(now, certificate.Signers[r.random.IntN(len(certificate.Signers))], certificate)
}

// isCatchUpKind reports whether a Replica processes a message of kind from a peer that is no member.
func isCatchUpKind(kind wire.Kind) bool {
	switch kind {
	case wire.KindProgressRequest, wire.KindProgress, wire.KindCertificateRequest, wire.KindCertificate, wire.KindBundleRequest, wire.KindBundleNotice, wire.KindBundle:
		return true
	default:
		return false
	}
}

// encodeUncountedProgress returns a progress reply that serves the catch-up, and counts in no stale test and no normal path (R13).
func encodeUncountedProgress(nonce, highestNumber, appliedNumber uint64) []byte {
	return recovery.Progress{Nonce: nonce, HighestNumber: highestNumber, AppliedNumber: appliedNumber, Disk: recovery.DiskStale}.Encode()
}
