package history

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"voltra.dev/voltra/internal/lab/workload"
)

const (
	windowSeconds = 10
	// The latency promise: 99% of the valid payments are final within promisedMillis.
	promisedMillis = 2000
)

// Millis is a duration in milliseconds. Its JSON form is null if it is infinite.
type Millis float64

// Infinite is the latency of a payment that never got the expected outcome.
var Infinite = Millis(math.Inf(1))

// ConvertToMillis converts a duration.
func ConvertToMillis(duration time.Duration) Millis {
	return Millis(duration) / Millis(time.Millisecond)
}

// MarshalJSON implements json.Marshaler, with a precision of 0.1 ms.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Infinite {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(m)*10) / 10)
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(data []byte) error {
	*m = Infinite
	return json.Unmarshal(data, (*float64)(m)) // null changes nothing
}

// String returns whole milliseconds with their unit.
func (m Millis) String() string {
	if m == Infinite {
		return "infinite"
	}
	return strconv.FormatFloat(float64(m), 'f', 0, 64) + " ms"
}

// Quantiles describes a distribution by nearest rank. Every quantile is 0 if Count is.
type Quantiles struct {
	Count int    `json:"count"`
	P50   Millis `json:"p50"`
	P90   Millis `json:"p90"`
	P99   Millis `json:"p99"`
	P999  Millis `json:"p999"`
	Max   Millis `json:"max"`
}

// ComputeQuantiles sorts values and returns their quantiles.
func ComputeQuantiles(values []Millis) Quantiles {
	if len(values) == 0 {
		return Quantiles{}
	}
	slices.Sort(values)
	getQuantile := func(perMille int) Millis { return values[(len(values)*perMille+999)/1000-1] }
	return Quantiles{Count: len(values), P50: getQuantile(500), P90: getQuantile(900), P99: getQuantile(990), P999: getQuantile(999), Max: getQuantile(1000)}
}

// Latency describes the valid payments without a rival.
type Latency struct {
	Quantiles
	WorstWindowP99 Millis `json:"worst_window_p99"`
	InfiniteCount  int    `json:"infinite_count"`
}

// Bucket counts the latencies above the previous bucket's limit, up to its own.
type Bucket struct {
	UpperMillis Millis `json:"upper_ms"`
	Count       int    `json:"count"`
}

// Interval describes the valid payments scheduled in one second or one window.
type Interval struct {
	StartSeconds int    `json:"start_s"`
	Count        int    `json:"count"`
	P50          Millis `json:"p50_ms"`
	P99          Millis `json:"p99_ms"`
}

// Statistics covers the payments scheduled in the measured period.
type Statistics struct {
	SubmittedCount int `json:"submitted_count"`
	FinalCount     int `json:"final_count"`
	RefusedCount   int `json:"refused_count"`
	DeclinedCount  int `json:"declined_count"`
	UnknownCount   int `json:"unknown_count"`
	// DuplicateCount payments repeated a request that another signature had paid.
	DuplicateCount int `json:"duplicate_count,omitempty"`
	// UnfundedCount of the submitted payments were trace rows that were not valid.
	UnfundedCount int `json:"unfunded_count"`
	// FinalPerSecond divides by the measured period, or by the longer one over which the outcomes arrived.
	FinalPerSecond      float64   `json:"final_per_second"`
	Latency             Latency   `json:"latency_ms"`
	IsLatencyPromiseMet bool      `json:"latency_promise_met"`
	ConflictLatency     Quantiles `json:"conflict_latency_ms"`
	// ContestedLatency runs until a terminal first saw `contested`, for the payments where one did.
	ContestedLatency Quantiles `json:"contested_latency_ms"`
	// TillDelay covers the final payments for which a till waited; see Payment.SetTillWait. A missed one is infinite.
	TillDelay Quantiles  `json:"till_delay_ms,omitzero"`
	Histogram []Bucket   `json:"latency_histogram"`
	Windows   []Interval `json:"windows"`
	PerSecond []Interval `json:"per_second"`
	// CompletedCounts has, for each second, the valid payments whose latency ended in it.
	CompletedCounts []int `json:"completed_per_second"`
}

// ListGoodputs returns the completed payments per second in each window before endSeconds.
func (s *Statistics) ListGoodputs(endSeconds int) (rates []int) {
	for window := range slices.Chunk(s.CompletedCounts[:endSeconds], windowSeconds) {
		sum := 0
		for _, count := range window {
			sum += count
		}
		rates = append(rates, sum/len(window))
	}
	return rates
}

// CountRecoverySeconds returns the time from startSeconds to the end of the last second that misses the latency promise.
func (s *Statistics) CountRecoverySeconds(startSeconds int) (count int) {
	for index, second := range s.PerSecond[startSeconds:] {
		if second.P99 > promisedMillis {
			count = index + 1
		}
	}
	return count
}

// ComputeStatistics measures the payments whose offset is not negative.
func (h *History) ComputeStatistics() Statistics {
	var statistics Statistics
	var contested, tillDelays, finalTimes []Millis
	bySecond := make([][]Millis, max(1, int(math.Ceil(h.Duration.Seconds()))))
	statistics.CompletedCounts = make([]int, len(bySecond))
	counts := [...]*int{
		workload.ResultUnknown: &statistics.UnknownCount, workload.ResultFinal: &statistics.FinalCount,
		workload.ResultRefused: &statistics.RefusedCount, workload.ResultDeclined: &statistics.DeclinedCount,
		workload.ResultDuplicate: &statistics.DuplicateCount,
	}
	for index := range h.Payments {
		payment := &h.Payments[index]
		if payment.Offset < 0 {
			continue
		}
		statistics.SubmittedCount++
		*counts[payment.Result]++
		latency := Infinite
		if payment.Result == workload.ResultFinal {
			latency = ConvertToMillis(payment.Latency)
			finalTimes = append(finalTimes, ConvertToMillis(payment.Offset+payment.Latency))
		}
		if payment.Till != TillNone && payment.Result == workload.ResultFinal {
			tillDelays = append(tillDelays, payment.getTillDelay())
		}
		if h.IsCheckout {
			latency += payment.getTillDelay()
		}
		if payment.ContestedAfter > 0 {
			contested = append(contested, ConvertToMillis(payment.ContestedAfter))
		}
		switch payment.Class {
		case workload.ClassValid:
			second := min(int(payment.Offset/time.Second), len(bySecond)-1)
			bySecond[second] = append(bySecond[second], latency)
			if end := (ConvertToMillis(payment.Offset) + latency) / 1000; end < Millis(len(bySecond)) {
				statistics.CompletedCounts[int(end)]++
			}
		case workload.ClassUnfunded:
			statistics.UnfundedCount++
		}
	}
	statistics.FinalPerSecond = computeFinalRate(finalTimes, h.Duration)
	statistics.ContestedLatency, statistics.TillDelay = ComputeQuantiles(contested), ComputeQuantiles(tillDelays)
	statistics.ConflictLatency = ComputeQuantiles(h.collectConflictLatencies())
	statistics.describeLatency(bySecond)
	return statistics
}

func computeFinalRate(finalTimes []Millis, duration time.Duration) float64 {
	if len(finalTimes) == 0 {
		return 0
	}
	slices.Sort(finalTimes)
	// The middle 90% of the outcomes gives the period, so that a few late ones do not.
	margin := len(finalTimes) / 20
	arrivalSeconds := float64(finalTimes[len(finalTimes)-1-margin]-finalTimes[margin]) / 1000 / 0.9
	return math.Round(float64(len(finalTimes))/max(duration.Seconds(), arrivalSeconds)*10) / 10
}

// collectConflictLatencies returns, for each double spend, the latency of its slowest irrevocable outcome.
func (h *History) collectConflictLatencies() []Millis {
	rivals := h.selectByCoin(func(payment *Payment) bool { return payment.Class == workload.ClassRival && payment.Offset >= 0 })
	var latencies []Millis
	for index, rival := range rivals {
		if index == 0 || compareCoins(rivals[index-1], rival) != 0 {
			latencies = append(latencies, 0)
		}
		latency := Infinite
		if rival.Result == workload.ResultFinal || rival.Result == workload.ResultRefused {
			latency = ConvertToMillis(rival.Latency)
		}
		latencies[len(latencies)-1] = max(latencies[len(latencies)-1], latency)
	}
	return latencies
}

func (s *Statistics) describeLatency(bySecond [][]Millis) {
	describeInterval := func(first, end int) Interval {
		quantiles := ComputeQuantiles(slices.Concat(bySecond[first:end]...))
		return Interval{StartSeconds: first, Count: quantiles.Count, P50: quantiles.P50, P99: quantiles.P99}
	}
	for second := range bySecond {
		s.PerSecond = append(s.PerSecond, describeInterval(second, second+1))
		if second%windowSeconds == 0 {
			window := describeInterval(second, min(second+windowSeconds, len(bySecond)))
			s.Windows = append(s.Windows, window)
			s.Latency.WorstWindowP99 = max(s.Latency.WorstWindowP99, window.P99)
		}
	}
	latencies := slices.Concat(bySecond...)
	s.Latency.Quantiles = ComputeQuantiles(latencies)
	s.IsLatencyPromiseMet = s.Latency.P99 <= promisedMillis
	s.Histogram = []Bucket{}
	for len(latencies) > 0 {
		upper := computeBucketLimit(latencies[0])
		count := sort.Search(len(latencies), func(index int) bool { return latencies[index] > upper })
		s.Histogram = append(s.Histogram, Bucket{UpperMillis: upper, Count: count})
		if latencies = latencies[count:]; upper == Infinite {
			s.Latency.InfiniteCount = count
		}
	}
}

// computeBucketLimit rounds a latency up to a multiple of 25 ms, or of 500 ms above 2.5 s.
func computeBucketLimit(latency Millis) Millis {
	width := 25.0
	if latency > 2500 {
		width = 500
	}
	return max(latency, Millis(math.Ceil(float64(latency)/width)*width))
}

// FindQuantile sorts values and returns the one at percent, with the index rounded down. It is zero if there are none.
func FindQuantile[T cmp.Ordered](values []T, percent int) (quantile T) {
	if len(values) == 0 {
		return quantile
	}
	slices.Sort(values)
	return values[(len(values)-1)*percent/100]
}
