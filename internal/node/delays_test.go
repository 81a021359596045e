package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

func TestDelayStagesOfAStatusAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		delays, status := newDelayMetrics(registry), []protocol.Message{{Payload: []byte{byte(wire.KindStatus)}}}
		require.Nil(t, delays.recordOutput(time.Now(), []protocol.Message{{Payload: []byte{byte(wire.KindShard)}}}))
		for _, pause := range []time.Duration{65 * time.Millisecond, maxRoundInterval, 0} {
			times := delays.recordOutput(time.Now().Add(-time.Millisecond), status)
			time.Sleep(2 * time.Millisecond)
			delays.recordRelease(times)
			time.Sleep(3 * time.Millisecond)
			delays.recordStatusesSent()
			time.Sleep(pause)
			delays.recordStatusesSent() // No status is queued.
		}
		job := delays.trackJob(protocol.Job{Class: protocol.JobVoting, Run: func() protocol.Completion { return func(time.Time) {} }})
		time.Sleep(7 * time.Millisecond)
		job.Run()(time.Now())

		families, err := registry.Gather()
		require.NoError(t, err)
		sumMillis := map[string]float64{}
		for _, metric := range families[0].GetMetric() {
			sumMillis[metric.GetLabel()[0].GetValue()] = 1000 * metric.GetHistogram().GetSampleSum()
		}
		expected := map[string]float64{"build": 3, "sync": 6, "send": 9, "status": 18, "round": 70, "verify": 7, "pack": 0, "agreement": 0, "checkpoint": 0, "receive": 0}
		require.InDeltaMapValues(t, expected, sumMillis, 0.001)
	})
}
