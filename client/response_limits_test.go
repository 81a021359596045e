package client

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

func serveText(status int, text string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, text)
	}
}

func TestResponseWithManyElementsIsNotDecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeNetwork(t, 10).newClient(t, serveText(http.StatusOK, `{"payments":[`+strings.Repeat(`{},`, 10_000)+`{}]}`))
		response, err := fetchJSON[payment.SaleResponse](t.Context(), c, c.config.Gateways[0]+"/v1/sales")
		require.ErrorContains(t, err, "JSON elements")
		require.Empty(t, response.Payments)
	})
}

func TestFullSaleResponseIsWithinTheLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, make([]time.Duration, payment.MaxSalePayments)...)
		c := f.newClient(t, f.serveSale(payment.MaxSalePayments, 350))
		f.requirePayments(t, requireValue(c.WaitForPayments(t.Context(), waitedSale)), payment.MaxSalePayments)
	})
}

func TestLargeResponsesAreThrottledForEachGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serveLarge := serveText(http.StatusOK, fmt.Sprintf(`{"network_id":%s}`, strings.Repeat(" ", maxResponseBytes-len(`{"network_id":}`))))
		c := newFakeNetwork(t, 10).newClient(t, serveLarge, serveLarge)
		startTime := time.Now()
		var group sync.WaitGroup
		for range 16 {
			group.Go(func() { requireValue(c.sendRequest(t.Context(), c.config.Gateways[0]+"/v1/status", nil)) })
		}
		synctest.Wait()
		requireValue(c.sendRequest(t.Context(), c.config.Gateways[1]+"/v1/status", nil))
		assert.Zero(t, time.Since(startTime))
		group.Wait()
		require.Greater(t, time.Since(startTime), 3*time.Second)
	})
}

func TestArchiveLimitAdmitsAFullPageAndNoLargerOne(t *testing.T) {
	entry := statement.Entry{Checkpoint: math.MaxUint64, Time: time.Now(), Sequence: math.MaxUint64, Amount: math.MaxUint64, ExpiresAtSeconds: math.MaxUint64}
	for _, count := range []int{statement.MaxPageSize, 2 * statement.MaxPageSize} {
		f := newFakeNetwork(t, 10)
		c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			page := statement.Page{Payments: slices.Repeat([]statement.Entry{entry}, count)}
			writeJSON(writer, http.StatusOK, requireValue(statement.EncryptResponse(request.Header.Get("Authorization"), page)))
		})
		archive := statement.NewClient(c.config.Gateways[0], statement.NewAccountCredential(f.GetID(), payerKey.GetAddress(), payerKey.GetSeed()))
		archive.SetHTTPClient(&http.Client{Transport: archiveTransport{c}})
		_, err := archive.FindPayments(t.Context(), payerKey.GetAddress(), statement.Range{}, payment.Reference{})
		require.Equal(t, count == statement.MaxPageSize, err == nil, "%d payments: %v", count, err)
	}
}

func TestForgedProofsArePacedAcrossWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture(t, 0)
		c := f.newClient(t, f.serveSale(1, 1))
		var group sync.WaitGroup
		for range 30 {
			group.Go(func() {
				_, err := c.WaitForPayments(limitTime(t, 10*time.Second), waitedSale)
				assert.ErrorIs(t, err, ErrUnproven)
			})
		}
		group.Wait()
		require.Less(t, f.proofCount.Load(), int64(200))
	})
}

func TestForgedReceiptsArePacedAcrossWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, fields := newSaleFixture(t), getSalePayment(0, 350)
		c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/receipt") {
				f.proofCount.Add(1)
				writeJSON(writer, http.StatusOK, payment.Receipt{PaymentID: fields.ComputeID(f.GetID()), Epoch: fakeEpoch})
			} else if strings.HasPrefix(request.URL.Path, "/v1/sales/") {
				claim := payment.SalePayment{Payer: fields.Payer, ExpiresAt: payment.FormatTime(fields.ExpiresAt), Epoch: fakeEpoch}
				writeJSON(writer, http.StatusOK, payment.SaleResponse{Payments: []payment.SalePayment{claim}})
			} else {
				f.serveQuery(writer, request)
			}
		})
		var group sync.WaitGroup
		for range 30 {
			group.Go(func() {
				_, err := c.WaitForPayments(limitTime(t, 10*time.Second), waitedSale)
				assert.ErrorIs(t, err, ErrUnproven)
			})
		}
		group.Wait()
		require.Positive(t, f.proofCount.Load())
		require.Less(t, f.proofCount.Load(), int64(200))
	})
}
