package attestation

import (
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// A gateway that has missed messages decides a payment late, and would take a second till's submission for the first.
// So attestors state the ages of their own decisions. A delay only makes such a time later, and f+1 of them include an honest one.

// maxAgeSpread covers the usual differences between honest attestors, so that those delay no reply.
const maxAgeSpread = 200 * time.Millisecond

// hasDecisionAges is false where a terminal's request can get a batch certificate, or fewer than f+1 attestations.
func hasDecisionAges(members *membership.Configuration) bool {
	return members.ProtocolVersion >= wire.Version10 && members.Parameters.IsSampleComplete()
}

// listAges returns Message.AgesMillis, which is empty if all ages are 0.
func (a *Attestor) listAges(outcomes []payment.Outcome) (agesMillis []uint16) {
	if a.config.FindDecisionAge == nil || !hasDecisionAges(a.config.Members) {
		return nil
	}
	for index := range outcomes {
		if ageMillis := a.config.FindDecisionAge(outcomes[index].ID).Milliseconds(); ageMillis > 0 {
			if agesMillis == nil {
				agesMillis = make([]uint16, len(outcomes))
			}
			agesMillis[index] = uint16(min(ageMillis, math.MaxUint16))
		}
	}
	return agesMillis
}

// MeasureFinalAge returns the longest time for which f+1 other attestors have had the payment as final, or 0 if that is at most requestAge.
// isDisputed means that f faulty ones can have lowered the result by over maxAgeSpread, and that further attestors can answer. 2f+1 answers end that.
func (c *Collector) MeasureFinalAge(now time.Time, attested *Collection, requestAge time.Duration) (age time.Duration, isDisputed bool) {
	faultyCount := c.config.Members.Parameters.FaultyCount
	if !hasDecisionAges(c.config.Members) || attested.answerCount <= faultyCount {
		return 0, false
	}
	ages := c.ages[:0]
	for _, received := range attested.received {
		if source := received.source; source != nil && received.attestor != c.config.Self && source.Outcomes[received.leafIndex].Status == payment.StatusFinal {
			ages = append(ages, source.measureAge(now, received.leafIndex))
		}
	}
	if c.ages = ages; len(ages) <= faultyCount || slices.Max(ages) <= requestAge {
		return 0, false
	}
	slices.Sort(ages)
	// An honest age is at least lowerBound, and one is at most upperBound.
	lowerBound, upperBound := ages[len(ages)-1-faultyCount], ages[faultyCount]
	if lowerBound > requestAge {
		age = lowerBound
	}
	return age, upperBound > max(requestAge, lowerBound+maxAgeSpread) && attested.answerCount < len(attested.order)
}

func (s *signedOutcomes) measureAge(now time.Time, leafIndex int32) time.Duration {
	if len(s.AgesMillis) == 0 {
		return now.Sub(s.receivedAt)
	}
	return now.Sub(s.receivedAt) + time.Duration(s.AgesMillis[leafIndex])*time.Millisecond
}
