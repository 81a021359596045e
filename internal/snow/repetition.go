package snow

import (
	"cmp"
	"slices"
)

// In a congestion most batches wait for several rounds, and the repetitions of their claims would grow with that backlog.
// They only repair losses. So they take turns once a status exceeds one datagram, and its size follows the changes.

// maxOmittedTicks is the longest that a repetition waits, whatever the size of the status.
const maxOmittedTicks = 2 * RepeatTicks

// announcement describes the statuses that have had to list the present claim of a batch.
type announcement struct {
	count, tick int
}

// omitRepetitions removes from the included active claims those that were sent before, until they are excessBytes smaller.
// The latest ones go first. It reports whether it has removed any.
func (v *Voter) omitRepetitions(lanes []laneExceptions, excessBytes int) (hasOmitted bool) {
	var repetitions []listedClaim
	for _, listed := range lanes {
		for _, next := range listed.active {
			switch sent := &next.batch.announcement; {
			case next.claim.Confidence == None:
			case excessBytes > 0 && sent.count > exceptionRepeatTicks && v.tick-sent.tick <= maxOmittedTicks:
				repetitions = append(repetitions, next)
			default:
				sent.count, sent.tick = sent.count+1, v.tick
			}
		}
	}
	slices.SortStableFunc(repetitions, func(a, b listedClaim) int { return cmp.Compare(b.batch.announcement.tick, a.batch.announcement.tick) })
	excessBits := 8 * excessBytes
	for _, next := range repetitions {
		if excessBits > 0 {
			*next.claim, excessBits, hasOmitted = Claim{Confidence: None}, excessBits-max(next.bitCount-runBits, 0), true
		} else {
			next.batch.announcement.tick = v.tick
		}
	}
	return hasOmitted
}
