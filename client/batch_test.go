package client

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// addBatchRoute answers each line of a batch with serve.
func addBatchRoute(serve http.HandlerFunc) http.HandlerFunc {
	return routeRequests("/v1/payments/batch", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		for line := range bytes.Lines(body) {
			recorder := httptest.NewRecorder()
			serve(recorder, httptest.NewRequestWithContext(request.Context(), http.MethodPost, "/v1/payments?"+request.URL.RawQuery, bytes.NewReader(line)))
			if recorder.Code < http.StatusBadRequest {
				_, _ = writer.Write(append(bytes.TrimSpace(recorder.Body.Bytes()), '\n'))
				continue
			}
			var failure payment.BatchProblem
			_ = json.Unmarshal(recorder.Body.Bytes(), &failure.Problem)
			failure.Problem.Status = recorder.Code
			_ = json.NewEncoder(writer).Encode(failure)
		}
	}, serve)
}

func (f *fakeNetwork) signShuffledEntries(count int) (entries []BatchEntry) {
	for _, sequence := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		entries = append(entries, BatchEntry{f.signPayment(uint64(sequence), 1), ExpectAnySale()})
	}
	return entries
}

func (f *fakeNetwork) requireFinalResults(t *testing.T, entries []BatchEntry, results []BatchResult) {
	require.Len(t, results, len(entries))
	for index, result := range results {
		require.NoError(t, result.Err)
		require.Equal(t, []any{entries[index].Signed.ComputeID(f.GetID()), payment.StatusFinal, EvidenceAttestations}, []any{result.PaymentID, result.Status, result.Evidence})
		require.True(t, f.isApplied(result.PaymentID))
	}
}

func TestShuffledBatchNeedsFewRequests(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var requestCount atomic.Int64
		entries := f.signShuffledEntries(3 * smallProofGroupSize)
		c := f.newClient(t, func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			addBatchRoute(f.serveHonestly)(writer, request)
		})
		f.requireFinalResults(t, entries, c.SubmitBatch(t.Context(), entries))
		require.LessOrEqual(t, requestCount.Load(), int64(1+2+3))
		require.Empty(t, c.SubmitBatch(t.Context(), nil))
	})
}

func TestNoFaultyGatewayChangesAResultOfABatch(t *testing.T) {
	for _, fault := range []string{"silent", "forging", "declining", "reordering", "truncating"} {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			editLines := func(edit func([][]byte) [][]byte) http.HandlerFunc {
				return func(writer http.ResponseWriter, request *http.Request) {
					recorder := httptest.NewRecorder()
					addBatchRoute(f.serveHonestly)(recorder, request)
					_, _ = writer.Write(bytes.Join(edit(slices.Collect(bytes.Lines(recorder.Body.Bytes()))), nil))
				}
			}
			faulty := map[string]http.HandlerFunc{
				"silent": serveNothing, "forging": addBatchRoute(f.forgeOutcome(payment.StatusRefused)), "declining": addBatchRoute(serveDecline),
				"reordering": editLines(func(lines [][]byte) [][]byte { return append(lines[1:], lines[0]) }),
				"truncating": editLines(func(lines [][]byte) [][]byte { return lines[1:] }),
			}[fault]
			entries := f.signShuffledEntries(10)
			c := f.newClient(t, faulty, delayRequests(100*time.Millisecond, addBatchRoute(f.serveHonestly)))
			f.requireFinalResults(t, entries, c.SubmitBatch(t.Context(), entries))
			time.Sleep(time.Second) // A hedge can still be on its way.
		})
	}
}

func TestEachPaymentOfABatchHasItsOwnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		forged := f.signPayment(2, 1)
		forged.Amount++
		entries := []BatchEntry{
			{f.signPayment(1, 1<<40), ExpectAnySale()}, {f.signPayment(0, 1), ExpectAnySale()}, {forged, ExpectAnySale()}, {f.signPayment(2, 1), Sale{}}, {f.signPayment(9, 1), ExpectAnySale()},
		}
		results := f.newClient(t, addBatchRoute(f.serveHonestly)).SubmitBatch(t.Context(), entries)
		require.ErrorAs(t, results[0].Err, new(*RefusedError))
		f.requireFinalResults(t, entries[1:2], results[1:2])
		require.ErrorIs(t, results[2].Err, payment.ErrInvalidSignature)
		require.ErrorIs(t, results[3].Err, ErrSaleMismatch)
		require.ErrorAs(t, results[4].Err, new(*OutcomeUnknownError))
	})
}

// serveFirstLine rejects all other payments of a batch as overloaded.
func (f *fakeNetwork) serveFirstLine(writer http.ResponseWriter, request *http.Request) {
	serve := f.serveHonestly
	addBatchRoute(func(writer http.ResponseWriter, request *http.Request) {
		serve(writer, request)
		serve = func(writer http.ResponseWriter, _ *http.Request) {
			writeJSON(writer, http.StatusTooManyRequests, payment.Problem{Code: codeOverloaded})
		}
	})(writer, request)
}

func TestPartlyRejectedGroupsAreResumedAtOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		entries, startTime := f.signShuffledEntries(2), time.Now()
		f.requireFinalResults(t, entries, f.newClient(t, f.serveFirstLine).SubmitBatch(t.Context(), entries))
		require.Less(t, time.Since(startTime), pollInterval)
	})
}

func TestGatewayThatAlwaysRejectsMostPaymentsLosesItsRank(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		entries := f.signShuffledEntries(smallProofGroupSize)
		c := f.newClient(t, f.serveFirstLine, delayRequests(2*time.Second, addBatchRoute(f.serveHonestly)))
		f.requireFinalResults(t, entries, c.SubmitBatch(t.Context(), entries))
		c.mutex.Lock()
		bestGateways := c.terminal.GetBestGateways(1)
		c.mutex.Unlock()
		require.Equal(t, []int{1}, bestGateways)
		time.Sleep(3 * time.Second) // A hedge can still be on its way.
	})
}
