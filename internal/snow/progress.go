package snow

import "slices"

// ConflictCounts counts, since the start, the coins whose rivals have reached the vote, and how those
// votes ended. A coin that a checkpoint has left out goes to a retry or expires.
type ConflictCounts struct {
	Contested    int `json:"contested_count"`
	ByRounds     int `json:"by_rounds_count"`
	ByCheckpoint int `json:"by_checkpoint_count"`
	LeftOut      int `json:"left_out_count"`
}

// Progress summarizes the live epochs, for pacing and monitoring.
type Progress struct {
	// DecidedBatchCount counts the batches with payments that were ever decided.
	DecidedBatchCount int
	// PendingEntryCount counts the entries of undecided batches, and OldestPendingTicks is the age of the oldest.
	PendingEntryCount, OldestPendingTicks int
	OpenConflictCount                     int
	Conflicts                             ConflictCounts
	// IsClosingSettled means that no answer can change a confidence in the closing epoch.
	IsClosingSettled bool
	// IsClosingDecided means that every batch of the closing epoch is decided, apart from single entries.
	IsClosingDecided bool
	// HasSplitVote means that the rounds have decided a batch and locked no rival of one of its contested coins.
	HasSplitVote bool
	// ClosingIdleTicks is the time since a confidence in the closing epoch changed, apart from those of overtaken batches.
	ClosingIdleTicks int
}

// IsIdle reports whether Step and ListGaps have no work, and a status that is no refresh would be empty.
func (v *Voter) IsIdle() bool {
	v.countInbox()
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			if chain.firstOpen < len(chain.batches) || chain.repair.hasNews || slices.ContainsFunc(chain.batches, v.isActive) {
				return false
			}
		}
	}
	return len(v.conflicts) == 0
}

func (v *Voter) isVoteSplit(coin *coinState) (isSplit bool) {
	for _, entry := range coin.entries {
		if int(entry.state.confidence) >= v.config.Parameters.LockConfidence {
			return false
		}
		isSplit = isSplit || (entry.batch.confidence == v.beta && !entry.state.isClosed)
	}
	return isSplit
}

// IsBatchDecided reports whether the rounds have decided a batch of a live epoch, apart from single entries.
func (v *Voter) IsBatchDecided(epoch uint64, laneIndex, height int) bool {
	return v.findEpoch(epoch).lanes[laneIndex].batches[height].confidence == v.beta
}

// GetProgress returns the current Progress.
func (v *Voter) GetProgress() Progress {
	progress := Progress{
		DecidedBatchCount: v.decidedBatchCount, OpenConflictCount: len(v.conflicts), Conflicts: v.conflictCounts,
		IsClosingSettled: true, IsClosingDecided: true, HasSplitVote: slices.ContainsFunc(v.conflicts, v.isVoteSplit),
		ClosingIdleTicks: v.tick - v.epochs[0].changedTick,
	}
	for _, epoch := range v.epochs {
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				if epoch == v.epochs[0] && !v.isClosed(batch) {
					progress.IsClosingSettled = false
				}
				if batch.confidence < v.beta {
					progress.IsClosingDecided = progress.IsClosingDecided && epoch != v.epochs[0]
					progress.PendingEntryCount += len(batch.Payments)
					progress.OldestPendingTicks = max(progress.OldestPendingTicks, v.tick-batch.addedTick)
				}
			}
		}
	}
	return progress
}
