package reads

import (
	"slices"
	"sort"
	"time"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// An adversary can learn a sample and cut it off, so a read in a large network rests on a *read poll* (R13). The reader draws a new
// order of all validators, and asks a prefix for their locks. The validators that could hide a payment that is final at
// that moment are fixed before the draw, and too few to meet a threshold of the order (params.ComputePollThresholds).
// At any size, a poll also shows which open batches were not decided anywhere, so that they hold no account.
const (
	// readPollInterval is the least time between polls. It leaves a poll 300 ms before the previous one is MaxReadAge old.
	readPollInterval = 700 * time.Millisecond
	// maxPollRequestsPerSecond extends that time after a large poll.
	maxPollRequestsPerSecond = 900
	// A retry about doubles the prefix, and asks the silent part of the previous one a second time.
	pollRetryThresholdCount = 3
	// maxCheckpointReadAge is within the 5 s of the freshness promise.
	maxCheckpointReadAge = 4500 * time.Millisecond
	// A poll that is incomplete after slowPollAge can outlast its read, and be too old for the client's retry after 1 s.
	// So polls then continue for slowPollExtension after the read.
	slowPollAge, slowPollExtension = 500 * time.Millisecond, 2 * time.Second
)

// readPollState holds times on the clock of contactState.
type readPollState struct {
	// thresholds is nil before the first poll.
	thresholds []params.AttestationThreshold
	// polls holds the latest poll and then the one before. Each can be nil.
	polls [2]*readPoll
	// confirmedAt is the start of the latest poll that has shown no certificate more than MaxCertificateLag ahead.
	confirmedAt time.Duration
	// snapshots starts with the oldest.
	snapshots []lockSnapshot
	// readAt is the last time at which a read needed a poll, and slowAt the last at which the latest poll was slow.
	readAt, slowAt time.Duration
}

type readPoll struct {
	nonce             uint64
	startedAt, sentAt time.Duration
	order             []protocol.ValidatorIndex
	// replies has one element for each position of order in the prefix that was asked.
	replies []*pollReply
	// thresholdIndex is that of the prefix. sufficientIndex is that of the shortest one whose replies were enough for accounts, or -1.
	thresholdIndex, sufficientIndex int
	// repeatedLength is the length of the prefix that has had its second request.
	repeatedLength, requestCount int
}

// IsCheckpointCurrent reports whether no certificate was more than MaxCertificateLag above the applied checkpoint 5 s before requestedAt.
// If it returns false, it can start a poll, whose result the next ticks have.
func (m *Monitor) IsCheckpointCurrent(requestedAt time.Time) bool {
	if max(m.readPolls.confirmedAt, m.contact.certifiedAt, m.config.Voter.GetProvenTime()) >= max(requestedAt.Sub(m.contact.origin)-maxCheckpointReadAge, 1) {
		return true
	}
	m.AdvanceReadPoll(requestedAt, false)
	m.env.RequestTicks(requestedAt)
	return false
}

// AdvanceReadPoll starts a poll or retries the latest, if either is due. hasOpenEntry tells that a read waits for an entry.
func (m *Monitor) AdvanceReadPoll(requestedAt time.Time, hasOpenEntry bool) {
	m.readPolls.readAt = max(m.env.GetTime().Sub(m.contact.origin), requestedAt.Sub(m.contact.origin))
	m.sendDuePollRequests(requestedAt, hasOpenEntry)
}

// extendSlowPolls prepares the evidence for the retry of a read that has timed out.
func (m *Monitor) extendSlowPolls(now time.Time) {
	state, elapsed := &m.readPolls, now.Sub(m.contact.origin)
	if poll := state.polls[0]; poll != nil && poll.sufficientIndex < 0 && elapsed-poll.startedAt >= slowPollAge {
		state.slowAt = elapsed
	}
	if elapsed-min(state.readAt, state.slowAt) < slowPollExtension {
		m.sendDuePollRequests(now, false)
	}
}

func (m *Monitor) sendDuePollRequests(requestedAt time.Time, hasOpenEntry bool) {
	state, elapsed := &m.readPolls, max(m.env.GetTime().Sub(m.contact.origin), requestedAt.Sub(m.contact.origin))
	poll, timeout := state.polls[0], m.config.Leases.GetDetector().GetAnswerTimeout()
	switch {
	case poll == nil || elapsed-poll.startedAt >= max(readPollInterval, time.Duration(poll.requestCount)*time.Second/maxPollRequestsPerSecond):
		m.startReadPoll(elapsed)
		m.env.RequestTicks(requestedAt) // Only a tick counts the replies.
	case elapsed-poll.sentAt < timeout, m.env.GetHighestNumber() > m.env.GetHeader().Number: // The replies wait for that checkpoint.
	case poll.sufficientIndex < 0:
		m.sendPollRequests(poll, elapsed, poll.thresholdIndex+pollRetryThresholdCount)
	case hasOpenEntry: // Faulty validators can claim a lock on it.
		m.sendPollRequests(poll, elapsed, state.findThreshold(m.config.Members.Parameters.CountHonest(), len(m.config.Members.Validators)))
	}
}

func (m *Monitor) startReadPoll(elapsed time.Duration) {
	state, parameters := &m.readPolls, &m.config.Members.Parameters
	if state.thresholds == nil {
		state.thresholds = parameters.ComputePollThresholds()
	}
	poll := &readPoll{nonce: m.config.Random.Uint64(), startedAt: elapsed, sufficientIndex: -1}
	for _, index := range m.config.Random.Perm(len(m.config.Members.Validators)) {
		poll.order = append(poll.order, protocol.ValidatorIndex(index))
	}
	thresholdIndex := state.findThreshold(m.config.Leases.GetDetector().CountResponsive(m.env.GetTime()), parameters.SampleSize)
	if previous := state.polls[0]; previous != nil && previous.sufficientIndex >= 0 {
		// A recent poll is a better estimate than the sample. An old one still shows the validators that send statuses and ignore polls.
		if elapsed-previous.startedAt < maxCheckpointReadAge || previous.sufficientIndex >= thresholdIndex {
			thresholdIndex = previous.sufficientIndex + 1
		}
	}
	state.polls = [2]*readPoll{poll, state.polls[0]}
	m.sendPollRequests(poll, elapsed, thresholdIndex)
}

// findThreshold returns the index of the first threshold that replies from replyCount of every totalCount validators meet with a margin.
func (s *readPollState) findThreshold(replyCount, totalCount int) int {
	const deliveredPercent = 95
	return sort.Search(len(s.thresholds)-1, func(index int) bool {
		return deliveredPercent*replyCount*s.thresholds[index].PrefixLength >= 100*totalCount*s.thresholds[index].RequiredCount
	})
}

// sendPollRequests extends the poll to the prefix of thresholdIndex, and repeats each unanswered request once.
func (m *Monitor) sendPollRequests(poll *readPoll, elapsed time.Duration, thresholdIndex int) {
	thresholds, askedLength := m.readPolls.thresholds, len(poll.replies)
	poll.thresholdIndex = min(max(thresholdIndex, poll.thresholdIndex), len(thresholds)-1)
	poll.replies = append(poll.replies, make([]*pollReply, thresholds[poll.thresholdIndex].PrefixLength-askedLength)...)
	var targets []protocol.ValidatorIndex
	for position := poll.repeatedLength; position < len(poll.replies); position++ {
		if poll.replies[position] == nil {
			targets = append(targets, poll.order[position])
		}
	}
	poll.sentAt, poll.repeatedLength, poll.requestCount = elapsed, askedLength, poll.requestCount+len(targets)
	if len(targets) > 0 {
		m.config.Actions.Send(wire.NewMessage(wire.KindReadPoll, poll.nonce), targets...)
	}
}

// HandlePollReply stores the first reply of an asked validator. The next tick counts it.
func (m *Monitor) HandlePollReply(from protocol.ValidatorIndex, message []byte) {
	nonce, reply, err := decodePollReply(message, m.config.Members.LaneCount)
	for _, poll := range m.readPolls.polls {
		if err == nil && poll != nil && poll.nonce == nonce {
			if position := slices.Index(poll.order[:len(poll.replies)], from); position >= 0 && poll.replies[position] == nil {
				poll.replies[position] = reply
			}
		}
	}
}

// tickReadPolls counts the replies. One that shows a missing batch or checkpoint counts once that has arrived.
func (m *Monitor) tickReadPolls(now time.Time) {
	state, elapsed := &m.readPolls, now.Sub(m.contact.origin)
	if !m.config.Members.Parameters.IsSampleComplete() {
		m.recordLockSnapshot(elapsed)
	}
	for _, poll := range state.polls {
		if poll == nil || elapsed-poll.startedAt > maxCheckpointReadAge {
			continue
		}
		m.dropLaggingReplies(poll)
		if state.findMetThreshold(poll, func(reply *pollReply) bool {
			return reply.progress.Applied < m.env.GetHeader().Number+MaxCertificateLag && !m.canHaveSignedBoundary(reply.progress.Applied)
		}) >= 0 {
			state.confirmedAt = max(state.confirmedAt, poll.startedAt)
		}
		hasUpdates := false
		for _, reply := range poll.replies {
			if reply != nil && !reply.isHeld && m.holdsLocksOf(reply) {
				reply.isHeld, hasUpdates = true, true
			}
		}
		if poll.sufficientIndex = state.findMetThreshold(poll, func(reply *pollReply) bool { return reply.isHeld }); hasUpdates && poll.sufficientIndex >= 0 {
			m.config.Voter.RecordPoll(poll.startedAt)
			m.markUnlockedBatches(poll, poll.startedAt, func(locks *epochLocks) []int { return locks.lengths })
			earlierTime := poll.startedAt - earlierLockAge - earlierLockAge/clockDriftDivisor
			m.markUnlockedBatches(poll, earlierTime, func(locks *epochLocks) []int { return locks.earlierLengths })
		}
	}
	if !m.config.Members.Parameters.IsSampleComplete() {
		m.extendSlowPolls(now)
	}
}

// dropLaggingReplies removes the replies that can be from a key whose successor votes (R20).
func (m *Monitor) dropLaggingReplies(poll *readPoll) {
	for position, reply := range poll.replies {
		if reply != nil && !m.config.Members.Parameters.IsSampleComplete() && reply.progress.Applied+membership.MaxReplierLag < m.env.GetHeader().Number {
			poll.replies[position] = nil
		}
	}
}

// DropReplies removes the poll replies of peer, whose seat has new keys (R20).
func (m *Monitor) DropReplies(peer protocol.ValidatorIndex) {
	for _, poll := range m.readPolls.polls {
		if poll == nil {
			continue
		}
		if position := slices.Index(poll.order[:len(poll.replies)], peer); position >= 0 {
			poll.replies[position] = nil
		}
	}
}

// findMetThreshold returns the index of the first threshold that the replies with isCounted meet, or -1.
func (s *readPollState) findMetThreshold(poll *readPoll, isCounted func(*pollReply) bool) int {
	count, position := 0, 0
	return slices.IndexFunc(s.thresholds[:poll.thresholdIndex+1], func(threshold params.AttestationThreshold) bool {
		for ; position < threshold.PrefixLength; position++ {
			if reply := poll.replies[position]; reply != nil && isCounted(reply) {
				count++
			}
		}
		return count >= threshold.RequiredCount
	})
}

// markUnlockedBatches finds, for each chain, the batches that a threshold had not locked at limit.
// A checkpoint can make an entry final without a lock, so the eligible batches of a checkpoint lock are not among them.
func (m *Monitor) markUnlockedBatches(poll *readPoll, limit time.Duration, getLengths func(*epochLocks) []int) {
	for _, epoch := range m.listLiveEpochs() {
		for laneIndex := range m.config.Members.LaneCount {
			eligibleLength := 0
			if epoch == m.listLiveEpochs()[0] {
				eligibleLength = m.closing.eligibleLengths[laneIndex]
			}
			firstHeight := sort.Search(m.env.CountBatches(epoch, laneIndex), func(height int) bool {
				return m.readPolls.findMetThreshold(poll, func(reply *pollReply) bool {
					locks := reply.findLocks(epoch)
					return reply.isHeld && (locks == nil || getLengths(locks)[laneIndex] <= height)
				}) >= 0
			})
			m.config.Voter.MarkUndecided(epoch, laneIndex, max(firstHeight, eligibleLength), limit)
		}
	}
}
