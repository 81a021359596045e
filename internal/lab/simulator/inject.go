package simulator

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// timedAction runs between steps, once the offset is reached.
type timedAction struct {
	offset time.Duration
	run    func() error
}

// scheduleAction keeps the actions sorted, and those of one offset in the order of their scheduling.
func (s *simulation) scheduleAction(offset time.Duration, run func() error) {
	index, _ := slices.BinarySearchFunc(s.actions, offset, func(action timedAction, target time.Duration) int {
		return cmp.Or(cmp.Compare(action.offset, target), -1)
	})
	s.actions = slices.Insert(s.actions, index, timedAction{offset, run})
}

// scheduleFaults schedules every occurrence and its undoing, and sets faultEnd.
func (s *simulation) scheduleFaults() {
	s.faultEnd = s.plan.Duration
	for _, fault := range s.config.Faults {
		s.faultEnd = max(s.faultEnd, fault.Offset+time.Duration(fault.RepeatCount)*fault.Period+fault.Duration)
	}
	for _, fault := range s.config.Faults {
		if !fault.isConstantSkew() {
			s.scheduleFault(fault)
		}
	}
}

func (s *simulation) scheduleFault(fault Fault) {
	for repetition := range fault.RepeatCount + 1 {
		offset := fault.Offset + time.Duration(repetition)*fault.Period
		s.scheduleAction(offset, func() error {
			undo, err := s.injectFault(fault)
			s.scheduleAction(offset+cmp.Or(fault.Duration, s.faultEnd-offset), func() error {
				s.shards[0].logEvent("fault ends: %v", fault)
				return undo()
			})
			return err
		})
	}
}

func (s *simulation) selectTargets(text string) (isTarget []bool, targets []*validator) {
	set, _ := parseTargets(text, len(s.validators)) // validated with the Config
	if set.randomCount > 0 {
		for _, index := range s.random.Perm(len(s.validators))[:set.randomCount] {
			set.isListed[index] = true
		}
	}
	latest := s.findLatestVersion().state
	schedule, members := latest.GetHeader().Schedule, latest.GetGovernance().Current.Validators
	if set.hasBatchers {
		for _, index := range schedule.Batchers[1] {
			set.isListed[members[index].PeerID] = true
		}
	}
	if set.hasLeader && len(schedule.Leaders) > 0 {
		set.isListed[members[schedule.Leaders[0]].PeerID] = true
	}
	for index, isListed := range set.isListed {
		if isListed {
			targets = append(targets, s.validators[index])
		}
	}
	return set.isListed, targets
}

func (s *simulation) findLatestVersion() *ledgerVersion {
	return slices.MaxFunc(s.validators, func(first, second *validator) int {
		return cmp.Compare(len(first.disk.bundles), len(second.disk.bundles))
	}).disk.version
}

func (s *simulation) injectFault(fault Fault) (undo func() error, err error) {
	isTarget, targets := s.selectTargets(fault.Targets)
	if s.config.EventLog != nil {
		var indexes []int
		for _, target := range targets {
			indexes = append(indexes, int(target.index))
		}
		s.shards[0].logEvent("fault starts: %v on %v", fault, indexes)
	}
	degraded := &impairment{isAffected: isTarget}
	switch fault.Kind {
	case FaultPartition, FaultCutOut, FaultCutIn:
		return addCondition(&s.conditions.cuts, &cut{isInside: isTarget, blocksOutbound: fault.Kind != FaultCutIn, blocksInbound: fault.Kind != FaultCutOut}), nil
	case FaultPartitionHonest:
		return addCondition(&s.conditions.cuts, &cut{isInside: isTarget, blocksOutbound: true, blocksInbound: true, isExempt: s.plan.IsFaulty}), nil
	case FaultLoss:
		degraded.lossPercent = fault.Amount
	case FaultDuplicate:
		degraded.duplicationPercent = fault.Amount
	case FaultReorder:
		degraded.maxExtraDelay = fault.Delay
	default:
		for _, target := range targets {
			err = errors.Join(err, target.startFault(fault))
		}
		return func() (err error) {
			for _, target := range targets {
				err = errors.Join(err, target.endFault(fault))
			}
			return err
		}, err
	}
	return addCondition(&s.conditions.impairments, degraded), nil
}

func addCondition[T comparable](conditions *[]T, added T) (undo func() error) {
	*conditions = append(*conditions, added)
	return func() error {
		*conditions = slices.DeleteFunc(*conditions, func(active T) bool { return active == added })
		return nil
	}
}

func (v *validator) startFault(fault Fault) error {
	switch fault.Kind {
	case FaultStop:
		v.disk.hasStoppedCleanly = v.disk.hasStoppedCleanly || v.process != nil && v.process.hasSavedReservations
		v.stopProcess(false)
		v.outageCount++
	case FaultKill, FaultCrash, FaultErase, FaultRestore, FaultRollback:
		v.stopProcess(fault.Kind != FaultKill)
		v.outageCount++
		if fault.Kind != FaultKill && fault.Kind != FaultCrash {
			if v.disk = (disk{version: v.shard.genesisVersion}); fault.Kind != FaultErase && v.backup != nil {
				v.disk = v.backup.copyDurable()
			}
			v.disk.isStale = v.disk.isStale || fault.Kind != FaultRollback
		}
	case FaultBackup:
		backup := v.disk.copyDurable()
		v.backup = &backup
	case FaultVouch:
		v.stopProcess(false)
		v.disk.isStale, v.disk.isVouched, v.disk.hasLostVotes = false, true, v.disk.hasLostVotes || v.disk.isStale
		v.shard.vouchCount++
		return v.startProcess()
	case FaultPause:
		v.setPaused(true)
	case FaultSkew:
		return v.moveClock(fault.Delay)
	case FaultSlowDisk:
		v.syncFactor = fault.Amount
	default: // a network fault
	}
	return nil
}

func (v *validator) endFault(fault Fault) error {
	switch fault.Kind {
	case FaultStop, FaultKill, FaultCrash, FaultErase, FaultRestore, FaultRollback:
		v.outageCount--
		return v.startProcess()
	case FaultPause:
		v.setPaused(false)
	case FaultSkew:
		return v.moveClock(-fault.Delay)
	case FaultSlowDisk:
		v.syncFactor = 1
	default: // nothing to undo
	}
	return nil
}

// moveClock restarts the process. A real one measures intervals with the monotonic reading of time.Time, which
// a step of the wall clock leaves alone. Virtual times have no such reading, so a step would also move every timer.
func (v *validator) moveClock(offset time.Duration) error {
	v.stopProcess(false)
	v.clockOffset += offset
	return v.startProcess()
}

func (s *simulation) applyConstantSkews() {
	for _, fault := range s.config.Faults {
		if fault.isConstantSkew() {
			_, targets := s.selectTargets(fault.Targets)
			for _, target := range targets {
				target.clockOffset += fault.Delay
			}
		}
	}
}
