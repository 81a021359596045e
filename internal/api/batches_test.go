package api

import (
	"net/http"
	"testing"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

func newEntry(id byte, sequence uint64) lane.Payment {
	entry := lane.Payment{ID: payment.ID{id}}
	entry.Sequence = sequence
	return entry
}

func (f *fixture) publishBatch(epoch uint64, payments ...lane.Payment) {
	sealed := &lane.Sealed{}
	sealed.Epoch = epoch
	f.PublishBatches([]*lane.Batch{{Sealed: sealed, Payments: payments}})
}

func TestLookupFindsPaymentThatWasSubmittedElsewhere(t *testing.T) {
	f := newFixture(nil)
	first, rival, second, secondRival := newEntry(1, 0), newEntry(2, 0), newEntry(3, 1), newEntry(4, 1)
	expectLookup := func(entry lane.Payment, expectedStatus int, isContested bool) {
		t.Helper()
		recorder := f.sendRequest("GET", "/v1/payments/"+entry.ID.String(), nil)
		if expectedStatus == http.StatusNotFound {
			expectProblem(t, recorder, expectedStatus, "payment_not_found")
		} else if response := decodeBody[payment.Response](t, recorder, expectedStatus); response.IsContested != isContested {
			t.Errorf("the response is %+v, expected contested %t", response, isContested)
		}
	}
	expectLookup(first, http.StatusNotFound, false)
	f.publishBatch(2, first, second)
	f.publishBatch(2, first)
	expectLookup(first, http.StatusAccepted, false)

	f.publishBatch(2, secondRival)
	f.publishBatch(3, rival)
	for _, entry := range []lane.Payment{first, rival, second, secondRival} {
		expectLookup(entry, http.StatusAccepted, true)
	}

	f.storedEpoch[second.ID] = 2
	f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 2}, Applied: []*lane.Payment{&second}})
	f.publishBatch(2, secondRival)
	expectLookup(second, http.StatusOK, false)
	expectLookup(secondRival, http.StatusNotFound, false)
}
