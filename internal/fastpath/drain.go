package fastpath

import (
	"time"
)

// R20. If the closing epoch is the boundary of a drain, the open one belongs to the next configuration, and this Engine takes no batch of it.
// The batchers then stay in the closing epoch, and stop drainLeadTicks before the end of its grace period.
const drainLeadTicks = 3

func (e *Engine) isBeyondBoundary(epoch uint64) bool {
	boundary := e.env.GetDrainNumber()
	return boundary != 0 && epoch > boundary
}

// IsDraining reports whether the honest batchers have sealed their last batches of this configuration.
func (e *Engine) IsDraining(now time.Time) bool {
	return e.isBeyondBoundary(e.epochs[1].number) &&
		(e.voter.IsFrozen(e.epochs[0].number) || e.GetGracePeriodEnd().Sub(now) <= drainLeadTicks*e.env.GetTiming().Tick)
}
