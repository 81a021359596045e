package snow

import (
	"cmp"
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
	// minSavedBytes keeps a lane full of rivals from costing the other lanes their few exceptions.
	minSavedBytes = 12
	// The exceptions of a lane's active batches get medianLaneFactor times the bytes of the median lane, within these
	// limits. The upper one holds an honest lane in which half of all payments are contested at peak load.
	minLaneExceptionBytes = 96
	maxLaneExceptionBytes = 280
	medianLaneFactor      = 2
	// Those limits count bitmaps. Lists, which keep the confidence of each exception, can take listFactor times as much.
	listFactor = 3
	// A lane that needs floodFactor times its share has a backlog that grows in spite of the share. For floodedTicks it gets
	// floodedLaneBytes, and neither lists nor refreshes. Retries in other lanes and the checkpoint settle its entries.
	floodFactor      = 3
	floodedTicks     = 60
	floodedLaneBytes = 24
	// laneRefreshBytes is what a refresh spends on the exceptions of a lane's inactive batches.
	laneRefreshBytes = 40
	// exceptionOverheadBytes is the run byte and the size prefix of a claim with exceptions.
	exceptionOverheadBytes = 2
	sectionOverheadBytes   = ChainHashSize + 12
)

// laneExceptions holds the claims with exceptions of one lane, in both epochs, oldest first.
type laneExceptions struct {
	active, inactive []*Claim
	activeBytes      int // the least that active can take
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

// BuildStatus returns the sections of this tick's status. The caller sends it, because later ones build on it.
//
// Receivers keep earlier answers, so a status covers only the lanes with an active batch, and omits
// the inactive batches that have exceptions. A refresh covers every lane, and some of the omitted
// batches, in rotation. Exceptions over budgetBytes shrink to a bitmap. They never lower the confidence
// that the status claims for the other entries. A lane whose bitmaps are too large has its newest
// batches omitted, which slows that lane alone.
func (v *Voter) BuildStatus(isRefresh bool, budgetBytes int) []LaneStatus {
	var sections []LaneStatus
	lanes := make([]laneExceptions, v.config.LaneCount)
	for _, epoch := range v.epochs {
		for laneIndex := range epoch.lanes {
			chain := &epoch.lanes[laneIndex]
			if epoch.isCertified || len(chain.batches) == 0 || (!isRefresh && !slices.ContainsFunc(chain.batches, v.isActive)) {
				continue
			}
			budgetBytes -= sectionOverheadBytes
			sections = append(sections, LaneStatus{Epoch: epoch.number, Lane: laneIndex, Claims: v.buildClaims(chain, isRefresh, &lanes[laneIndex])})
			v.attachHash(chain, &sections[len(sections)-1], isRefresh)
		}
	}
	var active []*Claim
	shareBytes := computeLaneShare(lanes)
	v.throttledLanes = v.throttledLanes[:0]
	for laneIndex := range lanes {
		active = append(active, v.limitLane(laneIndex, &lanes[laneIndex], shareBytes)...)
	}
	budgetBytes = shrinkExceptions(active, budgetBytes)
	for offset := range lanes {
		if inactive := lanes[(v.tick+offset)%len(lanes)].inactive; len(inactive) > 0 {
			first := v.tick % len(inactive)
			for _, claim := range omitExcess(slices.Concat(inactive[first:], inactive[:first]), min(laneRefreshBytes, budgetBytes), (*Claim).chooseEncoding) {
				budgetBytes -= claim.getSize()
			}
		}
	}
	return sections
}

// limitLane withdraws and shrinks the claims of one lane until they fit its limits, and returns the active ones that remain.
func (v *Voter) limitLane(laneIndex int, listed *laneExceptions, shareBytes int) []*Claim {
	laneBytes := min(shareBytes, maxLaneExceptionBytes)
	listBytes := listFactor * laneBytes
	if listed.activeBytes > floodFactor*shareBytes {
		v.floodedUntil[laneIndex] = v.tick + floodedTicks
	}
	if v.tick < v.floodedUntil[laneIndex] {
		withdrawClaims(listed.inactive)
		laneBytes, listBytes, listed.inactive = floodedLaneBytes, 0, nil
	}
	kept := omitExcess(listed.active, laneBytes, (*Claim).getLeastSize)
	if len(kept) < len(listed.active) {
		v.throttledLanes = append(v.throttledLanes, laneIndex)
	}
	for _, claim := range kept {
		claim.chooseEncoding()
	}
	shrinkExceptions(kept, listBytes)
	return kept
}

// GetThrottledLanes returns the lanes whose newest batches the last status omitted. The next status overwrites the result.
func (v *Voter) GetThrottledLanes() []int { return v.throttledLanes }

// buildClaims returns a claim for each batch of chain, and adds those with exceptions to listed.
func (v *Voter) buildClaims(chain *laneState, isRefresh bool, listed *laneExceptions) []Claim {
	claims := make([]Claim, len(chain.batches))
	for height, batch := range chain.batches {
		claim, isActive := &claims[height], v.isActive(batch)
		claim.Confidence = batch.confidence
		switch {
		case !batch.hasExceptions():
			// An inactive batch joins the run before it, which is free, or else starts one only in a refresh.
			if !isActive && !isRefresh && height > 0 && claims[height-1].Confidence != batch.confidence {
				claim.Confidence = None
			}
		case isActive:
			claim.Exceptions, batch.refreshCount = batch.getExceptions(), 0
			listed.active, listed.activeBytes = append(listed.active, claim), listed.activeBytes+claim.getLeastSize()
		case isRefresh && v.countRefresh(batch):
			claim.Exceptions = batch.getExceptions()
			listed.inactive = append(listed.inactive, claim)
		default:
			claim.Confidence = None
		}
	}
	return claims
}

// countRefresh counts a refresh since the inactive batch changed, and reports whether it is due for the batch.
func (v *Voter) countRefresh(batch *batchState) bool {
	batch.refreshCount++
	count := batch.refreshCount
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
		sizes[index] = lanes[index].activeBytes
	}
	slices.Sort(sizes)
	return max(medianLaneFactor*sizes[len(sizes)/2], minLaneExceptionBytes)
}

// omitExcess returns the claims that start within limitBytes, and withdraws the others.
func omitExcess(claims []*Claim, limitBytes int, getSize func(*Claim) int) []*Claim {
	count := 0
	for ; count < len(claims) && limitBytes > 0; count++ {
		limitBytes -= getSize(claims[count])
	}
	withdrawClaims(claims[count:])
	return claims[:count]
}

func withdrawClaims(claims []*Claim) {
	for _, claim := range claims {
		*claim = Claim{Confidence: None}
	}
}

// getLeastSize returns the encoded size of a claim with exceptions in the shorter form, even if that loses their confidences.
func (c *Claim) getLeastSize() int {
	return exceptionOverheadBytes + min(c.getListSize(), c.getBitmapSize())
}

// chooseEncoding selects the bitmap if it is smaller and loses nothing, and returns the encoded size.
func (c *Claim) chooseEncoding() int {
	c.IsBitmap = c.getBitmapSize() < c.getListSize() && !slices.ContainsFunc(c.Exceptions, func(exception Exception) bool { return exception.Confidence != None })
	return c.getSize()
}

func (c *Claim) getSize() int {
	if c.IsBitmap {
		return exceptionOverheadBytes + c.getBitmapSize()
	}
	return exceptionOverheadBytes + c.getListSize()
}

// shrinkExceptions turns the longest lists into bitmaps until the claims fit, and returns the unused budget.
func shrinkExceptions(claims []*Claim, budgetBytes int) int {
	for _, claim := range claims {
		budgetBytes -= claim.getSize()
	}
	if budgetBytes >= 0 {
		return budgetBytes
	}
	slices.SortStableFunc(claims, func(a, b *Claim) int { return cmp.Compare(len(b.Exceptions), len(a.Exceptions)) })
	for _, claim := range claims {
		if savedBytes := claim.getListSize() - claim.getBitmapSize(); budgetBytes < 0 && !claim.IsBitmap && savedBytes >= minSavedBytes {
			claim.IsBitmap = true
			budgetBytes += savedBytes
		}
	}
	return budgetBytes
}
