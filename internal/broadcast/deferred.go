package broadcast

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/peerbudget"
	"voltra.dev/voltra/internal/protocol"
)

// deferredShards holds the shards with the verdict Defer, in order of arrival.
type deferredShards struct {
	deferred []deferredShard
	// deferredBytes counts deferred, by sender.
	deferredBytes *peerbudget.Budget
}

type deferredShard struct {
	arrivalTime time.Time
	epoch       uint64
	sender      protocol.ValidatorIndex
	message     []byte
}

func newDeferredShards() deferredShards {
	return deferredShards{deferredBytes: peerbudget.New(deferredLimits)}
}

func (d *deferredShards) deferShard(held deferredShard) {
	if d.deferredBytes.Acquire(held.sender, countChargedBytes(held.message)) {
		d.deferred = append(d.deferred, held)
	}
}

// retryShards removes all shards, and calls process with those that are not too old. It can defer them again.
func (d *deferredShards) retryShards(now time.Time, process func(now, arrivalTime time.Time, from protocol.ValidatorIndex, message []byte)) {
	deferred := d.deferred
	d.deferred = nil
	for _, held := range deferred {
		d.deferredBytes.Release(held.sender, countChargedBytes(held.message))
		if now.Sub(held.arrivalTime) < deferredTimeout {
			process(now, held.arrivalTime, held.sender, held.message)
		}
	}
}

func (d *deferredShards) dropDeferredThrough(epoch uint64) {
	d.deferred = slices.DeleteFunc(d.deferred, func(held deferredShard) bool {
		if held.epoch <= epoch {
			d.deferredBytes.Release(held.sender, countChargedBytes(held.message))
		}
		return held.epoch <= epoch
	})
}
