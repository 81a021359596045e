package client

// A used wallet file without a sign of another one makes no query before a payment with a last epoch.

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// KB2550. The proven checkpoint covers the last epoch, so no account read is due.
func TestOfflineSignOfARangedRequestWaitsForNoGateway(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openUsedWallet(t, serveNothing, serveNothing, serveNothing)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request, startTime := newRangedRequest(350, 1), time.Now()
		_, err := wallet.Sign(ctx, request)
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))
	})
}

// KB2551.
func TestConcurrentRangedPurchasesMakeNoQuery(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var queryCount atomic.Int32
		gateway := func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				queryCount.Add(1)
			}
			f.serveHonestly(writer, request)
		}
		wallet := f.openUsedWallet(t, gateway, gateway, gateway)
		var purchases sync.WaitGroup
		for index := range byte(20) {
			purchases.Go(func() {
				_, _, err := wallet.Send(t.Context(), newRangedRequest(1, 1+index))
				assert.NoError(t, err)
			})
		}
		purchases.Wait()
		f.requireDebit(t, 21)
		require.Zero(t, queryCount.Load())
	})
}
