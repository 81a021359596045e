package transport

import "time"

const (
	// baseDatagramBytes is BASE_PLPMTU of RFC 8899: the size of a path until a probe confirms another.
	baseDatagramBytes = 1200
	// probeTimeout ends an attempt. An acknowledgment that arrives later still counts.
	probeTimeout = 500 * time.Millisecond
	// maxMissCount attempts must lose the target and pass a smaller probe before the target counts as too large.
	// Loss that ignores the size does that with a probability below 2^-maxMissCount at any loss rate.
	maxMissCount = 10
	// suspectMissCount is MAX_PROBES of RFC 8899. It affects only the report.
	suspectMissCount = 3
	// maxSilentCount attempts without any acknowledgment end a search.
	maxSilentCount = 6
)

// pathSearch tests whether datagrams of targetBytes pass, and otherwise finds the largest size that does.
// Its first attempt is one probe. Later ones add a control probe, which tells a size limit from other loss,
// and one step of a binary search. It does no I/O.
type pathSearch struct {
	// targetBytes is at least usedBytes, the size of the path when the search began.
	targetBytes, usedBytes int
	// passedBytes is the largest acknowledged size, and failedBytes the upper bound of the binary search.
	passedBytes, failedBytes int
	midpointBytes            int

	attemptTime                          time.Duration
	attemptCount, missCount, silentCount int
	isAttemptAnswered                    bool
}

func newPathSearch(usedBytes, targetBytes int) pathSearch {
	return pathSearch{usedBytes: usedBytes, targetBytes: targetBytes, failedBytes: targetBytes}
}

func (s *pathSearch) recordAcknowledgment(sizeBytes int) {
	if minDatagramBytes <= sizeBytes && sizeBytes <= s.targetBytes {
		s.passedBytes, s.isAttemptAnswered = max(s.passedBytes, sizeBytes), true
	}
}

func (s *pathSearch) isComplete() bool {
	return s.passedBytes == s.targetBytes || s.missCount == maxMissCount || s.silentCount == maxSilentCount
}

// startAttempt returns the sizes of the probes to send, largest first, or nil if none is due.
func (s *pathSearch) startAttempt(now time.Duration) []int {
	if s.attemptCount > 0 {
		if !s.isAttemptAnswered && now-s.attemptTime < probeTimeout {
			return nil
		}
		s.endAttempt()
	}
	if s.isComplete() {
		return nil
	}
	s.attemptTime, s.isAttemptAnswered, s.midpointBytes = now, false, 0
	sizes := []int{s.targetBytes}
	if s.attemptCount++; s.attemptCount == 1 {
		return sizes
	}
	if s.passedBytes == 0 {
		return append(sizes, s.chooseFirstControl())
	}
	if s.failedBytes-s.passedBytes > 1 {
		s.midpointBytes = (s.passedBytes + s.failedBytes) / 2
		sizes = append(sizes, s.midpointBytes)
	}
	return append(sizes, s.passedBytes)
}

func (s *pathSearch) endAttempt() {
	if !s.isAttemptAnswered {
		s.silentCount++
		return
	}
	s.missCount, s.silentCount = s.missCount+1, 0
	if s.midpointBytes > s.passedBytes {
		s.failedBytes = s.midpointBytes
	}
}

// chooseFirstControl steps down while nothing is acknowledged.
func (s *pathSearch) chooseFirstControl() int {
	switch {
	case s.silentCount < 2 && s.usedBytes < s.targetBytes:
		return s.usedBytes
	case s.silentCount < 4 && baseDatagramBytes < s.targetBytes:
		return baseDatagramBytes
	}
	return minDatagramBytes
}

// isLosingUsedSize reports a black hole that is likely, but not yet certain enough to lower the size.
func (s *pathSearch) isLosingUsedSize() bool {
	return s.targetBytes == s.usedBytes && s.missCount >= suspectMissCount && !s.isComplete()
}

// getDatagramBytes returns the size to use now. It rises with each acknowledgment, and falls only after
// maxMissCount misses of usedBytes itself.
func (s *pathSearch) getDatagramBytes() int {
	if s.targetBytes == s.usedBytes && s.missCount == maxMissCount {
		return s.passedBytes
	}
	return max(s.usedBytes, s.passedBytes)
}
