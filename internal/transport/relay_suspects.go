package transport

import (
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/protocol"
)

const suspectLifetime = 10 * time.Minute

// relaySuspects holds the relays of the routes to one peer that have had a heavy loss. Times are uptimes.
type relaySuspects struct {
	expiryTimes map[protocol.ValidatorIndex]time.Duration
	// present has replaced previous at changeTime.
	present, previous hopList
	changeTime        time.Duration
}

// recordEcho attributes a heavy loss to the route that had most of the interval before the echoed search, which left at sendTime.
func (s *relaySuspects) recordEcho(now, sendTime time.Duration, echo routeEcho) {
	lossy := s.present
	if s.changeTime > sendTime-routeRefreshInterval/2 {
		lossy = s.previous
	}
	if echo.isLossHeavy && lossy != nil {
		maps.DeleteFunc(s.expiryTimes, func(_ protocol.ValidatorIndex, expiryTime time.Duration) bool { return expiryTime <= now })
		if s.expiryTimes == nil {
			s.expiryTimes = map[protocol.ValidatorIndex]time.Duration{}
		}
		for _, relay := range lossy.listRelays() {
			s.expiryTimes[relay] = now + suspectLifetime
		}
	}
	if !slices.Equal(echo.hops, s.present) {
		s.previous, s.present, s.changeTime = s.present, echo.hops, now
	}
}

func (s *relaySuspects) hasSuspect(now time.Duration, hops hopList) bool {
	return slices.ContainsFunc(hops.listRelays(), func(relay protocol.ValidatorIndex) bool { return now < s.expiryTimes[relay] })
}

// allowsReplacement is false if only drawn has a suspect. So no route with a heavy loss is kept, even if all others are suspect.
func (s *relaySuspects) allowsReplacement(now time.Duration, present, drawn hopList) bool {
	return s.hasSuspect(now, present) || !s.hasSuspect(now, drawn)
}
