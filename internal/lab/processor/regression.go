package processor

import (
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Regression fits the costs of the replica's own code to its real processor time, by non-negative least squares.
// A sample is a job, or the event loop between two statuses. It is safe for concurrent use.
type Regression struct {
	// clockOverhead is the result of measureCall for an empty function.
	clockOverhead time.Duration

	mutex sync.Mutex
	// products and targets are the normal equations: sums of count times count, and of count times nanoseconds.
	products [firstBenchmarkedUnit][firstBenchmarkedUnit]float64
	targets  [firstBenchmarkedUnit]float64
	total    task
}

// Measurement is the result of a Regression.
type Measurement struct {
	Costs *Costs `json:"costs_ns"`
	// RealSeconds is the measured time, of which the costs that the run used predict ModelledSeconds, and Costs FittedSeconds.
	RealSeconds     float64 `json:"real_s"`
	ModelledSeconds float64 `json:"modelled_s"`
	FittedSeconds   float64 `json:"fitted_s"`
}

// NewRegression returns a Regression without samples.
func NewRegression() *Regression {
	const callCount = 10_000
	r := &Regression{}
	var sum time.Duration
	for range callCount {
		sum += r.measureCall(func() {})
	}
	r.clockOverhead = sum / callCount
	return r
}

// measureCall uses the thread's processor clock, which other load on the machine does not advance.
func (r *Regression) measureCall(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start) // It fails only for invalid arguments.
	run()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano()-start.Nano()) - r.clockOverhead
}

// addSample does nothing for a nil Regression.
func (r *Regression) addSample(sample *task) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.total.work.addWork(&sample.work)
	r.total.realTime += sample.realTime
	for row := range firstBenchmarkedUnit {
		r.targets[row] += float64(sample.work[row]) * float64(sample.realTime)
		for column := range firstBenchmarkedUnit {
			r.products[row][column] += float64(sample.work[row]) * float64(sample.work[column])
		}
	}
}

// FitCosts returns used, with new values for the measured units that occurred. It solves by coordinate descent.
func (r *Regression) FitCosts(used *Costs) *Measurement {
	const passCount = 100_000
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fitted := *used
	for range passCount {
		for row, products := range r.products {
			residual := r.targets[row]
			for column, product := range products {
				residual -= product * fitted[column]
			}
			if products[row] > 0 {
				fitted[row] = max(fitted[row]+residual/products[row], 0)
			}
		}
	}
	measurement := &Measurement{Costs: &fitted, RealSeconds: r.total.realTime.Seconds()}
	for unit := range firstBenchmarkedUnit {
		fitted[unit] = math.Round(fitted[unit]*100) / 100
		measurement.ModelledSeconds += used.ComputeTime(unit, r.total.work[unit]).Seconds()
		measurement.FittedSeconds += fitted.ComputeTime(unit, r.total.work[unit]).Seconds()
	}
	return measurement
}
