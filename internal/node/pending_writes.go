package node

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/api"
)

// maxPendingWriteAge exceeds maxSyncDuration, because no vote waits for the larger writes of an image.
const maxPendingWriteAge = 3 * time.Second

// slowWriteWindow is the period over which the durations of slow writes are added.
const slowWriteWindow = 4 * maxPendingWriteAge

// diskSymptomCodes are the diagnoses that a slow disk causes by delaying the checkpoints.
var diskSymptomCodes = []string{"catching_up", "joining", "not_ready", "low_response"}

// pendingWrites holds the writes to the data directory that have not returned, and the recent slow ones. It is safe for concurrent use.
type pendingWrites struct {
	mutex  sync.Mutex
	writes []pendingWrite // oldest first
	// slowPeriods are the disjoint periods of the writes that took over maxSyncDuration, oldest first.
	slowPeriods []writePeriod
}

type writePeriod struct{ startTime, endTime time.Time }

type pendingWrite struct {
	path      string
	startTime time.Time
}

// observeWrite implements disk.WriteObserver.
func (p *pendingWrites) observeWrite(path string) (end func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	write := pendingWrite{path, time.Now()}
	p.writes = append(p.writes, write)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		index := slices.Index(p.writes, write)
		p.writes = slices.Delete(p.writes, index, index+1)
		if now := time.Now(); now.Sub(write.startTime) > maxSyncDuration {
			p.addSlowPeriod(writePeriod{write.startTime, now})
		}
	}
}

// addSlowPeriod merges added with the periods of concurrent writes, and drops those before slowWriteWindow.
func (p *pendingWrites) addSlowPeriod(added writePeriod) {
	p.slowPeriods = slices.DeleteFunc(p.slowPeriods, func(period writePeriod) bool {
		overlaps := period.endTime.After(added.startTime)
		if overlaps && period.startTime.Before(added.startTime) {
			added.startTime = period.startTime
		}
		return overlaps || added.endTime.Sub(period.endTime) > slowWriteWindow
	})
	p.slowPeriods = append(p.slowPeriods, added)
}

// diagnoseDisk returns diagnosis, unless the disk is its cause. A write that hangs stops the checkpoints here,
// which looks like a fault of the network, and slow writes make the validator lag.
func (p *pendingWrites) diagnoseDisk(now time.Time, diagnosis api.Diagnosis) api.Diagnosis {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.writes) > 0 && now.Sub(p.writes[0].startTime) > maxPendingWriteAge {
		return api.Diagnosis{Fault: api.FaultValidator, Code: "slow_disk", Message: fmt.Sprintf(
			"a write or fsync of %s has not returned for %s", filepath.Base(p.writes[0].path), now.Sub(p.writes[0].startTime).Round(time.Second))}
	}
	var slowDuration time.Duration
	for _, period := range p.slowPeriods {
		slowDuration += max(0, min(now.Sub(period.startTime), slowWriteWindow)-now.Sub(period.endTime))
	}
	if 2*slowDuration > slowWriteWindow && slices.Contains(diskSymptomCodes, diagnosis.Code) {
		return api.Diagnosis{Fault: api.FaultValidator, Code: "slow_disk", Message: fmt.Sprintf(
			"writes and fsyncs of over %s each took %s of the last %s; %s", maxSyncDuration, slowDuration.Round(time.Second), slowWriteWindow, diagnosis.Message)}
	}
	return diagnosis
}
