package promises

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// A validator may answer while it is maxCertificateLag checkpoints behind, and has lagDetectionTime to notice more.
	maxCertificateLag = 2
	lagDetectionTime  = Millis(5000)
)

// checkSnapshots compares all reads of each checkpoint, and the receipts with them.
func (c *checker) checkSnapshots(others []*Record) {
	firstReads := map[uint64]CheckpointRead{}
	for _, record := range append([]*Record{c.record}, others...) {
		if record.NetworkID != c.record.NetworkID {
			continue
		}
		for _, read := range record.Checkpoints {
			first, isKnown := firstReads[read.Number]
			if !isKnown {
				firstReads[read.Number] = read
			} else if read.Root != first.Root {
				c.AddViolation(PromiseSameSnapshot, "checkpoint %d has root %x on validator %d and %x on validator %d", read.Number, first.Root[:8], first.Validator, read.Root[:8], read.Validator)
			}
			if read.TotalSupply != c.record.TotalSupply {
				c.AddViolation(PromiseConstantSupply, "checkpoint %d has supply %d on validator %d, expected %d", read.Number, read.TotalSupply, read.Validator, c.record.TotalSupply)
			}
		}
	}
	for _, receipt := range c.record.Receipts {
		current := &c.outcomes[receipt.PaymentIndex]
		if read, isKnown := firstReads[receipt.Number]; isKnown && read.Root != receipt.Root {
			c.AddViolation(PromiseSameSnapshot, "%s: the receipt has root %x for checkpoint %d, expected %x", current, receipt.Root[:8], receipt.Number, read.Root[:8])
		}
		if !receipt.IsPathValid || receipt.HasInvalidCertificate || receipt.Number > current.claimedEpoch {
			c.AddViolation(PromiseCutoff, "%s: the receipt for checkpoint %d does not prove that snapshot %d holds it", current, receipt.Number, current.claimedEpoch)
		}
	}
	for _, index := range c.record.MissingReceipts {
		c.AddViolation(PromiseDurability, "payment %d of the record is final, but no audited validator served its receipt", index)
	}
	certified := c.newCertifiedTimeline()
	for _, read := range c.record.Checkpoints {
		if required := certified.getRequiredNumber(read.SentAt); read.IsLatest && read.Number < required {
			c.AddViolation(PromiseFreshness, "validator %d served checkpoint %d as the latest at %s, expected at least %d or status 503", read.Validator, read.Number, read.SentAt, required)
		}
	}
}

// checkCutoffs checks that each final payment is in the snapshot that it named, and in each one with a later cutoff.
func (c *checker) checkCutoffs() {
	cutoffs := map[uint64]Millis{}
	for _, read := range c.record.Checkpoints {
		cutoffs[read.Number] = read.Cutoff
	}
	for index := range c.outcomes {
		current := &c.outcomes[index]
		if current.audited == nil {
			continue
		}
		appliedNumber := current.audited.Epoch
		if appliedNumber > current.claimedEpoch {
			c.AddViolation(PromiseCutoff, "%s: an answer named snapshot %d, but checkpoint %d applied it", current, current.claimedEpoch, appliedNumber)
		}
		if cutoff, isKnown := cutoffs[appliedNumber-1]; isKnown && current.firstFinal.ReceivedAt+c.expectations.ClockTolerance+1 < cutoff {
			c.AddViolation(PromiseCutoff, "%s: final at %s, but not in snapshot %d with cutoff %s", current, current.firstFinal.ReceivedAt, appliedNumber-1, cutoff)
		}
	}
}

// certifiedTimeline holds the reads that raised the highest known checkpoint, in time order.
type certifiedTimeline []CheckpointRead

func (c *checker) newCertifiedTimeline() (timeline certifiedTimeline) {
	byTime := func(first, second CheckpointRead) int { return cmp.Compare(first.ReceivedAt, second.ReceivedAt) }
	for _, read := range slices.SortedFunc(slices.Values(c.record.Checkpoints), byTime) {
		if len(timeline) == 0 || read.Number > timeline[len(timeline)-1].Number {
			timeline = append(timeline, read)
		}
	}
	return timeline
}

// getRequiredNumber returns the checkpoint that every answer to a request at sentAt must reflect.
func (t certifiedTimeline) getRequiredNumber(sentAt Millis) uint64 {
	count := sort.Search(len(t), func(index int) bool { return t[index].ReceivedAt > sentAt-lagDetectionTime })
	if count == 0 {
		return 0
	}
	return max(t[count-1].Number, maxCertificateLag) - maxCertificateLag
}
