package client

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// serveFinalSale lists the first payment of the fixture once it is final, without a wait.
func (f *saleFixture) serveFinalSale(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	query.Set("wait_ms", "1")
	request.URL.RawQuery = query.Encode()
	f.serveSale(1, 350)(writer, request)
}

// KB9. The payment becomes final after the call has begun, and only the slowest gateway lists it.
func TestPaidRequestIsNotRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 3*time.Second)
		previous := payment.Request{Payee: shop, Amount: 350, Reference: waitedSale.reference, ExpiresAt: uint64(time.Now().Unix() + 3)}
		c := f.newClient(t, f.serveSale(0, 350), f.serveSale(0, 350), f.serveSale(0, 350), delayRequests(time.Second, f.serveFinalSale))
		_, err := c.RenewRequest(t.Context(), previous, time.Minute)
		require.ErrorIs(t, err, ErrRequestPaid)
	})
}

func TestUnpaidRequestIsRenewedAfterItsExpiryIfAllGatewaysAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t)
		previous := payment.Request{Payee: shop, Amount: 350, Reference: waitedSale.reference, ExpiresAt: uint64(time.Now().Unix() + 30), LastEpoch: fakeEpoch + 1}
		f.indexedEpochs = payment.EpochRange{First: 1, Last: fakeEpoch + 1}
		c := f.newClient(t, f.serveSale(0, 350))
		_, err := c.RenewRequest(t.Context(), previous, time.Minute)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(30 * time.Second)
		renewed := requireValue(c.RenewRequest(t.Context(), previous, time.Minute))
		require.Equal(t, waitedSale, ExpectSale(renewed.Payee, renewed.Amount, renewed.Reference))
		require.Greater(t, renewed.ExpiresAt, uint64(time.Now().Unix()+59))
		require.Greater(t, renewed.LastEpoch, uint64(fakeEpoch+120))
		_, err = f.newClient(t, f.serveSale(0, 350), serveBadGateway).RenewRequest(t.Context(), previous, time.Minute)
		require.ErrorContains(t, err, "has not listed")
		for _, f.indexedEpochs = range []payment.EpochRange{{}, {First: 2, Last: fakeEpoch + 1}, {First: 1, Last: fakeEpoch}} {
			_, err = c.RenewRequest(t.Context(), previous, time.Minute)
			require.ErrorContains(t, err, "has searched the checkpoints")
		}
		previous.ExpiresAt = 0
		_, err = c.RenewRequest(t.Context(), previous, time.Minute)
		require.ErrorContains(t, err, "stays payable")
	})
}
