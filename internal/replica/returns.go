package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// The statuses hide an outage while liars complete their quorum, so the view timeout grows throughout it. A validator that
// starts, or regains its contact, therefore tells all others. Few have it in a partial sample.

// minNoticeView is below every view whose timeout checkpoint.Coordinator.HandleReturnNotice shortens.
const minNoticeView = 32

type returnState struct {
	// contactAt is the last tick with the statuses of most of the sample, or zero.
	contactAt time.Time
	// isNoticeDue means that this validator has not announced its last return.
	isNoticeDue bool
}

// announceReturn sends one notice for each return, once a status names a view of at least minNoticeView.
func (r *Replica) announceReturn(now time.Time) {
	state := &r.returns
	if r.members.ProtocolVersion < wire.Version10 || !r.detector.HasMajorityContact() {
		return
	}
	state.isNoticeDue = state.isNoticeDue || now.Sub(state.contactAt) >= recovery.StalledNetworkTimeout
	state.contactAt = now
	if !state.isNoticeDue || !r.hasHighView || !slices.ContainsFunc(r.peers, func(peer peerState) bool { return peer.view >= minNoticeView }) {
		return
	}
	var targets []protocol.ValidatorIndex
	for peer := range protocol.ValidatorIndex(len(r.peers)) {
		if peer != r.config.Self {
			targets = append(targets, peer)
		}
	}
	state.isNoticeDue = false
	r.output.Send(wire.NewMessage(wire.KindReturnNotice), targets...)
}

// detectMemberReturn runs for each status of member. One whose own messages were lost has had contact throughout, and so sends no notice.
func (r *Replica) detectMemberReturn(now time.Time, member protocol.ValidatorIndex) {
	peer := &r.peers[member]
	if now.Sub(peer.statusAt) >= recovery.StalledNetworkTimeout {
		r.coordinator.HandleReturnNotice(now, member)
	}
	peer.statusAt = now
}
