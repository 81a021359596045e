package statesync

import (
	"slices"
	"time"
)

const (
	minActivePeers, initialActivePeers = 2, 8
	// maxDeliveryTimes is the number of chunks whose median delivery time sets the timeouts.
	maxDeliveryTimes = 16
	// maxBackoffCount limits the doublings of the timeout while no chunk arrives.
	maxBackoffCount = 3
)

// fetchWindow adapts the parallel transfers and their timeouts to the link. A transfer goes on after its timeout,
// so with fixed values each timeout on a slow link would add transfers, until none of them ends.
type fetchWindow struct {
	peerCount     int
	deliveryTimes []time.Duration // oldest first
	backoffCount  int
	// changedAt is the time of the last delivery or backoff.
	changedAt time.Time
}

func (w *fetchWindow) recordDelivery(now, sendTime time.Time) {
	duration := now.Sub(sendTime)
	w.deliveryTimes = append(w.deliveryTimes[max(len(w.deliveryTimes)+1-maxDeliveryTimes, 0):], duration)
	w.backoffCount, w.changedAt = 0, now
	if duration > requestTimeout {
		w.peerCount = max(w.peerCount-1, minActivePeers)
	} else if duration < requestTimeout/2 {
		w.peerCount = min(w.peerCount+1, maxActivePeers)
	}
}

// recordTimeout blames the link only if no peer has delivered anything since sendTime.
func (w *fetchWindow) recordTimeout(now, sendTime time.Time) {
	if !w.changedAt.After(sendTime) {
		w.peerCount, w.backoffCount, w.changedAt = max(w.peerCount/2, minActivePeers), min(w.backoffCount+1, maxBackoffCount), now
	}
}

func (w *fetchWindow) getMedianDeliveryTime() time.Duration {
	if len(w.deliveryTimes) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w.deliveryTimes))[(len(w.deliveryTimes)-1)/2]
}

func (w *fetchWindow) getRequestTimeout() time.Duration {
	return max(requestTimeout<<w.backoffCount, min(transferTimeFactor*w.getMedianDeliveryTime(), maxTransferTimeout))
}

func (w *fetchWindow) getHedgeDelay() time.Duration {
	return max(hedgeDelay, w.getMedianDeliveryTime())
}
