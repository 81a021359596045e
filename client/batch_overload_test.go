package client

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// overloadedGateway rejects every second payment until overloadEnd.
// As a validator does, it waits for the payments behind a gap unless a line of the request has failed.
type overloadedGateway struct {
	*traceLedger
	overloadEnd  time.Time
	paymentCount atomic.Int64
}

func (g *overloadedGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		g.traceLedger.ServeHTTP(writer, request)
		return
	}
	lines := slices.Collect(bytes.Lines(requireValue(io.ReadAll(request.Body))))
	answers, admitted := make([]any, len(lines)), map[int]*payment.Signed{}
	overloaded := payment.Problem{Status: http.StatusTooManyRequests, Code: codeOverloaded}
	for index, line := range lines {
		signed := new(payment.Signed)
		requireValue(0, signed.UnmarshalJSON(line))
		if time.Now().Before(g.overloadEnd) && g.paymentCount.Add(1)%2 == 0 {
			answers[index] = payment.BatchProblem{PaymentID: signed.ComputeID(g.network), Problem: overloaded, RetryAfterMillis: 500}
		} else {
			admitted[index] = signed
		}
	}
	if len(admitted) == 0 && request.URL.Path == "/v1/payments" {
		writeJSON(writer, overloaded.Status, overloaded)
		return
	}
	deadline := time.Now().Add(requireValue(time.ParseDuration(request.URL.Query().Get("wait_ms") + "ms")))
	for isWaiting := true; isWaiting; {
		time.Sleep(50 * time.Millisecond)
		hasGap := false
		for index, signed := range admitted {
			answers[index] = g.applyPayment(signed, false)
			hasGap = hasGap || answers[index].(payment.Response).IsBehindGap
		}
		isWaiting = hasGap && len(admitted) == len(lines) && time.Now().Before(deadline) && request.Context().Err() == nil
	}
	for _, answer := range answers {
		_ = json.NewEncoder(writer).Encode(answer)
	}
}

// countUnknownOutcomes starts 40 calls with one payment of each of 8 payers and a timeout of 8 s, in the first 4 s of an overload.
func countUnknownOutcomes(t *testing.T, sharesPayers bool, overloadDuration time.Duration) (unknownCount int) {
	const callCount, payerCount, startDuration = 40, 8, 4 * time.Second
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		gateway := &overloadedGateway{traceLedger: f.newTraceLedger(), overloadEnd: time.Now().Add(overloadDuration)}
		c := f.newClient(t, gateway.ServeHTTP)
		c.config.TrustGateways = true
		var calls sync.WaitGroup
		results := make([][]BatchResult, callCount)
		for call := range callCount {
			var entries []BatchEntry
			for payer := range payerCount {
				seed, sequence := [32]byte{byte(payer), byte(call)}, 0
				if sharesPayers {
					seed, sequence = [32]byte{byte(payer)}, call
				}
				signed, _ := payment.NewKey(seed).Sign(f.GetID(), payment.Payment{Sequence: uint64(sequence), Payee: payment.Address{1}, Amount: 1, ExpiresAt: 4e9})
				entries = append(entries, BatchEntry{&signed, ExpectAnySale()})
			}
			calls.Go(func() { results[call] = c.SubmitBatch(limitTime(t, 2*startDuration), entries) })
			time.Sleep(startDuration / callCount)
		}
		calls.Wait()
		time.Sleep(time.Second) // A request can still be on its way.
		failed := slices.DeleteFunc(slices.Concat(results...), func(result BatchResult) bool { return result.Err == nil })
		for _, result := range failed {
			require.ErrorAs(t, result.Err, new(*OutcomeUnknownError))
		}
		unknownCount = len(failed)
	})
	return unknownCount
}

func TestBatchesOfSeparatePayersHaveOutcomesAfterAnOverload(t *testing.T) {
	require.Zero(t, countUnknownOutcomes(t, false, 4*time.Second))
}

// KB940. The repetitions cover different orders of the concurrent calls.
func TestBatchesOfSharedPayersHaveOutcomesAfterAnOverload(t *testing.T) {
	for range 20 {
		require.Zero(t, countUnknownOutcomes(t, true, 4*time.Second))
	}
}

// Of these 1,600 payments, about 30 stay unknown with separate payers and about 1,000 with shared ones, so the order of the calls cannot change the result.
func TestBatchesOfSharedPayersHaveOutcomesDuringAnOverload(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB940", "unknown outcomes of shared payers") {
		return
	}
	const maxUnknownCount = 200
	unknownCounts := map[bool]int{}
	for run := range 10 {
		unknownCounts[run%2 == 0] += countUnknownOutcomes(t, run%2 == 0, time.Minute)
	}
	require.Less(t, unknownCounts[false], maxUnknownCount, "control with separate payers")
	require.Less(t, unknownCounts[true], maxUnknownCount, "unknown outcomes of shared payers")
}
