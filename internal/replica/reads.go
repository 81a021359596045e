package replica

import (
	"time"

	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/payment"
)

// This file connects package reads.

func (r *Replica) newReadMonitor(now time.Time) *reads.Monitor {
	return reads.NewMonitor(now, reads.Config{
		Members: r.members, Self: r.config.Self, Actions: &r.output.Actions, Voter: r.voter, Leases: r.leases, Tracker: r.tracker,
		Random: r.random, Seed: r.config.Seed, Nonce: r.recovery.GetNonce(),
	}, reads.Env{
		GetTime:             r.getTime,
		GetTickInterval:     func() time.Duration { return r.config.Timing.Tick },
		GetHeader:           r.getHeader,
		GetDrainNumber:      r.getDrainNumber,
		GetHighestNumber:    r.downloader.GetHighestNumber,
		GetPermissions:      r.recovery.GetPermissions,
		GetCheckpointLock:   func() reads.CheckpointLock { return r.coordinator },
		ListFetchedPayments: r.listFetchedPayments,
		CountBatches: func(epoch uint64, laneIndex int) int {
			return len(r.fastPath.FindEpoch(epoch).GetBatches(laneIndex))
		},
		RequestTicks: r.idle.recordRequest,
	})
}

func (r *Replica) isReady() bool { return r.reads.IsReady() }

// IsAccountCurrent implements Machine.
func (r *Replica) IsAccountCurrent(requestedAt time.Time, address payment.Address) bool {
	return r.reads.IsAccountCurrent(requestedAt, address)
}

// IsCheckpointCurrent implements Machine.
func (r *Replica) IsCheckpointCurrent(requestedAt time.Time) bool {
	return r.reads.IsCheckpointCurrent(requestedAt)
}
