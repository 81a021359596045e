package replica

import (
	"time"

	"voltra.dev/voltra/internal/egress"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// HandleMessage implements Machine.
func (r *Replica) HandleMessage(now time.Time, from protocol.ValidatorIndex, message []byte) {
	if len(message) == 0 || int(from) >= len(r.peers) && !isCatchUpKind(wire.Kind(message[0])) || r.conflict != nil || r.hasEnded {
		return
	}
	r.now = now
	kind := wire.Kind(message[0])
	r.idle.recordActivity(now, kind)
	switch kind {
	case wire.KindStatus, wire.KindLaneShard, wire.KindSampleShard, wire.KindBatchRequest, wire.KindBatch, wire.KindForward:
		r.fastPath.HandleMessage(now, from, message)
	case wire.KindLease:
		r.leases.HandleRequest(now, from, message, r.downloader.GetHighestNumber(), r.reads.GetClockMillis(now))
	case wire.KindLeaseAck:
		if ack, isValid := r.leases.HandleAck(now, from, message); isValid {
			r.reads.RecordLeaseAck(now, from, ack)
			r.downloader.RecordClaim(now, from, ack.CertificateNumber)
			r.networkClock.RecordPeerClock(now, from, ack.RequestedAt, ack.UnixMillis)
		}
	case wire.KindReadPoll:
		if !r.isRetiring() {
			r.reads.HandlePollRequest(now, from, message)
		}
	case wire.KindReadPollReply:
		r.reads.HandlePollReply(from, message)
	case wire.KindEchoRequest:
		r.output.Messages = append(r.output.Messages, egress.BuildEcho(from, message))
	case wire.KindEcho:
		r.prober.HandleEcho(now, from, message)
		r.detector.RecordProbeReply(from)
	case wire.KindShard:
		r.broadcaster.HandleShard(now, from, message)
	case wire.KindAttestationRequest, wire.KindEntryAttestationRequest:
		if r.isVoting() && !r.reads.IsBehind() { // An outcome never becomes old, so it needs no contact.
			r.attestor.HandleRequest(now, from, message)
		}
	case wire.KindSpendProof:
		if !r.reads.IsBehind() && r.isVoting() {
			r.spendProofs.HandleProof(now, from, message)
		}
	case wire.KindAttestations:
		r.gateway.HandleAttestations(now, from, message)
	case wire.KindBatchStatement, wire.KindBatchCertificateRequest, wire.KindBatchSignatures:
		r.certifier.HandleMessage(now, from, message)
	case wire.KindProgressRequest:
		r.handleProgressRequest(from, message)
	case wire.KindProgress:
		r.handleProgress(now, from, message)
	case wire.KindReturnNotice:
		r.coordinator.HandleReturnNotice(now, from)
	case wire.KindCertificateRequest:
		r.server.HandleCertificateRequest(now, from, message)
	case wire.KindBundleRequest:
		r.server.HandleBundleRequest(now, from, message)
	case wire.KindCertificate, wire.KindBundleNotice, wire.KindBundle:
		r.downloader.HandleMessage(now, from, message)
	default:
		if reader := wire.NewReader(message[1:]); kind.IsCheckpoint() && reader.ReadUvarint() == r.getClosingEpoch().GetNumber() {
			r.idle.formingEpoch = r.getClosingEpoch().GetNumber()
		}
		if !r.recovery.HandleMessage(now, from, message) && kind.IsCheckpoint() {
			r.coordinator.HandleMessage(now, from, message)
		}
	}
}
