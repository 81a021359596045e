package monitor

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// intervalCount is the number of intervals between the scrapes of one measured period.
const intervalCount = 9

// Series of /metrics.
const (
	seriesStartTime  = "process_start_time_seconds"
	seriesCPU        = "process_cpu_seconds_total"
	seriesRSS        = "process_resident_memory_bytes"
	seriesHeap       = "go_memstats_heap_inuse_bytes"
	seriesPending    = "voltra_pending_entries"
	seriesFsyncSum   = "voltra_fsync_seconds_sum"
	seriesFsyncCount = "voltra_fsync_seconds_count"
)

var gaugeSeries = []string{seriesRSS, seriesHeap, seriesPending}

// Usage holds sums over validators and hosts for one measured period. Add combines two.
type Usage struct {
	// ValidatorSeconds is the time over which Counters increased, summed over the validators.
	ValidatorSeconds float64            `json:"validator_seconds"`
	Counters         map[string]float64 `json:"counters"`
	// Gauges holds the sums of SampleCounts samples, for each third of the period.
	Gauges       map[string][3]float64 `json:"gauges"`
	SampleCounts [3]float64            `json:"sample_counts"`
	MaxCPUCores  float64               `json:"max_cpu_cores"`
	MaxRSSBytes  float64               `json:"max_rss_bytes"`
	// MaxHostCPUPercent and UDPDropCount cover all processes of a host.
	MaxHostCPUPercent float64 `json:"max_host_cpu_percent"`
	UDPDropCount      float64 `json:"udp_drop_count"`
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	if u.Counters == nil || u.Gauges == nil {
		u.Counters, u.Gauges = map[string]float64{}, map[string][3]float64{}
	}
	for series, increase := range other.Counters {
		u.Counters[series] += increase
	}
	for series, sums := range other.Gauges {
		u.Gauges[series] = addThirds(u.Gauges[series], sums)
	}
	u.SampleCounts = addThirds(u.SampleCounts, other.SampleCounts)
	u.ValidatorSeconds += other.ValidatorSeconds
	u.UDPDropCount += other.UDPDropCount
	u.MaxCPUCores, u.MaxRSSBytes = max(u.MaxCPUCores, other.MaxCPUCores), max(u.MaxRSSBytes, other.MaxRSSBytes)
	u.MaxHostCPUPercent = max(u.MaxHostCPUPercent, other.MaxHostCPUPercent)
}

func addThirds(a, b [3]float64) [3]float64 { return [3]float64{a[0] + b[0], a[1] + b[1], a[2] + b[2]} }

// scrape is one reading of /metrics, by series: the name with its labels.
type scrape struct {
	time   time.Time
	values map[string]float64
}

func isCounter(series string) bool {
	name, _, _ := strings.Cut(series, "{")
	return name == seriesCPU || name == seriesFsyncSum || name == seriesFsyncCount || isHistogram(name) ||
		strings.HasPrefix(name, "voltra_") && strings.HasSuffix(name, "_total")
}

func parseMetrics(text string) map[string]float64 {
	values := map[string]float64{}
	for line := range strings.Lines(text) {
		split := strings.LastIndexByte(line, ' ')
		if series := line[:max(split, 0)]; isCounter(series) || series == seriesStartTime || slices.Contains(gaugeSeries, series) {
			if value, err := strconv.ParseFloat(strings.TrimSpace(line[split:]), 64); err == nil {
				values[series] = value
			}
		}
	}
	return values
}

// MeasureUsage scrapes the targets over a period, and returns at its end or when ctx ends.
// The time for which a validator is down does not count.
func MeasureUsage(ctx context.Context, httpClient *http.Client, targets []Target, start time.Time, duration time.Duration) Usage {
	usages := make([]Usage, len(targets))
	var group sync.WaitGroup
	for position, target := range targets {
		// The scrapes are staggered, so that they cause no burst of CPU use.
		stagger := min(duration/intervalCount, time.Second) / 2 * time.Duration(position) / time.Duration(len(targets))
		group.Go(func() {
			usages[position] = measureValidator(ctx, httpClient, target, start.Add(stagger), duration-stagger)
		})
	}
	_ = SleepUntil(ctx, start) // The result covers what elapsed.
	before := ReadHostCounters()
	group.Wait()
	_ = SleepUntil(ctx, start.Add(duration))
	after := ReadHostCounters()
	total := Usage{MaxHostCPUPercent: after.ComputeCPUPercent(before), UDPDropCount: after.UDPDropCount - before.UDPDropCount}
	for _, usage := range usages {
		total.Add(usage)
	}
	return total
}

func measureValidator(ctx context.Context, httpClient *http.Client, target Target, start time.Time, duration time.Duration) Usage {
	usage := Usage{Counters: map[string]float64{}, Gauges: map[string][3]float64{}}
	var previous scrape
	for step := 0; step <= intervalCount && SleepUntil(ctx, start.Add(duration*time.Duration(step)/intervalCount)) == nil; step++ {
		if body, isFound, _ := fetchBody(ctx, httpClient, target.APIURL+"/metrics"); isFound {
			current := scrape{time: time.Now(), values: parseMetrics(string(body))}
			usage.addInterval(previous, current, (step-1)*3/intervalCount)
			previous = current
		}
	}
	usage.MaxCPUCores = divideOrZero(usage.Counters[seriesCPU], usage.ValidatorSeconds)
	return usage
}

// addInterval ignores an interval that spans a restart, which resets the counters.
func (u *Usage) addInterval(previous, current scrape, third int) {
	if previous.values == nil || previous.values[seriesStartTime] != current.values[seriesStartTime] {
		return
	}
	u.ValidatorSeconds += current.time.Sub(previous.time).Seconds()
	u.SampleCounts[third]++
	u.MaxRSSBytes = max(u.MaxRSSBytes, current.values[seriesRSS])
	for series, value := range current.values {
		if slices.Contains(gaugeSeries, series) {
			sums := u.Gauges[series]
			sums[third] += value
			u.Gauges[series] = sums
		} else if increase := value - previous.values[series]; increase > 0 || isHistogram(series) {
			u.Counters[series] += increase // An empty bucket stays, because it is the lower bound of the next one.
		}
	}
}

// HostCounters are totals of this machine since it booted. They are 0 where /proc is absent.
type HostCounters struct {
	// BusySeconds and TotalSeconds cover the CPUs in the affinity mask of this process.
	BusySeconds, TotalSeconds float64
	// UDPDropCount counts datagrams that the kernel dropped, mostly at full socket buffers.
	UDPDropCount float64
}

// ReadHostCounters reads /proc.
func ReadHostCounters() HostCounters {
	var counters HostCounters
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	var allowedCPUs []uint64
	if self, err := proc.Self(); err == nil {
		if status, err := self.NewStatus(); err == nil {
			allowedCPUs = status.CpusAllowedList
		}
		if snmp, err := self.Snmp(); err == nil && snmp.Udp.InErrors != nil && snmp.Udp.SndbufErrors != nil {
			counters.UDPDropCount = *snmp.Udp.InErrors + *snmp.Udp.SndbufErrors
		}
	}
	if stat, err := proc.Stat(); err == nil {
		counters.addCPUTimes(stat.CPU, allowedCPUs)
	}
	return counters
}

// addCPUTimes adds the times of the CPUs in allowedCPUs, or of all if that is empty.
func (c *HostCounters) addCPUTimes(times map[int64]procfs.CPUStat, allowedCPUs []uint64) {
	for index, cpu := range times {
		if len(allowedCPUs) == 0 || slices.Contains(allowedCPUs, uint64(index)) {
			busySeconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			c.BusySeconds += busySeconds
			c.TotalSeconds += busySeconds + cpu.Idle + cpu.Iowait
		}
	}
}

// ComputeCPUPercent returns the busy share of the allowed cores since an earlier reading.
func (c HostCounters) ComputeCPUPercent(earlier HostCounters) float64 {
	return 100 * divideOrZero(c.BusySeconds-earlier.BusySeconds, c.TotalSeconds-earlier.TotalSeconds)
}

// divideOrZero returns 0 for a divisor of 0, because JSON has no NaN.
func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
