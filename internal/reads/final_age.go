package reads

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// A gateway tells a terminal how long a payment has been final, so that a second till sees a repeat. Its own decision is that time,
// unless the statuses were late or missing. It then takes the earliest time at which others can have decided.
const (
	// maxStatusInterval exceeds the time between two refreshes, which an idle validator sends too.
	maxStatusInterval = 600 * time.Millisecond
	// statusJitter is the part of maxStatusInterval that is for the network.
	statusJitter = 100 * time.Millisecond
	// statusAgeTolerance covers the error of the bound of a member's clock.
	statusAgeTolerance = 250 * time.Millisecond
	// silenceCatchUpTime is how long after a silence its batches and checkpoints can arrive.
	silenceCatchUpTime = time.Second
	// minEpochAge is the age up to which an estimate needs no certified time.
	minEpochAge = 2 * time.Second
	// beforeStart precedes both live epochs of a validator that has just started.
	beforeStart = -24 * time.Hour
)

// hearingState holds times on the clock of contactState.
type hearingState struct {
	// arrivalTimes holds the arrival of the latest status of each validator.
	arrivalTimes []time.Duration
	// heardAt is a time since which more members have been heard than alpha leaves out. It is updated only when it is maxStatusInterval old.
	heardAt time.Duration
	// sentAt is the latest time before which a received status was not sent.
	sentAt  time.Duration
	silence snow.Silence // the latest
	loss    lossState
	missed  missedState
}

// startHearing treats the time before the start as a silence.
func (m *Monitor) startHearing() {
	m.hearing = hearingState{arrivalTimes: make([]time.Duration, len(m.config.Members.Validators)), silence: snow.Silence{Start: beforeStart, End: ContactTimeout}}
	m.hearing.missed.claimedNumbers = make([]uint64, len(m.config.Members.Validators))
	m.hearing.loss.members = make([]completeStatus, len(m.config.Members.Validators))
	m.config.Voter.RecordSilence(m.hearing.silence)
}

// ContinueHearing removes the silence of the start after a boundary, if previous has heard the others until now.
// They have then learned the boundary at the same time, and can have decided nothing of the new configuration before.
func (m *Monitor) ContinueHearing(now time.Time, previous *Monitor) {
	lastGapEnd := max(previous.hearing.silence.End, previous.hearing.loss.period.End, previous.hearing.missed.lag.End)
	if now.Sub(previous.env.GetTime()) > maxStatusInterval || now.Sub(previous.contact.origin)-lastGapEnd <= silenceCatchUpTime {
		return
	}
	state, elapsed := &m.hearing, now.Sub(m.contact.origin)
	state.silence, state.heardAt, state.loss.heardAt = snow.Silence{}, elapsed, elapsed
	m.config.Voter.RecordSilence(state.silence)
}

// detectSilence extends the silence to now if too few other members have been heard for maxStatusInterval, or this validator does not vote yet.
func (m *Monitor) detectSilence(now time.Time) {
	state, parameters, elapsed := &m.hearing, &m.config.Members.Parameters, now.Sub(m.contact.origin)
	if !m.env.GetPermissions().CanVote { // It decides no entry, whatever it hears, and answers no terminal.
		state.silence = snow.Silence{Start: beforeStart, End: elapsed}
		return
	}
	if elapsed-state.heardAt <= maxStatusInterval || parameters.Alpha == 1 {
		return
	}
	m.advanceHeardTime(&state.heardAt, func(member protocol.ValidatorIndex) time.Duration { return state.arrivalTimes[member] })
	if elapsed-state.heardAt > maxStatusInterval {
		// Two silences are one unless the first has been covered in between.
		if state.heardAt > state.silence.End && (m.freshness.coveredTime >= state.silence.End || state.heardAt-state.silence.End > silenceCatchUpTime) {
			state.silence.Start = state.heardAt
		}
		state.silence.End = elapsed
		m.config.Voter.RecordSilence(state.silence)
	}
}

// advanceHeardTime raises heardAt to a time that getTime reaches for more members than alpha leaves out.
func (m *Monitor) advanceHeardTime(heardAt *time.Duration, getTime func(protocol.ValidatorIndex) time.Duration) {
	parameters, members := &m.config.Members.Parameters, m.config.Leases.GetSample(m.listLiveEpochs()[1]).Members
	m.contact.advanceTime(heardAt, min(parameters.SampleSize-parameters.Alpha+1, parameters.Alpha-1), len(members), func(index int) time.Duration { return getTime(members[index]) })
}

// tickHearing follows updateFreshness.
func (m *Monitor) tickHearing(now time.Time) {
	m.detectLoss(now)
	if m.detectSilence(now); !m.env.GetPermissions().CanVote {
		m.config.Voter.RecordSilence(m.hearing.silence)
	}
	m.trackMissedCheckpoints(now)
	if m.config.Voter.UpdateCatchUp() || now.Sub(m.contact.origin)-m.hearing.silence.End > silenceCatchUpTime {
		m.config.Voter.ReleaseDecisions()
	}
}

func (m *Monitor) recordHearing(now time.Time, from protocol.ValidatorIndex, header *snow.StatusHeader) {
	if from == m.config.Self {
		return
	}
	m.detectSilence(now)
	m.recordCompleteness(now, from, header)
	m.hearing.missed.claimedNumbers[from] = header.HighestCertificate
	state, member, elapsed := &m.hearing, &m.freshness.members[from], now.Sub(m.contact.origin)
	sentAt, previousArrival := elapsed, state.arrivalTimes[from]
	if member.anchorTime != 0 {
		sentAt = min(member.getEarliestTime(header.ClockMillis), elapsed)
	}
	// A status that has only waited, as during a pause of this process, shows that nothing was missed before it.
	if start := state.silence.Start; elapsed-previousArrival > maxStatusInterval && sentAt-previousArrival <= maxStatusInterval-statusJitter && (previousArrival-start).Abs() <= maxStatusInterval {
		state.silence.Start = max(start, min(sentAt+statusAgeTolerance, state.silence.End))
	}
	state.arrivalTimes[from], state.sentAt = elapsed, max(state.sentAt, sentAt)
	m.config.Voter.RecordStatusTime(state.sentAt + statusAgeTolerance)
}

// EstimateFinalAge returns how long a payment of epoch that this validator makes final now can have been final at others.
func (m *Monitor) EstimateFinalAge(epoch uint64) time.Duration {
	isDeciding, spansSilence, bound := m.config.Voter.DescribeDecision()
	if m.config.Members.Parameters.Alpha == 1 {
		return 0
	}
	now, header := m.env.GetTime(), m.env.GetHeader()
	finalTime := min(m.hearing.sentAt+statusAgeTolerance, bound)
	if !isDeciding { // It has waited for a payment that a checkpoint brings, such as an earlier one of its payer.
		finalTime = now.Sub(m.contact.origin) - m.MeasureSilenceAge()
	} else if spansSilence {
		finalTime = m.hearing.silence.Start
	}
	openedMillis := header.TimeMillis
	if epoch == header.Number+1 {
		openedMillis = header.PreviousTimeMillis
	}
	// No payment precedes the opening of its epoch. A clock that is behind must not hide a short silence.
	maxAge := max(now.Sub(time.UnixMilli(int64(openedMillis))), minEpochAge)
	return min(max(now.Sub(m.contact.origin)-finalTime, 0), maxAge)
}
