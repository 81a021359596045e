// Package parallel spreads independent tasks over the processors.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunTasks implements ledger.TaskRunner with one goroutine for each processor.
func RunTasks(taskCount int, run func(task int)) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), taskCount) {
		workers.Go(func() {
			for task := int(startedCount.Add(1)) - 1; task < taskCount; task = int(startedCount.Add(1)) - 1 {
				run(task)
			}
		})
	}
	workers.Wait()
}
