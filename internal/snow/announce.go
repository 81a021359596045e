package snow

import (
	"cmp"
	"math"
	"slices"
)

const (
	// RepeatTicks is the number of statuses that repeat a change, so that the next tick repairs a loss.
	RepeatTicks = 3
	// exceptionRepeatTicks is the same for a decided batch with exceptions, whose claim costs bytes.
	exceptionRepeatTicks = 1
	// undecidedActiveTicks is the time without a change after which an undecided batch is left to refreshes.
	undecidedActiveTicks = 20
	// refreshBackoff spaces the refreshes that list the exceptions of a closed batch: the 1st, 3rd, 9th and so on.
	refreshBackoff = 3
	// The exceptions of a lane's active batches get medianLaneFactor times the bytes of the median lane, within these
	// limits. The upper one holds an honest lane in which half of all payments are contested at peak load.
	minLaneExceptionBytes = 80
	maxLaneExceptionBytes = 400
	medianLaneFactor      = 2
	// A lane that needs floodFactor times its share has a backlog that grows in spite of the share. For floodedTicks it gets
	// floodedLaneBytes, and no refreshes. Retries in other lanes and the checkpoint settle its entries.
	floodFactor      = 3
	floodedTicks     = 60
	floodedLaneBytes = 24
	// minRefreshBytes is what a refresh spends on copies even if the rest of it exceeds the target size.
	minRefreshBytes = 4 * ChainHashSize
	// A copy of a claim adds about runBits to the runs.
	runBits = 8
)

// listedClaim is the claim of a batch with exceptions, and its position in a status.
type listedClaim struct {
	batch    *batchState
	claim    *Claim // None until the status includes it
	bitCount int    // of the exceptions
}

// laneExceptions holds the claims with exceptions of one lane, in both epochs, oldest first.
type laneExceptions struct {
	active, inactive []listedClaim
	activeBits       int
}

func (v *Voter) isActive(batch *batchState) bool {
	switch age := v.tick - batch.changedTick; {
	case age <= exceptionRepeatTicks:
		return true
	case batch.confidence == v.beta:
		return age <= RepeatTicks && !batch.hasExceptions() && len(batch.Payments) > 0 // an empty batch has no vote to repeat
	default:
		return age <= RepeatTicks || (age <= undecidedActiveTicks && !batch.epoch.isFrozen)
	}
}

// needsSection also holds for a batch whose claim is no longer repeated, because reads rely on the repetition of its lock.
func (v *Voter) needsSection(batch *batchState) bool {
	return v.isActive(batch) || (v.tick-batch.changedTick <= RepeatTicks && len(batch.Payments) > 0)
}

// BuildStatus returns this tick's status, with header and received. The caller sends it, because later ones build on it.
//
// Receivers keep earlier answers, so a status covers only the lanes with an active batch, and omits the inactive
// batches that have exceptions. A lane with too many exceptions has its newest batches omitted, which slows that
// lane alone. A refresh covers every lane. Copies, which only repair losses, fill a status up to targetBytes:
// chain hashes that were sent before, decisions whose last round was sent, and in a refresh the omitted inactive batches.
func (v *Voter) BuildStatus(header StatusHeader, targetBytes int, received ...ReceivedChain) *Status {
	isRefresh := header.IsRefresh
	var sections []LaneStatus
	var chains []*laneState // by section
	lanes := make([]laneExceptions, v.config.LaneCount)
	for _, epoch := range v.epochs {
		for laneIndex := range epoch.lanes {
			chain := &epoch.lanes[laneIndex]
			if epoch.isCertified || len(chain.batches) == 0 || (!isRefresh && !slices.ContainsFunc(chain.batches, v.needsSection)) {
				continue
			}
			claims := v.buildClaims(chain, isRefresh, &lanes[laneIndex])
			sections, chains = append(sections, LaneStatus{Epoch: epoch.number, Lane: laneIndex, OmitsHash: true, Claims: claims}), append(chains, chain)
		}
	}
	shareBytes := computeLaneShare(lanes)
	v.throttledLanes = v.throttledLanes[:0]
	for laneIndex := range lanes {
		v.includeActive(laneIndex, &lanes[laneIndex], shareBytes)
	}
	for index, chain := range chains {
		section := &sections[index]
		if isRefresh {
			chain.sentHash.refreshCount++
		}
		if v.isHashRequired(chain, section.Lane) {
			v.attachHash(chain, section, header.Salt)
		}
	}
	status := &Status{StatusHeader: header, Lanes: sections, Received: received}
	v.requiredStatusBytes = v.measureStatus(status, chains)
	if v.omitRepetitions(lanes, v.requiredStatusBytes+minRefreshBytes-cmp.Or(v.config.MaxStatusBytes, math.MaxInt)) {
		v.requiredStatusBytes = v.measureStatus(status, chains)
	}
	if isRefresh {
		v.requiredRefreshBytes = v.requiredStatusBytes + minRefreshBytes
		targetBytes = max(targetBytes, v.requiredRefreshBytes)
	}
	v.includeCopies(status, chains, lanes, targetBytes)
	return status
}

// measureStatus sets the lock corrections of status, whose sections are about chains, and returns its encoded size.
func (v *Voter) measureStatus(status *Status, chains []*laneState) int {
	for index, chain := range chains {
		status.Lanes[index].LockCorrection = v.computeLockCorrection(chain, status.Lanes[index].Claims)
	}
	v.encoded = status.appendTo(v.encoded[:0])
	return len(v.encoded)
}

// includeActive includes the oldest active claims of one lane that start within its limit.
func (v *Voter) includeActive(laneIndex int, listed *laneExceptions, shareBytes int) {
	freeBits := 8 * min(shareBytes, maxLaneExceptionBytes)
	if listed.activeBits > 8*floodFactor*shareBytes {
		v.floodedUntil[laneIndex] = v.tick + floodedTicks
	}
	isFlooded := v.tick < v.floodedUntil[laneIndex]
	if v.floodedEpochs[laneIndex] = 0; isFlooded {
		freeBits, listed.inactive = 8*floodedLaneBytes, nil
	}
	for _, next := range listed.active {
		if freeBits <= 0 {
			if v.throttledLanes = append(v.throttledLanes, laneIndex); isFlooded {
				v.floodedEpochs[laneIndex] = next.batch.Epoch
			}
			return
		}
		*next.claim, freeBits = next.batch.getClaim(), freeBits-next.bitCount
		next.batch.hasAnnouncedLastRound = v.isInLastRound(next.batch)
	}
}

// isInLastRound reports whether the claim of batch lets a receiver decide every entry that this validator supports.
func (v *Voter) isInLastRound(batch *batchState) bool {
	return batch.confidence >= v.beta-1 && !slices.ContainsFunc(batch.entries, func(entry *entryState) bool {
		return entry.confidence != None && entry.confidence < v.beta-1
	})
}

// includeCopies fills status up to targetBytes with the copies that are due, those that have waited longest first. A copy that does not fit
// stays due. Chain hashes leave half of the bytes if there are inactive claims, and the lanes take turns with those.
// A single byte too many costs each receiver a second datagram, so only the first claim of a refresh can exceed targetBytes.
func (v *Voter) includeCopies(status *Status, chains []*laneState, lanes []laneExceptions, targetBytes int) {
	freeBytes := targetBytes - v.requiredStatusBytes
	turnCount := 0
	for _, listed := range lanes {
		slices.SortStableFunc(listed.inactive, func(a, b listedClaim) int { return cmp.Compare(a.batch.refreshedTick, b.batch.refreshedTick) })
		turnCount = max(turnCount, len(listed.inactive))
	}
	var due []int
	for index, chain := range chains {
		if v.isHashCopyDue(chain) {
			due = append(due, index)
		}
	}
	slices.SortStableFunc(due, func(a, b int) int { return cmp.Compare(chains[a].sentHash.tick, chains[b].sentHash.tick) })
	due = due[:min(len(due), max(freeBytes, 0)/ChainHashSize/min(1+turnCount, 2))]
	for _, index := range due {
		v.attachHash(chains[index], &status.Lanes[index], status.Salt)
	}
	freeBits := 8 * (freeBytes - len(due)*ChainHashSize)
	var copies []listedClaim
	minCopyCount := 0
	if status.IsRefresh {
		minCopyCount = 1
	}
	for turn := 0; turn < turnCount*len(lanes) && freeBits > 0; turn++ {
		if inactive := lanes[(v.tick+turn)%len(lanes)].inactive; turn/len(lanes) < len(inactive) {
			next := inactive[turn/len(lanes)]
			*next.claim, freeBits, copies = next.batch.getClaim(), freeBits-next.bitCount-runBits, append(copies, next)
		}
	}
	for v.measureStatus(status, chains) > targetBytes && len(copies) > minCopyCount {
		*copies[len(copies)-1].claim, copies = Claim{Confidence: None}, copies[:len(copies)-1]
	}
	for _, sent := range copies {
		if sent.batch.refreshedTick = v.tick; !v.isActive(sent.batch) {
			sent.batch.refreshCount++
		}
	}
}

// GetFloodedEpoch returns the epoch of the oldest batch that the last status omitted because its lane is flooded, or 0.
func (v *Voter) GetFloodedEpoch(laneIndex int) uint64 { return v.floodedEpochs[laneIndex] }

// ResetLane forgets that a lane was flooded. The caller invokes it when the batcher has left the live epochs.
func (v *Voter) ResetLane(laneIndex int) { v.floodedUntil[laneIndex] = 0 }

// GetRequiredStatusBytes returns the least size of the last status or of the last refresh, whichever is greater.
func (v *Voter) GetRequiredStatusBytes() int {
	return max(v.requiredStatusBytes, v.requiredRefreshBytes)
}

// buildClaims returns a claim for each batch of chain. Those with exceptions are None, and added to listed if they are due.
func (v *Voter) buildClaims(chain *laneState, isRefresh bool, listed *laneExceptions) []Claim {
	if v.config.OmitsClaims != nil && v.config.OmitsClaims() { // LaneStatus.LockCorrection still shows the locks, on which reads rely.
		return slices.Repeat([]Claim{{Confidence: None}}, len(chain.batches))
	}
	claims := make([]Claim, len(chain.batches))
	for height, batch := range chain.batches {
		claim, isActive := &claims[height], v.isActive(batch)
		claim.Confidence = None
		switch {
		case !batch.hasExceptions():
			// An inactive batch joins the run before it, which is free, or else starts one only in a refresh.
			if isActive || isRefresh || height == 0 || claims[height-1].Confidence == batch.confidence {
				claim.Confidence = batch.confidence
			}
		case isActive && batch.hasAnnouncedLastRound && (v.isClosed(batch) || batch.isDecisionDeferred): // Only a receiver that has lost that status needs this one.
			listed.inactive, batch.refreshCount = append(listed.inactive, v.measureClaim(batch, claim)), 0
		case isActive:
			next := v.measureClaim(batch, claim)
			listed.active, listed.activeBits, batch.refreshCount = append(listed.active, next), listed.activeBits+next.bitCount, 0
		case !isRefresh:
		case v.isRefreshDue(batch):
			listed.inactive = append(listed.inactive, v.measureClaim(batch, claim))
		default:
			batch.refreshCount++
		}
	}
	return claims
}

func (v *Voter) measureClaim(batch *batchState, position *Claim) listedClaim {
	writer, claim := bitWriter{bytes: v.encoded[:0]}, batch.getClaim()
	claim.writeExceptions(&writer)
	v.encoded = writer.bytes
	return listedClaim{batch: batch, claim: position, bitCount: writer.bitCount}
}

func (b *batchState) getClaim() Claim {
	return Claim{Confidence: b.confidence, Exceptions: b.getExceptions()}
}

// isRefreshDue reports whether the next refresh should list the exceptions of an inactive batch.
func (v *Voter) isRefreshDue(batch *batchState) bool {
	count := batch.refreshCount + 1
	for count%refreshBackoff == 0 {
		count /= refreshBackoff
	}
	return count == 1 || !v.isClosed(batch)
}

// computeLaneShare returns the bytes for the exceptions of each lane's active batches, before the upper limit.
// A minority of lanes cannot raise it.
func computeLaneShare(lanes []laneExceptions) int {
	sizes := make([]int, len(lanes))
	for index := range lanes {
		sizes[index] = lanes[index].activeBits / 8
	}
	slices.Sort(sizes)
	return max(medianLaneFactor*sizes[len(sizes)/2], minLaneExceptionBytes)
}
