package client

import (
	"net/http"
	"strconv"
	"strings"

	"voltra.dev/voltra/payment"
)

// serveAppliedSale answers a wait for a sale from the applied payments.
func (f *fakeNetwork) serveAppliedSale(writer http.ResponseWriter, request *http.Request) {
	response := payment.SaleResponse{IndexedEpochs: payment.EpochRange{First: 1, Last: 1}} // It vouches for no later checkpoint.
	query := request.URL.Query()
	attestors := requireValue(payment.DecodeAttestors(query.Get("attestors"), f.validatorCount))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, signed := range f.applied {
		if !strings.HasSuffix(request.URL.Path, signed.Reference.String()) || query.Get("amount") != strconv.FormatUint(signed.Amount, 10) && query.Get("other_amounts") != "true" {
			continue
		}
		if id := signed.ComputeID(f.GetID()); !strings.Contains(query.Get("known"), id.String()) {
			response.Payments = append(response.Payments, payment.SalePayment{
				Payer: signed.Payer, Sequence: signed.Sequence, ExpiresAt: payment.FormatTime(signed.ExpiresAt), PaymentID: id, Epoch: fakeEpoch,
				Amount: signed.Amount, RangedFields: signed.GetRangedFields(),
				Attestations: payment.EncodeAttestations(f.attestOutcome(id, payment.StatusFinal, fakeEpoch, attestors...)),
			})
		}
	}
	writeJSON(writer, http.StatusOK, response)
}

// routeRequests passes each request whose path contains pathPart to selected, and all others to handler.
func routeRequests(pathPart string, selected, handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, pathPart) {
			selected(writer, request)
		} else {
			handler(writer, request)
		}
	}
}
