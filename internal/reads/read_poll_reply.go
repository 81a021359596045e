package reads

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

const (
	// earlierLockAge is the age of the second set of locks in a reply. With it, a first read of a busy account need not wait for its newest entries.
	earlierLockAge = 800 * time.Millisecond
	// minPollReplyInterval limits the replies to one peer.
	minPollReplyInterval = 50 * time.Millisecond
)

// pollReply describes the certificates and locks of a voting validator.
type pollReply struct {
	// progress has only Applied, HighestCertificate and LockRank.
	progress snow.StatusHeader
	epochs   [2]epochLocks
	// isHeld means that the receiver holds every batch and checkpoint that the reply shows.
	isHeld bool
}

// epochLocks holds results of snow.Voter.ListLockedLengths.
type epochLocks struct {
	lengths []int
	// earlierLengths cover at least the locks that are earlierLockAge old.
	earlierLengths []int
	// digest covers the chain prefixes that lengths describes.
	digest protocol.Hash
}

// lockSnapshot holds the locked lengths at one tick, by epoch.
type lockSnapshot struct {
	takenAt time.Duration
	lengths map[uint64][]int
}

// recordLockSnapshot keeps the snapshots of the last earlierLockAge.
func (m *Monitor) recordLockSnapshot(elapsed time.Duration) {
	snapshot := lockSnapshot{takenAt: elapsed, lengths: map[uint64][]int{}}
	for _, epoch := range m.listLiveEpochs() {
		snapshot.lengths[epoch] = m.config.Voter.ListLockedLengths(epoch)
	}
	m.readPolls.snapshots = append(m.listRecentSnapshots(elapsed), snapshot)
}

func (m *Monitor) listRecentSnapshots(elapsed time.Duration) []lockSnapshot {
	snapshots := m.readPolls.snapshots
	for len(snapshots) > 0 && snapshots[0].takenAt < elapsed-earlierLockAge {
		snapshots = snapshots[1:]
	}
	return snapshots
}

// HandlePollRequest answers only while the validator votes, because its disk can lack locks until then (R13).
func (m *Monitor) HandlePollRequest(now time.Time, from protocol.ValidatorIndex, message []byte) {
	reader, elapsed := wire.NewReader(message[1:]), now.Sub(m.contact.origin)
	nonce := reader.ReadUvarint()
	if reader.Finish() != nil || !m.env.GetPermissions().CanVote || elapsed-m.answerTimes[from] < minPollReplyInterval {
		return
	}
	m.answerTimes[from] = elapsed
	reply := wire.NewMessage(wire.KindReadPollReply, nonce, m.env.GetHeader().Number, m.env.GetHighestNumber(), uint64(m.env.GetCheckpointLock().GetLockRank()))
	for _, epoch := range m.listLiveEpochs() {
		lengths := m.config.Voter.ListLockedLengths(epoch)
		earlierLengths := lengths
		if snapshots := m.listRecentSnapshots(elapsed); len(snapshots) > 0 {
			earlierLengths = make([]int, len(lengths))
			copy(earlierLengths, snapshots[0].lengths[epoch])
		}
		for _, length := range slices.Concat(lengths, earlierLengths) {
			reply = wire.AppendUvarint(reply, length)
		}
		digest, _ := m.config.Voter.HashPrefixes(epoch, lengths)
		reply = append(reply, digest[:]...)
	}
	m.config.Actions.Send(reply, from)
}

func decodePollReply(message []byte, laneCount int) (nonce uint64, reply *pollReply, err error) {
	reader, reply := wire.NewReader(message[1:]), &pollReply{}
	nonce, reply.progress.Applied, reply.progress.HighestCertificate = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	if rank := reader.ReadInt(math.MaxUint32); reply.progress.HighestCertificate == reply.progress.Applied { // A certificate replaces the lock.
		reply.progress.LockRank = uint32(rank)
	}
	for offset := range reply.epochs {
		lengths := make([]int, 2*laneCount)
		for index := range lengths {
			lengths[index] = reader.ReadInt(lane.MaxHeight)
		}
		reply.epochs[offset] = epochLocks{lengths: lengths[:laneCount], earlierLengths: lengths[laneCount:]}
		reader.ReadInto(reply.epochs[offset].digest[:])
	}
	return nonce, reply, reader.Finish()
}

// findLocks returns nil if the epoch is not live at the sender.
func (p *pollReply) findLocks(epoch uint64) *epochLocks {
	if offset := epoch - p.progress.Applied - 1; offset < uint64(len(p.epochs)) {
		return &p.epochs[offset]
	}
	return nil
}

// holdsLocksOf reports whether this validator holds every entry that the sender of reply has locked or certified.
func (m *Monitor) holdsLocksOf(reply *pollReply) bool {
	for _, epoch := range m.listLiveEpochs() {
		if locks := reply.findLocks(epoch); locks != nil {
			if digest, isHeld := m.config.Voter.HashPrefixes(epoch, locks.lengths); !isHeld || digest != locks.digest {
				return false
			}
		}
	}
	return m.holdsCheckpointsOf(&reply.progress)
}
