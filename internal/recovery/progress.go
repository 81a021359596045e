package recovery

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// DiskState is what a progress message says about the sender's disk.
type DiskState uint8

const (
	// DiskNotStale is a disk that has passed, or whose stale test is open.
	DiskNotStale DiskState = iota
	// DiskStale is a disk that is known to lack votes.
	DiskStale
	// DiskStaleWithReplies is a stale disk whose validator has had the replies of a stale test since its start.
	// Its number is at most two below that of any certificate that it has signed.
	DiskStaleWithReplies
)

const (
	// resumingTag replaces the encoding of Progress.IsVoting if Progress.IsResuming is set. A higher tag adds Progress.StalledSeconds to it.
	resumingTag       = 2
	maxStalledSeconds = int(StalledNetworkTimeout / time.Second)
)

// Progress is the answer to a progress request, which holds only a nonce. The message has the fields in this order.
// It can end after Bound.LastEpoch, and it omits a zero Logged.
type Progress struct {
	Nonce, HighestNumber, AppliedNumber uint64
	IsVoting                            bool
	// IsResuming means that the sender votes by the stalled path, and that no certificate has formed since. It shares a byte with IsVoting.
	IsResuming bool
	// StalledSeconds is the time for which a sender that votes and is not resuming has had HighestNumber, up to maxStalledSeconds. It shares that byte too.
	StalledSeconds int
	Disk           DiskState
	// Bound is the latest reservation of the requester that the sender can have acked.
	Bound ReservationRank
	// UncertainEpoch is above every reservation that the sender can have lost in a way for which it counts toward f.
	UncertainEpoch uint64
	// Logged is the requester's reservation in the sender's log.
	Logged EpochReservation
}

// Encode returns p as a wire.KindProgress message.
func (p Progress) Encode() []byte {
	message := wire.NewMessage(wire.KindProgress, p.Nonce, p.HighestNumber, p.AppliedNumber)
	if p.IsResuming || p.StalledSeconds > 0 {
		message = wire.AppendUvarint(message, resumingTag+p.StalledSeconds)
	} else {
		message = wire.AppendBool(message, p.IsVoting)
	}
	message = wire.AppendUvarint(message, p.Disk)
	message = wire.AppendUvarint(p.Bound.appendTo(message), p.UncertainEpoch)
	if p.Logged.LastEpoch > 0 {
		message = p.Logged.appendTo(message)
	}
	return message
}

// DecodeProgress is the inverse of Progress.Encode.
func DecodeProgress(message []byte) (Progress, error) {
	reader := wire.NewReader(message[1:])
	progress := Progress{Nonce: reader.ReadUvarint(), HighestNumber: reader.ReadUvarint(), AppliedNumber: reader.ReadUvarint()}
	votingTag := reader.ReadInt(resumingTag + maxStalledSeconds)
	progress.StalledSeconds = max(0, votingTag-resumingTag)
	progress.IsVoting, progress.IsResuming, progress.Disk = votingTag > 0, votingTag == resumingTag, DiskState(reader.ReadInt(int(DiskStaleWithReplies)))
	if progress.Bound.LastEpoch = reader.ReadUvarint(); reader.CountRemaining() > 0 {
		progress.Bound.StartMillis, progress.UncertainEpoch = reader.ReadUvarint(), reader.ReadUvarint()
	}
	if reader.CountRemaining() > 0 {
		progress.Logged = readReservation(&reader)
	}
	return progress, reader.Finish()
}

// BuildProgress returns the answer to the progress request of requester with nonce.
func (m *Machine) BuildProgress(requester protocol.ValidatorIndex, nonce uint64) Progress {
	progress := Progress{
		Nonce: nonce, HighestNumber: m.getHighestNumber(), AppliedNumber: m.getAppliedNumber(), IsVoting: m.isVoting(), Disk: m.getDiskState(),
		IsResuming: m.isVoting() && m.getHighestNumber() < m.stalledEpoch,
		Bound:      m.selectReplyBound(requester, nonce), UncertainEpoch: m.reservations.saved.uncertainEpoch, Logged: m.reservations.logged[requester],
	}
	if progress.IsVoting && !progress.IsResuming {
		progress.StalledSeconds = min(max(0, int(m.env.GetTime().Sub(m.env.GetHighestCertificate().ReceivedAt)/time.Second)), maxStalledSeconds)
	}
	return progress
}

func (m *Machine) getDiskState() DiskState {
	switch {
	case !m.isStale():
		return DiskNotStale
	case m.hasHadTestReplies:
		return DiskStaleWithReplies
	default:
		return DiskStale
	}
}

// HandleProgress counts a wire.KindProgress message for the stale test. isValid is false unless it answers a request of this start.
func (m *Machine) HandleProgress(from protocol.ValidatorIndex, message []byte) (progress Progress, isValid bool) {
	progress, err := DecodeProgress(message)
	if err != nil || progress.Nonce != m.nonce {
		return Progress{}, false
	}
	if from != m.config.Self && !m.isVoting() {
		reply := progressReply{
			number: progress.HighestNumber, appliedNumber: progress.AppliedNumber, uncertainEpoch: progress.UncertainEpoch, reserved: progress.Bound,
			hasReply: true, isVoting: progress.IsVoting, isResuming: progress.IsResuming, disk: progress.Disk,
			overdueAt: m.env.GetTime().Add(StalledNetworkTimeout - time.Duration(progress.StalledSeconds)*time.Second),
		}
		m.applyEarlierReply(from, &reply)
		m.replies[from], m.hasNewReply = reply, true
		if m.needsRollbackProof() && m.provesRollback(from, progress.Logged) {
			m.recordRollbackProof()
		}
	}
	return progress, true
}
