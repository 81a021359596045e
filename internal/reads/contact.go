package reads

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/peerhealth"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// A validator cannot see a certificate that it does not receive, so it answers terminals only while
// recent messages show that no certificate is more than MaxCertificateLag ahead (R13). A signer of
// certificate m has applied m-1. So a voting validator *confirms* the local state if its applied checkpoint is less
// than MaxCertificateLag ahead. A false message withholds one confirmation, as silence does.
//
// Confirmations from Parameters.CountCoveringReplies validators prove it. Asking that many is costly, so alpha of the sample
// suffice if each is confirmed itself. Liars and a cut-off minority fill alpha of few samples, and those
// validators fill still fewer, so the confirmations end within three steps; docs/safety.md has the limits.
//
// A certificate proves it too if its proposal holds this validator's report: a quorum has then voted on the next
// checkpoint since that report was signed. So a majority whose samples are too small to confirm needs no poll.
const (
	// ContactTimeout is how long a confirmation is valid. With maxTickDelay and 500 ms of network
	// delay it gives the 5 s of the freshness promise.
	ContactTimeout = 3500 * time.Millisecond
	// maxTickDelay is the longest delay of a tick that is not a pause. For the same time after a pause no
	// message is a confirmation, because it can have waited in the socket's buffer.
	maxTickDelay = time.Second
	// A validator whose sample has not confirmed for pollDelay asks every validator once per pollInterval.
	// One lost reply then leaves the previous one valid.
	pollDelay, pollInterval = 1250 * time.Millisecond, 1500 * time.Millisecond
)

// contactState holds times as durations since ContactTimeout before the start, so 0 has always expired.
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

// detectPause returns now on the clock of contactState.
func (m *Monitor) detectPause(now time.Time) time.Duration {
	state := &m.contact
	elapsed := now.Sub(state.origin)
	if elapsed-state.tickedAt > m.env.GetTickInterval()+maxTickDelay {
		state.resumedAt = elapsed
	}
	return elapsed
}

// RecordConfirmation processes the applied checkpoint of a voting validator.
func (m *Monitor) RecordConfirmation(now time.Time, from protocol.ValidatorIndex, applied uint64, isSenderConfirmed bool) {
	if elapsed := m.detectPause(now); elapsed-m.contact.resumedAt > maxTickDelay && applied < m.env.GetHeader().Number+MaxCertificateLag {
		peer := &m.contact.peers[from]
		if peer.latest = elapsed; isSenderConfirmed {
			peer.latestConfirmed = elapsed
		}
	}
}

// RecordCertifiedReport tells that the applied checkpoint holds the report that this validator signed at reportedAt.
func (m *Monitor) RecordCertifiedReport(reportedAt time.Time) {
	state := &m.contact
	state.certifiedAt = reportedAt.Sub(state.origin)
	state.confirmedAt = max(state.confirmedAt, state.certifiedAt)
}

func (m *Monitor) tickContact(now time.Time) {
	state, parameters := &m.contact, &m.config.Members.Parameters
	previousTick := state.tickedAt
	state.tickedAt = m.detectPause(now)
	if !parameters.IsSampleComplete() {
		members := m.config.Leases.GetSample(m.listLiveEpochs()[1]).Members
		state.advanceTime(&state.sampleConfirmedAt, parameters.Alpha, len(members), func(index int) time.Duration {
			return state.peers[members[index]].latestConfirmed
		})
		state.confirmedAt = max(state.confirmedAt, state.sampleConfirmedAt)
		// A poll that starts pollInterval before the end of a confirmation is complete by then.
		if state.tickedAt-state.sampleConfirmedAt < pollDelay || state.tickedAt-state.certifiedAt < ContactTimeout-pollInterval {
			return
		}
		m.pollValidators(state.tickedAt - previousTick)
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
func (m *Monitor) pollValidators(elapsed time.Duration) {
	if !m.env.GetPermissions().CanVote || m.IsBehind() || m.IsIsolated() {
		return
	}
	targets := make([]protocol.ValidatorIndex, (time.Duration(len(m.config.Members.Validators))*min(elapsed, pollInterval)+pollInterval-1)/pollInterval)
	for index := range targets {
		m.contact.pollPosition++
		targets[index] = protocol.ValidatorIndex((int(m.config.Self) + m.contact.pollPosition) % len(m.config.Members.Validators))
	}
	m.config.Actions.Send(wire.NewMessage(wire.KindProgressRequest, m.config.Nonce), targets...)
}

// GetContactDuration returns how much longer the confirmations are valid. It is negative once they have expired.
func (m *Monitor) GetContactDuration() time.Duration {
	return m.contact.confirmedAt + ContactTimeout - m.env.GetTime().Sub(m.contact.origin)
}

// HasContact reports whether the confirmations are valid.
func (m *Monitor) HasContact() bool { return m.GetContactDuration() > 0 }

// IsIsolated reports whether most of the sample has been silent for peerhealth.ResponseTimeout, with no confirmation in that time.
// The local state is still fresh enough to read, but a payment would wait here until the contact expires.
func (m *Monitor) IsIsolated() bool {
	detector := m.config.Leases.GetDetector()
	if detector.GetCondition() == peerhealth.Minority && m.env.GetPermissions().CanVote { // The others then need a checkpoint, so its terminals have less time.
		return true
	}
	return m.GetContactDuration() < ContactTimeout-peerhealth.ResponseTimeout && 2*detector.CountResponsive(m.env.GetTime()) < m.config.Members.Parameters.SampleSize
}

// IsBehind reports whether a certificate is more than MaxCertificateLag ahead of the applied checkpoint.
func (m *Monitor) IsBehind() bool {
	return m.env.GetHighestNumber() > m.env.GetHeader().Number+MaxCertificateLag
}

// IsReady reports whether the validator may answer terminals.
func (m *Monitor) IsReady() bool {
	return m.env.GetPermissions().CanVote && !m.IsBehind() && m.HasContact()
}

// GetUnconfirmedShare returns the share of the validators that send statuses and lack confirmations themselves.
// It is 0 with partial samples, in which the members of a connected bare quorum can lack confirmations too.
func (m *Monitor) GetUnconfirmedShare() float64 {
	if !m.config.Members.Parameters.IsSampleComplete() {
		return 0
	}
	count := 0
	for index, times := range m.contact.peers {
		if times.latest-times.latestConfirmed > ContactTimeout && m.config.Leases.GetDetector().IsResponsive(m.env.GetTime(), protocol.ValidatorIndex(index)) {
			count++
		}
	}
	return float64(count) / float64(len(m.contact.peers))
}
