package simulator

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"voltra.dev/voltra/internal/lab/scenario"
)

// MixedRangedPercent and MixedRepeatPercent give a workload with both payment versions, repeats and second devices.
const (
	MixedRangedPercent = 60
	MixedRepeatPercent = 50
)

// GenerateFaults returns count faults that config.Seed determines, spread over config.Seconds.
// Any number of validators can crash or be cut off. A lost or rolled-back disk can count toward the
// faulty fifth (R13), so those faults affect only that fifth, and only if it has no other faulty mode.
func GenerateFaults(config Config, count int) []Fault {
	random := rand.New(rand.NewPCG(config.Seed, streamGenerator))
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(1+random.Int64N(max(limit.Milliseconds(), 1))) * time.Millisecond
	}
	kinds := []FaultKind{FaultKill, FaultCrash, FaultCrash, FaultPause, FaultSkew, FaultSlowDisk, FaultPartition, FaultPartition,
		FaultCutOut, FaultCutIn, FaultLoss, FaultDuplicate, FaultReorder}
	faultyFifth := scenario.ChooseFaultyValidators(config.Seed, config.ValidatorCount)
	if config.Faulty == scenario.FaultyNone && len(faultyFifth) > 0 {
		kinds = append(kinds, FaultErase, FaultRollback, FaultRestore)
	}
	var faults []Fault
	for range count {
		fault := Fault{
			Kind: kinds[random.IntN(len(kinds))], Offset: drawDuration(time.Duration(config.Seconds * float64(time.Second))),
			Duration: drawDuration([]time.Duration{300 * time.Millisecond, 3 * time.Second, 12 * time.Second}[random.IntN(3)]),
			Targets:  []string{"1%", "20%", "30%", "50%", "all", "batchers", "leader"}[random.IntN(7)],
		}
		switch fault.Kind {
		case FaultErase, FaultRollback, FaultRestore:
			var indexes []string
			for _, position := range random.Perm(len(faultyFifth))[:1+random.IntN(len(faultyFifth))] {
				indexes = append(indexes, strconv.Itoa(int(faultyFifth[position])))
			}
			if fault.Targets = strings.Join(indexes, "+"); fault.Kind != FaultErase {
				faults = append(faults, Fault{Kind: FaultBackup, Offset: drawDuration(fault.Offset), Targets: fault.Targets})
			}
		case FaultSkew:
			// A skewed majority moves the checkpoint time, which the history compares with the true time.
			fault.Targets, fault.Delay = "0", drawDuration(5*time.Minute)*time.Duration(1-2*random.IntN(2))
		case FaultSlowDisk:
			fault.Amount = float64(2 + random.IntN(200))
		case FaultLoss, FaultDuplicate:
			fault.Amount = float64(1 + random.IntN(40))
		case FaultReorder:
			fault.Delay = drawDuration(time.Second)
		default:
			if fault.Duration < 2*time.Second && random.IntN(3) == 0 {
				fault.Period, fault.RepeatCount = fault.Duration+drawDuration(2*time.Second), 1+random.IntN(4)
			}
		}
		faults = append(faults, fault)
	}
	return faults
}
