package client

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/trust/trusttest"
	"voltra.dev/voltra/payment"
)

const vectorsPath = "../testdata/vectors.json"

var updateVectors = flag.Bool("update", false, "rewrite "+vectorsPath)

type object = map[string]any

// TestVectors builds every vector, checks this implementation against its stated result, and
// compares the bytes with the published file.
func TestVectors(t *testing.T) {
	f := newFakeNetwork(t, 10)
	// These thresholds are unsafe. They exercise the prefix rule with few validators.
	f.genesis.AttestationThresholds = []params.AttestationThreshold{{PrefixLength: 2, RequiredCount: 2}, {PrefixLength: 5, RequiredCount: 3}, {PrefixLength: 10, RequiredCount: 5}}
	f.genesis.Seal()
	f.members.Changes = trusttest.NewChangeList(f.genesis)
	f.Network = requireValue(newNetwork(f.genesis, nil))
	f.state.Load().verifier.Cache = nil
	signed := f.signPayment(0, 350)

	var attestorCounts []object
	for _, validatorCount := range []int{1, 5, 7, 20, 200, 2000} {
		first, hedged := params.ChooseAttestorCount(validatorCount)
		attestorCounts = append(attestorCounts, object{"validator_count": validatorCount, "first": first, "hedged": hedged})
	}
	attestors := []uint16{0, 1999, 1023, 251, 64500}
	encoded := append(requireValue(json.MarshalIndent(object{
		"version": 1, "genesis": f.genesis, "payments": buildPaymentVectors(t, f), "invalid_payments": buildInvalidPaymentVectors(t, signed),
		"amounts": buildAmountVectors(t), "invalid_requests": buildInvalidRequestVectors(t), "attestations": buildAttestationVectors(t, f, signed),
		"accounts": buildAccountVectors(f), "requests": buildRequestVectors(t), "refunds": buildRefundVectors(f),
		"attestor_counts": attestorCounts, "attestors": object{"validators": attestors, "parameter": payment.EncodeAttestors(attestors)},
		"receipt": object{"payment": signed, "receipt": f.buildReceipt(signed.ComputeID(f.GetID()), f.quorum), "rivals": buildRivalVectors(f, signed)}, "voids": buildVoidVectors(t, f.GetID()),
		"configurations": buildUpdateVectors(t, f, signed),
	}, "", "  ")), '\n')
	if *updateVectors {
		requireValue(0, os.WriteFile(vectorsPath, encoded, 0o644))
	}
	if !bytes.Equal(encoded, requireValue(os.ReadFile(vectorsPath))) {
		t.Errorf("%s differs; if the format change is intended, run go test ./client -run TestVectors -update", vectorsPath)
	}
}

func buildPaymentVectors(t *testing.T, f *fakeNetwork) (vectors []object) {
	for index, fields := range []payment.Payment{
		{Payee: shop, Amount: 350, ExpiresAt: 1893456000, Reference: payment.Reference{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}},
		{Amount: 1},
		{Sequence: math.MaxUint64, Payee: payment.Address(bytes.Repeat([]byte{255}, 32)), Amount: math.MaxUint64, ExpiresAt: payment.MaxExpiresAt},
	} {
		seed, network := genesis.DeriveTestWalletSeed(uint64(index)), f.GetID()
		signed, id := payment.NewKey(seed).Sign(network, fields)
		request := payment.Request{Payee: fields.Payee, Amount: fields.Amount, Reference: fields.Reference, ExpiresAt: fields.ExpiresAt}
		if parsed, err := payment.ParseRequest(request.FormatURI()); parsed != request {
			t.Errorf("request is %+v with error %v, expected %+v", parsed, err, request)
		}
		vectors = append(vectors, object{
			"test_wallet": index, "seed": hex.EncodeToString(seed[:]), "payment": signed, "payment_id": id, "request_uri": request.FormatURI(),
			"signed_bytes": hex.EncodeToString(signed.AppendFields(append([]byte(payment.Domain), network[:]...))),
		})
	}
	return vectors
}

func buildInvalidPaymentVectors(t *testing.T, signed *payment.Signed) (vectors []object) {
	address := shop.String()
	for _, edit := range []struct {
		field string
		value any
	}{
		{"amount", "0"}, {"amount", "18446744073709551616"}, {"amount", "-1"}, {"amount", "3.50"}, {"amount", 350}, {"sequence", ""},
		{"expires_at", "2030-01-01T00:00:00.5Z"}, {"expires_at", "1969-12-31T23:59:59Z"}, {"expires_at", "2030-02-30T00:00:00Z"}, {"expires_at", "2030-01-01T00:00:00"},
		{"payee", address[:10] + address[11:] + "q"}, {"payee", "VLT" + address[3:]}, {"payee", "bc1" + address[4:]},
		{"reference", "00"}, {"signature", nil}, {"memo", "coffee"},
	} {
		var fields object
		requireValue(0, json.Unmarshal(signed.AppendJSON(nil), &fields))
		fields[edit.field] = edit.value
		if err := new(payment.Signed).UnmarshalJSON(requireValue(json.Marshal(fields))); err == nil || !strings.Contains(err.Error(), edit.field) {
			t.Errorf("%s = %v: error is %v", edit.field, edit.value, err)
		}
		vectors = append(vectors, object{"field": edit.field, "value": edit.value})
	}
	return vectors
}

func buildAmountVectors(t *testing.T) object {
	vectors := object{}
	for text, expected := range map[string]uint64{
		"3.50": 350, "3.5": 350, "3": 300, "0.01": 1, "19.99": 1999, "007": 700, "184467440737095516.15": math.MaxUint64,
		"": 0, "0": 0, "0.00": 0, "3.": 0, ".5": 0, "3.505": 0, "1.000": 0, "3,50": 0, "-1": 0, "+1": 0, "1e3": 0, " 1": 0, "1.2.3": 0, "184467440737095516.16": 0,
	} {
		if amount, err := payment.ParseAmount(text); amount != expected || (err != nil) != (expected == 0) {
			t.Errorf("amount of %q is %d with error %v, expected %d", text, amount, err, expected)
		}
		if vectors[text] = nil; expected > 0 {
			vectors[text] = strconv.FormatUint(expected, 10)
		}
	}
	return vectors
}

func buildRequestVectors(t *testing.T) (vectors []object) {
	fields := map[string]string{"label": "Café & bar+1"}
	for _, request := range []payment.Request{{Amount: 350, MinAmount: 350, ExpiresAt: 1893456000, LastEpoch: 9}, {MinAmount: 1, IsReusable: true}, {Amount: 350, IsReusable: true}} {
		request.Payee, request.Reference = shop, payment.Reference{1}
		uri := requireValue(request.FormatURIWith(fields))
		if parsed, err := payment.ParseRequest(uri); parsed != request {
			t.Errorf("URI %q gives %+v: %v", uri, parsed, err)
		}
		vectors = append(vectors, object{"uri": uri, "optional_fields": fields, "amount": request.Amount, "min_amount": request.MinAmount, "reusable": request.IsReusable})
	}
	return vectors
}

func buildRefundVectors(f *fakeNetwork) (vectors []object) {
	exact := *f.signPayment(3, 350)
	ranged := exact
	ranged.Kind, ranged.MinSequence, ranged.LastEpoch, ranged.Nonce = payment.KindTransfer, 3, 9, 7
	for _, sale := range []payment.Signed{exact, ranged} {
		sale.Signature = payment.Signature{}
		refund := payment.Refund{Sale: sale, ID: "return-1", Amount: 100}
		vectors = append(vectors, object{"body": refund, "reference": refund.GetRequest(f.GetID()).Reference})
	}
	return vectors
}

func buildInvalidRequestVectors(t *testing.T) []string {
	valid := payment.Request{Payee: shop, Amount: 350, ExpiresAt: 1893456000}.FormatURI()
	uris := []string{"", "http" + valid[6:], valid + "&amount=1", valid + "&req-memo=x", strings.Replace(valid, "amount=3.50&", "", 1), strings.Replace(valid, "3.50", "0", 1)}
	withoutExpiry, _, _ := strings.Cut(valid, "&expires_at")
	uris = append(uris, withoutExpiry, valid+"&min_amount=3.51", valid+"&min_amount=0", valid+"&reusable=true", valid+"&reusable=false", withoutExpiry+"&reusable=true&last_epoch=9")
	for _, uri := range uris {
		if _, err := payment.ParseRequest(uri); err == nil {
			t.Errorf("URI %q is accepted", uri)
		}
	}
	return uris
}

func buildAttestationVectors(t *testing.T, f *fakeNetwork, signed *payment.Signed) (vectors []object) {
	id, order := signed.ComputeID(f.GetID()), []uint16{6, 4, 9, 0, 5, 1, 2, 3, 7, 8}
	attestFinal := func(validators ...uint16) []payment.Attestation {
		return f.attestOutcome(id, payment.StatusFinal, fakeEpoch, validators...)
	}
	editFirst := func(edit func(*payment.Attestation), validators ...uint16) []payment.Attestation {
		attestations := attestFinal(validators...)
		edit(&attestations[0])
		return attestations
	}
	breakSignature := func(attestation *payment.Attestation) { attestation.Signature[1] ^= 1 }
	for _, vector := range []struct {
		name         string
		status       payment.Status
		attestations []payment.Attestation
		isValid      bool
	}{
		{"the first 3", payment.StatusFinal, attestFinal(4, 6, 9), true},
		{"the first 2, which allow for no removed key", payment.StatusFinal, attestFinal(4, 6), false},
		{"4 of the first 5", payment.StatusFinal, attestFinal(4, 9, 0, 5), true},
		{"any 5", payment.StatusFinal, attestFinal(1, 2, 3, 7, 8), true},
		{"refused", payment.StatusRefused, f.attestOutcome(id, payment.StatusRefused, fakeEpoch, 6, 4, 9), true},
		{"earlier epoch", payment.StatusFinal, append(attestFinal(6, 9), f.attestOutcome(id, payment.StatusFinal, fakeEpoch-1, 4)...), true},
		{"enough besides an invalid signature", payment.StatusFinal, editFirst(breakSignature, 6, 4, 9, 0, 5), true},
		{"none", payment.StatusFinal, nil, false},
		{"fourth is just outside the prefix", payment.StatusFinal, attestFinal(4, 9, 0, 1), false},
		{"one validator repeated", payment.StatusFinal, slices.Repeat(attestFinal(6), 5), false},
		{"other status", payment.StatusRefused, attestFinal(6, 4, 9), false},
		{"other payment", payment.StatusFinal, f.attestOutcome(payment.ID{1}, payment.StatusFinal, fakeEpoch, 6, 4, 9), false},
		{"other network", payment.StatusFinal, newFakeNetwork(t, 11).attestOutcome(id, payment.StatusFinal, fakeEpoch, 6, 4, 9), false},
		{"later epoch", payment.StatusFinal, f.attestOutcome(id, payment.StatusFinal, fakeEpoch+1, 6, 4, 9), false},
		{"invalid signature", payment.StatusFinal, editFirst(breakSignature, 6, 4, 9), false},
		{"signature of another validator", payment.StatusFinal, editFirst(func(a *payment.Attestation) { a.Validator = 6 }, 1, 4, 9), false},
		{"validator out of range", payment.StatusFinal, editFirst(func(a *payment.Attestation) { a.Validator = 10 }, 1, 2, 3, 7, 8), false},
		{"other leaf index", payment.StatusFinal, editFirst(func(a *payment.Attestation) { a.LeafIndex ^= 1 }, 6, 4, 9), false},
		{"path too long", payment.StatusFinal, editFirst(func(a *payment.Attestation) { a.Path = append(a.Path, [32]byte{}) }, 6, 4, 9), false},
	} {
		response := payment.Response{PaymentID: id, Status: vector.status, Epoch: fakeEpoch, Attestations: payment.EncodeAttestations(vector.attestations)}
		outcome := payment.Outcome{ID: id, Status: vector.status, Epoch: fakeEpoch}
		// The second pass finds the valid signatures in the cache.
		f.state.Load().verifier.Cache = failover.NewSignatureCache(f.validatorCount)
		for range 2 {
			err := failover.VerifyAttestations(f.state.Load().verifier, failover.NewOrder(order), outcome, requireValue(payment.DecodeAttestations(response.Attestations)))
			if (err == nil) != vector.isValid {
				t.Errorf("%s: error is %v", vector.name, err)
			}
		}
		vectors = append(vectors, object{"name": vector.name, "order": order, "response": response, "is_valid": vector.isValid})
	}
	return vectors
}
