// Package load sends an open-loop workload to real validators, and audits its outcomes.
//
// Pipeline:
//
//	scheduler    takes items from the source ahead of their time, in chunks
//	signers      sign the chunks in parallel
//	dispatcher   passes each payment to an event loop, or at its scheduled time to a goroutine that calls the SDK
//	collector    records the results and reports them to the source
package load

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/payment"
)

const (
	// SigningLead is how long before its time a generated payment is signed.
	SigningLead = time.Second

	schedulerInterval = 20 * time.Millisecond
	chunkSize         = 128
	maxQueuedChunks   = 4096
	// These bound the payments in flight, and so the memory under overload. Later payments wait, which counts as latency and as lag.
	maxSDKPaymentCount, maxLoopPaymentCount = 250_000, 2_000_000
)

// Config describes one run of a generator.
type Config struct {
	// Network and Genesis describe the same network.
	Network *client.Network
	Genesis *genesis.Genesis
	// UsesSDK sends every payment through package client, as a run with tills or a trace always does. It adds the SDK's voids and
	// its receipt fallback. It is off because the SDK then limits the rate (journal/load-generator.md). Turn it on to measure the SDK.
	UsesSDK bool
	// BatchSize, if it is over 1, sends that many consecutive payments by one SubmitBatch, once the last is due.
	BatchSize int
	// GetAddress is optional. It reads the address of a test wallet from the key cache, which halves the cost of signing.
	GetAddress func(wallet uint32) payment.Address
	// GatewayURLs has the gateways of each terminal.
	GatewayURLs [][]string
	// AccompliceURL, if set, is a lying validator that gets each double spend before the shops do.
	AccompliceURL string
	Links         *geography.Geography
	Source        workload.Source
	// Checkpoint is a recent checkpoint number, for the last epochs of the first ranged payments.
	Checkpoint uint64
	Tills      workload.Tills
	// Start is the wall-clock time of offset 0.
	Start   time.Time
	Timeout time.Duration
}

// Report describes the generator itself. A high lag means that it, and not the network, was the limit.
type Report struct {
	// Lag runs from the time at which a measured payment was due to its first request.
	Lag history.Quantiles `json:"scheduling_lag_ms"`
	// CPUCores and CPUMicrosPerPayment are the use of the generator's process, warm-up included.
	CPUCores            float64 `json:"cpu_cores"`
	CPUMicrosPerPayment int64   `json:"cpu_us_per_payment"`
	UsesSDK             bool    `json:"sdk"`
	// RequestsPerPayment counts hedges and retries.
	RequestsPerPayment float64 `json:"requests_per_payment"`
	// PageFaultCount counts those of the process during the load. Each can take tens of microseconds on a new virtual machine.
	PageFaultCount int `json:"page_fault_count"`
	// ErrorCounts counts the funded payments without an outcome, under "unknown".
	ErrorCounts map[string]int `json:"error_counts,omitempty"`
	FirstError  string         `json:"first_error,omitempty"`
}

// FormatText returns the report for a terminal.
func (r *Report) FormatText() string {
	text := fmt.Sprintf("generator   lag p99 %v, max %v; %.2f cores; %d us and %.2f requests per payment; %d page faults\n",
		r.Lag.P99, r.Lag.Max, r.CPUCores, r.CPUMicrosPerPayment, r.RequestsPerPayment, r.PageFaultCount)
	if r.FirstError != "" {
		text += fmt.Sprintf("errors      %v; the first: %s\n", r.ErrorCounts, r.FirstError)
	}
	return text
}

// Result is the record of a run. Payments and IDs are in the order of Item.Index.
type Result struct {
	Payments []history.Payment
	IDs      []payment.ID
	Report   Report
	signer   *workload.Signer
}

type submission struct {
	item    workload.Item
	dueTime time.Time // later than the item's offset if its wallet delayed it
	signed  payment.Signed
	id      payment.ID
}

type chunk struct {
	submissions []submission
	signed      chan struct{}
}

// completion is the result of a submission.
type completion struct {
	record history.Payment
	id     payment.ID
	lag    time.Duration
	err    error
}

type generator struct {
	Config
	link      *terminalLink
	terminals []*terminal
	tills     []*terminal  // with the gateways of terminals, but clients of their own
	loops     []*eventLoop // empty if terminals is not
	payers    *dishonestPayers
	// resultReported wakes the scheduler of a source that needs results.
	resultReported chan struct{}

	// completions has capacity for every payment in flight, so that no submission waits for a lock.
	completions chan *completion
	// slots holds one value for each payment in flight.
	slots    chan struct{}
	inFlight sync.WaitGroup

	// The collector owns these two fields.
	result  Result
	results resultStore

	mutex         sync.Mutex // guards Source and inFlightCount
	inFlightCount int        // taken from the source and without a result
}

// Run sends the workload, and returns once every payment has a result. If ctx ends first, the result
// holds the payments that were sent.
func Run(ctx context.Context, config Config) (*Result, error) {
	maxInFlightCount := maxLoopPaymentCount
	if config.UsesSDK = config.UsesSDK || config.BatchSize > 1 || config.Tills.GetPercent() > 0 || config.Source.NeedsResults(); config.UsesSDK {
		maxInFlightCount = maxSDKPaymentCount
	}
	g := &generator{
		Config: config, link: newTerminalLink(config.Links), resultReported: make(chan struct{}, 1),
		completions: make(chan *completion, maxInFlightCount), slots: make(chan struct{}, maxInFlightCount),
	}
	defer g.link.close()
	g.result.signer = workload.NewSigner(config.Network.GetID(), config.Start, genesis.DeriveTestWalletSeed)
	g.result.signer.RaiseCheckpoint(config.Checkpoint)
	if config.GetAddress != nil {
		g.result.signer.UseAddresses(config.GetAddress)
	}
	g.result.Report.ErrorCounts = map[string]int{}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.payers = startDishonestPayers(ctx, config.AccompliceURL)
	if !config.UsesSDK {
		var stopLoops func()
		g.loops, stopLoops = g.startEventLoops(ctx)
		defer stopLoops()
	} else if err := g.createClients(ctx); err != nil {
		return nil, err
	}

	startTime := time.Now()
	startCPU, startFaultCount := readProcessUsage()
	unsigned, queued := make(chan *chunk, maxQueuedChunks), make(chan *chunk, maxQueuedChunks)
	var stages sync.WaitGroup
	stages.Go(func() { g.scheduleChunks(ctx, unsigned, queued) })
	// Half of the threads stay free for the payments in flight.
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		stages.Go(func() { g.signChunks(unsigned) })
	}
	stages.Go(g.collectCompletions)
	g.dispatchChunks(ctx, queued)
	stages.Wait()

	report := &g.result.Report
	endCPU, endFaultCount := readProcessUsage()
	cpuTime, duration := endCPU-startCPU, time.Since(startTime)
	var lags []history.Millis
	g.result.Payments, g.result.IDs, lags = g.results.takeResults()
	report.UsesSDK, report.Lag = g.UsesSDK, history.ComputeQuantiles(lags)
	report.PageFaultCount = endFaultCount - startFaultCount
	report.CPUMicrosPerPayment = cpuTime.Microseconds() / int64(max(1, len(g.result.Payments)))
	report.CPUCores = monitor.RoundFigure(cpuTime.Seconds() / duration.Seconds())
	report.RequestsPerPayment = monitor.RoundFigure(float64(g.link.requestCount.Load()) / float64(max(1, len(g.result.Payments))))
	return &g.result, nil
}

func readProcessUsage() (cpuTime time.Duration, pageFaultCount int) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int(usage.Minflt + usage.Majflt)
}

func (g *generator) scheduleChunks(ctx context.Context, unsigned, queued chan<- *chunk) {
	defer close(unsigned)
	defer close(queued)
	lead, minDelay := SigningLead, schedulerInterval
	if g.Source.NeedsResults() {
		lead, minDelay = 0, 0
	}
	var items []workload.Item
	for ctx.Err() == nil {
		g.mutex.Lock()
		now := time.Now()
		items = g.Source.TakeDue(now.Sub(g.Start)+lead, items[:0])
		g.inFlightCount += len(items)
		nextOffset, hasNext := g.Source.GetNextOffset()
		isOver := !hasNext && (g.inFlightCount == 0 || !g.Source.NeedsResults())
		g.mutex.Unlock()
		for part := range slices.Chunk(items, chunkSize) {
			next := &chunk{submissions: make([]submission, len(part)), signed: make(chan struct{})}
			for index, item := range part {
				next.submissions[index] = submission{item: item, dueTime: g.Start.Add(item.Offset)}
				if g.Source.NeedsResults() && now.Sub(g.Start)-item.Offset > schedulerInterval {
					next.submissions[index].dueTime = now
				}
			}
			unsigned <- next
			queued <- next
		}
		if isOver {
			return
		}
		var due <-chan time.Time
		if hasNext {
			due = time.After(max(time.Until(g.Start.Add(nextOffset-lead)), minDelay))
		}
		select {
		case <-ctx.Done():
		case <-due:
		case <-g.resultReported:
		}
	}
}

func (g *generator) signChunks(unsigned <-chan *chunk) {
	var items []workload.Item
	for next := range unsigned {
		items = items[:0]
		for index := range next.submissions {
			items = append(items, next.submissions[index].item)
		}
		g.result.signer.SignAll(items, func(index int, signed payment.Signed, id payment.ID) {
			next.submissions[index].signed, next.submissions[index].id = signed, id
		})
		close(next.signed)
	}
}

func (g *generator) dispatchChunks(ctx context.Context, queued <-chan *chunk) {
	defer close(g.completions)
	var batch []*submission
	for next := range queued {
		<-next.signed
		for index := range next.submissions {
			current := &next.submissions[index]
			if ctx.Err() != nil || g.UsesSDK && time.Until(current.dueTime) > 0 && monitor.SleepUntil(ctx, current.dueTime) != nil {
				break
			}
			if g.slots <- struct{}{}; g.BatchSize > 1 {
				if batch = append(batch, current); len(batch) == g.BatchSize {
					g.startBatch(batch)
					batch = nil
				}
			} else if g.UsesSDK {
				g.inFlight.Go(func() { g.completions <- g.submitPayment(current) })
			} else {
				g.inFlight.Add(1)
				g.loops[current.item.Terminal/terminalsPerLoop].scheduleSale(current)
			}
		}
	}
	g.startBatch(batch)
	g.inFlight.Wait()
}

func (g *generator) collectCompletions() {
	result := &g.result
	for current := range g.completions {
		<-g.slots
		record := &current.record
		result.signer.RaiseCheckpoint(max(uint64(record.Epoch), 2) - 2) // An outcome names at most the open epoch.
		var errorCode string
		record.Result, errorCode = classifyError(current.err)
		g.results.addResult(current)
		if record.Offset >= 0 && errorCode != "" && record.Class != workload.ClassUnfunded {
			if result.Report.ErrorCounts[errorCode]++; result.Report.FirstError == "" {
				result.Report.FirstError = current.err.Error()
			}
		}
		if g.Source.NeedsResults() {
			g.reportResult(record)
		}
	}
}

func (g *generator) reportResult(record *history.Payment) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inFlightCount--
	g.Source.ReportResult(record.Item, record.Result)
	select {
	case g.resultReported <- struct{}{}:
	default:
	}
}

func classifyError(err error) (result workload.Result, errorCode string) {
	if err == nil {
		return workload.ResultFinal, ""
	}
	if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return workload.ResultRefused, ""
	}
	if errors.Is(err, errDeclined) {
		return workload.ResultDeclined, ""
	}
	return workload.ResultUnknown, "unknown"
}
