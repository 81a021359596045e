package snow

import (
	"cmp"
	"slices"
)

const (
	// repeatTicks is the number of statuses that repeat a change, so that the next tick repairs a loss.
	repeatTicks = 3
	// stuckTicks is the time without a change after which an undecided batch is left to refreshes.
	stuckTicks = 20
	// minSavedBytes keeps a lane full of rivals from costing the other lanes their few exceptions.
	minSavedBytes = 12
	// maxLaneExceptionBytes bounds a lane that is full of rivals, even as bitmaps. It holds the active
	// batches of an honest lane in which half of all payments are contested at peak load.
	maxLaneExceptionBytes = 280
	// exceptionOverheadBytes is the run byte and the size prefix of a claim with exceptions.
	exceptionOverheadBytes = 2
	sectionOverheadBytes   = ChainHashSize + 12
)

func (v *Voter) isActive(batch *batchState) bool {
	age := v.tick - batch.changedTick
	return age <= repeatTicks || (batch.confidence < v.beta && age <= stuckTicks)
}

// BuildStatus returns the sections of this tick's status.
//
// Receivers keep earlier answers, so a status covers only the lanes with an active batch, and omits
// the inactive batches that have exceptions. A refresh covers every lane, and as many of the omitted
// batches as fit budgetBytes, in rotation. Exceptions over the budget shrink to a bitmap. They never
// lower the confidence that the status claims for the other entries. A lane whose bitmaps are too
// large has its newest batches omitted, which slows that lane alone.
func (v *Voter) BuildStatus(isRefresh bool, budgetBytes int) []LaneStatus {
	var sections []LaneStatus
	var active, inactive []*Claim
	for _, epoch := range v.epochs {
		for laneIndex := range epoch.lanes {
			batches := epoch.lanes[laneIndex].batches
			if epoch.isCertified || len(batches) == 0 || (!isRefresh && !slices.ContainsFunc(batches, v.isActive)) {
				continue
			}
			claims, laneBytes := make([]Claim, len(batches)), 0
			for height, batch := range batches {
				claim, isActive := &claims[height], v.isActive(batch)
				claim.Confidence = batch.confidence
				if len(batch.entries) == 0 {
					continue
				}
				if !isActive && !isRefresh {
					claim.Confidence = None
				} else if isActive && laneBytes > maxLaneExceptionBytes {
					claim.Confidence = None // it waits for the lane's earlier batches
				} else if claim.Exceptions = batch.appendExceptions(nil); len(claim.Exceptions) > 0 && isActive {
					active = append(active, claim)
					laneBytes += exceptionOverheadBytes + min(claim.getListSize(), claim.getBitmapSize())
				} else if len(claim.Exceptions) > 0 {
					inactive = append(inactive, claim)
				}
			}
			budgetBytes -= sectionOverheadBytes
			sections = append(sections, LaneStatus{Epoch: epoch.number, Lane: laneIndex, Claims: claims})
			v.attachHash(&epoch.lanes[laneIndex], &sections[len(sections)-1], isRefresh)
		}
	}
	budgetBytes = shrinkExceptions(active, budgetBytes)
	for offset := range inactive {
		claim := inactive[(v.tick+offset)%len(inactive)]
		if budgetBytes -= claim.chooseEncoding(); budgetBytes < 0 {
			*claim = Claim{Confidence: None}
		}
	}
	return sections
}

// chooseEncoding selects the bitmap if it is smaller and loses nothing, and returns the encoded size.
func (c *Claim) chooseEncoding() int {
	listSize, bitmapSize := c.getListSize(), c.getBitmapSize()
	c.IsBitmap = bitmapSize < listSize && !slices.ContainsFunc(c.Exceptions, func(exception Exception) bool { return exception.Confidence != None })
	if c.IsBitmap {
		return exceptionOverheadBytes + bitmapSize
	}
	return exceptionOverheadBytes + listSize
}

// shrinkExceptions turns the longest lists into bitmaps until the claims fit, and returns the unused budget.
func shrinkExceptions(claims []*Claim, budgetBytes int) int {
	for _, claim := range claims {
		budgetBytes -= claim.chooseEncoding()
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
