package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestFloodOfOneAccountDelaysAnotherByFewProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const proofDuration = 10 * time.Millisecond
		var queue proofQueue
		ctx, cancel := context.WithCancel(t.Context())
		for range 1000 {
			go func() {
				if release, isAcquired := queue.AcquirePermit(ctx, payment.Address{1}); isAcquired {
					time.Sleep(proofDuration)
					release()
				}
			}()
		}
		synctest.Wait()
		start := time.Now()
		release, isAcquired := queue.AcquirePermit(ctx, payment.Address{2})
		require.True(t, isAcquired)
		require.LessOrEqual(t, time.Since(start), maxProofsPerAccount/maxConcurrentProofs*proofDuration)
		release()
		cancel()
		time.Sleep(time.Second)
		synctest.Wait()
		require.Empty(t, queue.counts)
	})
}
