package recovery

import (
	"time"
)

// R13 and R20. Reservations and replies count within one configuration. A disk without a reservations file of the present one
// has never voted in it, unless it is an image. So it has an open stale test as of the boundary, whatever it has stored since.

// openBoundaryTest needs no write, because the absence of the file implies the test.
func (m *Machine) openBoundaryTest() {
	if saved := &m.reservations.saved; m.config.Members.Number > 0 && len(m.config.Reservations) == 0 {
		saved.openTest, saved.hasOpenTestOnDisk = &openTest{number: m.getBoundaryNumber()}, true
	}
}

// continueVoting completes the normal path of a validator that had all its live votes at the boundary.
func (m *Machine) continueVoting() {
	m.reservations.saved.closeTest()
	m.phase, m.hasVotingQuorum = PhasePassed, true
	m.resumeNumber, m.firstOwnEpoch = m.getBoundaryNumber(), m.config.Members.FirstEpoch
}

// getBoundaryNumber returns the checkpoint after which the configuration has begun, or 0 for that of the genesis.
func (m *Machine) getBoundaryNumber() uint64 { return max(m.config.Members.FirstEpoch, 1) - 1 }

// shortenAtBoundary divides an interval that paces long reservations while payments wait for the first ones of a configuration.
func (m *Machine) shortenAtBoundary(interval time.Duration) time.Duration {
	const divisor = 5
	if m.config.Members.Number > 0 && m.getAppliedNumber() == m.getBoundaryNumber() {
		return interval / divisor
	}
	return interval
}
