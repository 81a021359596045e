package simulator

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/protocol"
)

// Virtual time advances in steps. Validators and terminals are divided into shards, whose count depends
// on the validator count alone. An event for another shard is due one step later at the earliest, so the
// shards of a step are independent and run in parallel. A shard collects its events in the order of
// their source shards, so no result depends on which worker ran what. Between two steps, a single
// goroutine applies faults, starts payments and checks safety.
const (
	stepDuration       = time.Millisecond
	validatorsPerShard = 16
	maxShardCount      = 64
	calendarSteps      = 512
	// maxRoundsPerStep detects a Machine that causes events for itself without end.
	maxRoundsPerStep = 100_000
)

// step is a virtual time, in steps since the genesis.
type step int32

func roundToSteps(duration time.Duration) step {
	return step((duration + stepDuration/2) / stepDuration)
}

func roundUpToSteps(duration time.Duration) step {
	return step((max(duration, 0) + stepDuration - 1) / stepDuration)
}

func (s step) getDuration() time.Duration { return time.Duration(s) * stepDuration }

// event is a call, or else the delivery of a message.
type event struct {
	call     func()
	payload  []byte
	due      step
	from, to protocol.ValidatorIndex
	// size and stage matter only with shared machines.
	size  packetSize
	stage packetStage
}

// shard is the unit of parallel work.
type shard struct {
	*simulation
	index int

	calendar    [calendarSteps][]event // by due step, modulo calendarSteps
	distant     map[step][]event
	freeBuckets [][]event
	// outboxes holds the events for other shards, by the parity of the step that caused them.
	outboxes [2][][]event

	touched              []*validator // those whose Machine was called since its last TakeOutput
	current              *validator   // for the report of a panic
	coalescer            coalescer
	traffic              honestTraffic
	observer             observer
	results              []terminalResult
	stages               []gateway.Stages
	overloadDeclineCount int
	delays               map[string][]history.Millis // by stage of voltra_delay_seconds
	logLines             []byte
	eventCount           uint64
	eventHash            uint64
	failure              error
}

func (s *shard) insertEvent(inserted event) {
	if inserted.due-s.now >= calendarSteps {
		s.distant[inserted.due] = append(s.distant[inserted.due], inserted)
		return
	}
	bucket := &s.calendar[inserted.due%calendarSteps]
	if last := len(s.freeBuckets) - 1; *bucket == nil && last >= 0 {
		*bucket, s.freeBuckets = s.freeBuckets[last], s.freeBuckets[:last]
	}
	*bucket = append(*bucket, inserted)
}

// scheduleCall runs call on this shard, in this step if delay is 0.
func (s *shard) scheduleCall(delay step, call func()) {
	s.insertEvent(event{call: call, due: s.now + delay})
}

// sendEvent passes sent to any shard, with a delay of at least one step.
func (s *shard) sendEvent(destination *shard, delay step, sent event) {
	sent.due = s.now + max(delay, 1)
	outbox := &s.outboxes[s.now&1][destination.index]
	*outbox = append(*outbox, sent)
}

func (s *shard) runStep() {
	for _, source := range s.shards {
		if outbox := &source.outboxes[(s.now-1)&1][s.index]; len(*outbox) > 0 {
			for _, received := range *outbox {
				s.insertEvent(received)
			}
			clear(*outbox)
			*outbox = (*outbox)[:0]
		}
	}
	if distant, isFound := s.distant[s.now]; isFound {
		delete(s.distant, s.now)
		for _, due := range distant {
			s.insertEvent(due)
		}
	}
	if s.calendar[s.now%calendarSteps] != nil || len(s.touched) > 0 {
		s.runEvents(&s.calendar[s.now%calendarSteps])
	}
}

// runEvents alternates between the due events and the output that they cause, until neither is left.
func (s *shard) runEvents(bucket *[]event) {
	defer func() {
		if recovered := recover(); recovered != nil {
			s.recordFailure(s.current, fmt.Errorf("panic: %v\n%s", recovered, debug.Stack()))
		}
	}()
	for position, round := 0, 0; position < len(*bucket) || len(s.touched) > 0; round++ {
		if round == maxRoundsPerStep {
			s.recordFailure(s.current, fmt.Errorf("still causes events after %d rounds in one step", round))
			return
		}
		for end := len(*bucket); position < end; position++ {
			due := (*bucket)[position]
			if due.stage != stageArrived {
				s.forwardPacket(due)
				continue
			}
			s.eventHash = (s.eventHash ^ uint64(len(due.payload))<<32 ^ uint64(due.from)<<16 ^ uint64(due.to) + uint64(s.now)) * 0x100000001b3
			if s.current = nil; due.call != nil {
				due.call()
			} else {
				s.validators[due.to].queueMessage(due.from, due.payload)
			}
		}
		for _, touched := range s.touched {
			touched.deliverMessages(&touched.process.inbox)
			touched.handleOutput()
		}
		s.touched = s.touched[:0]
	}
	s.eventCount += uint64(len(*bucket))
	if clear(*bucket); *bucket != nil {
		s.freeBuckets, *bucket = append(s.freeBuckets, (*bucket)[:0]), nil
	}
}

// recordFailure ends the run after this step. The validator can be nil.
func (s *shard) recordFailure(failed *validator, err error) {
	if failed != nil {
		err = fmt.Errorf("validator %d: %w", failed.index, err)
	}
	if s.failure == nil {
		s.failure = err
	}
}

// logEvent appends a line to the event log. Callers on a hot path first check that there is one.
func (s *shard) logEvent(format string, arguments ...any) {
	if s.config.EventLog != nil {
		s.logLines = fmt.Appendf(s.logLines, "%8.3f ", s.now.getDuration().Seconds())
		s.logLines = append(fmt.Appendf(s.logLines, format, arguments...), '\n')
	}
}

// workerPool runs one step of every shard on the calling goroutine and its workers.
type workerPool struct {
	shards    []*shard
	nextShard atomic.Int32
	starts    []chan struct{}
	running   sync.WaitGroup
}

func startWorkerPool(shards []*shard, workerCount int) *workerPool {
	pool := &workerPool{shards: shards}
	for range min(workerCount, len(shards)) - 1 {
		start := make(chan struct{}, 1)
		pool.starts = append(pool.starts, start)
		go func() {
			for range start {
				pool.runShards()
				pool.running.Done()
			}
		}()
	}
	return pool
}

func (p *workerPool) runShards() {
	for {
		index := int(p.nextShard.Add(1)) - 1
		if index >= len(p.shards) {
			return
		}
		p.shards[index].runStep()
	}
}

func (p *workerPool) runStep() {
	if len(p.starts) == 0 {
		for _, next := range p.shards {
			next.runStep()
		}
		return
	}
	p.nextShard.Store(0)
	p.running.Add(len(p.starts))
	for _, start := range p.starts {
		start <- struct{}{}
	}
	p.runShards()
	p.running.Wait()
}

func (p *workerPool) stopWorkers() {
	for _, start := range p.starts {
		close(start)
	}
}
