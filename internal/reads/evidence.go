package reads

import "time"

// Evidence is a copy of the state behind the answers of a Monitor, for tests and diagnosis.
type Evidence struct {
	// KnownUntil holds, by validator, the time up to which its statuses have shown all its locks.
	KnownUntil []time.Time
	// CoveredUntil is that time for alpha members of the sample.
	CoveredUntil time.Time
	// PollConfirmedAt is the start of the latest poll that has shown no certificate more than MaxCertificateLag ahead.
	PollConfirmedAt time.Time
	// PollStartedAt is zero before the first poll. The fields after it describe the same, latest poll.
	PollStartedAt        time.Time
	MissingReplyCount    int
	HasSufficientReplies bool
}

// GetEvidence returns the Evidence as of the last tick.
func (m *Monitor) GetEvidence() Evidence {
	origin := m.contact.origin
	evidence := Evidence{CoveredUntil: origin.Add(m.freshness.coveredTime), PollConfirmedAt: origin.Add(m.readPolls.confirmedAt)}
	for _, member := range m.freshness.members {
		evidence.KnownUntil = append(evidence.KnownUntil, origin.Add(member.knownUntil))
	}
	if poll := m.readPolls.polls[0]; poll != nil {
		evidence.PollStartedAt, evidence.HasSufficientReplies = origin.Add(poll.startedAt), poll.sufficientIndex >= 0
		for _, reply := range poll.replies {
			if reply == nil {
				evidence.MissingReplyCount++
			}
		}
	}
	return evidence
}
