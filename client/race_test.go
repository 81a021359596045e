//go:build race

package client

import "runtime"

// Go 1.26 gives the timers of a synctest bubble one race context, and crashes if two threads fire
// timers at once. The detector goes by happens-before order, so it needs no parallelism.
func init() { runtime.GOMAXPROCS(1) }
