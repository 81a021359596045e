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

// pendingWrites holds the writes to the data directory that have not returned. It is safe for concurrent use.
type pendingWrites struct {
	mutex  sync.Mutex
	writes []pendingWrite // oldest first
}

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
	}
}

// diagnoseDisk returns diagnosis, unless a write hangs. That stops the checkpoints here, which looks like a fault of the network.
func (p *pendingWrites) diagnoseDisk(now time.Time, diagnosis api.Diagnosis) api.Diagnosis {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.writes) == 0 || now.Sub(p.writes[0].startTime) <= maxPendingWriteAge {
		return diagnosis
	}
	return api.Diagnosis{Fault: api.FaultValidator, Code: "slow_disk", Message: fmt.Sprintf(
		"a write or fsync of %s has not returned for %s", filepath.Base(p.writes[0].path), now.Sub(p.writes[0].startTime).Round(time.Second))}
}
