package transport

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The router finds a route to each peer that does not answer directly. Each attempt sends a search along the present route,
// sometimes along a new one, and directly, with IDs in that order. The peer's own searches echo the highest ID that has arrived,
// with its hops, which become the route. So a direct link is preferred, and no relay keeps a route by being fast.
const (
	// The interval of the attempts without a route grows from one tick to maxSearchInterval.
	searchIntervalStep   = 50 * time.Millisecond
	maxSearchInterval    = 2 * time.Second
	routeRefreshInterval = time.Second
	// A route whose last echoed search is older than routeSuspectAge is failing, and it ends at routeLifetime.
	routeSuspectAge = 3 * time.Second
	routeLifetime   = 6 * time.Second
	// longLossWindow limits how long a relay that drops only a few chosen packets stays on a route.
	longLossWindow = 10 * time.Second
	// minLossSampleCount is the least number of data packets from which a loss is computed, and the least loss in longLossWindow.
	minLossSampleCount = 4

	// Most silent peers have stopped, so the attempts for those whose searches do not arrive are limited, most of all without an outage.
	// The cause can be local, so each new route adds attempts.
	silentAttemptsPerTick       = 1
	outageSilentAttemptsPerTick = 4
	attemptsPerNewRoute         = 8
)

// searchArrival is a search in an envelope. Of its hops, only the sender of that envelope is authenticated.
type searchArrival struct {
	hops hopList
	// packet is set at a relay, and the other fields at the target.
	packet        []byte
	origin        *peer
	search        routeSearch
	receivedCount uint64
}

// routeState is the router's state for one peer. Times are uptimes.
type routeState struct {
	attemptTime time.Duration
	// failureCount is the number of attempts since the last echo or new search of the peer.
	failureCount int
	// echoedID is that of the search which has proven the route.
	echoedID uint64
	isLossy  bool
	suspects relaySuspects

	// inbound is the echo for the peer. It is valid until inboundExpiry.
	inbound       routeEcho
	inboundExpiry time.Duration
	// sharedSessionExpiry is routeSuspectAge after the last search from a process that has a session with this one.
	sharedSessionExpiry time.Duration
	// unsharedSearchExpiry is routeLifetime after the last search from any other process. Until then, a repeated search counts for nothing.
	unsharedSearchExpiry time.Duration
	// The next losses are computed from these searches.
	shortWindowStart, longWindowStart lossSample
}

// lossSample holds the counts of relayed data packets at the arrival of a search.
type lossSample struct {
	time                     time.Duration
	sentCount, receivedCount uint64
}

func (s lossSample) countLostSince(start lossSample) int64 {
	return int64(s.sentCount-start.sentCount) - int64(s.receivedCount-start.receivedCount)
}

// measureLoss reports a loss of over a quarter at once, and a smaller one once in longLossWindow.
func (s *routeState) measureLoss(sample lossSample) {
	sentCount := sample.sentCount - s.shortWindowStart.sentCount
	if sentCount < minLossSampleCount {
		return
	}
	s.inbound.isLossHeavy, s.shortWindowStart = sample.countLostSince(s.shortWindowStart) > int64(sentCount/4), sample
	s.inbound.isLossy = s.inbound.isLossHeavy
	if s.inbound.isLossy || sample.time-s.longWindowStart.time >= longLossWindow {
		s.inbound.isLossy = s.inbound.isLossy || sample.countLostSince(s.longWindowStart) >= minLossSampleCount
		s.longWindowStart = sample
	}
}

// router runs on the goroutine of the prober.
type router struct {
	*Transport
	arrivals chan searchArrival
	// neighbors holds the peers with a direct link.
	neighbors hopList
	random    *rand.Rand
	states    []routeState
	// lastRelays are those of the last route with a relay, which often suit other peers too.
	lastRelays                hopList
	cursor, extraAttemptCount int
}

func newRouter(t *Transport) *router {
	return &router{Transport: t, arrivals: make(chan searchArrival, 64+2*len(t.peers)), states: make([]routeState, len(t.peers)),
		random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// offerArrival never blocks. A dropped arrival is like a lost packet.
func (r *router) offerArrival(arrival searchArrival) {
	select {
	case r.arrivals <- arrival:
	default:
	}
}

// getSearchID rises across restarts too, unless the clock is set back.
func (r *router) getSearchID(now time.Duration) uint64 {
	return uint64(r.startTime.UnixNano()) + uint64(now)
}

// getRouteAge counts from the start for a route that this Transport has inherited.
func (r *router) getRouteAge(now time.Duration, state *routeState) time.Duration {
	return now - time.Duration(max(state.echoedID, r.getSearchID(0))-r.getSearchID(0))
}

func (r *router) handleTick(now time.Duration) {
	var neighbors hopList
	budget, firstIndex := silentAttemptsPerTick+r.extraAttemptCount, r.cursor+1
	if r.extraAttemptCount = 0; r.needsAlternates() {
		budget += outageSilentAttemptsPerTick - silentAttemptsPerTick
	}
	for offset := range r.peers {
		remote := &r.peers[(firstIndex+offset)%len(r.peers)]
		if r.findPeer(remote.index) == nil || !remote.canRelay() {
			continue
		}
		state := &r.states[remote.index]
		if r.getRouteAge(now, state) > routeLifetime && remote.route.Swap(nil) != nil && !remote.isAnswering() {
			r.config.Logger.Debug("the route to a peer has failed", "peer", remote.index)
		}
		if remote.hasDirectLink() {
			neighbors = append(neighbors, remote.index)
		}
		isSilent := remote.route.Load() == nil && now >= state.inboundExpiry
		if remote.isAnswering() || !r.isAttemptDue(now, remote) || isSilent && (budget == 0 || now < minSourceUptime) {
			continue
		}
		if isSilent {
			budget, r.cursor = budget-1, int(remote.index)
		}
		r.sendSearches(now, remote)
	}
	r.neighbors = neighbors
}

func (r *router) hasFreshRoute(now time.Duration, remote *peer) bool {
	return remote.route.Load() != nil && r.getRouteAge(now, &r.states[remote.index]) <= routeSuspectAge
}

func (r *router) isAttemptDue(now time.Duration, remote *peer) bool {
	state := &r.states[remote.index]
	if r.hasFreshRoute(now, remote) {
		return now-state.attemptTime >= routeRefreshInterval
	}
	return now-state.attemptTime >= min(time.Duration(state.failureCount)*searchIntervalStep, maxSearchInterval)
}

func (r *router) sendSearches(now time.Duration, remote *peer) {
	state, direct := &r.states[remote.index], hopList{r.config.Self, remote.index}
	state.attemptTime = now
	state.failureCount++
	var routes []hopList
	present, isFresh := remote.findRoute(), r.hasFreshRoute(now, remote)
	if len(present) > len(direct) {
		routes = append(routes, r.skipRelays(present))
	}
	if !isFresh || state.isLossy && len(routes) > 0 {
		if drawn := r.drawRoute(state, direct, isFresh); drawn != nil && (!isFresh || state.suspects.allowsReplacement(now, present, drawn)) {
			routes = append(routes, drawn)
		}
	}
	search := routeSearch{id: r.getSearchID(now), sentCount: remote.relayedSentCount.Load()}
	if current := remote.current.Load(); current != nil {
		search.sessionID = current.id
	}
	if now < state.inboundExpiry {
		search.echo = state.inbound
	}
	for _, hops := range append(routes, direct) {
		search.id++
		r.sender.enqueueEnvelope(hops, r.encodeSearch(remote, search))
	}
}

// drawRoute returns a candidate, or nil. One that replaces a fresh route is random, because the known relays can be the faulty ones.
func (r *router) drawRoute(state *routeState, direct hopList, isFresh bool) hopList {
	var relays hopList
	switch choice := r.random.IntN(3); {
	case isFresh:
	case choice == 0 && len(state.inbound.hops) > len(direct):
		relays = slices.Clone(state.inbound.hops.listRelays())
		slices.Reverse(relays)
	case choice <= 1:
		relays = r.lastRelays
	}
	if hops := direct.insertRelays(relays); len(relays) > 0 && hops.isValid() {
		return r.skipRelays(hops)
	}
	return r.drawRelay(direct)
}

func (r *router) handleArrival(now time.Duration, arrival searchArrival) {
	if arrival.packet != nil {
		r.forwardSearch(now, arrival.hops, arrival.packet)
		return
	}
	remote, state, search := arrival.origin, &r.states[arrival.origin.index], arrival.search
	// A second process with the peer's key must not replace the echo for the one that has the session.
	isShared, wasShared := false, now < state.sharedSessionExpiry
	if shared, _ := remote.findSession(search.sessionID); shared != nil {
		// A relay can deliver a search after its process has stopped, so only a recent one shows that the session is still shared.
		var isNew bool
		if isNew, isShared = shared.searches.recordSearch(now, search.id); !isNew && now < state.unsharedSearchExpiry {
			return
		}
	} else {
		state.unsharedSearchExpiry = now + routeLifetime
	}
	if wasShared && !isShared || isShared == wasShared && search.id <= state.inbound.id && now < state.inboundExpiry {
		return
	}
	if remote.isSessionUnshared.Store(!isShared); isShared {
		state.sharedSessionExpiry = now + routeSuspectAge
	}
	if search.id > state.inbound.id && now >= state.inboundExpiry {
		state.failureCount = 0
	}
	state.inbound.id, state.inbound.hops, state.inboundExpiry = search.id, arrival.hops, now+routeLifetime
	state.measureLoss(lossSample{time: now, sentCount: search.sentCount, receivedCount: arrival.receivedCount})
	if remote.current.Load() == nil {
		remote.isUnanswered.Store(true) // The handshake can be relayed from now on, and then shows no direct round trip.
	}
	if !remote.isAnswering() {
		r.applyEcho(now, remote, search.echo)
	} else if now-r.prober.paths[remote.index].checkTime >= minCheckInterval {
		r.prober.startCheck(now, remote)
	}
}

func (r *router) applyEcho(now time.Duration, remote *peer, echo routeEcho) {
	state, hops := &r.states[remote.index], echo.hops
	isRecent := echo.id > state.echoedID && r.getSearchID(now)-echo.id <= uint64(routeLifetime) && echo.id > r.getSearchID(0)
	if !isRecent || !hops.isValid() || hops[0] != r.config.Self || hops.getTarget() != remote.index {
		return
	}
	state.echoedID, state.isLossy, state.failureCount = echo.id, echo.isLossy, 0
	state.suspects.recordEcho(now, now-time.Duration(r.getSearchID(now)-echo.id), echo)
	if len(hops.listRelays()) > 0 {
		r.lastRelays = hops.listRelays()
	}
	if remote.route.Swap(&hops) != nil {
		return
	}
	r.config.Logger.Info("a peer has no direct round trip, and is reached by a route", "peer", remote.index, "relays", hops.listRelays())
	r.extraAttemptCount += attemptsPerNewRoute
	if remote.current.Load() == nil || remote.isSessionDoubted.Load() {
		r.handshaker.requestHandshake(remote)
	}
}
