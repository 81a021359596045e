package simulator

import (
	"fmt"
	"math"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lab/history"
)

// maxEchoGap is the longest time between two echoes of a machine. It is that of a fleet's probe.
const maxEchoGap = 100 * time.Millisecond

// MachineSummary describes the shared machines in the measured period.
type MachineSummary struct {
	Count int `json:"count"`
	// The rates are the means of all machines, for the sum of sent and received traffic.
	DatagramsPerSecond float64 `json:"datagrams_per_second"`
	BytesPerSecond     float64 `json:"bytes_per_second"`
	BusyPercent        float64 `json:"busy_percent"`
	MaxBusyPercent     float64 `json:"max_busy_percent"`
	DropCount          int     `json:"drop_count"`
	// An echo is a round trip to a random machine, through four queues and without the geography.
	// The quantiles are those of the median machine.
	EchoP50        history.Millis `json:"echo_p50_ms"`
	EchoP87        history.Millis `json:"echo_p87_ms"`
	SlowestEchoP50 history.Millis `json:"slowest_echo_p50_ms"`
}

// sendEchoes records round trips until the measured period ends. They add no load.
func (m *sharedMachine) sendEchoes() {
	s := m.shard
	if s.GetOffset() >= s.plan.Duration {
		return
	}
	target, start := s.machines[m.random.IntN(len(s.machines))], s.now
	m.sendEcho(target, func() {
		target.sendEcho(m, func() { m.roundTrips = append(m.roundTrips, (s.now - start).getDuration()) })
	})
	s.scheduleCall(1+roundToSteps(scaleDuration(maxEchoGap, m.random.Float64())), m.sendEchoes)
}

func (m *sharedMachine) sendEcho(target *sharedMachine, handleArrival func()) {
	sendDelay, _ := m.enqueuePacket(packetSize{isStreamed: true})
	m.shard.sendEvent(target.shard, sendDelay+1, event{call: func() {
		receiveDelay, _ := target.enqueuePacket(packetSize{isStreamed: true})
		target.shard.scheduleCall(receiveDelay, handleArrival)
	}})
}

// summarizeMachines runs at the end of the measured period. It returns nil without shared machines.
func (s *simulation) summarizeMachines() *MachineSummary {
	if len(s.machines) == 0 {
		return nil
	}
	summary, seconds := &MachineSummary{Count: len(s.machines)}, s.plan.Duration.Seconds()
	machineSeconds := seconds * float64(len(s.machines))
	var p50s, p87s []time.Duration
	for _, next := range s.machines {
		summary.DatagramsPerSecond += float64(next.load.datagramCount) / machineSeconds
		summary.BytesPerSecond += float64(next.load.byteCount) / machineSeconds
		summary.BusyPercent += 100 * next.load.busyTime.Seconds() / machineSeconds
		summary.MaxBusyPercent = math.Max(summary.MaxBusyPercent, 100*next.load.busyTime.Seconds()/seconds)
		summary.DropCount += next.load.dropCount
		if len(next.roundTrips) > 0 {
			p50s, p87s = append(p50s, history.FindQuantile(next.roundTrips, 50)), append(p87s, history.FindQuantile(next.roundTrips, 87))
		}
	}
	if len(p50s) > 0 {
		summary.EchoP50, summary.EchoP87 = history.ConvertToMillis(history.FindQuantile(p50s, 50)), history.ConvertToMillis(history.FindQuantile(p87s, 50))
		summary.SlowestEchoP50 = history.ConvertToMillis(slices.Max(p50s))
	}
	return summary
}

func (m *MachineSummary) formatText() string {
	if m == nil {
		return ""
	}
	return fmt.Sprintf("machines    %d, each with %.0f datagrams/s and %.1f MB/s in and out; queues %.0f%% busy (max %.0f%%), %d drops\n"+
		"echo        round trip of the median machine: p50 %v, p87 %v; p50 of the slowest %v\n",
		m.Count, m.DatagramsPerSecond, m.BytesPerSecond/1e6, m.BusyPercent, m.MaxBusyPercent, m.DropCount, m.EchoP50, m.EchoP87, m.SlowestEchoP50)
}
