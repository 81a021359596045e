package api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

func signRangedPayment(nonce uint16) (body []byte, id payment.ID) {
	key := payment.NewKey([32]byte{1})
	signed, id := key.Sign(testNetwork, payment.Payment{Kind: payment.KindTransfer, Payee: key.GetAddress(), Amount: 350, LastEpoch: 100, Nonce: nonce})
	return signed.AppendJSON(nil), id
}

func (f *fixture) exchangeReply(t *testing.T, body []byte, reply gateway.Reply, expectedStatus int) payment.Response {
	t.Helper()
	result := f.startRequest("POST", submitPath, body)
	f.answerSubmission(reply)
	return decodeBody[payment.Response](t, <-result, expectedStatus)
}

func TestDuplicateNamesTheFirstPaymentAndItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		_, firstID := signRangedPayment(1)
		body, id := signRangedPayment(2)
		time.Sleep(time.Second)
		f.PublishFinalized([]finality.Finalized{{Payment: &lane.Payment{ID: firstID}, Epoch: 1}})
		time.Sleep(time.Second)
		reply := gateway.Reply{
			Outcome:    payment.Outcome{Status: payment.StatusDuplicate, Epoch: 1},
			Settlement: ledger.Settlement{State: ledger.RequestPaid, ID: firstID, Epoch: 1},
		}
		expected := payment.Response{PaymentID: id, Status: payment.StatusDuplicate, Epoch: 1, Sequence: new(uint64(0)), FirstPaymentID: &firstID, AgeMillis: 1000}
		require.Equal(t, expected, f.exchangeReply(t, body, reply, http.StatusOK), "before the checkpoint")

		header := &ledger.Header{Number: 1, TimeMillis: uint64(time.Now().UnixMilli())}
		header.PreviousTimeMillis = header.TimeMillis - 900
		f.PublishApplied(&ledger.Transition{Header: header})
		expected.Sequence, expected.FinalAt = nil, receipt.DescribeCheckpoint(header).Cutoff // KB1508
		lookUpPayment := func() payment.Response {
			return decodeBody[payment.Response](t, f.sendRequest("GET", "/v1/payments/"+id.String(), nil), http.StatusOK)
		}
		require.Equal(t, expected, lookUpPayment(), "before the certificate")

		f.headers[1] = header
		for number := range uint64(2 * finalRetention) {
			f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 2 + number}})
		}
		time.Sleep(time.Minute)
		expected.AgeMillis = 60_000
		require.Equal(t, expected, lookUpPayment(), "after the payment has left the recent outcomes")
	})
}

func TestOnlyARepeatedSubmissionHasATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(nil)
		f.headers[1] = &ledger.Header{Number: 1, TimeMillis: uint64(time.Now().UnixMilli())}
		time.Sleep(time.Minute)
		body, id := signPayment(0)
		reply := gateway.Reply{Outcome: newFinalOutcome(id, 1)}
		require.EqualValues(t, 60_000, f.exchangeReply(t, body, reply, http.StatusOK).AgeMillis)
		reply.IsNewOutcome = true
		require.Equal(t, newResponse(reply.Outcome), f.exchangeReply(t, body, reply, http.StatusOK))
	})
}

// KB1506.
func TestOutcomeThatOthersHadBeforeTheSubmissionHasATime(t *testing.T) {
	for age, expectedMillis := range map[time.Duration]uint64{700 * time.Millisecond: 700, 300 * time.Millisecond: 0} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(nil)
			body, id := signPayment(0)
			result := f.startRequest("POST", submitPath, body)
			time.Sleep(400 * time.Millisecond)
			f.PublishFinalized([]finality.Finalized{{Payment: &lane.Payment{ID: id}, Epoch: 1, Age: age}})
			f.answerSubmission(gateway.Reply{Outcome: newFinalOutcome(id, 1), IsNewOutcome: true})
			require.Equal(t, expectedMillis, decodeBody[payment.Response](t, <-result, http.StatusOK).AgeMillis)
		})
	}
}

// KB1826.
func TestResponseHasTheHigherOfTheAttestedAndTheEstimatedAge(t *testing.T) {
	for _, test := range []struct {
		estimatedAge, attestedAge time.Duration
		expectedMillis            uint64
	}{{0, 700 * time.Millisecond, 700}, {time.Second, 700 * time.Millisecond, 1000}, {0, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(nil)
			body, id := signPayment(0)
			result := f.startRequest("POST", submitPath, body)
			time.Sleep(400 * time.Millisecond)
			f.PublishFinalized([]finality.Finalized{{Payment: &lane.Payment{ID: id}, Epoch: 1, Age: test.estimatedAge}})
			f.answerSubmission(gateway.Reply{Outcome: newFinalOutcome(id, 1), IsNewOutcome: true, AttestedAge: test.attestedAge})
			require.Equal(t, test.expectedMillis, decodeBody[payment.Response](t, <-result, http.StatusOK).AgeMillis)
			time.Sleep(time.Second)
			require.Equal(t, time.Second, f.FindDecisionAge(id), "an attestor states no estimate")
			require.Zero(t, f.FindDecisionAge(payment.ID{1}))
		})
	}
}

// KB2400. The checkpoint applies the payment, or makes it final in the next epoch.
func TestPaymentThatAnOpposedEntryDelaysIsARepeatOnlyForALaterRequest(t *testing.T) {
	for _, isApplied := range []bool{true, false} {
		for isRequestLater, expectedMillis := range map[bool]uint64{true: 1500, false: 0} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(nil)
				body, id := signPayment(0)
				if isRequestLater {
					time.Sleep(time.Second)
					f.PublishDelayed([]payment.ID{id})
					time.Sleep(time.Second)
				}
				result := f.startRequest("POST", submitPath, body)
				time.Sleep(100 * time.Millisecond)
				f.PublishDelayed([]payment.ID{id})
				time.Sleep(400 * time.Millisecond)
				if f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 2}}); isApplied {
					f.storedEpoch[id] = 2
				} else {
					f.PublishFinalized([]finality.Finalized{{Payment: &lane.Payment{ID: id}, Epoch: 3}})
				}
				f.answerSubmission(gateway.Reply{Outcome: newFinalOutcome(id, 3), IsNewOutcome: true})
				require.Equal(t, expectedMillis, decodeBody[payment.Response](t, <-result, http.StatusOK).AgeMillis)
			})
		}
	}
}

// KB1506. Epoch 2 has opened 5 s ago, and its checkpoint is the first news of the payment.
func TestPaymentOfAMissedCheckpointDatesFromTheSilence(t *testing.T) {
	for silenceAge, expectedMillis := range map[time.Duration]uint64{0: 0, 3 * time.Second: 3000, time.Hour: 5000} {
		synctest.Test(t, func(t *testing.T) {
			f, nowMillis := newFixture(nil), uint64(time.Now().UnixMilli())
			body, id := signPayment(0)
			f.headers[1], f.storedEpoch[id] = &ledger.Header{Number: 1, PreviousTimeMillis: nowMillis - 5000}, 2
			f.SetSilenceAge(silenceAge)
			f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 2, PreviousTimeMillis: nowMillis - 2000, TimeMillis: nowMillis}})
			response := f.exchangeReply(t, body, gateway.Reply{Outcome: newFinalOutcome(id, 3), IsNewOutcome: true}, http.StatusOK)
			require.Equal(t, expectedMillis, response.AgeMillis)
		})
	}
}

// KB1506. A spend proof restores the outcome, but not the header.
func TestPaymentWithoutAKnownTimeIsARepeat(t *testing.T) {
	f := newFixture(nil)
	body, id := signPayment(0)
	require.True(t, f.exchangeReply(t, body, gateway.Reply{Outcome: newFinalOutcome(id, 1)}, http.StatusOK).IsRepeat)
}

// KB1758.
func TestAgeOfAnAppliedPaymentNeedsNoRightClock(t *testing.T) {
	for _, test := range []struct {
		clockLead             time.Duration
		epoch, expectedMillis uint64
	}{{-6 * time.Minute, 1, 11_000}, {-6 * time.Minute, 2, 1000}, {6 * time.Minute, 2, 1000}} {
		synctest.Test(t, func(t *testing.T) {
			f, networkMillis := newFixture(nil), uint64(time.Now().Add(-test.clockLead).UnixMilli())
			f.headers[1] = &ledger.Header{Number: 1, TimeMillis: networkMillis - 10_000}
			f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 2, TimeMillis: networkMillis}})
			time.Sleep(time.Second)
			body, id := signPayment(0)
			require.Equal(t, test.expectedMillis, f.exchangeReply(t, body, gateway.Reply{Outcome: newFinalOutcome(id, test.epoch)}, http.StatusOK).AgeMillis)
		})
	}
}

func TestBothPaymentVersionsMatchTheOpenAPIDocument(t *testing.T) {
	document := newFixture(nil).routes.OpenAPI()
	exact, _ := signPayment(0)
	ranged, _ := signRangedPayment(1)
	for _, body := range [][]byte{exact, ranged} {
		require.Empty(t, validateBody(t, document, document.Components.Schemas.Map()["SignedPayment"], body), "%s", body)
	}
}

// applyPastRetention applies a payment in checkpoint epoch, and then so many checkpoints that the table drops it.
func (f *fixture) applyPastRetention(id payment.ID, epoch uint64) {
	f.headers[epoch], f.storedEpoch[id] = &ledger.Header{Number: epoch, TimeMillis: uint64(time.Now().UnixMilli())}, epoch
	for offset := range uint64(2 * finalRetention) {
		f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: epoch + offset}})
	}
}

// requireAgeAfterAWait submits a payment 1 s after the finality of paidID. The reply waits for 5 s, in which the table drops that time.
func requireAgeAfterAWait(t *testing.T, body []byte, paidID payment.ID, reply gateway.Reply) {
	f := newFixture(nil)
	f.PublishFinalized([]finality.Finalized{{Payment: &lane.Payment{ID: paidID}, Epoch: 1}})
	time.Sleep(time.Second)
	result := f.startRequest("POST", submitPath+"?wait_ms=5000", body)
	time.Sleep(2 * time.Second)
	f.applyPastRetention(paidID, 1)
	time.Sleep(3 * time.Second)
	f.answerSubmission(reply)
	require.EqualValues(t, 6000, decodeBody[payment.Response](t, <-result, http.StatusOK).AgeMillis, "age after the wait")
}

// KB2405.
func TestWaitForAttestorsKeepsTheTimeOfAFinalPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, id := signPayment(0)
		requireAgeAfterAWait(t, body, id, gateway.Reply{Outcome: newFinalOutcome(id, 1)})
	})
}

func TestWaitForAttestorsKeepsTheTimeOfTheFirstPaymentOfADuplicate(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2405", "age after the wait") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		body, _ := signPayment(0)
		reply := gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusDuplicate, Epoch: 1}}
		reply.Settlement.ID = payment.ID{1}
		requireAgeAfterAWait(t, body, reply.Settlement.ID, reply)
	})
}
