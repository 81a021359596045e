package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/recovery"
	"voltra.dev/voltra/internal/wire"
)

// buildTimedReport returns the report of the closing epoch with its two clocks (R11).
func (r *Replica) buildTimedReport(now time.Time) checkpoint.Report {
	members := r.leases.GetSample(r.getClosingEpoch().GetNumber()).Members
	r.networkClock.CompareWithPeers(now, slices.DeleteFunc(slices.Clone(members), func(member protocol.ValidatorIndex) bool { return member == r.config.Self }))
	networkTime := time.UnixMilli(int64(r.networkClock.ReadMillis(now)))
	// The members' clocks can have stepped too since their lease acks. A second is the resolution of expires_at.
	if networkTime.Sub(now).Abs() > time.Second {
		for _, member := range members {
			r.leases.ExpireGrants(member)
		}
	}
	report := r.BuildReport(networkTime)
	r.observeNetworkClock(now)
	r.output.AppendRecord(r.header.Number+protocol.LiveEpochCount, wire.RecordSteadyClock, r.steadyClock.EncodePeriod(now))
	report.SteadyClockMillis, report.CanLackVotes = r.steadyClock.ReadMillis(now), r.canLackVotes()
	report.CanBeImage = r.canBeImage()
	return report
}

func (r *Replica) observeNetworkClock(now time.Time) {
	if clockMillis, isKnown := r.networkClock.ReadSupportedMillis(now); isKnown {
		r.steadyClock.ObserveClock(now, clockMillis)
	}
}

// canBeImage is false for the stalled path of a first start at the genesis, before which nothing is final.
func (r *Replica) canBeImage() bool {
	permissions := r.recovery.GetPermissions()
	followsGenesis := permissions.FirstOwnEpoch == protocol.FirstBatchEpoch && r.header.Number < recovery.BindingEpochCount
	return permissions.CanBeImage && !followsGenesis
}

func (r *Replica) hasExpired(entry *lane.Payment, nowMillis uint64) bool {
	return ledger.IsExpiredByClock(r.config.Ledger, r.members.ProtocolVersion, entry, nowMillis)
}

// listExpiredEntries returns the indexes of the payments of batch that have expired by the network clock, and so get no vote (R11).
func (r *Replica) listExpiredEntries(batch *lane.Batch) (indexes []int) {
	nowMillis := r.networkClock.ReadLatestMillis(r.now)
	for index := range batch.Payments {
		if r.hasExpired(&batch.Payments[index], nowMillis) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
