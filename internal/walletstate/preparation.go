package walletstate

// A purchase first starts a task for each earlier unresolved payment that has none. An exact payment needs
// the results, because its sequence number depends on them. A ranged one takes any coin, and so waits only briefly.

import (
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

// maxObservationCount limits the kept payments whose outcomes one purchase asks for.
const maxObservationCount = 256

// prepare runs the stages before the payment. Unless isPrepared is true, reply is a wait or a failure.
func (p *purchase) prepare(m *Machine) (reply Reply, isPrepared bool) {
	if p.stage == stageStart && len(p.ConfirmedSubmitted) > 0 { // The call that has asked for the confirmation has tried the gateways.
		p.stage, p.isOnline = stageProof, false
	} else if p.stage == stageStart {
		if p.stage, p.hasRead = stageRead, p.isReadDue(m); p.hasRead {
			m.startAccountRead()
		}
	}
	if p.stage == stageRead {
		read := m.account.latestRead
		switch isFirst := p.hasRead && p.existing == nil; {
		case p.hasRead && m.account.isReading:
			return m.awaitTask(), false
		case isFirst && read.IsWrongNetwork:
			return Reply{IsDone: true, Failure: FailureWrongNetwork}, false
		case p.existing == nil && isExpired(m.now, p.Request.ExpiresAt):
			return Reply{IsDone: true, Failure: FailureRequestExpired, ExpiresAt: p.Request.ExpiresAt}, false
		case isFirst && read.IsUnfunded && m.counters.SpentCount == 0: // The ledger cannot refuse a payment of such a payer before its expiry.
			return Reply{IsDone: true, Failure: FailureUnfunded}, false
		}
		p.stage, p.isOnline = stageEarlier, !p.hasRead || read.IsConnected
		p.startEarlierTasks(m)
	}
	if p.stage == stageEarlier {
		end, isWaiting := m.findWaitEnd(func(open *entry) bool { return open == p.existing || m.canSpendCoin(open) })
		if isWaiting && p.earlierDeadline.After(m.now) {
			return Reply{WaitUntil: slices.MinFunc([]time.Time{end, p.earlierDeadline}, time.Time.Compare)}, false
		}
		if p.needsProof(m) && p.isOnline && m.account.isProving {
			return m.awaitTask(), false
		}
		if p.stage = stageProof; p.needsSequence() && p.isOnline && p.hasRead {
			p.proveDoubtfulSequence(m)
		}
		if p.isOnline {
			p.proveCancellable(m)
		}
		if p.existing == nil && p.isOnline {
			p.provePremature(m)
			m.proveAssumedCoins()
		}
		if p.existing == nil && p.isOnline && p.reliesOnFile() {
			m.proveSkippedTime()
		}
	}
	blocker, failure := p.findBlocker(m)
	if m.account.isProving && p.isOnline && (p.needsProof(m) || blocker != nil || p.IsHandOver && p.existing != nil) {
		return m.awaitTask(), false
	} else if failure == FailureEarlierUncancelled && blocker.hasTask() && blocker.awaitedUntil.After(m.now) {
		return Reply{WaitUntil: blocker.awaitedUntil}, false
	} else if blocker != nil {
		return Reply{IsDone: true, Failure: failure, Record: blocker.Record}, false
	}
	p.stage = stagePrepared
	return Reply{}, true
}

func (p *purchase) needsSequence() bool { return p.existing == nil && !p.isRanged() }

func (p *purchase) needsProof(m *Machine) bool { return p.needsSequence() || p.needsCheckpoint(m) }

// isReadDue reports whether the purchase tries an account read. It goes on without an answer.
func (p *purchase) isReadDue(m *Machine) bool {
	switch {
	case p.existing != nil:
		return p.needsCheckpoint(m)
	case m.counters.SpentCount+m.counters.AssumedCount == 0 && len(m.unresolved) == 0: // The account may not exist.
		return true
	case isExpired(m.now, p.Request.ExpiresAt): // The answers show whether the device's clock is wrong.
		return true
	case p.isRanged(): // The read detects a missing connection sooner than a proof does.
		return p.needsCheckpoint(m)
	}
	return p.IsHandOver || !m.now.Before(m.account.readDueTime) || m.counters.mayBeTooLow() ||
		len(m.unattended) > 0 && slices.ContainsFunc(m.unresolved, func(open *entry) bool { return open.taskCount == 0 && m.canSpendCoin(open) })
}

func (p *purchase) startEarlierTasks(m *Machine) {
	p.earlierDeadline = m.now.Add(p.getEarlierTimeout(m))
	// Without a connection, a payment for a shop assumes that earlier shops have submitted theirs.
	if len(m.unattended) == 0 || p.IsHandOver && !p.isOnline {
		return
	}
	for _, open := range m.unresolved {
		m.storeFlag(open, &open.IsPremature, m.isStillPremature(open))
	}
	var replaced []*entry
	if !p.IsHandOver && p.isRanged() && m.exactCount == 0 { // No coin has to be spent before the new payment.
		replaced = p.listReplaceable(m)
	}
	observationCount := 0
	for _, open := range slices.Backward(m.unresolved) {
		kind := m.chooseBackgroundTask(open)
		switch {
		case open.taskCount > 0, open.isForgotten && m.isClosed(open), open.IsPremature:
		case open == p.existing:
			if p.IsHandOver { // Sign must not return a payment that the shop has had refused.
				p.checkExisting(m)
			}
		case p.existing != nil && open.getMinSequence() >= p.existing.getMinSequence():
		case slices.Contains(replaced, open): // A void would compete with the new payment for a coin.
			if m.getGracePeriod(open) > 0 {
				m.startBackgroundTask(open, TaskObserve)
			}
		case kind != TaskObserve:
			m.startBackgroundTask(open, kind)
		case observationCount < maxObservationCount && p.isObservationDue(m, open):
			observationCount++
			m.startBackgroundTask(open, kind)
		}
	}
	m.fillGaps()
}

func (p *purchase) checkExisting(m *Machine) {
	task := Task{Kind: TaskObserve, Timeout: QueryTimeout}
	if p.existing.IsCancelledByPayer || m.isAbandoned(p.existing) && isExpired(m.now, p.existing.Signed.ExpiresAt) {
		task.Kind = TaskCancel
	}
	p.existing.awaitedUntil = m.now.Add(task.Timeout)
	m.startTask(p.existing, task)
}

func (p *purchase) getEarlierTimeout(m *Machine) (timeout time.Duration) {
	switch {
	case p.existing != nil && !p.IsHandOver, p.IsHandOver && !p.isOnline:
		return 0
	case !p.isRanged() && p.existing == nil:
		return handOverGracePeriod + cancellationTimeout
	case !p.IsHandOver || p.existing != nil:
		return QueryTimeout
	}
	for _, open := range m.unresolved {
		timeout = max(timeout, m.getGracePeriod(open))
	}
	return timeout
}

// isObservationDue is also true now and then for a wallet that only signs, which would otherwise reach MaxPendingCount.
func (p *purchase) isObservationDue(m *Machine, kept *entry) bool {
	mayHideSpend := p.reliesOnFile() && kept.getMinSequence() < max(m.account.latestRead.NextSequence, m.counters.SpentCount)
	return mayHideSpend || p.isBlockedByKept(kept) || m.isClosed(kept) || isExpired(m.now, kept.Signed.ExpiresAt) || len(m.unresolved)%maxObservationCount == 0
}

func (p *purchase) isBlockedByKept(kept *entry) bool {
	if p.IsHandOver {
		return !p.isRanged() && !kept.isHandedOver()
	}
	return !p.isRanged() || !kept.Signed.IsRanged()
}

// findBlocker returns an earlier payment behind which a new one could not become final, or nil.
func (p *purchase) findBlocker(m *Machine) (*entry, Failure) {
	if len(m.unattended) == 0 || p.existing != nil || p.stage == stagePrepared || p.IsHandOver && !p.isOnline {
		return nil, FailureNone
	}
	_, behindGap := m.findFreeSequence()
	for _, open := range m.unresolved[:len(m.unresolved)-len(behindGap)] {
		switch {
		case !m.canSpendCoin(open):
		case m.isKept(open) && open.callTaskCount == 0 && p.isBlockedByKept(open):
			return open, FailureEarlierKept
		case m.isAbandoned(open) && open.callTaskCount == 0 && !p.isRanged(),
			open.IsVoidUnknown && !open.Signed.IsRanged() && isExpired(m.now, open.Signed.ExpiresAt) && !p.isRanged(): // Any earlier refusal has spent the coin (R6).
			return open, FailureEarlierUncancelled
		}
	}
	return nil, FailureNone
}

// chooseMinSequence leaves their coins to the exact payments that are kept or being submitted. Any other one
// is refused if the ranged payment takes its coin. A payment for a shop does not depend on a background submission.
func (p *purchase) chooseMinSequence(m *Machine) uint64 {
	minSequence := m.counters.SpentCount
	if m.exactCount == 0 {
		return minSequence
	}
	_, behindGap := m.findFreeSequence()
	for _, open := range m.unresolved[:len(m.unresolved)-len(behindGap)] {
		if open.Signed.IsRanged() || open.State != StatePending {
			continue
		}
		if m.isKept(open) && open.isHandedOver() || open.callTaskCount > 0 || !p.IsHandOver && !m.isAbandoned(open) && !isExpired(m.now, open.Signed.ExpiresAt) {
			minSequence = max(minSequence, open.Signed.Sequence+1)
		}
	}
	return minSequence
}

// listReplaceable returns the newest abandoned ranged payments that a new ranged payment cancels when it applies.
func (p *purchase) listReplaceable(m *Machine) (replaceable []*entry) {
	if len(m.unattended) == 0 || !p.isRanged() || p.existing != nil {
		return nil
	}
	// A later last epoch could make the new payment invalid.
	maxLastEpoch := max(p.Request.LastEpoch, min(max(m.counters.HighestEpoch, m.counters.ProvenCheckpoint), p.Request.LastEpoch)+payment.MaxLifetimeEpochs)
	for _, open := range slices.Backward(m.unresolved) {
		lastEpoch := open.Signed.LastEpoch
		if m.isAbandoned(open) && open.callTaskCount == 0 && open.Signed.IsRanged() && len(replaceable) < payment.MaxReplacedRequests &&
			lastEpoch <= maxLastEpoch && lastEpoch+payment.MaxLifetimeEpochs >= p.Request.LastEpoch {
			replaceable = append(replaceable, open)
		}
	}
	return replaceable
}

func (p *purchase) chooseReplaced(m *Machine) payment.ReplacedRequests {
	var keys []payment.RequestKey
	for _, abandoned := range p.listReplaceable(m) {
		m.storeFlag(abandoned, &abandoned.IsSuperseded, true)
		keys = append(keys, abandoned.Signed.GetRequestKey())
	}
	return payment.NewReplacedRequests(keys...)
}

// cancelReplaced follows the outcome of a payment. It learns those of the payments that it was to replace, or cancels them.
func (m *Machine) cancelReplaced(settled *entry) {
	for key := range settled.Signed.Replaced.IterateKeys() {
		for _, open := range m.unresolved {
			if open.taskCount == 0 && m.isAbandoned(open) && open.Signed.GetRequestKey() == key {
				m.startBackgroundTask(open, TaskCancel)
			}
		}
	}
}
