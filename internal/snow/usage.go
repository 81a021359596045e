package snow

// LaneUsage describes what one lane carried in an epoch.
type LaneUsage struct {
	Bytes int
	// UsefulBytes is the share of the entries that were the first of a coin which the epoch's checkpoint spent.
	UsefulBytes int
}

// MeasureUsage returns the usage of a lane in the closing epoch. The caller invokes it when IsSpent reflects
// that epoch's checkpoint, before Advance. It leaves out the batches that few others have received.
func (v *Voter) MeasureUsage(laneIndex int) (usage LaneUsage) {
	closing := v.epochs[0]
	for _, batch := range closing.lanes[laneIndex].batches[:v.GetSharedLength(closing.number, laneIndex)] {
		if len(batch.Payments) > 0 {
			usage.Bytes += len(batch.Encoded)
			usage.UsefulBytes += len(batch.Encoded) * v.countUsefulEntries(batch) / len(batch.Payments)
		}
	}
	return usage
}

func (v *Voter) countUsefulEntries(batch *batchState) (count int) {
	if v.config.PrefetchPayers != nil {
		v.config.PrefetchPayers(batch.Payments)
	}
	repeated := batch.repeated
	for index := range batch.Payments {
		if len(repeated) > 0 && repeated[0] == index {
			repeated = repeated[1:]
		} else if v.config.IsSpent(&batch.Payments[index]) && batch.getConfidence(index) != None { // None if it was spent before
			count++
		}
	}
	return count
}
