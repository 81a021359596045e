package walletstate

import (
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	// handOverGracePeriod is the time that a shop has to submit a payment before a purchase cancels or replaces it.
	handOverGracePeriod = time.Second
	// cancellationTimeout limits a background cancellation.
	cancellationTimeout = 3 * time.Second
	// resubmissionWait limits the wait of a purchase for an earlier payment that it can follow without an outcome.
	resubmissionWait = time.Second
)

type runningTask struct {
	entry *entry
	kind  TaskKind
	call  CallID
}

func (m *Machine) startTask(subject *entry, task Task) {
	m.lastTaskID++
	task.ID, task.Signed, task.IsExpired = m.lastTaskID, subject.Signed, isExpired(m.now, subject.Signed.ExpiresAt)
	if task.Call != 0 { // The ledger refuses an expired payment within a few checkpoints. A caller can wait for that, but the next purchase cannot.
		task.IsExpired = isExpired(m.now.Add(-certificationTimeout), subject.Signed.ExpiresAt)
	}
	m.tasks[task.ID] = runningTask{subject, task.Kind, task.Call}
	m.actions.Tasks = append(m.actions.Tasks, task)
	if subject.taskCount++; task.Call != 0 {
		subject.callTaskCount++
		m.updateUnattended(subject)
	} else if task.Kind == TaskCancel {
		m.storeFlag(subject, &subject.IsSuperseded, true)
	}
}

// startCallTask submits a pending payment for a caller, or continues its cancellation.
func (m *Machine) startCallTask(id CallID, subject *entry, checksAmount bool) {
	if m.storeFlag(subject, &subject.IsSuspended, false); subject.isBeingCancelled() {
		m.startTask(subject, Task{Kind: TaskCancel, Call: id})
	} else {
		m.startTask(subject, Task{Kind: TaskSubmit, Call: id, ChecksAmount: checksAmount})
	}
}

func (m *Machine) startBackgroundTask(subject *entry, kind TaskKind) {
	task := Task{Kind: kind, Timeout: QueryTimeout, GracePeriod: m.getGracePeriod(subject), IsReported: subject.State == StatePending && !subject.IsFiller}
	task.ChecksAmount = kind == TaskSubmit && subject.needsAmountCheck()
	wait := QueryTimeout
	switch {
	case kind == TaskCancel, kind == TaskSubmit && isExpired(m.now, subject.Signed.ExpiresAt):
		task.Timeout, wait = cancellationTimeout, cancellationTimeout
	case kind == TaskSubmit:
		task.Timeout, wait = 0, resubmissionWait
	}
	subject.awaitedUntil = m.now.Add(task.GracePeriod + wait)
	m.startTask(subject, task)
}

// getGracePeriod returns the remaining part of handOverGracePeriod.
func (m *Machine) getGracePeriod(subject *entry) time.Duration {
	if !m.isAbandoned(subject) {
		return 0
	}
	return max(handOverGracePeriod-m.now.Sub(time.UnixMilli(subject.HandedOverAtMillis)).Abs(), 0) // The clock can have been set back.
}

// isAbandoned reports whether the next purchase ends the shop's right to submit the payment.
func (m *Machine) isAbandoned(subject *entry) bool {
	return subject.State == StatePending && (subject.isBeingCancelled() || subject.isHandedOver() && !m.config.KeepSigned)
}

// isKept reports whether a purchase neither submits nor cancels the payment.
func (m *Machine) isKept(subject *entry) bool {
	return subject.State == StatePending && (subject.isHandedOver() || subject.IsSuspended) && !m.isAbandoned(subject)
}

// chooseBackgroundTask never submits a payment for a shop, which may have given up on it.
func (m *Machine) chooseBackgroundTask(open *entry) TaskKind {
	switch {
	case open.IsVoidUnknown:
		return TaskObserveVoid
	case m.isAbandoned(open):
		return TaskCancel
	case m.isKept(open):
		return TaskObserve
	default:
		return TaskSubmit
	}
}

func (e PaymentTaskEnded) applyTo(m *Machine) {
	task := m.tasks[e.Task]
	delete(m.tasks, e.Task)
	subject := task.entry
	if subject.taskCount--; task.call != 0 {
		subject.callTaskCount--
		m.updateUnattended(subject)
	}
	switch {
	case e.Status == payment.StatusPending:
		if e.IsDeclined && subject.State == StatePending && !subject.IsFiller {
			m.storeFlag(subject, &subject.IsSuspended, true)
		}
		m.handleMissingOutcome(subject, e.IsForgotten)
	case task.kind == TaskObserveVoid:
		m.counters.HighestEpoch = max(m.counters.HighestEpoch, e.Epoch)
		m.recordVoidOutcome(subject, e.Status)
	default:
		m.recordOutcome(subject, &e)
	}
	m.recordSkippedCoins()
}

func (m *Machine) handleMissingOutcome(subject *entry, isForgotten bool) {
	if !subject.isUnresolved() || m.hasWriteFailed {
		return
	}
	m.pipeline.state = pipelineClosed
	delete(m.pipeline.inFlight, subject)
	isAwaitedBy := func(later *entry) bool {
		return later.callTaskCount > 0 && later.getMinSequence() > max(subject.getMinSequence(), m.counters.SpentCount)
	}
	if subject.isForgotten = isForgotten; isForgotten {
		if !subject.Signed.IsRanged() || isExpired(m.now, subject.Signed.ExpiresAt) {
			m.proveClosed(subject, QueryTimeout)
		}
		m.discardForgotten()
	} else if subject.taskCount == 0 && m.chooseBackgroundTask(subject) == TaskSubmit &&
		(len(m.pipeline.waitingCalls) > 0 || slices.ContainsFunc(m.unresolved, isAwaitedBy)) {
		m.startBackgroundTask(subject, TaskSubmit)
	}
}

func (m *Machine) recordOutcome(subject *entry, outcome *PaymentTaskEnded) {
	record, wasPending := subject.Record, subject.State == StatePending
	if record.IsVerified || record.GetStatus() == outcome.Status && !outcome.IsVerified {
		return
	}
	record.State, record.IsVerified, record.IsPremature = outcomeStates[outcome.Status], outcome.IsVerified, false
	record.Epoch, record.Reason, record.PaidAtMillis = outcome.Epoch, outcome.Reason, outcome.PaidAtMillis
	m.counters.HighestEpoch = max(m.counters.HighestEpoch, outcome.Epoch)
	if outcome.IsUnfunded && subject == m.pipeline.fence {
		m.pipeline.unfundedFenceNumber = m.pipeline.fenceCount
	}
	record.IsVoidUnknown = wasPending && outcome.Status == payment.StatusRefused
	if wasPending && outcome.Status == payment.StatusFinal {
		if m.counters.countOwnSpend(record.getMinSequence()); !record.Signed.IsRanged() && !record.isHandedOver() {
			m.account.readDueTime = m.now.Add(DefaultLifetime)
		}
	}
	switch m.storeRecord(subject, record); {
	case outcome.VoidStatus != payment.StatusPending:
		m.recordVoidOutcome(subject, outcome.VoidStatus)
	case record.IsVoidUnknown:
		m.startBackgroundTask(subject, TaskObserveVoid)
	case outcome.Status == payment.StatusFinal:
		if m.recordPipelineSpend(subject); m.counters.SpentCount < m.lostSpentCount && subject.IsFiller {
			m.fillGaps()
		}
	default:
		m.fillGaps()
	}
}

func (m *Machine) recordVoidOutcome(subject *entry, status payment.Status) {
	if !subject.IsVoidUnknown {
		return
	}
	record := subject.Record
	record.IsVoidUnknown = false
	m.setRecord(subject, record)
	if subject.isDisplaced = status != payment.StatusFinal; subject.isDisplaced {
		m.account.readDueTime = time.Time{}
		m.closePipeline(subject)
	} else if m.recordPipelineSpend(subject); !m.hasSharedVoid(subject) {
		m.counters.countOwnSpend(subject.getMinSequence())
	}
	if subject.IsFiller && subject.isDisplaced && subject != m.pipeline.fence {
		m.refusedFillerExpiry = max(m.refusedFillerExpiry, subject.Signed.ExpiresAt)
	}
	m.addWrite(record)
	m.fillGaps()
}
