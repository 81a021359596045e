package gateway

import (
	"time"

	"voltra.dev/voltra/internal/protocol"
)

// A gateway of a large network has about one payment a second in each lane, so it would find a slow batcher only after several
// late ones. But a batcher with payments seals in every round, and all gateways see the same pause of its batches.
// See journal/slow-batchers.md.
const (
	// A lane is paused after pauseRounds without a batch. One batch that is lost or late leaves a gap of two.
	pauseRounds = 3
	// After a batch with minLoadedPaymentCount, an honest batcher has a payment in each of the next rounds.
	minLoadedPaymentCount = 8
	// pausedLaneTime covers the two epochs after which a checkpoint replaces the batcher of an avoided lane.
	pausedLaneTime = 2 * impairedTime
)

// laneArrival describes the latest broadcast batch of a lane's batcher.
type laneArrival struct {
	time time.Time
	// number is router.arrivalCount at that time.
	number   int
	isLoaded bool
}

// RecordArrival notes a broadcast batch before its verification, whose delay and order say nothing about the batcher.
func (g *Gateway) RecordArrival(now time.Time, laneIndex int, batcher protocol.ValidatorIndex, paymentCount int) {
	g.router.arrivalCount++
	if health := &g.router.lanes[laneIndex]; health.batcher == batcher {
		health.arrival = laneArrival{time: now, number: g.router.arrivalCount, isLoaded: paymentCount >= minLoadedPaymentCount}
	}
}

// avoidPausedLanes counts a pause both in time and in the batches of the other lanes. So neither a pause of this
// process nor a lane with many batches marks one.
func (r *router) avoidPausedLanes(now time.Time) {
	if !r.hasLargeNetworkRounds() {
		return
	}
	for laneIndex := range r.lanes {
		arrival := &r.lanes[laneIndex].arrival
		if arrival.isLoaded && now.Sub(arrival.time) >= pauseRounds*r.roundInterval && r.arrivalCount-arrival.number >= pauseRounds*(len(r.lanes)-1) {
			arrival.isLoaded = false
			r.lanes[laneIndex].pausedAt = now
		}
	}
}
