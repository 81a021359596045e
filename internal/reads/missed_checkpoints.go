package reads

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// A checkpoint can bring payments that others have decided long before: during a silence, a loss, or a lag, in which
// this validator hears the others but cannot fetch their checkpoints, and so holds no batch of their open epoch.

// missedState holds times on the clock of contactState.
type missedState struct {
	// claimedNumbers holds the highest certificate in the latest status of each validator. Verifying one can take a request.
	claimedNumbers []uint64
	// currentAt is the latest tick at which no later checkpoint than the applied one was known to be certified.
	currentAt time.Duration
	// lag is the latest period without such a tick in which the others have left both live epochs, or zero.
	lag snow.Silence
	// extended starts with the latest silence, loss or lag, and lasts until checkpoint lastNumber is applied.
	// That closes the epoch which the others had frozen by then, so that the rounds cannot decide its payments here.
	extended   snow.Silence
	lastNumber uint64
}

func (m *Monitor) trackMissedCheckpoints(now time.Time) {
	state, elapsed := &m.hearing.missed, now.Sub(m.contact.origin)
	applied := m.env.GetHeader().Number
	if !m.isCertified(applied + 1) {
		state.currentAt = elapsed
	} else if m.isCertified(applied+protocol.LiveEpochCount) || state.lag.End > state.currentAt {
		state.lag = snow.Silence{Start: state.currentAt, End: elapsed}
		m.config.Voter.RecordLag(elapsed)
	}
	if age := m.measurePeriodAge(elapsed, m.hearing.silence, m.hearing.loss.period, state.lag); age > 0 {
		state.extended.Start, state.lastNumber = elapsed-age, max(applied, m.env.GetHighestNumber())+1
	}
	if applied < state.lastNumber {
		state.extended.End = elapsed
	}
}

// isCertified reports whether this validator has verified certificate number or a later one, or more members than alpha leaves out claim one.
func (m *Monitor) isCertified(number uint64) bool {
	parameters, claimCount := &m.config.Members.Parameters, 0
	for _, member := range m.config.Leases.GetSample(m.listLiveEpochs()[1]).Members {
		if m.hearing.missed.claimedNumbers[member] >= number {
			claimCount++
		}
	}
	return claimCount > parameters.SampleSize-parameters.Alpha || m.env.GetHighestNumber() >= number
}

// MeasureSilenceAge returns the time since the start of the silence, the loss or the lag during which the payments
// of the next checkpoint can have become final, or 0 if there is none.
func (m *Monitor) MeasureSilenceAge() time.Duration {
	state := &m.hearing
	return m.measurePeriodAge(m.env.GetTime().Sub(m.contact.origin), state.silence, state.loss.period, state.missed.lag, state.missed.extended)
}

// measurePeriodAge returns the time since the earliest start of the periods that are recent, or 0.
func (m *Monitor) measurePeriodAge(elapsed time.Duration, periods ...snow.Silence) (age time.Duration) {
	for _, period := range periods {
		if period != (snow.Silence{}) && (elapsed-period.End <= silenceCatchUpTime || m.IsBehind()) {
			age = max(age, elapsed-period.Start)
		}
	}
	return age
}
