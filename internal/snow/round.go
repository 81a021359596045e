package snow

import (
	"cmp"
	"slices"

	"voltra.dev/voltra/internal/lane"
)

// Liars can support a batch but list many of its entries as exceptions. A batch that ran ahead of
// those entries would fill every honest status with exceptions, so it waits for them, briefly.
const (
	maxLaggingEntries = 8
	maxHeldTicks      = 5
)

// overtakenTicks is how much later than a batch a decided one must have arrived for the changes of the former
// to stop extending the grace period. A lane that is full of rivals would otherwise extend every one to its limit.
const overtakenTicks = 8

// Step runs the rounds on the answers counted so far. The caller invokes it at most once a tick while it votes.
// This package counts ticks by these calls, so its durations grow when the rounds wait for a slow network.
func (v *Voter) Step() { v.stepEpochs(stepRound) }

// StepWithoutDecisions is Step, but leaves the batches in their last round to DecideBatches.
// Nobody waits for a status with their decision, and making their payments final is most of the time of a round.
func (v *Voter) StepWithoutDecisions() { v.stepEpochs(stepWithoutDecisions) }

// StepBetweenRounds is Step, but counts as no tick. Its changes count as those of the next Step, so that as many statuses repeat them.
func (v *Voter) StepBetweenRounds() {
	v.stepEpochs(stepBetweenRounds)
	v.tick--
}

type stepKind uint8

const (
	stepRound stepKind = iota
	stepWithoutDecisions
	stepBetweenRounds
)

func (v *Voter) stepEpochs(kind stepKind) {
	v.countInbox()
	v.inbox.resetBounds()
	v.tick++
	v.firstVoteCount = v.computeFirstVoteCount()
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				if v.recountEntries(batch); batch.confidence == Preferred || batch.openCount > 0 {
					batch.receiverCount = batch.countReceivers()
				}
			}
		}
	}
	v.resumeEntries()
	v.conflicts = slices.DeleteFunc(v.conflicts, func(coin *coinState) bool {
		if coin.needsStep {
			coin.needsStep = false
			coin.isQueued = v.stepConflict(coin)
		}
		return !coin.isQueued
	})
	for _, epoch := range v.epochs {
		if epoch.isCertified {
			continue
		}
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				if batch.isDecisionDeferred = kind == stepWithoutDecisions && batch.confidence == v.beta-1 && v.canDecide(batch); !batch.isDecisionDeferred {
					v.stepBatch(batch)
				}
				if batch.hasNewLock {
					v.measureLocks(batch)
				}
				if v.isClosed(batch) {
					v.releaseAnswers(batch)
				}
			}
			for chain.firstOpen < len(chain.batches) && v.isClosed(chain.batches[chain.firstOpen]) {
				chain.firstOpen++
			}
		}
	}
	v.medianBacklogTick = v.computeMedianBacklogTick()
}

// DecideBatches runs the part of the next Step that decides batches. The other rises wait for that Step,
// because nobody learns of them before its status.
func (v *Voter) DecideBatches() {
	v.countInbox()
	v.inbox.resetBounds()
	v.tick++ // The changes count as those of the next Step, so that as many statuses repeat them.
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				if batch.isDecisionDeferred = false; v.canDecide(batch) {
					v.recountEntries(batch)
					v.stepBatch(batch)
				}
			}
		}
	}
	v.tick--
}

// canDecide reports whether the answers decide an undecided batch of an epoch that is not frozen.
func (v *Voter) canDecide(batch *batchState) bool {
	return batch.confidence < v.beta && !batch.epoch.isFrozen && batch.tally.advanceConfidence(v.config.Parameters, batch.confidence, true) == v.beta
}

// stepBatch advances the entries of a batch that have no rival.
func (v *Voter) stepBatch(batch *batchState) {
	if v.isClosed(batch) {
		return
	}
	mayRise := !batch.epoch.isFrozen
	if mayRise && (v.config.Preference.VotesAtFirstSight || batch.isInHomeLane) {
		v.voteWithoutRivals(batch)
	}
	next := batch.confidence
	if next < v.beta {
		next = v.limitRise(batch, next, v.advanceUncontested(batch, &batch.tally, next, mayRise))
	}
	laggingCount, slowest := 0, next
	for _, entry := range batch.entries {
		if entry.isClosed || entry.isOpposed || entry.coin != nil {
			continue
		}
		current := max(entry.confidence, Preferred)
		v.setConfidence(batch, entry, v.limitRise(batch, current, v.advanceUncontested(batch, &entry.tally, current, mayRise)))
		if entry.confidence < next {
			laggingCount, slowest = laggingCount+1, min(slowest, entry.confidence)
		}
	}
	if laggingCount > maxLaggingEntries && (batch.heldSinceTick == 0 || v.tick-batch.heldSinceTick < maxHeldTicks) {
		if slowest <= batch.confidence {
			batch.heldSinceTick = cmp.Or(batch.heldSinceTick, v.tick)
			return
		}
		next = slowest
	}
	if next != batch.confidence {
		batch.heldSinceTick = 0
		v.raiseBatch(batch, next)
	}
}

func (v *Voter) raiseBatch(batch *batchState, confidence Confidence) {
	batch.confidence, batch.raisedTick = confidence, v.tick
	v.markChanged(batch)
	if confidence < v.beta {
		return
	}
	v.decidedBatchCount, v.decidedAddedTick = v.decidedBatchCount+1, max(v.decidedAddedTick, batch.addedTick)
	if v.config.PrefetchDecided != nil {
		v.config.PrefetchDecided(batch.Epoch, batch.Payments)
	}
	separate := batch.entries
	for index := range batch.Payments {
		if len(separate) > 0 && separate[0].index == index {
			separate = separate[1:]
			continue
		}
		v.reportDecided(batch, index)
	}
}

func (v *Voter) setConfidence(batch *batchState, entry *entryState, confidence Confidence) {
	if confidence == entry.confidence {
		return
	}
	// An entry that did not rise with the others, or an adoption against the vote, is news.
	batch.hasAnnouncedLastRound = batch.hasAnnouncedLastRound && entry.confidence == v.beta-1
	if v.isLock(confidence) && !v.isLock(entry.confidence) { // A lock never falls (R3).
		batch.lockedEntryCount++
	}
	entry.confidence = confidence
	entry.requestStep()
	v.markChanged(batch)
	if confidence == v.beta {
		batch.closeEntry(entry)
		v.reportDecided(batch, entry.index)
	}
}

func (v *Voter) markChanged(batch *batchState) {
	batch.hasStaleExceptions = true
	batch.announcement = announcement{}
	if batch.changedTick = v.tick; batch.addedTick+overtakenTicks > v.decidedAddedTick {
		batch.epoch.changedTick = v.tick
	}
	if !batch.isUnlogged {
		batch.isUnlogged = true
		v.unlogged = append(v.unlogged, batch)
	}
}

// findSupported returns the one payment of a contested coin that may rise by rounds, or nil (R2).
func (v *Voter) findSupported(coin *coinState) *lane.Payment {
	var voted *lane.Payment
	for _, entry := range coin.entries {
		if entry.state.confidence < Voted {
			continue
		}
		if voted != nil && voted.ID != entry.getPayment().ID {
			return nil // an adoption went against the vote, which stays held (R3)
		}
		voted = entry.getPayment()
	}
	if voted != nil {
		return voted
	}
	return v.choosePreference(coin)
}

// stepConflict advances the entries of a contested coin, and reports whether one is still open.
func (v *Voter) stepConflict(coin *coinState) (isOpen bool) {
	supported := v.findSupported(coin)
	var decided coinEntry // in the latest epoch
	for _, entry := range coin.entries {
		state, epoch := entry.state, entry.batch.epoch
		if !state.isClosed && !epoch.isCertified {
			mayRise := !epoch.isFrozen && supported != nil && supported.ID == entry.getPayment().ID
			confidence := state.confidence
			if confidence < Voted {
				confidence = None
				if mayRise {
					confidence = Preferred
				}
			}
			next := state.tally.advanceConfidence(v.config.Parameters, confidence, mayRise)
			v.setConfidence(entry.batch, state, v.limitRise(entry.batch, confidence, next))
			if state.confidence != next {
				state.requestStep() // the rise waits for lock budget
			}
		}
		if state.confidence == v.beta && (decided.batch == nil || decided.batch.Epoch < epoch.number) {
			decided, coin.wasDecided = entry, true
		}
	}
	for _, entry := range coin.entries {
		// The votes on a decided entry outlast every rival in the same or an earlier epoch.
		if decided.batch != nil && entry.batch.Epoch <= decided.batch.Epoch && entry.getPayment().ID != decided.getPayment().ID {
			if entry.state.confidence == Preferred {
				v.setConfidence(entry.batch, entry.state, None)
			}
			entry.batch.closeEntry(entry.state)
		}
		isOpen = isOpen || !entry.state.isClosed
	}
	return isOpen
}

// Freeze turns each remaining preference of the closing epoch into a vote if R2 allows, and then
// stops every rise in that epoch except by adoption (R7).
func (v *Voter) Freeze() {
	v.resumeEntries() // No round need precede the freeze.
	epoch := v.epochs[0]
	for _, coin := range v.conflicts {
		supported := v.findSupported(coin)
		for _, entry := range coin.entries {
			if entry.batch.epoch != epoch || entry.state.isClosed || entry.state.confidence >= Voted {
				continue
			}
			confidence := None
			if supported != nil && supported.ID == entry.getPayment().ID {
				confidence = Voted
			}
			v.setConfidence(entry.batch, entry.state, confidence)
		}
	}
	for _, batch := range epoch.batches {
		v.voteWithoutRivals(batch)
	}
	epoch.isFrozen = true
	v.handleEpochChange()
}

// handleEpochChange invalidates what was derived from the set of live epochs and their phases.
func (v *Voter) handleEpochChange() {
	v.inbox.resetBounds()
	for _, coin := range v.conflicts {
		coin.needsStep = true
	}
}

// voteWithoutRivals votes for every entry of a batch that has no rival and whose coin is unspent.
func (v *Voter) voteWithoutRivals(batch *batchState) {
	for _, entry := range batch.entries {
		if !entry.isOpposed && !entry.isClosed && entry.coin == nil && entry.confidence < Voted {
			v.setConfidence(batch, entry, Voted)
		}
	}
	if batch.confidence < Voted {
		v.raiseBatch(batch, Voted)
	}
}

// RestoreFreeze marks the closing epoch as frozen, after its batches are restored.
func (v *Voter) RestoreFreeze() {
	v.epochs[0].isFrozen = true
	v.handleEpochChange()
}

// MarkCertified stops every rise, adoption included, in the epochs up to certificateNumber (R7).
func (v *Voter) MarkCertified(certificateNumber uint64) {
	for _, epoch := range v.epochs {
		if epoch.number <= certificateNumber && !epoch.isCertified {
			epoch.isFrozen, epoch.isCertified = true, true
			v.handleEpochChange()
		}
	}
}

// IsFrozen reports whether a live epoch is frozen.
func (v *Voter) IsFrozen(epoch uint64) bool { return v.findEpoch(epoch).isFrozen }
