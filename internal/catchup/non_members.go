package catchup

import (
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// A peer without a seat can hold the only copy of a checkpoint: a retired key has certified its boundary, and its disk or archive
// can outlast those of the members. Such a *non-member* has an index above the members, and is asked only if they supply nothing.

// nonMemberProbeCount is the number of random non-members that one probe asks for their progress.
const nonMemberProbeCount = 12

// nonMember is the latest progress reply of one. It is not verified.
type nonMember struct {
	heardAt       time.Time
	appliedNumber uint64
}

func (d *Downloader) isMember(peer protocol.ValidatorIndex) bool {
	return int(peer) < len(d.config.Members.Validators)
}

// probeNonMembers runs while no certificate forms, or the request for the next bundle has had a timeout without a notice.
func (d *Downloader) probeNonMembers(now time.Time) {
	pull := d.pulls[d.env.GetHeader().Number+1]
	lacksHolder := pull != nil && len(pull.senders) == 0 && now.Sub(pull.startedAt) >= bundleHedgeDelay
	if d.env.ListNonMembers == nil || !lacksHolder && !d.highest.IsSuccessorOverdue(now) || now.Sub(d.nonMembersProbedAt) < probeInterval {
		return
	}
	d.nonMembersProbedAt = now
	if peers := d.env.ListNonMembers(); len(peers) > 0 {
		d.config.Random.Shuffle(len(peers), func(first, second int) { peers[first], peers[second] = peers[second], peers[first] })
		d.config.Actions.Send(wire.NewMessage(wire.KindProgressRequest, d.config.Nonce), peers[:min(len(peers), nonMemberProbeCount)]...)
	}
}

func (d *Downloader) recordNonMemberProgress(now time.Time, from protocol.ValidatorIndex, progress recovery.Progress) {
	if now.Sub(d.nonMembersProbedAt) < providerSilenceTimeout {
		d.nonMembers[from] = nonMember{heardAt: now, appliedNumber: progress.AppliedNumber}
		d.RecordClaim(now, from, progress.HighestNumber)
	}
}

// chooseNonMember returns a random one that has lately named checkpoint number as applied. It leaves half of the requests to the members.
func (d *Downloader) chooseNonMember(now time.Time, pull *bundlePull, number uint64) (source protocol.ValidatorIndex, isFound bool) {
	maps.DeleteFunc(d.nonMembers, func(_ protocol.ValidatorIndex, peer nonMember) bool {
		return now.Sub(peer.heardAt) > providerSilenceTimeout
	})
	holders := slices.DeleteFunc(slices.Sorted(maps.Keys(d.nonMembers)), func(peer protocol.ValidatorIndex) bool {
		return d.nonMembers[peer].appliedNumber < number || !d.canAsk(now, pull, peer)
	})
	if len(holders) == 0 || d.config.Random.IntN(2) == 0 {
		return 0, false
	}
	return holders[d.config.Random.IntN(len(holders))], true
}
