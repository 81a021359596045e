package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// maxRoundInterval excludes the refreshes of an idle validator from the stage "round".
const maxRoundInterval = 300 * time.Millisecond

// delayMetrics measures the delays that this process adds to a round. docs/reference/monitoring.md defines the stages.
// The trigger of a status is the scheduled time of its tick, or the arrival of the datagrams that completed its round.
type delayMetrics struct {
	receive, build, sync, send, status, round prometheus.Observer
	jobs                                      [protocol.JobClassCount]prometheus.Observer // nil for a class that is not measured

	// The event loop owns lastStatusTime.
	lastStatusTime time.Time
	// unsent is the status that the transport has queued, or nil.
	unsent atomic.Pointer[statusTimes]
}

// statusTimes follows one status through the process.
type statusTimes struct{ trigger, built, released time.Time }

func newDelayMetrics(registry prometheus.Registerer) *delayMetrics {
	stages := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "voltra_delay_seconds", Help: "Delays inside the validator's process, and the interval between its rounds.",
		Buckets: []float64{.0005, .001, .002, .003, .004, .006, .008, .011, .015, .02, .03, .045, .055, .065, .075, .085, .1, .12, .15, .2, .3, 1},
	}, []string{"stage"})
	get := stages.WithLabelValues
	return &delayMetrics{
		receive: get("receive"), build: get("build"), sync: get("sync"), send: get("send"), status: get("status"), round: get("round"),
		jobs: [protocol.JobClassCount]prometheus.Observer{
			protocol.JobVoting: get("verify"), protocol.JobPacking: get("pack"), protocol.JobAgreement: get("agreement"), protocol.JobCheckpoint: get("checkpoint"),
		},
	}
}

// recordOutput returns nil unless messages hold a status.
func (d *delayMetrics) recordOutput(trigger time.Time, messages []protocol.Message) *statusTimes {
	if !slices.ContainsFunc(messages, func(message protocol.Message) bool { return wire.Kind(message.Payload[0]) == wire.KindStatus }) {
		return nil
	}
	now := time.Now()
	d.build.Observe(now.Sub(trigger).Seconds())
	if interval := now.Sub(d.lastStatusTime); interval < maxRoundInterval {
		d.round.Observe(interval.Seconds())
	}
	d.lastStatusTime = now
	return &statusTimes{trigger: trigger, built: now}
}

// recordRelease precedes the call that passes the status to the transport.
func (d *delayMetrics) recordRelease(times *statusTimes) {
	times.released = time.Now()
	d.sync.Observe(times.released.Sub(times.built).Seconds())
	d.unsent.Store(times)
}

// recordStatusesSent runs on the transport's sender goroutine.
func (d *delayMetrics) recordStatusesSent() {
	if times := d.unsent.Swap(nil); times != nil {
		d.send.Observe(time.Since(times.released).Seconds())
		d.status.Observe(time.Since(times.trigger).Seconds())
	}
}

// trackJob returns a job that also measures the time from this call until its completion has run.
func (d *delayMetrics) trackJob(job protocol.Job) protocol.Job {
	observer, queuedAt, run := d.jobs[job.Class], time.Now(), job.Run
	if observer == nil {
		return job
	}
	job.Run = func() protocol.Completion {
		complete := run()
		if complete == nil {
			return nil
		}
		return func(now time.Time) {
			complete(now)
			observer.Observe(time.Since(queuedAt).Seconds())
		}
	}
	return job
}
