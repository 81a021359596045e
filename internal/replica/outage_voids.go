package replica

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// R15. After an outage, a void without a proof can have too few locks to be eligible and too many to be excluded. A validator that then locked
// a credit of its target would reject it, and block the checkpoint. The validators without a lock on such a void are no quorum.
// So its holders omit their claims, and no round gives that lock before the void's checkpoint.

// outageVoidState holds the voids without a proof that this validator had locked when it last had no quorum.
type outageVoidState struct {
	voids []lockedVoid
	// hasCredit is the result of hasFundableOutageVoid at checkedAt.
	checkedAt time.Time
	hasCredit bool
}

type lockedVoid struct {
	*lane.Void
	epoch uint64
}

func (r *Replica) recordOutageVoids(now time.Time) {
	state, p := &r.outageVoids, &r.members.Parameters
	if r.isVoting() && r.detector.CountResponsive(now)*p.ValidatorCount >= p.Quorum*p.SampleSize {
		state.voids = slices.DeleteFunc(state.voids, func(void lockedVoid) bool { return void.epoch <= r.header.Number })
		return
	}
	state.voids = nil
	locks := r.voter.NewLockIndex()
	for _, epoch := range r.fastPath.GetEpochs() {
		for laneIndex := range epoch.GetBatchers() {
			for _, batch := range epoch.GetBatches(laneIndex) {
				for index := range batch.Voids {
					if void := &batch.Voids[index]; void.Authority == payment.AuthorityUnpayable && locks.IsLocked(&batch.Payments[void.Index]) {
						state.voids = append(state.voids, lockedVoid{void, epoch.GetNumber()})
					}
				}
			}
		}
	}
}

// hasFundableOutageVoid reports whether locks on all live credits could make a validator reject one of the recorded voids.
func (r *Replica) hasFundableOutageVoid() bool {
	state, p := &r.outageVoids, &r.members.Parameters
	// That many reports leave no entry undetermined (R8).
	if len(state.voids) == 0 || r.detector.CountResponsive(r.now)*p.ValidatorCount >= (p.EligibleLocks+p.ExcludeReports-1)*p.SampleSize {
		return false
	}
	if !state.checkedAt.Equal(r.now) {
		check := r.voidGuard.NewVoidCheck(p, nil, func(*lane.Payment) bool { return true })
		state.checkedAt, state.hasCredit = r.now, slices.ContainsFunc(state.voids, func(void lockedVoid) bool { return check.CanCreditsOppose(void.Void) })
	}
	return state.hasCredit
}
