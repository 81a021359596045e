package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"voltra.dev/voltra/internal/admission"
	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/transport"
	"voltra.dev/voltra/payment"
)

// Limits on the input of one iteration. They bound the delay of the next tick and of the output.
const (
	maxIterationBatches     = 32
	maxIterationSubmissions = 256
	maxIterationQueries     = 64
	completionQueueLength   = 64
)

// maxOutputDelay is the time after which an iteration passes on its output, although more input is ready.
const maxOutputDelay = 2 * time.Millisecond

// errNeedsSnapshot ends an event loop whose replica can catch up only by state sync.
var errNeedsSnapshot = errors.New("the replica needs a snapshot")

// loopHost is what an event loop needs from the rest of the node. No method blocks.
type loopHost interface {
	sendMessages([]protocol.Message)
	// routeMessage sees each message from the network, and reports whether it is for the replica.
	routeMessage(now time.Time, received transport.Received) bool
	// handleApplied runs before the jobs of the same output start.
	handleApplied(now time.Time, applied []*ledger.Transition)
	publishOutcomes([]gateway.Reply, []finality.Finalized)
	publishBatches(batches []*lane.Batch, delayed []payment.ID)
	// takeRequestLoad is httplimit.Limiter.TakeLoad.
	takeRequestLoad() admission.HostLoad
	publishStatus(now time.Time, status replica.Status)
	// checkSuspend reports whether the host was suspended since the last call.
	checkSuspend() bool
}

// loopInput holds the queues that an event loop consumes.
type loopInput struct {
	received    <-chan []transport.Received
	submissions <-chan gateway.Submission
	queries     <-chan api.AccountQuery
}

// eventLoop is the only goroutine that calls a Machine. Each iteration has these stages:
//
//  1. Wait for any input or the next tick.
//  2. Feed all ready input to the Machine: completions, messages, the tick, and last the API's work.
//  3. Take the output once, so that the transport can coalesce it, and queue its records and jobs.
//  4. Release the output whose records are durable.
//
// A backlog makes stage 2 long, so stages 3 and 4 also run within it, every maxOutputDelay.
type eventLoop struct {
	loopInput
	host    loopHost
	machine replica.Machine
	self    protocol.ValidatorIndex
	wal     *walWriter
	delays  *delayMetrics
	// hasPartialSample describes the configuration at the start.
	hasPartialSample bool

	workers     [protocol.JobClassCount]*worker
	completions chan protocol.Completion
	stopping    chan struct{}

	timer    *time.Timer // expires at nextTick
	nextTick time.Time
	// trigger is the arrival of the latest datagrams or the scheduled time of the latest tick, whichever was handled last.
	trigger time.Time
	// outputDueAt is maxOutputDelay after the latest wait or flushOutput.
	outputDueAt time.Time
	scheduling  schedulingMeter
	isReady     bool
	loopback    [][]byte // messages to self, for the next iteration
	accounts    []accountAnswer
	// waitingQueries are for accounts that are not current yet.
	waitingQueries []api.AccountQuery
	held           []heldOutput // ascending position
}

// run returns nil when ctx ends. All jobs have ended and the log is synced when it returns.
func (l *eventLoop) run(ctx context.Context) (err error) {
	l.completions, l.stopping = make(chan protocol.Completion, completionQueueLength), make(chan struct{})
	for class := range l.workers {
		l.workers[class] = startWorker()
	}
	// On a machine with few cores, the execution of a checkpoint would halve the speed of batch verification.
	l.workers[protocol.JobCheckpoint].addTask(lowerThreadPriority)
	if l.hasPartialSample { // A late round delays the whole network, and the sample makes up for a late verification (R21).
		l.workers[protocol.JobVoting].addTask(lowerThreadPriority)
	}
	defer func() {
		close(l.stopping)
		for _, jobWorker := range l.workers {
			jobWorker.stop()
		}
		if walError := l.wal.stop(); walError != nil {
			err = walError
		}
	}()
	l.timer = time.NewTimer(0)
	defer l.timer.Stop()
	for ctx.Err() == nil {
		if len(l.loopback) == 0 {
			l.waitForInput(ctx)
		}
		// Durable output is released before new input is handled, which can take milliseconds.
		if err := l.releaseDurableOutput(); err != nil {
			return err
		}
		l.handleSuspend()
		if err := l.drainInput(); err != nil {
			return err
		}
		if err := l.flushOutput(); err != nil {
			return err
		}
	}
	return nil
}

// waitForInput blocks until an input is ready, and handles it.
func (l *eventLoop) waitForInput(ctx context.Context) {
	select {
	case batch := <-l.received:
		l.handleBatch(l.startIteration(), batch)
	case complete := <-l.completions:
		complete(l.startIteration())
	case submission := <-l.submissions:
		l.handleSubmission(l.startIteration(), submission)
	case query := <-l.queries:
		l.startIteration()
		l.handleQuery(query)
	case <-l.wal.progress:
		l.startIteration()
	case <-l.timer.C:
		l.startIteration()
		l.nextTick = time.Time{}
	case <-ctx.Done():
	}
}

// startIteration returns the current time.
func (l *eventLoop) startIteration() time.Time {
	now := time.Now()
	l.outputDueAt = now.Add(maxOutputDelay)
	return now
}

func (l *eventLoop) handleSuspend() {
	if l.host.checkSuspend() {
		l.machine.HandleSuspend()
		l.nextTick = time.Time{}
	}
}

func (l *eventLoop) drainInput() error {
	if err := drainAndFlush(l, l.completions, completionQueueLength, func(now time.Time, complete protocol.Completion) { complete(now) }); err != nil {
		return err
	}
	for _, payload := range l.loopback {
		l.machine.HandleMessage(time.Now(), l.self, payload)
	}
	clear(l.loopback)
	l.loopback = l.loopback[:0]
	if err := drainAndFlush(l, l.received, maxIterationBatches, l.handleBatch); err != nil {
		return err
	}

	now := time.Now()
	if !now.Before(l.nextTick) {
		l.trigger = cmp.Or(l.scheduling.tickDueAt, now)
		l.machine.SetHostLoad(l.measureHostLoad(now))
		l.scheduleTick(l.machine.Tick(now))
		status := l.machine.GetStatus()
		l.isReady = status.IsReady
		l.host.publishStatus(now, status)
		l.answerWaitingQueries(now)
	}
	drainChannel(l.submissions, maxIterationSubmissions, func(submission gateway.Submission) { l.handleSubmission(now, submission) })
	drainChannel(l.queries, maxIterationQueries, l.handleQuery)
	l.scheduling.recordIteration(now, len(l.received) >= maxIterationBatches || len(l.submissions) >= maxIterationSubmissions)
	return nil
}

// drainAndFlush is drainChannel for values that can each take milliseconds. It passes on overdue output before each.
func drainAndFlush[T any](l *eventLoop, channel <-chan T, limit int, handle func(time.Time, T)) error {
	for ; limit > 0 && len(channel) > 0; limit-- {
		if time.Now().After(l.outputDueAt) {
			if err := l.flushOutput(); err != nil {
				return err
			}
		}
		drainChannel(channel, 1, func(value T) { handle(time.Now(), value) })
	}
	return nil
}

func (l *eventLoop) handleSubmission(now time.Time, submission gateway.Submission) {
	l.scheduling.submissionCount++
	l.machine.Submit(now, submission)
}

func (l *eventLoop) scheduleTick(next time.Time) {
	l.nextTick, l.scheduling.tickDueAt = next, next
	l.timer.Reset(time.Until(next))
}

// drainChannel handles up to limit values that are ready.
func drainChannel[T any](channel <-chan T, limit int, handle func(T)) {
	for range limit {
		select {
		case value := <-channel:
			handle(value)
		default:
			return
		}
	}
}

func (l *eventLoop) handleBatch(now time.Time, batch []transport.Received) {
	for _, received := range batch {
		if l.host.routeMessage(now, received) {
			l.machine.HandleMessage(now, received.From, received.Payload)
		}
	}
	if l.trigger = now; batch[0].ArrivalNanos != 0 {
		l.trigger = time.Unix(0, batch[0].ArrivalNanos)
		l.delays.receive.Observe(time.Since(l.trigger).Seconds())
	}
}
