package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/merkle"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/trust/trusttest"
	"voltra.dev/voltra/payment"
)

const fakeEpoch = 7

var (
	payerKey = payment.NewKey(genesis.DeriveTestWalletSeed(0))
	shop     = payment.NewKey(genesis.DeriveTestWalletSeed(1)).GetAddress()
)

// fakeNetwork holds the validators' keys and the account of payerKey, with real signatures and no voting.
type fakeNetwork struct {
	*Network
	genesis  *genesis.Genesis
	members  *trusttest.Network
	keyrings []*keyring.Keyring

	validatorCount, quorum int

	mutex   sync.Mutex
	balance uint64
	applied []payment.Signed // by sequence number
	bodies  map[string]int   // how often each payment arrived

	clockOffset time.Duration // of the validators, against the device
	snapshots   fakeSnapshots
	// hasOldSale enables serveOldSale.
	hasOldSale atomic.Bool
}

func newFakeNetwork(t testing.TB, validatorCount int) *fakeNetwork {
	t.Helper()
	return newFakeNetworkOf(trusttest.NewNetwork(validatorCount, 0))
}

func newFakeNetworkOf(members *trusttest.Network) *fakeNetwork {
	f := &fakeNetwork{genesis: members.Genesis, members: members, balance: genesis.TestWalletBalance, bodies: map[string]int{}}
	f.Network = requireValue(ParseNetwork(f.genesis.Encode()))
	f.selectLatestMembers()
	return f
}

func (f *fakeNetwork) selectLatestMembers() {
	latest := f.members.GetLatest()
	f.keyrings, f.validatorCount, f.quorum = f.members.ListSigners(latest), len(latest.Validators), latest.Parameters.Quorum
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *fakeNetwork) signPayment(sequence, amount uint64) *payment.Signed {
	signed, _ := payerKey.Sign(f.GetID(), payment.Payment{Sequence: sequence, Payee: shop, Amount: amount, ExpiresAt: 4e9, Reference: payment.Reference{1}})
	return &signed
}

// attestOutcome puts the outcome among other leaves, at an index that depends on the validator.
func (f *fakeNetwork) attestOutcome(id payment.ID, status payment.Status, epoch uint64, validators ...uint16) []payment.Attestation {
	var attestations []payment.Attestation
	for _, validator := range validators {
		leaves := make([][32]byte, 1+validator%7)
		index := int(validator/2) % len(leaves)
		leaves[index] = payment.HashOutcome(id, status, epoch)
		tree := merkle.Build(leaves)
		attestations = append(attestations, payment.Attestation{
			Validator: validator, Epoch: epoch, LeafIndex: uint16(index), LeafCount: uint16(len(leaves)), Path: tree.GetPath(index),
			Signature: f.keyrings[validator].Sign(payment.ComputeAttestationDigest(f.GetID(), tree.GetRoot())),
		})
	}
	return attestations
}

func (f *fakeNetwork) buildReceipt(id payment.ID, signerCount int) payment.Receipt {
	tree := merkle.Build([][32]byte{{1}, merkle.HashLeaf(id[:]), {3}})
	header := &ledger.Header{NetworkID: f.GetID(), Number: fakeEpoch, PaymentCount: 3, PaymentsRoot: tree.GetRoot()}
	if latest := f.members.GetLatest(); latest.Number > 0 {
		header.Number, header.UpgradeNumber, header.ConfigurationRoot = latest.FirstEpoch, 1, latest.Hash
	}
	return receipt.Build(id, header, f.buildCertificate(header, signerCount), 1, tree.GetPath(1))
}

func (f *fakeNetwork) buildCertificate(header *ledger.Header, signerCount int) []byte {
	return f.members.CertifyHeader(f.members.GetLatest(), header, signerCount)
}

// applyVoid spends the coin of the target if the void is authorized and next in sequence. It reports whether
// the void waits for an earlier coin.
func (f *fakeNetwork) applyVoid(void *payment.Void) (isWaiting bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target := &void.Target
	if void.Authority == payment.AuthorityUnpayable && target.Amount <= f.balance {
		return false
	}
	if status, _ := f.findOutcome(&target.Payment); status != payment.StatusPending {
		return false
	}
	if target.Sequence <= uint64(len(f.applied)) {
		f.applied = append(f.applied, payment.Signed{Payment: target.GetVoidEntry()})
	}
	return target.Sequence >= uint64(len(f.applied))
}

func isExpired(expiresAt uint64) bool { return expiresAt <= uint64(time.Now().Unix()) }

// findOutcome requires the mutex.
func (f *fakeNetwork) findOutcome(fields *payment.Payment) (payment.Status, payment.Reason) {
	rivals := f.applied
	if !fields.IsRanged() {
		rivals = rivals[min(fields.Sequence, uint64(len(rivals))):]
	}
	for _, rival := range rivals {
		switch isSameRequest := fields.IsRanged() && rival.GetRequestKey() == fields.GetRequestKey(); {
		case rival.Payment == *fields:
			return payment.StatusFinal, payment.ReasonNone
		case !fields.IsRanged():
			return payment.StatusRefused, payment.ReasonConflict
		case isSameRequest && !rival.IsVoid() && !fields.IsVoid():
			return payment.StatusDuplicate, payment.ReasonNone
		case isSameRequest || slices.Contains(slices.Collect(rival.Replaced.IterateKeys()), fields.GetRequestKey()):
			return payment.StatusRefused, payment.ReasonCancelled
		}
	}
	if fields.ExpiresAt <= uint64(time.Now().Add(f.clockOffset).Unix()) {
		return payment.StatusRefused, payment.ReasonExpired
	}
	return payment.StatusPending, payment.ReasonNone
}

func (f *fakeNetwork) addFunds(amount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.balance += amount
}

// applyPayment returns the outcome so far, or false for a decline.
func (f *fakeNetwork) applyPayment(signed *payment.Signed) (payment.Status, payment.Reason, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch status, reason := f.findOutcome(&signed.Payment); {
	case status != payment.StatusPending:
		return status, reason, true
	case signed.Amount > f.balance:
		return payment.StatusPending, payment.ReasonNone, false
	case signed.Sequence > uint64(len(f.applied)):
		return payment.StatusPending, payment.ReasonNone, true
	default:
		if f.applied = append(f.applied, *signed); signed.Payee != signed.Payer {
			f.balance -= signed.Amount
		}
	}
	return payment.StatusFinal, payment.ReasonNone, true
}

func (f *fakeNetwork) getAccount() payment.Account {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return payment.Account{Balance: f.balance, NextSequence: uint64(len(f.applied))}
}

func (f *fakeNetwork) isApplied(id payment.ID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, signed := range f.applied {
		if signed.ComputeID(f.GetID()) == id {
			return true
		}
	}
	return false
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value)
}

// readPayment returns the payment of a submission or the target of a void, and the void or nil.
func readPayment(request *http.Request) (payment.Signed, *payment.Void) {
	var void payment.Void
	body := requireValue(io.ReadAll(request.Body))
	if request.URL.Path == "/v1/voids" {
		requireValue(0, json.Unmarshal(body, &void))
		return void.Target, &void
	}
	requireValue(0, void.Target.UnmarshalJSON(body))
	return void.Target, nil
}

// serveHonestly is a correct gateway.
func (f *fakeNetwork) serveHonestly(writer http.ResponseWriter, request *http.Request) {
	if f.serveOldSale(writer, request) {
		return
	} else if request.Method == http.MethodGet {
		f.serveQuery(writer, request)
		return
	}
	signed, void := readPayment(request)
	f.mutex.Lock()
	f.bodies[string(signed.AppendJSON(nil))]++
	f.mutex.Unlock()
	id, err := signed.Verify(f.GetID())
	isObservation := request.URL.Path == "/v1/outcomes"
	if request.URL.Query().Get("subject") == subjectVoid {
		signed.Payment = signed.GetVoidEntry()
	}
	if isObservation && signed.Signature == (payment.Signature{}) {
		id, err = signed.ComputeID(f.GetID()), nil
	} else if isObservation {
		panic("an observation discloses the signature")
	} else if void != nil {
		err = void.Verify(f.GetID())
	}
	if err != nil {
		writeJSON(writer, http.StatusBadRequest, payment.Problem{Code: "invalid_signature"})
		return
	}
	for deadline := time.Now().Add(requireValue(time.ParseDuration(request.URL.Query().Get("wait_ms") + "ms"))); ; {
		time.Sleep(10 * time.Millisecond)
		status, reason, isAdmitted := payment.StatusPending, payment.ReasonNone, true
		if isObservation {
			f.mutex.Lock()
			status, reason = f.findOutcome(&signed.Payment)
			f.mutex.Unlock()
		} else if void == nil || !f.applyVoid(void) {
			status, reason, isAdmitted = f.applyPayment(&signed)
		}
		response := payment.Response{PaymentID: id, Status: status, Reason: reason}
		switch {
		case !isAdmitted:
			serveDecline(writer, request)
		case status != payment.StatusPending:
			attestors := requireValue(payment.DecodeAttestors(request.URL.Query().Get("attestors"), f.validatorCount))
			response.Epoch, response.Attestations = fakeEpoch, payment.EncodeAttestations(f.attestOutcome(id, status, fakeEpoch, attestors...))
			writeJSON(writer, http.StatusOK, response)
		case time.Now().Before(deadline) && request.Context().Err() == nil:
			continue
		default:
			response.IsBehindGap = signed.Sequence > f.getAccount().NextSequence
			writeJSON(writer, http.StatusAccepted, response)
		}
		return
	}
}

func (f *fakeNetwork) serveQuery(writer http.ResponseWriter, request *http.Request) {
	segments := strings.Split(request.URL.Path, "/")
	if segments[2] == "status" {
		writeJSON(writer, http.StatusOK, payment.ValidatorStatus{NetworkID: f.GetID()})
		return
	}
	if segments[2] == "archive" {
		writeJSON(writer, http.StatusNotFound, payment.Problem{Code: "archive_disabled"})
		return
	}
	if segments[2] == "sales" {
		f.serveAppliedSale(writer, request)
		return
	}
	if strings.HasSuffix(request.URL.Path, "/proof") {
		f.serveProof(writer, request)
		return
	}
	if segments[2] == "accounts" {
		writeJSON(writer, http.StatusOK, f.getAccount())
		return
	}
	switch id := requireValue(payment.ParseID(segments[3])); {
	case !f.isApplied(id):
		writeJSON(writer, http.StatusNotFound, payment.Problem{Code: "payment_not_found"})
	case len(segments) == 5:
		writeJSON(writer, http.StatusOK, f.buildReceipt(id, f.quorum))
	default:
		writeJSON(writer, http.StatusOK, payment.Response{PaymentID: id, Status: payment.StatusFinal, Epoch: fakeEpoch})
	}
}

// forgeOutcome returns a gateway that claims status with the signatures of all faulty validators.
func (f *fakeNetwork) forgeOutcome(status payment.Status) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var id payment.ID
		if request.Method == http.MethodPost {
			signed, _ := readPayment(request)
			id = signed.ComputeID(f.GetID())
		} else if id = requireValue(payment.ParseID(strings.Split(request.URL.Path, "/")[3])); strings.HasSuffix(request.URL.Path, "/receipt") {
			writeJSON(writer, http.StatusOK, f.buildReceipt(id, f.validatorCount/5))
			return
		}
		var attestations []payment.Attestation
		for validator := range f.validatorCount {
			forged := f.attestOutcome(id, status, fakeEpoch, uint16(validator%(f.validatorCount/5)))
			attestations = append(attestations, forged[0], forged[0])
			attestations[len(attestations)-1].Validator = uint16(validator)
		}
		writeJSON(writer, http.StatusOK, payment.Response{PaymentID: id, Status: status, Epoch: fakeEpoch, Attestations: payment.EncodeAttestations(attestations)})
	}
}

func serveDecline(writer http.ResponseWriter, _ *http.Request) {
	writeJSON(writer, http.StatusUnprocessableEntity, payment.Problem{Code: "insufficient_funds"})
}

func serveNothing(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

// dropResponse forwards the payment and then fails like a proxy.
func (f *fakeNetwork) dropResponse(writer http.ResponseWriter, request *http.Request) {
	f.serveHonestly(httptest.NewRecorder(), request)
	writer.WriteHeader(http.StatusServiceUnavailable)
}

// handlerTransport calls the handler that a URL's host names, without sockets, so that tests can
// run in the virtual time of testing/synctest. A nil handler refuses the connection.
type handlerTransport map[string]http.HandlerFunc

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if h[request.URL.Host] == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	recorder := httptest.NewRecorder()
	h[request.URL.Host](recorder, request)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	response := recorder.Result()
	if response.Header.Get("Date") == "" {
		response.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	}
	return response, nil
}

func (f *fakeNetwork) newClient(t testing.TB, handlers ...http.HandlerFunc) *Client {
	transport := handlerTransport{}
	config := Config{Network: f.Network, HTTPClient: &http.Client{Transport: transport}}
	for index, handler := range handlers {
		host := fmt.Sprintf("gateway-%d.invalid", index)
		transport[host], config.Gateways = handler, append(config.Gateways, "http://"+host)
	}
	c := requireValue(New(config))
	t.Cleanup(func() {
		c.Close()
		time.Sleep(20 * time.Millisecond) // serveHonestly sleeps between its checks.
	})
	return c
}

func limitTime(t testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}
