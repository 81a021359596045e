package replica

import (
	"time"

	"voltra.dev/voltra/internal/admission"
)

// minProbedDelay is the queue delay of the statuses from which the link is probed in each tick.
const minProbedDelay = admission.TargetDelay / 16

// SetHostLoad implements Machine.
func (r *Replica) SetHostLoad(load admission.HostLoad) {
	if r.waits.Scheduling = load.SchedulingWait; load.HasRejected {
		r.gateway.RecordRejection()
	}
}

// linkDelayEpochs is how long a queue delay of the links prevents interim steps. Without those, or by admission, the queues of full links are short again.
const linkDelayEpochs = 5

// measureQueueDelays runs in each tick. Statuses show a change of the links at once, but they also wait for
// their senders' disks. Echoes do not, so they must confirm half of the delay.
func (r *Replica) measureQueueDelays(now time.Time) {
	statusDelay := r.reads.MeasureQueueDelay(now)
	link := r.prober.Tick(now, r.config.Timing.Tick, statusDelay >= minProbedDelay)
	r.waits.Verification, r.waits.Link = r.fastPath.MeasureVerificationDelay(now), min(statusDelay, 2*link.QueueDelay)
	if statusDelay >= r.config.Timing.Tick/2 {
		r.linksQueuedAt = now
	}
	r.queueDelays.RecordTick(now, r.waits, r.leases.GetSample(r.getOpenEpoch().GetNumber()).Members)
	r.gateway.SetQueueDelays(r.queueDelays.GetDelays())
}

// hasQueueDelay is fastpath.Env.HasQueueDelay.
func (r *Replica) hasQueueDelay() bool {
	return max(r.waits.Scheduling, r.waits.Verification) >= r.config.Timing.Tick/2 || r.now.Sub(r.linksQueuedAt) < linkDelayEpochs*r.config.Timing.EpochInterval
}
