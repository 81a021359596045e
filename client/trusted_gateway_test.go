package client

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// KB250
func TestWaitIgnoresATrustedGatewayOfAnotherNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := &saleFixture{fakeNetwork: newFakeNetwork(t, 11), finalTimes: []time.Time{time.Now()}}
		c := newSaleFixture(t).newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/status" {
				time.Sleep(10 * time.Millisecond) // The sale's answer arrives first.
			}
			other.serveSale(1, 350)(writer, request)
		})
		c.config.TrustGateways = true
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.WaitForPayments(ctx, waitedSale)
		require.ErrorIs(t, err, ErrWrongNetwork)
	})
}

// KB250
func TestLookUpIgnoresATrustedGatewayOfAnotherNetwork(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, other *fakeNetwork) {
		other.spendCoins(1)
		id := other.applied[0].ComputeID(other.GetID())
		for f, expectedError := range map[*fakeNetwork]error{other: nil, newFakeNetwork(t, 11): ErrWrongNetwork} {
			c := f.newClient(t, other.serveHonestly)
			c.config.TrustGateways = true
			_, err := c.LookUp(t.Context(), id)
			require.ErrorIs(t, err, expectedError)
		}
	})
}
