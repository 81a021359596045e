package replica

import (
	"fmt"
	"time"
)

// GetStatus implements Machine.
func (r *Replica) GetStatus() Status {
	progress := r.voter.GetProgress()
	status := Status{
		State: StateVoting, IsReady: r.isReady(), IsIsolated: r.reads.IsIsolated(), IsStale: r.recovery.GetPhase().IsStale(), Detail: r.recovery.DescribeWait(),
		Checkpoint: r.header.Number, HighestCertificate: r.downloader.GetHighestNumber(), View: r.coordinator.GetView(),
		PendingEntryCount: progress.PendingEntryCount, OpenConflictCount: progress.OpenConflictCount, Conflicts: progress.Conflicts,
		TrackedPaymentCount: r.gateway.CountTracked(), Lateness: r.gateway.GetLateness(), StatusBytes: r.fastPath.GetHealth().StatusBytes,
		OldestPendingAge:   time.Duration(progress.OldestPendingTicks) * r.config.Timing.Tick,
		SampleResponseRate: float64(r.detector.CountResponsive(r.now)) / float64(r.members.Parameters.SampleSize),
		ClockOffset:        r.clockOffset, ContactDuration: r.reads.GetContactDuration(), Egress: r.config.Egress.GetStatus(),
		BlockReason: r.coordinator.GetBlockReason(), HasLostVotes: r.recovery.GetPermissions().NeedsApprovals, Conflict: r.conflict,
		Admission: r.gateway.GetAdmission(), HasBacklog: r.queueDelays.HasBacklog(), SilenceAge: r.reads.MeasureSilenceAge(),
	}
	status.IsKnownCurrent = r.isVoting() && r.downloader.HasLeftSlowReplay()
	status.LacksReservation = r.isVoting() && status.HighestCertificate > status.Checkpoint && !r.recovery.NeedsCatchUp() && !r.recovery.IsReserved(r.header.Number+1)
	switch {
	case r.conflict != nil:
		status.State, status.Detail = StateFollowing, r.conflict.Error()
	case r.isRetiring():
		status.State, status.IsReady, status.IsObserver = StateFollowing, false, true
		status.Detail = fmt.Sprintf("this validator's key signs its last checkpoints; the seat's new key takes over in epoch %d", r.retirementNumber+1)
	case r.reads.IsBehind():
		status.State = StateSyncing
		status.Detail = fmt.Sprintf("catching up from checkpoint %d to certificate %d", r.header.Number, r.downloader.GetHighestNumber())
	case !r.recovery.GetPermissions().CanStore:
		status.State = StateSyncing
	case !r.isVoting():
		status.State = StateFollowing
	case !r.reads.HasContact():
		status.Detail = "too few validators have confirmed the applied checkpoint, so the local state may be old"
	}
	return status
}
