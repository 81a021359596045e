package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/payment"
)

func signLines(sequences ...uint64) (lines []string, ids []payment.ID) {
	for _, sequence := range sequences {
		body, id := signPayment(sequence)
		lines, ids = append(lines, string(body)), append(ids, id)
	}
	return lines, ids
}

// summarizeLines returns the payment ID of each line, and its status or the code of its problem.
func summarizeLines(t *testing.T, body []byte) (ids []payment.ID, results []string) {
	for line := range bytes.Lines(body) {
		var decoded struct {
			payment.BatchProblem
			Status string
		}
		require.NoError(t, json.Unmarshal(line, &decoded))
		require.Equal(t, decoded.Problem.Status == http.StatusTooManyRequests, decoded.RetryAfterMillis > 0)
		ids, results = append(ids, decoded.PaymentID), append(results, decoded.Status+decoded.Problem.Code)
	}
	return ids, results
}

func TestBatchIsQueuedBySequenceAndAnsweredByLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		lines, ids := signLines(3, 0, 4, 2, 1)
		_, signature, _ := strings.Cut(lines[0], `"signature":"`)
		before, _, _ := strings.Cut(lines[2], `"signature":"`)
		lines[2] = before + `"signature":"` + signature
		result := f.startRequest("POST", batchPath+"?wait_ms=1000", []byte("\uFEFF"+strings.Join(lines, "\r\n\r\n")))
		for sequence, reply := range []gateway.Reply{
			{Outcome: payment.Outcome{Status: payment.StatusFinal}}, {Decline: gateway.DeclineInsufficientFunds}, {Decline: gateway.DeclineOverloaded}, {},
		} {
			require.EqualValues(t, sequence, f.answerSubmission(reply).Payment.Sequence)
		}
		recorder := <-result
		actualIDs, results := summarizeLines(t, recorder.Body.Bytes())
		require.Equal(t, []any{http.StatusOK, ids}, []any{recorder.Code, actualIDs})
		require.Equal(t, []string{"pending", "final", "invalid_signature", "overloaded", "insufficient_funds"}, results)
		f.AbandonSubmissions()
		require.Zero(t, f.PaymentQuota.Waiting.GetTotal()+f.GetClientMemoryBytes())
	})
}

func TestEachPaymentOfABatchCountsAgainstTheLimits(t *testing.T) {
	for expected, editLimits := range map[string]func(*config.API){
		"rate_limited":     func(limits *config.API) { limits.PaymentsPerSecond, limits.ClientSharePercent = 2, 100 },
		"too_many_waiting": func(limits *config.API) { limits.MaxWaitingPayments, limits.ClientSharePercent = 2, 100 },
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(editLimits)
			lines, _ := signLines(2, 1, 0)
			result := f.startRequest("POST", batchPath, []byte(strings.Join(lines, "\n")))
			for range 2 {
				f.answerSubmission(gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusFinal}})
			}
			_, results := summarizeLines(t, (<-result).Body.Bytes())
			require.Equal(t, []string{expected, "final", "final"}, results)
		})
	}
}

func TestInvalidBatchSubmitsNothing(t *testing.T) {
	lines, _ := signLines(0)
	valid := lines[0] + "\n"
	for _, test := range []struct {
		body, code, detail string
		status             int
	}{
		{" \n", codeMalformed, "request body is required", http.StatusBadRequest},
		{valid + "\n{}", "malformed_payment", "line 3: ", http.StatusBadRequest},
		{valid + "[" + strings.Join(slices.Repeat(lines, 20), ",") + "]", "body_too_large", "line 2 is over 4096 bytes", http.StatusRequestEntityTooLarge},
		{strings.Repeat(valid, payment.MaxBatchPayments+1), "body_too_large", "over 256 payments", http.StatusRequestEntityTooLarge},
		{valid + strings.Repeat("\n", maxBatchBodyBytes), "body_too_large", "1048576 bytes", http.StatusRequestEntityTooLarge},
	} {
		f := newFixture(nil)
		problem := decodeBody[payment.Problem](t, f.sendRequest("POST", batchPath, []byte(test.body)), test.status)
		require.Equal(t, test.code, problem.Code)
		require.Contains(t, problem.Detail, test.detail)
		require.Empty(t, f.submissions)
		require.Zero(t, f.GetClientMemoryBytes())
	}
}

func TestFailedLineEndsOnlyTheWaitsBehindAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		lines, _ := signLines(0, 1, 2, 3)
		result := f.startRequest("POST", batchPath+"?wait_ms=3000", []byte(strings.Join(lines, "\n")))
		gap := gateway.Reply{IsInterim: true, IsBehindGap: true}
		earlyGap, contested := f.answerSubmission(gap), f.answerSubmission(gateway.Reply{IsInterim: true, IsContested: true})
		require.False(t, earlyGap.IsCancelled.Load())
		f.answerSubmission(gateway.Reply{Decline: gateway.DeclineOverloaded})
		lateGap := f.answerSubmission(gap)
		require.Equal(t, []bool{true, false, true}, []bool{earlyGap.IsCancelled.Load(), contested.IsCancelled.Load(), lateGap.IsCancelled.Load()})
		f.AbandonSubmissions()
		_, results := summarizeLines(t, (<-result).Body.Bytes())
		require.Equal(t, []string{"pending", "pending", "overloaded", "pending"}, results)
	})
}
