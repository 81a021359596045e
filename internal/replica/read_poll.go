package replica

import (
	"slices"
	"sort"
	"time"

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
	thresholds []params.AttestationThreshold // nil before the first poll
	polls      [2]*readPoll                  // the latest, then the one before; or nil
	// confirmedAt is the start of the latest poll that has shown no certificate more than maxCertificateLag ahead.
	confirmedAt time.Duration
	snapshots   []lockSnapshot // oldest first
	// readAt is the last time at which a read needed a poll, and slowAt the last at which the latest poll was slow.
	readAt, slowAt time.Duration
}

type readPoll struct {
	nonce             uint64
	startedAt, sentAt time.Duration
	order             []protocol.ValidatorIndex
	replies           []*pollReply // by position in order, for the prefix that was asked
	// thresholdIndex is that of the prefix. sufficientIndex is that of the shortest one whose replies were enough for accounts, or -1.
	thresholdIndex, sufficientIndex int
	// repeatedLength is the length of the prefix that has had its second request.
	repeatedLength, requestCount int
}

// IsCheckpointCurrent implements Machine.
func (r *Replica) IsCheckpointCurrent(requestedAt time.Time) bool {
	if max(r.readPolls.confirmedAt, r.contact.certifiedAt, r.voter.GetProvenTime()) >= max(requestedAt.Sub(r.contact.origin)-maxCheckpointReadAge, 1) {
		return true
	}
	r.advanceReadPoll(requestedAt, false)
	r.idle.recordRequest(requestedAt)
	return false
}

// advanceReadPoll starts a poll or retries the latest, if either is due. hasOpenEntry tells that a read waits for an entry.
func (r *Replica) advanceReadPoll(requestedAt time.Time, hasOpenEntry bool) {
	r.readPolls.readAt = max(r.now.Sub(r.contact.origin), requestedAt.Sub(r.contact.origin))
	r.sendDuePollRequests(requestedAt, hasOpenEntry)
}

// extendSlowPolls prepares the evidence for the retry of a read that has timed out.
func (r *Replica) extendSlowPolls(now time.Time) {
	state, elapsed := &r.readPolls, now.Sub(r.contact.origin)
	if poll := state.polls[0]; poll != nil && poll.sufficientIndex < 0 && elapsed-poll.startedAt >= slowPollAge {
		state.slowAt = elapsed
	}
	if elapsed-min(state.readAt, state.slowAt) < slowPollExtension {
		r.sendDuePollRequests(now, false)
	}
}

func (r *Replica) sendDuePollRequests(requestedAt time.Time, hasOpenEntry bool) {
	state, elapsed := &r.readPolls, max(r.now.Sub(r.contact.origin), requestedAt.Sub(r.contact.origin))
	poll, timeout := state.polls[0], distantRoundTimeout
	if r.leases.IsSampleNear() {
		timeout = nearRoundTimeout
	}
	switch {
	case poll == nil || elapsed-poll.startedAt >= max(readPollInterval, time.Duration(poll.requestCount)*time.Second/maxPollRequestsPerSecond):
		r.startReadPoll(elapsed)
		r.idle.recordRequest(requestedAt) // Only a tick counts the replies.
	case elapsed-poll.sentAt < timeout, r.downloader.GetHighestNumber() > r.header.Number: // The replies wait for that checkpoint.
	case poll.sufficientIndex < 0:
		r.sendPollRequests(poll, elapsed, poll.thresholdIndex+pollRetryThresholdCount)
	case hasOpenEntry: // Faulty validators can claim a lock on it.
		r.sendPollRequests(poll, elapsed, state.findThreshold(r.members.Parameters.CountHonest(), len(r.peers)))
	}
}

func (r *Replica) startReadPoll(elapsed time.Duration) {
	state, parameters := &r.readPolls, &r.members.Parameters
	if state.thresholds == nil {
		state.thresholds = parameters.ComputePollThresholds()
	}
	poll := &readPoll{nonce: r.random.Uint64(), startedAt: elapsed, sufficientIndex: -1}
	for _, index := range r.random.Perm(len(r.peers)) {
		poll.order = append(poll.order, protocol.ValidatorIndex(index))
	}
	thresholdIndex := state.findThreshold(r.leases.CountResponsive(r.now), parameters.SampleSize)
	if previous := state.polls[0]; previous != nil && previous.sufficientIndex >= 0 {
		// A recent poll is a better estimate than the sample. An old one still shows the validators that send statuses and ignore polls.
		if elapsed-previous.startedAt < maxCheckpointReadAge || previous.sufficientIndex >= thresholdIndex {
			thresholdIndex = previous.sufficientIndex + 1
		}
	}
	state.polls = [2]*readPoll{poll, state.polls[0]}
	r.sendPollRequests(poll, elapsed, thresholdIndex)
}

// findThreshold returns the index of the first threshold that replies from replyCount of every totalCount validators meet with a margin.
func (s *readPollState) findThreshold(replyCount, totalCount int) int {
	const deliveredPercent = 95
	return sort.Search(len(s.thresholds)-1, func(index int) bool {
		return deliveredPercent*replyCount*s.thresholds[index].PrefixLength >= 100*totalCount*s.thresholds[index].RequiredCount
	})
}

// sendPollRequests extends the poll to the prefix of thresholdIndex, and repeats each unanswered request once.
func (r *Replica) sendPollRequests(poll *readPoll, elapsed time.Duration, thresholdIndex int) {
	thresholds, askedLength := r.readPolls.thresholds, len(poll.replies)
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
		r.output.Send(wire.NewMessage(wire.KindReadPoll, poll.nonce), targets...)
	}
}

func (r *Replica) handlePollReply(from protocol.ValidatorIndex, message []byte) {
	nonce, reply, err := decodePollReply(message, r.members.LaneCount)
	for _, poll := range r.readPolls.polls {
		if err == nil && poll != nil && poll.nonce == nonce {
			if position := slices.Index(poll.order[:len(poll.replies)], from); position >= 0 && poll.replies[position] == nil {
				poll.replies[position] = reply
			}
		}
	}
}

// tickReadPolls counts the replies. One that shows a missing batch or checkpoint counts once that has arrived.
func (r *Replica) tickReadPolls(now time.Time) {
	state, elapsed := &r.readPolls, now.Sub(r.contact.origin)
	if !r.members.Parameters.IsSampleComplete() {
		r.recordLockSnapshot(elapsed)
	}
	for _, poll := range state.polls {
		if poll == nil || elapsed-poll.startedAt > maxCheckpointReadAge {
			continue
		}
		if state.findMetThreshold(poll, func(reply *pollReply) bool { return reply.progress.Applied < r.header.Number+maxCertificateLag }) >= 0 {
			state.confirmedAt = max(state.confirmedAt, poll.startedAt)
		}
		hasNews := false
		for _, reply := range poll.replies {
			if reply != nil && !reply.isHeld && r.holdsLocksOf(reply) {
				reply.isHeld, hasNews = true, true
			}
		}
		if poll.sufficientIndex = state.findMetThreshold(poll, func(reply *pollReply) bool { return reply.isHeld }); hasNews && poll.sufficientIndex >= 0 {
			r.voter.RecordPoll(poll.startedAt)
			r.markUnlockedBatches(poll, poll.startedAt, func(locks *epochLocks) []int { return locks.lengths })
			earlierTime := poll.startedAt - earlierLockAge - earlierLockAge/clockDriftDivisor
			r.markUnlockedBatches(poll, earlierTime, func(locks *epochLocks) []int { return locks.earlierLengths })
		}
	}
	if !r.members.Parameters.IsSampleComplete() {
		r.extendSlowPolls(now)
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
func (r *Replica) markUnlockedBatches(poll *readPoll, limit time.Duration, getLengths func(*epochLocks) []int) {
	for _, epoch := range r.epochs {
		for laneIndex := range epoch.lanes {
			live := &epoch.lanes[laneIndex]
			firstHeight := sort.Search(len(live.chain.GetBatches()), func(height int) bool {
				return r.readPolls.findMetThreshold(poll, func(reply *pollReply) bool {
					locks := reply.findLocks(epoch.number)
					return reply.isHeld && (locks == nil || getLengths(locks)[laneIndex] <= height)
				}) >= 0
			})
			r.voter.MarkUndecided(epoch.number, laneIndex, max(firstHeight, live.eligibleLength), limit)
		}
	}
}
