package load

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// mockLedger answers the audit of one payment. It has no receipts.
type mockLedger struct {
	response     *payment.Response // nil for 404
	nextSequence uint64
	isPruned     bool
	// paymentCount is that of the only checkpoint after the payment's own.
	paymentCount uint32
}

func (m mockLedger) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch path := request.URL.Path; {
	case path == "/v1/checkpoints/latest/proof":
		writeJSON(writer, payment.CheckpointProof{Header: (&ledger.Header{Number: mockEpoch + 1, PaymentCount: m.paymentCount}).Encode()})
	case strings.HasSuffix(path, "/proof"):
		http.NotFound(writer, request)
	case path == "/v1/checkpoints/latest", strings.HasPrefix(path, "/v1/checkpoints/") && !m.isPruned:
		writeJSON(writer, payment.Checkpoint{Number: mockEpoch + 1})
	case strings.HasPrefix(path, "/v1/accounts/"):
		writeJSON(writer, payment.Account{NextSequence: m.nextSequence})
	case strings.HasPrefix(path, "/v1/payments/") && !strings.HasSuffix(path, "/receipt") && m.response != nil:
		writeJSON(writer, m.response)
	default:
		http.NotFound(writer, request)
	}
}

func TestAuditJudgesWhatValidatorsAnswer(t *testing.T) {
	_, network := newMockGenesis(t, mockValidatorCount)
	final, refused := &payment.Response{Status: payment.StatusFinal, Epoch: mockEpoch}, &payment.Response{Status: payment.StatusRefused, Reason: payment.ReasonConflict}
	for name, test := range map[string]struct {
		result     workload.Result
		ledger     mockLedger
		hasArchive bool // which has no payment
		expected   history.Promise
	}{
		"final payment is unknown and its coin unspent": {workload.ResultFinal, mockLedger{isPruned: true}, false, history.PromiseDurability},
		"final payment is unknown and its coin spent":   {workload.ResultFinal, mockLedger{nextSequence: 1}, false, history.PromiseDurability},
		"final payment is pruned":                       {workload.ResultFinal, mockLedger{nextSequence: 1, isPruned: true}, false, ""},
		"final payment is refused":                      {workload.ResultFinal, mockLedger{response: refused}, false, history.PromiseUniqueness},
		"final payment has no receipt":                  {workload.ResultFinal, mockLedger{response: final}, false, history.PromiseSnapshot},
		"oldest indexed payment is unknown":             {workload.ResultFinal, mockLedger{nextSequence: 1, paymentCount: indexedPaymentCount}, false, history.PromiseDurability},
		"unindexed payment is unknown":                  {workload.ResultFinal, mockLedger{nextSequence: 1, paymentCount: indexedPaymentCount + 1}, false, ""},
		"archive lacks an unindexed payment":            {workload.ResultFinal, mockLedger{nextSequence: 1, paymentCount: indexedPaymentCount + 1}, true, history.PromiseDurability},
		"archive lacks a pruned payment":                {workload.ResultFinal, mockLedger{nextSequence: 1, isPruned: true}, true, history.PromiseDurability},
		"archive lacks an unindexed receipt":            {workload.ResultFinal, mockLedger{response: final, paymentCount: indexedPaymentCount + 1}, true, history.PromiseSnapshot},
		"refused payment is final":                      {workload.ResultRefused, mockLedger{response: final}, false, history.PromiseUniqueness},
		"refused payment is unknown":                    {workload.ResultRefused, mockLedger{}, false, ""},
	} {
		result := &Result{
			Payments: []history.Payment{{Item: workload.Item{Amount: 1}, Result: test.result, Epoch: mockEpoch}}, IDs: []payment.ID{{1}},
			signer: workload.NewSigner(network.GetID(), time.Now(), genesis.DeriveTestWalletSeed),
		}
		config := AuditConfig{Network: network, Honest: []monitor.Target{{APIURL: startServer(t, test.ledger)}}, Limit: 1}
		if test.hasArchive {
			config.ArchiveURL = startServer(t, mockLedger{})
		}
		if _, err := result.Audit(t.Context(), config); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var actual history.Promise
		if verdict := (&history.History{Payments: result.Payments}).Check(); verdict.ViolationCount > 0 {
			actual = verdict.Violations[0].Promise
		}
		if actual != test.expected {
			t.Errorf("%s: the first violation is of %q, expected %q", name, actual, test.expected)
		}
	}
}
