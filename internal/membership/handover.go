package membership

import (
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R20. A *handover* replaces the keys of a few seats while the votes go on. Every other change is a *drain*.
// The configurations from one drain to the next are a *series*, in which each index keeps its seat.
const (
	// MaxReplierLag is the most checkpoints that a validator with partial samples can be behind if its replies are to count.
	MaxReplierLag = 4
	// RetirementLeadEpochs before the boundary of its handover, an old key stops answering. So its replies no longer count once that boundary is certified.
	RetirementLeadEpochs = MaxReplierLag + 1
)

// GetMaxHandoverCount returns how many keys one handover can replace: a hundredth, if the other honest reports settle every entry (R8).
func (c *Configuration) GetMaxHandoverCount() int {
	parameters := &c.Parameters
	if parameters.IsSampleComplete() {
		return 0
	}
	spareReportCount := parameters.CountHonest() - (parameters.EligibleLocks + parameters.ExcludeReports - 1)
	return max(0, min((parameters.ValidatorCount+99)/100, spareReportCount))
}

// HasGaplessHandovers reports whether an old key votes up to its boundary, and a new key can vote right after it.
func (c *Configuration) HasGaplessHandovers() bool { return c.ProtocolVersion >= wire.Version10 }

// ListHandedOver returns the indexes whose keys the successor next replaces, in ascending order. It returns nil unless next is a handover.
func (c *Configuration) ListHandedOver(next *Configuration) []protocol.ValidatorIndex {
	if next == nil || len(next.Validators) != len(c.Validators) || next.ProtocolVersion != c.ProtocolVersion {
		return nil
	}
	for index := range c.Validators {
		if next.Validators[index].SeatID != c.Validators[index].SeatID {
			return nil
		}
	}
	if indexes := c.ListReplaced(next); len(indexes) <= c.GetMaxHandoverCount() {
		return indexes
	}
	return nil
}

// ListReplaced returns the indexes that have other keys in later, which is in the series of c.
func (c *Configuration) ListReplaced(later *Configuration) (indexes []protocol.ValidatorIndex) {
	for index := range c.Validators {
		if later.Validators[index].PeerID != c.Validators[index].PeerID {
			indexes = append(indexes, protocol.ValidatorIndex(index))
		}
	}
	return indexes
}

// GetSeriesStart returns the number of the first configuration in the series of configuration number.
func (h *History) GetSeriesStart(number uint64) uint64 {
	return (*h.changes.Load())[number].seriesStart
}

// GetSeriesEnd returns the number of the last known configuration in the series of configuration number.
func (h *History) GetSeriesEnd(number uint64) uint64 {
	changes := *h.changes.Load()
	for number+1 < uint64(len(changes)) && changes[number+1].seriesStart <= number {
		number++
	}
	return number
}

// FindHandoverNumber returns the boundary of the last handover that has replaced the key at index in members, or 0 if its series has none.
func (h *History) FindHandoverNumber(members *Configuration, index protocol.ValidatorIndex) uint64 {
	for number := members.Number; number > h.GetSeriesStart(members.Number); number-- {
		if h.GetChange(number - 1).Configuration.Validators[index].PeerID != members.Validators[index].PeerID {
			return h.GetChange(number).Configuration.FirstEpoch - 1
		}
	}
	return 0
}
