package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLowerPriorityAffectsOnlyItsGoroutine(t *testing.T) {
	getNice := func() int {
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // It fails only for another process.
		return 20 - priority
	}
	initial, results := getNice(), make(chan int)
	go func() {
		lowerThreadPriority()
		results <- getNice()
	}()
	require.Equal(t, min(initial+backgroundNiceIncrement, 19), <-results)
	for range 100 {
		go func() { results <- getNice() }()
		require.Equal(t, initial, <-results)
	}
}
