package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/internal/wire"
)

// A validator cannot see a certificate that it does not receive, so it answers terminals only while
// recent messages show that no certificate is more than maxCertificateLag ahead (R13). A signer of
// certificate m has applied m-1. So a voting validator *confirms* the local state if its applied checkpoint is less
// than maxCertificateLag ahead. A false message withholds one confirmation, as silence does.
//
// Confirmations from Parameters.CountCoveringReplies validators prove it. Asking that many is costly, so alpha of the sample
// suffice if each is confirmed itself. Liars and a cut-off minority fill alpha of few samples, and those
// validators fill still fewer, so the confirmations end within three steps; docs/promises.md has the limits.
//
// A certificate proves it too if its proposal holds this validator's report: a quorum has then voted on the next
// checkpoint since that report was signed. So a majority whose samples are too small to confirm needs no poll.
const (
	// contactTimeout is how long a confirmation is valid. With maxTickDelay and 500 ms of network
	// delay it gives the 5 s of the freshness promise.
	contactTimeout = 3500 * time.Millisecond
	// maxTickDelay is the longest delay of a tick that is not a pause. For the same time after a pause no
	// message is a confirmation, because it can have waited in the socket's buffer.
	maxTickDelay = time.Second
	// A validator whose sample has not confirmed for pollDelay asks every validator once per pollInterval.
	// One lost reply then leaves the previous one valid.
	pollDelay, pollInterval = 1250 * time.Millisecond, 1500 * time.Millisecond
)

// contactState holds times as durations since contactTimeout before the start, so 0 has always expired.
type contactState struct {
	origin              time.Time
	tickedAt, resumedAt time.Duration
	// confirmedAt is the latest time since which enough validators have confirmed. The others are that time for
	// the sample alone, and for the signers of a certificate alone.
	confirmedAt, sampleConfirmedAt, certifiedAt time.Duration
	peers                                       []confirmationTimes
	// pollPosition counts the validators asked so far, from this one on.
	pollPosition int
	sortBuffer   []time.Duration
}

// confirmationTimes holds the last confirmation from one validator, and the last one while it was confirmed itself.
type confirmationTimes struct{ latest, latestConfirmed time.Duration }

func (r *Replica) initializeContact(now time.Time) {
	r.contact = contactState{origin: now.Add(-contactTimeout), tickedAt: contactTimeout, peers: make([]confirmationTimes, len(r.peers))}
	r.rounds.silence = silenceState{statusTimes: make([]time.Time, len(r.peers))}
	r.resetClock()
}

// detectPause returns now on the clock of contactState.
func (r *Replica) detectPause(now time.Time) time.Duration {
	state := &r.contact
	elapsed := now.Sub(state.origin)
	if elapsed-state.tickedAt > r.config.Timing.Tick+maxTickDelay {
		state.resumedAt = elapsed
	}
	return elapsed
}

// recordConfirmation processes the applied checkpoint of a voting validator.
func (r *Replica) recordConfirmation(now time.Time, from protocol.ValidatorIndex, applied uint64, isSenderConfirmed bool) {
	if elapsed := r.detectPause(now); elapsed-r.contact.resumedAt > maxTickDelay && applied < r.header.Number+maxCertificateLag {
		peer := &r.contact.peers[from]
		if peer.latest = elapsed; isSenderConfirmed {
			peer.latestConfirmed = elapsed
		}
	}
}

// recordCertifiedReport processes the bundle of the closing epoch.
func (r *Replica) recordCertifiedReport(bundle *checkpoint.Bundle) {
	if _, isReporter := slices.BinarySearch(bundle.Proposal.Reporters, r.config.Self); isReporter && !r.rounds.reportedAt.IsZero() {
		state := &r.contact
		state.certifiedAt = r.rounds.reportedAt.Sub(state.origin)
		state.confirmedAt = max(state.confirmedAt, state.certifiedAt)
	}
}

func (r *Replica) tickContact(now time.Time) {
	state, parameters := &r.contact, &r.members.Parameters
	previousTick := state.tickedAt
	state.tickedAt = r.detectPause(now)
	if !parameters.IsSampleComplete() {
		members := r.leases.GetSample(r.epochs[1].number).Members
		state.advanceTime(&state.sampleConfirmedAt, parameters.Alpha, len(members), func(index int) time.Duration {
			return state.peers[members[index]].latestConfirmed
		})
		state.confirmedAt = max(state.confirmedAt, state.sampleConfirmedAt)
		// A poll that starts pollInterval before the end of a confirmation is complete by then.
		if state.tickedAt-state.sampleConfirmedAt < pollDelay || state.tickedAt-state.certifiedAt < contactTimeout-pollInterval {
			return
		}
		r.pollValidators(state.tickedAt - previousTick)
	}
	requiredCount := max(parameters.ValidatorCount/2+1, parameters.CountCoveringReplies())
	state.advanceTime(&state.confirmedAt, requiredCount, len(state.peers), func(index int) time.Duration { return state.peers[index].latest })
}

// advanceTime raises *since to the latest time that requiredCount of count times have reached.
func (s *contactState) advanceTime(since *time.Duration, requiredCount, count int, getTime func(index int) time.Duration) {
	times := s.sortBuffer[:0]
	for index := range count {
		if confirmedAt := getTime(index); confirmedAt > *since {
			times = append(times, confirmedAt)
		}
	}
	if len(times) >= requiredCount {
		slices.Sort(times)
		*since = times[len(times)-requiredCount]
	}
	s.sortBuffer = times
}

// pollValidators asks the share of all validators for their progress that is due after elapsed.
// An isolated validator cannot get enough replies, and the statuses tell it when the others are back.
func (r *Replica) pollValidators(elapsed time.Duration) {
	if !r.isVoting() || r.isBehind() || r.isIsolated() {
		return
	}
	targets := make([]protocol.ValidatorIndex, (time.Duration(len(r.peers))*min(elapsed, pollInterval)+pollInterval-1)/pollInterval)
	for index := range targets {
		r.contact.pollPosition++
		targets[index] = protocol.ValidatorIndex((int(r.config.Self) + r.contact.pollPosition) % len(r.peers))
	}
	r.output.Send(wire.NewMessage(wire.KindProgressRequest, r.recovery.GetNonce()), targets...)
}

// getContactDuration returns how much longer the confirmations are valid. It is negative once they have expired.
func (r *Replica) getContactDuration() time.Duration {
	return r.contact.confirmedAt + contactTimeout - r.now.Sub(r.contact.origin)
}

func (r *Replica) hasContact() bool { return r.getContactDuration() > 0 }

// isIsolated reports whether most of the sample has been silent for snow.ResponseTimeout, with no confirmation in that time.
// The local state is still fresh enough to read, but a payment would wait here until the contact expires.
func (r *Replica) isIsolated() bool {
	if r.rounds.silence.isInMinority && r.isVoting() { // The others then need a checkpoint, so its terminals have less time.
		return true
	}
	return r.getContactDuration() < contactTimeout-snow.ResponseTimeout && 2*r.leases.CountResponsive(r.now) < r.members.Parameters.SampleSize
}
