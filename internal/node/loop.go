package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
)

// Limits on the input of one iteration. They bound the delay of the next tick and of the output.
const (
	maxIterationBatches     = 32
	maxIterationSubmissions = 256
	maxIterationQueries     = 64
	completionQueueLength   = 64
)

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
	publishBatches([]*lane.Batch)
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

// heldOutput must not leave the process before the log is durable up to position (R4).
type heldOutput struct {
	position  uint64
	messages  []protocol.Message
	replies   []gateway.Reply
	finalized []finality.Finalized
	accounts  []accountAnswer
	status    *statusTimes // nil unless messages hold a status
}

// eventLoop is the only goroutine that calls a Machine. Each iteration has these stages:
//
//  1. Wait for any input or the next tick.
//  2. Feed all ready input to the Machine: completions, messages, the tick, and last the API's work.
//  3. Take the output once, so that the transport can coalesce it, and queue its records and jobs.
//  4. Release the output whose records are durable.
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
	trigger    time.Time
	scheduling schedulingMeter
	isReady    bool
	loopback   [][]byte // messages to self, for the next iteration
	accounts   []accountAnswer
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
		l.drainInput()
		if err := l.dispatchOutput(); err != nil {
			return err
		}
		if err := l.releaseDurableOutput(); err != nil {
			return err
		}
	}
	return nil
}

func (l *eventLoop) waitForInput(ctx context.Context) {
	select {
	case batch := <-l.received:
		l.handleBatch(batch)
	case complete := <-l.completions:
		complete(time.Now())
	case submission := <-l.submissions:
		l.handleSubmission(time.Now(), submission)
	case query := <-l.queries:
		l.handleQuery(query)
	case <-l.wal.progress:
	case <-l.timer.C:
		l.nextTick = time.Time{}
	case <-ctx.Done():
	}
}

func (l *eventLoop) handleSuspend() {
	if l.host.checkSuspend() {
		l.machine.HandleSuspend()
		l.nextTick = time.Time{}
	}
}

func (l *eventLoop) drainInput() {
	drainChannel(l.completions, completionQueueLength, func(complete protocol.Completion) { complete(time.Now()) })
	for _, payload := range l.loopback {
		l.machine.HandleMessage(time.Now(), l.self, payload)
	}
	clear(l.loopback)
	l.loopback = l.loopback[:0]
	drainChannel(l.received, maxIterationBatches, l.handleBatch)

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

func (l *eventLoop) handleBatch(batch []transport.Received) {
	now := time.Now()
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

// dispatchOutput makes no other call into the Machine, because that would invalidate the output.
func (l *eventLoop) dispatchOutput() error {
	output := l.machine.TakeOutput()
	if output.Fatal != nil {
		return output.Fatal
	}
	if !output.NextTick.IsZero() {
		l.scheduleTick(output.NextTick)
	}
	rejections, replies := splitRejections(output.Replies)
	if len(rejections) > 0 {
		l.host.publishOutcomes(rejections, nil)
	}
	if l.wal.hasRegister() {
		holdAnswers(&output.Actions)
	}
	needsSync := len(output.SyncedMessages)+len(replies)+len(output.Finalized)+len(l.accounts) > 0
	position := l.wal.appendRecords(output.Records, needsSync)
	if needsSync {
		l.held = append(l.held, heldOutput{
			position:  position,
			messages:  slices.Clone(output.SyncedMessages),
			replies:   replies,
			finalized: slices.Clone(output.Finalized),
			accounts:  l.accounts,
			status:    l.delays.recordOutput(l.trigger, output.SyncedMessages),
		})
		l.accounts = nil
	}
	l.sendMessages(output.Messages)
	l.host.publishBatches(output.Batches)
	if applied := output.Applied; len(applied) > 0 {
		l.wal.dropRecordsThrough(applied[len(applied)-1].Header.Number)
		l.host.handleApplied(time.Now(), slices.Clone(applied))
	}
	if output.NeedsSnapshot {
		return errNeedsSnapshot
	}
	for _, job := range output.Jobs {
		job = l.delays.trackJob(job)
		l.workers[job.Class].addTask(func() { l.runJob(job) })
	}
	return nil
}

// splitRejections copies the replies. Those for status 429 and 503 reveal no state, so R4 does not delay them.
func splitRejections(replies []gateway.Reply) (rejections, others []gateway.Reply) {
	for _, reply := range replies {
		if reply.Decline == gateway.DeclineOverloaded || reply.Decline == gateway.DeclineNotReady {
			rejections = append(rejections, reply)
		} else {
			others = append(others, reply)
		}
	}
	return rejections, others
}

// runJob runs on a worker.
func (l *eventLoop) runJob(job protocol.Job) {
	if complete := job.Run(); complete != nil {
		select {
		case l.completions <- complete:
		case <-l.stopping:
		}
	}
}

// releaseDurableOutput enforces R4 and R19: it is the only path for statuses, votes, outcomes and balances.
func (l *eventLoop) releaseDurableOutput() error {
	durablePosition, err := l.wal.getDurablePosition()
	if err != nil {
		return err
	}
	releasedCount := 0
	for _, held := range l.held {
		if held.position > durablePosition {
			break
		}
		releasedCount++
		if held.status != nil {
			l.delays.recordRelease(held.status)
		}
		l.sendMessages(held.messages)
		if len(held.replies)+len(held.finalized) > 0 {
			l.host.publishOutcomes(held.replies, held.finalized)
		}
		for _, answer := range held.accounts {
			answer.result <- answer.account
		}
	}
	l.held = slices.Delete(l.held, 0, releasedCount)
	return nil
}

// sendMessages passes messages to the transport, which skips self, and loops those to self back.
func (l *eventLoop) sendMessages(messages []protocol.Message) {
	if len(messages) == 0 {
		return
	}
	l.host.sendMessages(messages)
	for _, message := range messages {
		if slices.Contains(message.To, l.self) {
			l.loopback = append(l.loopback, message.Payload)
		}
	}
}
