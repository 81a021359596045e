package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func newScrape(second, startTime int, cpuSeconds float64, rssBytes, statusCount int) scrape {
	return scrape{time: time.Unix(int64(second), 0), values: parseMetrics(fmt.Sprintf(`# HELP voltra_messages_total Counts 1
process_start_time_seconds %d
process_cpu_seconds_total %g
process_resident_memory_bytes %d
voltra_messages_total{direction="sent",kind="status"} %d
voltra_message_bytes_total{direction="sent",kind="status"} %d
voltra_transport_drops_total{cause="send_queue"} %d
malformed
`, startTime, cpuSeconds, rssBytes, statusCount, 100*statusCount, second))}
}

func TestResourcesExcludeDowntime(t *testing.T) {
	usage := Usage{Counters: map[string]float64{}, Gauges: map[string][3]float64{}}
	scrapes := []scrape{newScrape(0, 1, 7, 90, 1000), newScrape(10, 1, 9, 100, 1500), newScrape(20, 15, 1, 50, 20), newScrape(30, 15, 4, 300, 1520)}
	for third := range 3 {
		usage.addInterval(scrapes[third], scrapes[third+1], third)
	}
	var twoHosts Usage
	twoHosts.Add(usage)
	twoHosts.Add(usage)
	resources := twoHosts.ComputeResources()
	if resources.CPUCores != 0.25 || resources.RSS != (Thirds{First: 100, Last: 300}) || resources.RSSBytes != 200 ||
		resources.Sent.MessagesByKind["status"] != (Rate{CountPerSecond: 100, BytesPerSecond: 10_000}) || resources.TransportDropCounts["send_queue"] != 40 {
		t.Fatalf("resources = %+v", resources)
	}
}

func FuzzParseMetrics(f *testing.F) {
	f.Add("voltra_a_total 1\n\n \nvoltra_b_total\n")
	f.Fuzz(func(t *testing.T, text string) {
		if values := parseMetrics(text); len(values) > len(text) {
			t.Fatalf("%d series from %d bytes", len(values), len(text))
		}
	})
}

func TestHostCPUPercentCoversOnlyAllowedCPUs(t *testing.T) {
	times := map[int64]procfs.CPUStat{0: {User: 10}, 1: {Idle: 10}}
	for expectedPercent, allowedCPUs := range map[float64][]uint64{100: {0}, 50: nil} {
		var counters HostCounters
		counters.addCPUTimes(times, allowedCPUs)
		if percent := counters.ComputeCPUPercent(HostCounters{}); percent != expectedPercent {
			t.Errorf("CPU use with allowed CPUs %v is %g%%, expected %g%%", allowedCPUs, percent, expectedPercent)
		}
	}
}
