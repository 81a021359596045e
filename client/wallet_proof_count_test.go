package client

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// KB2018. The read that the purchases share precedes the void of the abandoned payment.
func TestConcurrentPurchasesAfterAnAbandonedSaleShareTheirProof(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var proofCount atomic.Int64
		gateway := func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/proof") {
				proofCount.Add(1)
			}
			time.Sleep(10 * time.Millisecond)
			f.serveHonestly(writer, request)
		}
		wallet := f.openUsedWallet(t, gateway, gateway)
		_, err := wallet.Sign(t.Context(), newRangedRequest(1, 1))
		require.NoError(t, err)
		wallet = f.reopenWallet(t, wallet, gateway, gateway)
		proofCount.Store(0)
		var purchases sync.WaitGroup
		for index := range byte(100) {
			purchases.Go(func() {
				_, _, err := wallet.Send(t.Context(), newRequest(1, 2+index))
				assert.NoError(t, err)
			})
		}
		purchases.Wait()
		require.Less(t, proofCount.Load(), int64(10))
		time.Sleep(time.Minute)
	})
}
