package node

import (
	"context"
	"sync"
	"time"
)

// startSaleRestore indexes the stored checkpoints from before the start of the process, newest first, so that
// a late wait finds their payments. It uses at most half a core, until the returned function is called.
func (s *session) startSaleRestore(ctx context.Context) (stop func()) {
	n, keys, header := s.node, s.state, s.state.GetHeader()
	if n.unindexedNumber == nil {
		n.unindexedNumber = new(header.Number)
	}
	ctx, cancel := context.WithCancel(ctx)
	var restorer sync.WaitGroup
	restorer.Go(func() {
		n.waitForChanges(ctx, header) // Only its own configuration decodes a checkpoint.
		for number := n.unindexedNumber; *number > 0 && ctx.Err() == nil; {
			startTime := time.Now()
			applied, isStored := s.store.ReadApplied(*number, keys)
			if *number--; !isStored || !n.server.RestoreSales(*number+1, applied) {
				*number = 0
			}
			select {
			case <-time.After(time.Since(startTime)):
			case <-ctx.Done():
			}
		}
	})
	return func() {
		cancel()
		restorer.Wait()
	}
}
