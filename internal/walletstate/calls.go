package walletstate

import (
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

// call is a running operation of the user. Unless its reply is done, advance has started a task of the call or sets WaitUntil.
type call interface {
	advance(m *Machine, isInterrupted bool) Reply
}

func (m *Machine) startCall(id CallID, started call) {
	m.calls[id] = started
	if !slices.ContainsFunc(m.actions.Tasks, func(task Task) bool { return task.Call == id }) {
		PollCall{Call: id}.applyTo(m)
	}
}

func (e PollCall) applyTo(m *Machine) {
	if m.actions.Reply = m.calls[e.Call].advance(m, e.IsInterrupted); m.actions.Reply.IsDone {
		delete(m.calls, e.Call)
	}
}

// findWaitEnd returns the time until which a call waits for the background tasks of the selected entries, or false if it does not.
func (m *Machine) findWaitEnd(isSelected func(*entry) bool) (end time.Time, isWaiting bool) {
	for open := range m.unattended {
		if open.taskCount > 0 && open.awaitedUntil.After(end) && isSelected(open) {
			end = open.awaitedUntil
		}
	}
	return end, end.After(m.now)
}

// awaitTask returns the reply of a call that waits for a task which has its own timeout.
func (m *Machine) awaitTask() Reply { return Reply{WaitUntil: m.now.Add(certificationTimeout)} }

// idleWait ends a call once the background tasks have ended, because the process can end right after the call.
type idleWait struct{}

func (idleWait) advance(m *Machine, isInterrupted bool) Reply {
	if end, isWaiting := m.findWaitEnd(func(*entry) bool { return true }); isWaiting && !isInterrupted {
		return Reply{WaitUntil: end}
	} else if m.account.isProving && !isInterrupted {
		return m.awaitTask()
	}
	return Reply{IsDone: true}
}

func (e StartIdleWait) applyTo(m *Machine) { m.startCall(e.Call, idleWait{}) }

func (e StartResume) applyTo(m *Machine) {
	for _, pending := range m.listPendingEntries() {
		if m.hasReplacedSigner(&pending.Record) {
			m.storeFlag(pending, &pending.IsSuperseded, true)
		}
		m.startCallTask(e.Call, pending, pending.needsAmountCheck())
	}
	m.resolveCoins()
	m.startCall(e.Call, idleWait{})
}

// resolveCoins starts the tasks that a later payment can depend on, and that neither charge nor cancel a sale.
func (m *Machine) resolveCoins() {
	for _, open := range m.unresolved {
		if open.taskCount == 0 && (open.IsVoidUnknown || open.IsFiller) {
			m.startBackgroundTask(open, m.chooseBackgroundTask(open))
		}
	}
	m.proveAssumedCoins()
	m.fillGaps()
}

func (m *Machine) indexPending() map[payment.ID]*entry {
	byID := map[payment.ID]*entry{}
	for _, pending := range m.listPendingEntries() {
		byID[pending.Signed.ComputeID(m.config.Network)] = pending
	}
	return byID
}

func (e StartCancel) applyTo(m *Machine) {
	byID, isSelected := m.indexPending(), map[*entry]bool{}
	for _, id := range e.IDs {
		if isSelected[byID[id]] = true; byID[id] == nil {
			m.actions.Reply = Reply{IsDone: true, Failure: FailureNotPending, PaymentID: id}
			return
		}
	}
	for _, pending := range m.listPendingEntries() {
		if isSelected[pending] {
			pending.IsCancelledByPayer = true
			m.addWrite(pending.Record)
			m.startCallTask(e.Call, pending, false)
		}
	}
	m.resolveCoins()
	m.startCall(e.Call, idleWait{})
}

// discard waits for the evidence that its payment is closed.
type discard struct{ entry *entry }

func (e StartDiscard) applyTo(m *Machine) {
	pending := m.indexPending()[e.ID]
	if pending == nil {
		m.actions.Reply = Reply{IsDone: true, Failure: FailureNotPending, PaymentID: e.ID}
		return
	}
	m.proveClosed(pending, certificationTimeout)
	m.startCall(e.Call, discard{pending})
}

func (d discard) advance(m *Machine, isInterrupted bool) Reply {
	switch {
	case d.entry.State == StateDiscarded:
	case d.entry.State != StatePending:
		return Reply{IsDone: true, Failure: FailureNotPending, PaymentID: d.entry.Signed.ComputeID(m.config.Network)}
	case m.isClosed(d.entry), d.entry.IsPremature && isExpired(m.now, d.entry.Signed.ExpiresAt):
		m.discardEntry(d.entry)
	case m.account.isProving && !isInterrupted:
		return m.awaitTask()
	default:
		return Reply{IsDone: true, Failure: FailureStillPayable, Record: d.entry.Record}
	}
	return Reply{IsDone: true}
}
