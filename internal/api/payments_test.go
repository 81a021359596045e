package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

var finalReply = gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusFinal, Epoch: 9}}

func TestSubmitReturnsOutcomeWithAttestations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		body, id := signPayment(0)
		result := f.startRequest("POST", "/v1/payments?wait_ms=999999999&attestors="+payment.EncodeAttestors([]uint16{3, 1}), body)
		reply := finalReply
		reply.Attestations = []payment.Attestation{{Validator: 3, Epoch: 9, LeafCount: 1}}
		submission := f.answerSubmission(reply)
		if wait := time.Until(submission.Deadline); wait != 30*time.Second || !slices.Equal(submission.Attestors, []uint16{3, 1}) {
			t.Errorf("submission waits for %s and has the attestors %v", wait, submission.Attestors)
		}
		response := decodeBody[payment.Response](t, <-result, http.StatusOK)
		if response.PaymentID != id || response.Status != payment.StatusFinal || response.Epoch != 9 ||
			!bytes.Equal(response.Attestations, payment.EncodeAttestations(reply.Attestations)) {
			t.Errorf("response is %+v", response)
		}
		if len(f.Server.submissions.payments)+len(f.Server.submissions.submissions) != 0 || f.PaymentQuota.Waiting.GetTotal() != 0 {
			t.Error("the submission is still registered after its reply")
		}
	})
}

func TestDeclinesBecomeProblems(t *testing.T) {
	for decline, expectedStatus := range map[gateway.Decline]int{
		gateway.DeclineInsufficientFunds: 422, gateway.DeclineExpired: 422, gateway.DeclineSequenceTooFar: 422,
		gateway.DeclineDepositTooSmall: 422, gateway.DeclineAmountTooLarge: 422, gateway.DeclineOverloaded: 429, gateway.DeclineNotReady: 503,
	} {
		f := newFixture(nil)
		body, id := signPayment(0)
		result := f.startRequest("POST", "/v1/payments", body)
		f.answerSubmission(gateway.Reply{Decline: decline})
		expectProblem(t, <-result, expectedStatus, string(decline))
		expectProblem(t, f.sendRequest("GET", "/v1/payments/"+id.String(), nil), 404, "payment_not_found")
	}
}

func TestLookupShowsRivalWhileSubmissionWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		body, id := signPayment(0)
		result := f.startRequest("POST", "/v1/payments?wait_ms=5000", body)
		submission := f.answerSubmission(gateway.Reply{IsContested: true, IsInterim: true})
		synctest.Wait()
		if response := decodeBody[payment.Response](t, f.sendRequest("GET", "/v1/payments/"+id.String(), nil), http.StatusAccepted); !response.IsContested || len(result) > 0 {
			t.Errorf("the lookup is %+v after %d answers, expected a contested payment whose submission still waits", response, len(result))
		}
		f.PublishReplies([]gateway.Reply{{RequestID: submission.RequestID, Outcome: newFinalOutcome(id, 9)}})
		if response := decodeBody[payment.Response](t, <-result, http.StatusOK); response.Status != payment.StatusFinal || response.IsContested {
			t.Errorf("the response is %+v, expected a final payment", response)
		}
	})
}

func TestLookupLearnsRefusalAfterSubmissionHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		body, id := signPayment(0)
		result := f.startRequest("POST", "/v1/payments", body)
		f.answerSubmission(gateway.Reply{})
		decodeBody[payment.Response](t, <-result, http.StatusAccepted)

		f.answerSubmission(gateway.Reply{IsContested: true})
		if response := decodeBody[payment.Response](t, f.sendRequest("GET", "/v1/payments/"+id.String(), nil), http.StatusAccepted); !response.IsContested {
			t.Errorf("response is %+v, expected a contested payment", response)
		}
		result = f.startRequest("GET", "/v1/payments/"+id.String()+"?wait_ms=5000", nil)
		synctest.Wait()
		f.answerSubmission(gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusRefused, Reason: payment.ReasonConflict, Epoch: 4}})
		for _, recorder := range []*httptest.ResponseRecorder{<-result, f.sendRequest("GET", "/v1/payments/"+id.String(), nil)} {
			if response := decodeBody[payment.Response](t, recorder, http.StatusOK); response.Reason != payment.ReasonConflict || response.IsContested {
				t.Errorf("response is %+v, expected a conflict", response)
			}
		}
		if len(f.submissions) != 0 {
			t.Error("a refused payment was submitted again")
		}
	})
}

func TestFollowUpsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		body, id := signPayment(0)
		f.startRequest("POST", "/v1/payments", body)
		synctest.Wait()
		start := time.Now()
		for len(f.submissions) > 0 && time.Since(start) < time.Hour {
			submission := <-f.submissions
			time.Sleep(time.Until(submission.Deadline))
			f.PublishReplies([]gateway.Reply{{RequestID: submission.RequestID}})
		}
		if elapsed := time.Since(start); elapsed < maxFollowUpDuration || elapsed > maxFollowUpDuration+maxFollowUpWait {
			t.Errorf("follow-ups ended after %s, expected about %s", elapsed, maxFollowUpDuration)
		}
		expectProblem(t, f.sendRequest("GET", "/v1/payments/"+id.String(), nil), 404, "payment_not_found")
	})
}

func TestLookupWaitsForUnknownPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		byRounds, byCheckpoint, absent := &lane.Payment{ID: payment.ID{1}}, &lane.Payment{ID: payment.ID{2}}, payment.ID{3}
		first := f.startRequest("GET", "/v1/payments/"+byRounds.ID.String()+"?wait_ms=1000", nil)
		second := f.startRequest("GET", "/v1/payments/"+byCheckpoint.ID.String()+"?wait_ms=1000", nil)
		third := f.startRequest("GET", "/v1/payments/"+absent.String()+"?wait_ms=1000", nil)
		synctest.Wait()
		start := time.Now()
		f.PublishFinalized([]finality.Finalized{{Payment: byRounds, Epoch: 5}})
		f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 4}, Applied: []*lane.Payment{byCheckpoint}})
		if decodeBody[payment.Response](t, <-first, 200).Epoch != 5 || decodeBody[payment.Response](t, <-second, 200).Epoch != 4 || time.Since(start) != 0 {
			t.Error("expected the epochs 5 and 4 without delay")
		}
		expectProblem(t, <-third, 404, "payment_not_found")
		if len(f.outcomes.waiters) != 0 || time.Since(start) != time.Second {
			t.Errorf("%d waiters remain after %s, expected none after 1s", len(f.outcomes.waiters), time.Since(start))
		}
	})
}

func TestOldOutcomesLeaveTheTableAndComeFromTheStore(t *testing.T) {
	f := newFixture(nil)
	old := &lane.Payment{ID: payment.ID{1}}
	f.PublishFinalized([]finality.Finalized{{Payment: old, Epoch: 1}})
	for number := uint64(1); number <= 2*finalRetention; number++ {
		f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: number}})
	}
	expectProblem(t, f.sendRequest("GET", "/v1/payments/"+old.ID.String(), nil), 404, "payment_not_found")
	f.storedEpoch[old.ID] = 1
	if response := decodeBody[payment.Response](t, f.sendRequest("GET", "/v1/payments/"+old.ID.String(), nil), 200); response.Status != payment.StatusFinal {
		t.Errorf("response is %+v", response)
	}
}

func TestRecentMapIsBounded(t *testing.T) {
	recent := newRecentMap[int](10)
	for index := range 100 {
		recent.setValue(payment.ID{byte(index)}, index)
		_, hasTenthLast := recent.getValue(payment.ID{byte(max(index-9, 0))})
		if size := len(recent.current.entries) + len(recent.previous.entries); size > 20 || !hasTenthLast {
			t.Fatalf("after %d keys the size is %d and the tenth last key is present: %t", index+1, size, hasTenthLast)
		}
	}
}

func TestStoppedReplicaLeavesSubmissionPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		body, _ := signPayment(0)
		abandoned := f.startRequest("POST", "/v1/payments?wait_ms=9000", body)
		synctest.Wait()
		f.AbandonSubmissions()
		decodeBody[payment.Response](t, <-abandoned, http.StatusAccepted)
		decodeBody[payment.Response](t, f.sendRequest("POST", "/v1/payments?wait_ms=100", body), http.StatusAccepted) // never answered
	})
}

func TestWaitingLimitsAreSeparate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(func(limits *config.API) { limits.MaxWaitingPayments, limits.MaxWaitingQueries = 2, 2 })
		body, id := signPayment(0)
		lookup := f.startRequest("GET", "/v1/payments/"+id.String()+"?wait_ms=1000", nil)
		synctest.Wait()
		expectProblem(t, f.sendRequest("GET", "/v1/payments/"+id.String()+"?wait_ms=1000", nil), 429, "too_many_waiting")
		submission := f.startRequest("POST", "/v1/payments?wait_ms=1000", body)
		synctest.Wait()
		expectProblem(t, f.sendRequest("POST", "/v1/payments", body), 429, "too_many_waiting")
		f.answerSubmission(finalReply)
		decodeBody[payment.Response](t, <-submission, 200)
		decodeBody[payment.Response](t, <-lookup, 200)

		for range cap(f.submissions) {
			f.Submit(gateway.Submission{})
		}
		expectProblem(t, f.sendRequest("POST", "/v1/payments", body), 429, "overloaded")
		if count := f.PaymentQuota.Waiting.GetTotal() + f.QueryQuota.Waiting.GetTotal(); count != 0 {
			t.Errorf("%d requests count as waiting, expected 0", count)
		}
	})
}

func TestCheckpointAnswersAWaitingLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, applied := newFixture(nil), make([]*lane.Payment, 200)
		for index := range applied {
			applied[index] = &lane.Payment{ID: payment.ID{byte(index)}}
		}
		result := f.startRequest("GET", "/v1/payments/"+applied[199].ID.String()+"?wait_ms=1000", nil)
		synctest.Wait()
		f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 4}, Applied: applied})
		if response := decodeBody[payment.Response](t, <-result, 200); response.Status != payment.StatusFinal || response.Epoch != 4 {
			t.Errorf("response is %+v, expected final in epoch 4", response)
		}
	})
}
