package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// writeTimeout is the time after which a write or fsync that has not returned counts as failed.
const writeTimeout = time.Minute

// ErrWriteTimeout reports a disk that has stopped responding. The call that waits for it can block forever, as can Close.
var ErrWriteTimeout = errors.New("the disk does not respond")

// startWatchdog reports ErrWriteTimeout to Options.OnWriteTimeout, unless stop is called within writeTimeout.
// It waits in two halves, because a pause of the whole process ends any single timer.
func (s *Store) startWatchdog(path string) (stop func()) {
	var isStopped atomic.Bool
	timer := time.AfterFunc(writeTimeout/2, func() {
		time.AfterFunc(writeTimeout/2, func() {
			if !isStopped.Load() && !s.hasTimedOut.Swap(true) {
				s.options.OnWriteTimeout(describeFailure(s.options.Directory, fmt.Errorf("%w: an operation on %s has not returned within %s", ErrWriteTimeout, path, writeTimeout)))
			}
		})
	})
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}
