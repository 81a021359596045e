package simulator

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// FaultKind is what a Fault does to its targets. The comments say what happens after Fault.Duration.
type FaultKind string

// Fault kinds.
const (
	FaultStop      FaultKind = "stop"      // stops the process cleanly, as SIGTERM does; then restarts it
	FaultKill      FaultKind = "kill"      // ends the process and keeps all writes; then restarts it
	FaultCrash     FaultKind = "crash"     // a power loss, which drops unsynced records; then restarts
	FaultErase     FaultKind = "erase"     // a crash that empties the disk; then restarts
	FaultBackup    FaultKind = "backup"    // copies the disk for FaultRestore and FaultRollback
	FaultRestore   FaultKind = "restore"   // a crash that restores the files of the last backup, or of the formatted disk; then restarts
	FaultRollback  FaultKind = "rollback"  // like FaultRestore, but from a disk image, which the validator cannot detect locally
	FaultVouch     FaultKind = "vouch"     // ends the process and vouches for the disk (R13); restarts at once
	FaultPause     FaultKind = "pause"     // stops the process; then continues it
	FaultSkew      FaultKind = "skew"      // restarts with the clock moved by Delay; then restarts with it moved back
	FaultSlowDisk  FaultKind = "slow-disk" // multiplies the duration of an fsync by Amount; then restores it
	FaultPartition FaultKind = "partition" // separates the targets from the others; then heals
	FaultCutOut    FaultKind = "cut-out"   // drops what the targets send to the others; then heals
	FaultCutIn     FaultKind = "cut-in"    // drops what the others send to the targets; then heals
	FaultLoss      FaultKind = "loss"      // drops Amount percent of what the targets send; then heals
	FaultDuplicate FaultKind = "duplicate" // duplicates Amount percent of what the targets send; then heals
	FaultReorder   FaultKind = "reorder"   // delays each datagram of the targets by up to Delay; then heals

	FaultPartitionHonest FaultKind = "partition-honest" // like FaultPartition, but faulty validators reach both sides
)

// FaultKinds lists every kind.
var FaultKinds = []FaultKind{FaultStop, FaultKill, FaultCrash, FaultErase, FaultBackup, FaultRestore, FaultRollback, FaultVouch, FaultPause, FaultSkew,
	FaultSlowDisk, FaultPartition, FaultPartitionHonest, FaultCutOut, FaultCutIn, FaultLoss, FaultDuplicate, FaultReorder}

const (
	maxFaultDuration = 24 * time.Hour
	maxRepeatCount   = 10_000
)

// Fault is one timed event of a scenario.
type Fault struct {
	Kind FaultKind
	// Offset is relative to the start of the measured period.
	Offset time.Duration
	// Duration is the time until the fault is undone. Zero means until all faults end, which is
	// at the end of the measured period or after the last fault, whichever is later.
	Duration time.Duration
	// Targets is a list, joined by "+", of: an index, a range such as "3-6", a random share such as "30%",
	// "batchers" (of the open epoch), "leader" (the first of the next checkpoint) and "all". Empty means all.
	// It is resolved at every occurrence.
	Targets string
	// The fault occurs RepeatCount more times, Period apart.
	Period      time.Duration
	RepeatCount int

	Amount float64
	Delay  time.Duration
}

// isConstantSkew reports whether the fault is a clock offset that holds for the whole run, and so needs no restart.
func (f Fault) isConstantSkew() bool {
	return f.Kind == FaultSkew && f.Offset <= 0 && f.Duration == 0 && f.RepeatCount == 0
}

// ParseFault parses the form KIND[,at=D][,for=D][,targets=T][,every=D,repeat=N][,amount=X][,delay=D].
func ParseFault(text string) (Fault, error) {
	fields := strings.Split(text, ",")
	fault := Fault{Kind: FaultKind(fields[0])}
	durations := map[string]*time.Duration{"at": &fault.Offset, "for": &fault.Duration, "every": &fault.Period, "delay": &fault.Delay}
	for _, field := range fields[1:] {
		var err error
		switch name, value, _ := strings.Cut(field, "="); {
		case durations[name] != nil:
			*durations[name], err = time.ParseDuration(value)
		case name == "targets":
			fault.Targets = value
		case name == "repeat":
			fault.RepeatCount, err = strconv.Atoi(value)
		case name == "amount":
			fault.Amount, err = strconv.ParseFloat(value, 64)
		default:
			err = fmt.Errorf("unknown field %q; expected at, for, targets, every, repeat, amount or delay", name)
		}
		if err != nil {
			return Fault{}, fmt.Errorf("fault %q: %w", text, err)
		}
	}
	return fault, nil
}

// String returns the form that ParseFault reads.
func (f Fault) String() string {
	text := fmt.Sprintf("%s,at=%v", f.Kind, f.Offset)
	appendField := func(isSet bool, name string, value any) {
		if isSet {
			text += fmt.Sprintf(",%s=%v", name, value)
		}
	}
	appendField(f.Duration != 0, "for", f.Duration)
	appendField(f.Targets != "", "targets", f.Targets)
	appendField(f.Period != 0, "every", f.Period)
	appendField(f.RepeatCount != 0, "repeat", f.RepeatCount)
	appendField(f.Amount != 0, "amount", f.Amount)
	appendField(f.Delay != 0, "delay", f.Delay)
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (f Fault) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

func (f Fault) validate(validatorCount int, warmUp time.Duration) error {
	var err error
	usesAmount := f.Kind == FaultLoss || f.Kind == FaultDuplicate || f.Kind == FaultSlowDisk
	switch {
	case !slices.Contains(FaultKinds, f.Kind):
		err = fmt.Errorf("unknown kind; expected one of %v", FaultKinds)
	case f.Offset < -warmUp || f.Offset > maxFaultDuration:
		err = fmt.Errorf("expected at from %v to %v", -warmUp, maxFaultDuration)
	case min(f.Duration, f.Period) < 0 || max(f.Duration, f.Period, f.Delay.Abs()) > maxFaultDuration:
		err = fmt.Errorf("expected for, every and the magnitude of delay from 0 to %v", maxFaultDuration)
	case f.RepeatCount < 0 || f.RepeatCount > maxRepeatCount || (f.RepeatCount > 0) != (f.Period > 0) || f.Period*time.Duration(f.RepeatCount) > maxFaultDuration:
		err = fmt.Errorf("expected every and repeat together, with at most %d repetitions within %v", maxRepeatCount, maxFaultDuration)
	case usesAmount && !(f.Amount > 0 && (f.Amount <= 100 || f.Kind == FaultSlowDisk && f.Amount <= 10_000)):
		err = fmt.Errorf("amount is %g; expected more than 0 and at most 100 percent, or a factor of at most 10000", f.Amount)
	case f.Kind == FaultReorder && f.Delay <= 0, f.Kind == FaultSkew && f.Delay == 0:
		err = fmt.Errorf("delay is %v; expected a positive duration, or a negative one for skew", f.Delay)
	default:
		_, err = parseTargets(f.Targets, validatorCount)
	}
	if err != nil {
		return fmt.Errorf("fault %q: %w", f, err)
	}
	return nil
}

// targetSet is a parsed Fault.Targets.
type targetSet struct {
	isListed               []bool
	randomCount            int
	hasBatchers, hasLeader bool
}

func parseTargets(text string, validatorCount int) (targetSet, error) {
	targets := targetSet{isListed: make([]bool, validatorCount)}
	for term := range strings.SplitSeq(text, "+") {
		percentText, isShare := strings.CutSuffix(term, "%")
		switch {
		case text == "" || term == "all":
			targets.isListed = slices.Repeat([]bool{true}, validatorCount)
		case term == "batchers":
			targets.hasBatchers = true
		case term == "leader":
			targets.hasLeader = true
		case isShare:
			percent, err := strconv.ParseFloat(percentText, 64)
			if err != nil || !(percent > 0 && percent <= 100) {
				return targetSet{}, fmt.Errorf("target %q: expected a share of more than 0%% and at most 100%%", term)
			}
			targets.randomCount = max(1, int(percent*float64(validatorCount)/100))
		default:
			firstText, lastText, isRange := strings.Cut(term, "-")
			if !isRange {
				lastText = firstText
			}
			first, firstError := strconv.Atoi(firstText)
			last, lastError := strconv.Atoi(lastText)
			if firstError != nil || lastError != nil || first > last || last >= validatorCount {
				return targetSet{}, fmt.Errorf("target %q: expected all, batchers, leader, a percentage, or an index or range from 0 to %d", term, validatorCount-1)
			}
			for index := first; index <= last; index++ {
				targets.isListed[index] = true
			}
		}
	}
	return targets, nil
}
