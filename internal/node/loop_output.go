package node

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/protocol"
)

// heldOutput must not leave the process before the log is durable up to position (R4).
type heldOutput struct {
	position  uint64
	heldAt    time.Time
	messages  []protocol.Message
	replies   []gateway.Reply
	finalized []finality.Finalized
	accounts  []accountAnswer
	status    *statusTimes // nil unless messages hold a status
}

// flushOutput is stages 3 and 4 of an iteration.
func (l *eventLoop) flushOutput() error {
	if err := l.dispatchOutput(); err != nil {
		return err
	}
	l.outputDueAt = time.Now().Add(maxOutputDelay)
	return l.releaseDurableOutput()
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
			heldAt:    time.Now(),
			messages:  slices.Clone(output.SyncedMessages),
			replies:   replies,
			finalized: slices.Clone(output.Finalized),
			accounts:  l.accounts,
			status:    l.delays.recordOutput(l.trigger, output.SyncedMessages),
		})
		l.accounts = nil
	}
	l.sendMessages(output.Messages)
	l.host.publishBatches(output.Batches, output.Delayed)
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
			holdDuration := time.Since(held.heldAt) // Other gateways need not have waited.
			for index := range held.finalized {
				held.finalized[index].Age += holdDuration
			}
			for index := range held.replies {
				if reply := &held.replies[index]; reply.AttestedAge > 0 {
					reply.AttestedAge += holdDuration
				}
			}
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
