package monitor

import (
	"fmt"
	"math"
	"regexp"
	"strings"

	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/snow"
)

// Thirds holds the mean of a gauge per validator in the first and the last third of a period.
type Thirds struct {
	First int64 `json:"first_third"`
	Last  int64 `json:"last_third"`
}

// Rate is traffic per validator.
type Rate struct {
	CountPerSecond float64 `json:"count_per_second"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// Traffic is one direction of the traffic between validators.
type Traffic struct {
	Datagrams            Rate    `json:"datagrams"`
	StreamBytesPerSecond float64 `json:"stream_bytes_per_second"`
	// MessagesByKind counts payloads. One datagram can hold several messages, or a part of one.
	MessagesByKind map[string]Rate `json:"messages_by_kind"`
}

// Resources is the cost of a run per honest validator. RSS includes the shared mapping of the genesis keys.
type Resources struct {
	CPUCores       float64 `json:"cpu_cores_per_validator"`
	MaxCPUCores    float64 `json:"max_cpu_cores"`
	RSSBytes       int64   `json:"rss_bytes_per_validator"`
	MaxRSSBytes    int64   `json:"max_rss_bytes"`
	RSS            Thirds  `json:"rss_bytes"`
	Heap           Thirds  `json:"heap_bytes"`
	PendingEntries Thirds  `json:"pending_entries"`
	FsyncMillis    float64 `json:"mean_fsync_ms"`
	Sent           Traffic `json:"sent_per_validator"`
	Received       Traffic `json:"received_per_validator"`
	Stages         Stages  `json:"stage_latency_ms"`
	Delays         Delays  `json:"process_delay_ms"`
	// Conflicts is the mean over the validators.
	Conflicts snow.ConflictCounts `json:"conflicts_at_vote"`
	// TransportDropCounts, by cause, and UDPDropCount are totals.
	TransportDropCounts map[string]int64 `json:"transport_drop_counts"`
	UDPDropCount        int64            `json:"udp_drop_count"`
	MaxHostCPUPercent   float64          `json:"max_host_cpu_percent"`
}

var (
	messagesPattern = regexp.MustCompile(`^voltra_messages_total\{direction="(\w+)",kind="(\w+)"\}$`)
	dropsPattern    = regexp.MustCompile(`^voltra_transport_drops_total\{cause="(\w+)"\}$`)
)

// RoundFigure rounds a figure of a summary to three decimals.
func RoundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }

// ComputeResources returns the means per validator.
func (u *Usage) ComputeResources() Resources {
	rss := u.Gauges[seriesRSS]
	resources := Resources{
		CPUCores: u.computeRate(seriesCPU), MaxCPUCores: RoundFigure(u.MaxCPUCores),
		RSSBytes: int64(divideOrZero(rss[0]+rss[1]+rss[2], u.SampleCounts[0]+u.SampleCounts[1]+u.SampleCounts[2])), MaxRSSBytes: int64(u.MaxRSSBytes),
		RSS: u.computeThirds(seriesRSS), Heap: u.computeThirds(seriesHeap), PendingEntries: u.computeThirds(seriesPending),
		FsyncMillis: RoundFigure(1000 * divideOrZero(u.Counters[seriesFsyncSum], u.Counters[seriesFsyncCount])),
		Sent:        u.computeTraffic("sent"), Received: u.computeTraffic("received"), Stages: u.computeStages(), Delays: u.computeDelays(),
		TransportDropCounts: map[string]int64{}, UDPDropCount: int64(u.UDPDropCount), MaxHostCPUPercent: math.Round(u.MaxHostCPUPercent),
	}
	validatorCount := (u.SampleCounts[0] + u.SampleCounts[1] + u.SampleCounts[2]) / intervalCount
	computeMean := func(series string) int { return int(math.Round(divideOrZero(u.Counters[series], validatorCount))) }
	resources.Conflicts = snow.ConflictCounts{
		Contested: computeMean("voltra_conflicts_total"), ByRounds: computeMean(`voltra_conflicts_ended_total{cause="rounds"}`),
		ByCheckpoint: computeMean(`voltra_conflicts_ended_total{cause="checkpoint"}`), LeftOut: computeMean(`voltra_conflicts_ended_total{cause="left_out"}`),
	}
	for series, count := range u.Counters {
		if match := dropsPattern.FindStringSubmatch(series); match != nil {
			resources.TransportDropCounts[match[1]] = int64(count)
		}
	}
	return resources
}

func (u *Usage) computeRate(series string) float64 {
	return RoundFigure(divideOrZero(u.Counters[series], u.ValidatorSeconds))
}

func (u *Usage) computeThirds(series string) Thirds {
	sums := u.Gauges[series]
	return Thirds{First: int64(divideOrZero(sums[0], u.SampleCounts[0])), Last: int64(divideOrZero(sums[2], u.SampleCounts[2]))}
}

func (u *Usage) computeTraffic(direction string) Traffic {
	labels := `{direction="` + direction + `"}`
	traffic := Traffic{
		Datagrams:            Rate{u.computeRate("voltra_datagrams_total" + labels), u.computeRate("voltra_datagram_bytes_total" + labels)},
		StreamBytesPerSecond: u.computeRate("voltra_stream_bytes_total" + labels),
		MessagesByKind:       map[string]Rate{},
	}
	for series := range u.Counters {
		if match := messagesPattern.FindStringSubmatch(series); match != nil && match[1] == direction {
			traffic.MessagesByKind[match[2]] = Rate{u.computeRate(series), u.computeRate(strings.Replace(series, "messages", "message_bytes", 1))}
		}
	}
	return traffic
}

// FormatText returns the resources for a terminal.
func (r *Resources) FormatText() string {
	const mebibyte = 1 << 20
	return scenario.FormatConflicts(r.Conflicts) + r.Stages.FormatText() + r.Delays.FormatText() + fmt.Sprintf("validator   %.3f cores (max %.3f); first to last third: RSS %d to %d MiB, heap %d to %d MiB; fsync %.1f ms\n",
		r.CPUCores, r.MaxCPUCores, r.RSS.First/mebibyte, r.RSS.Last/mebibyte, r.Heap.First/mebibyte, r.Heap.Last/mebibyte, r.FsyncMillis) +
		fmt.Sprintf("traffic     sent %.0f datagrams/s, %.2f MB/s; received %.0f datagrams/s, %.2f MB/s; transport drops %s\n",
			r.Sent.Datagrams.CountPerSecond, (r.Sent.Datagrams.BytesPerSecond+r.Sent.StreamBytesPerSecond)/1e6,
			r.Received.Datagrams.CountPerSecond, (r.Received.Datagrams.BytesPerSecond+r.Received.StreamBytesPerSecond)/1e6,
			strings.TrimPrefix(fmt.Sprint(r.TransportDropCounts), "map")) +
		fmt.Sprintf("hosts       busiest at %.0f%% CPU; %d UDP drops\n", r.MaxHostCPUPercent, r.UDPDropCount)
}
