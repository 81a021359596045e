package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

// traceLedger is a trusted gateway for testdata/batch_traces.json, which the TypeScript SDK replays too.
type traceLedger struct {
	network   payment.NetworkID
	mutex     sync.Mutex
	changes   map[payment.Address]int64
	sequences map[payment.Address]uint64
	outcomes  map[payment.ID]payment.Status
	invalidID payment.ID
	// falselyDeclinedID is declined once.
	falselyDeclinedID payment.ID
}

func (f *fakeNetwork) newTraceLedger() *traceLedger {
	return &traceLedger{network: f.GetID(), changes: map[payment.Address]int64{}, sequences: map[payment.Address]uint64{}, outcomes: map[payment.ID]payment.Status{}}
}

var newAccount = payment.NewKey(genesis.DeriveTestWalletSeed(900)).GetAddress()

// applyPayment returns a payment.Response or a payment.BatchProblem.
func (l *traceLedger) applyPayment(signed *payment.Signed, isVoid bool) any {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := signed.ComputeID(l.network)
	isTooSmall := signed.Payee == newAccount && l.changes[newAccount] == 0 && signed.Amount < 500
	switch isFunded := int64(signed.Amount) <= 1000+l.changes[signed.Payer]; {
	case l.outcomes[id] != payment.StatusPending:
	case id == l.invalidID:
		return payment.BatchProblem{PaymentID: id, Problem: payment.Problem{Status: http.StatusBadRequest, Code: "invalid_signature"}}
	case id == l.falselyDeclinedID:
		l.falselyDeclinedID = payment.ID{}
		return payment.BatchProblem{PaymentID: id, Problem: payment.Problem{Status: http.StatusUnprocessableEntity, Code: "insufficient_funds"}}
	case signed.Sequence > l.sequences[signed.Payer]:
		return payment.Response{PaymentID: id, IsBehindGap: true}
	case isTooSmall && !isVoid:
		return payment.BatchProblem{PaymentID: id, Problem: payment.Problem{Status: http.StatusUnprocessableEntity, Code: "deposit_too_small"}}
	case isFunded && !isTooSmall:
		l.changes[signed.Payer] -= int64(signed.Amount)
		l.changes[signed.Payee] += int64(signed.Amount)
		l.outcomes[id], l.sequences[signed.Payer] = payment.StatusFinal, l.sequences[signed.Payer]+1
	case isVoid:
		l.outcomes[id], l.sequences[signed.Payer] = payment.StatusRefused, l.sequences[signed.Payer]+1
	default:
		return payment.BatchProblem{PaymentID: id, Problem: payment.Problem{Status: http.StatusUnprocessableEntity, Code: "insufficient_funds"}}
	}
	return payment.Response{PaymentID: id, Status: l.outcomes[id], Epoch: fakeEpoch}
}

// ServeHTTP takes a payment with a reference for a malformed one.
func (l *traceLedger) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if strings.Contains(request.URL.Path, "/accounts/") {
		address := requireValue(payment.ParseAddress(strings.Split(request.URL.Path, "/")[3]))
		l.mutex.Lock()
		defer l.mutex.Unlock()
		writeJSON(writer, http.StatusOK, payment.Account{Balance: uint64(1000 + l.changes[address]), NextSequence: l.sequences[address]})
		return
	} else if request.Method == http.MethodGet {
		writeJSON(writer, http.StatusOK, payment.ValidatorStatus{NetworkID: l.network})
		return
	}
	time.Sleep(50 * time.Millisecond)
	body, isVoid := requireValue(io.ReadAll(request.Body)), request.URL.Path == "/v1/voids"
	if bytes.Contains(body, []byte(payment.Reference{1}.String())) {
		writeJSON(writer, http.StatusBadRequest, payment.Problem{Code: "malformed_payment"})
		return
	}
	for line := range bytes.Lines(body) {
		var void payment.Void
		if isVoid {
			requireValue(0, json.Unmarshal(line, &void))
		} else {
			requireValue(0, void.Target.UnmarshalJSON(line))
		}
		answer := l.applyPayment(&void.Target, isVoid)
		if failure, isFailure := answer.(payment.BatchProblem); isFailure && !strings.HasSuffix(request.URL.Path, "/batch") {
			writeJSON(writer, failure.Problem.Status, failure.Problem)
		} else {
			requireValue(0, json.NewEncoder(writer).Encode(answer))
		}
	}
}

// submitToLedger applies the external payments after 30 s.
func (f *fakeNetwork) submitToLedger(t *testing.T, entries []BatchEntry, external ...*payment.Signed) []BatchResult {
	ledger := f.newTraceLedger()
	c := f.newClient(t, ledger.ServeHTTP)
	c.config.TrustGateways = true
	for _, signed := range external {
		defer time.AfterFunc(30*time.Second, func() { ledger.applyPayment(signed, false) }).Stop()
	}
	defer time.Sleep(time.Second) // A request can still be on its way.
	return c.SubmitBatch(limitTime(t, 5*time.Minute), entries)
}

// KB1511. The payers pass most of their balances on, so almost every payment needs an earlier one of another payer.
func TestBatchThatIsFundedInItsOrderIsFinal(t *testing.T) {
	for seed := range uint64(8) {
		runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
			random, balances := rand.New(rand.NewPCG(seed, 0)), slices.Repeat([]uint64{1000}, 2+int(seed))
			sequences := make([]uint64, len(balances))
			var entries []BatchEntry
			for len(entries) < 300 {
				payer, payee := random.IntN(len(balances)), random.IntN(len(balances))
				if amount := balances[payer] - balances[payer]/4; amount > 0 {
					fields := payment.Payment{Sequence: sequences[payer], Payee: payment.NewKey([32]byte{byte(payee)}).GetAddress(), Amount: amount, ExpiresAt: 4e9}
					signed, _ := payment.NewKey([32]byte{byte(payer)}).Sign(f.GetID(), fields)
					entries, sequences[payer], balances[payer] = append(entries, BatchEntry{&signed, ExpectAnySale()}), sequences[payer]+1, balances[payer]-amount
					balances[payee] += amount
				}
			}
			for index, result := range f.submitToLedger(t, entries) {
				require.NoError(t, result.Err, "entry %d of seed %d", index, seed)
			}
		})
	}
}

// KB1778. The second payer's first payment is unfunded with and without the credit of 1, which waits behind a gap.
func TestCreditBehindAGapHoldsUpNoFundedPaymentOfItsPayee(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signEntry := func(payer, payee byte, sequence, amount uint64) BatchEntry {
			fields := payment.Payment{Sequence: sequence, Payee: payment.NewKey([32]byte{payee}).GetAddress(), Amount: amount, ExpiresAt: 4e9}
			signed, _ := payment.NewKey([32]byte{payer}).Sign(f.GetID(), fields)
			return BatchEntry{&signed, ExpectAnySale()}
		}
		results := f.submitToLedger(t, []BatchEntry{signEntry(1, 2, 1, 1), signEntry(2, 0, 0, 5000), signEntry(2, 0, 1, 1)})
		require.NoError(t, results[2].Err, "the funded payment of the payee")
	})
}

// requireFinalAfterFalseDecline submits a credit behind a gap and a funded payment of its payee, which the gateway declines once.
func requireFinalAfterFalseDecline(t *testing.T, kind payment.Kind, lastEpoch uint64) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		payee, ledger := payment.NewKey([32]byte{2}), f.newTraceLedger()
		credit, _ := payerKey.Sign(f.GetID(), payment.Payment{Sequence: 1, Payee: payee.GetAddress(), Amount: 500, ExpiresAt: 4e9})
		debit, debitID := payee.Sign(f.GetID(), payment.Payment{Kind: kind, LastEpoch: lastEpoch, Payee: shop, Amount: 1000, ExpiresAt: 4e9})
		ledger.falselyDeclinedID = debitID
		c := f.newClient(t, ledger.ServeHTTP)
		c.config.TrustGateways = true
		results := c.SubmitBatch(limitTime(t, DefaultTimeout), []BatchEntry{{&credit, ExpectAnySale()}, {&debit, ExpectAnySale()}})
		time.Sleep(time.Second) // A request can still be on its way.
		require.NoError(t, results[1].Err, "the funded payment of the payee")
	})
}

// KB1778
func TestFalseDeclineWaitsForNoCreditBehindAGap(t *testing.T) {
	requireFinalAfterFalseDecline(t, payment.KindExact, 0)
}

func TestFalseDeclineOfARangedPaymentWaitsForNoCreditBehindAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1778", "the funded payment of the payee") {
		return
	}
	requireFinalAfterFalseDecline(t, payment.KindTransfer, 99)
}

func TestBatchGivesTheResultsOfTheSharedTraces(t *testing.T) {
	var file struct {
		Traces []struct {
			Name string
			Rows []struct {
				Payer, Payee, Sequence, Count, Amount uint64
				PayerCount                            uint64 `json:"payer_count"`
				IsMalformed                           bool   `json:"malformed"`
				IsRanged                              bool   `json:"ranged"`
				IsExternal                            bool   `json:"external"`
				Expected                              string
			}
		}
	}
	require.NoError(t, json.Unmarshal(requireValue(os.ReadFile("../testdata/batch_traces.json")), &file))
	require.NotEmpty(t, file.Traces)
	for _, trace := range file.Traces {
		t.Run(trace.Name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				var entries []BatchEntry
				var external []*payment.Signed
				var expected, actual []string
				for _, row := range trace.Rows {
					fields := payment.Payment{Payee: payment.NewKey(genesis.DeriveTestWalletSeed(row.Payee)).GetAddress(), Amount: row.Amount, ExpiresAt: 4e9}
					if row.IsRanged {
						fields.Kind, fields.LastEpoch = payment.KindTransfer, 99
					}
					if row.IsMalformed {
						fields.Reference = payment.Reference{1}
					}
					for payer := range max(row.PayerCount, 1) {
						key := payment.NewKey(genesis.DeriveTestWalletSeed(row.Payer + payer))
						for offset := range max(row.Count, 1) {
							fields.Sequence = row.Sequence + offset
							signed, _ := key.Sign(f.GetID(), fields)
							if row.IsExternal {
								external = append(external, &signed)
								continue
							}
							entries, expected = append(entries, BatchEntry{&signed, ExpectAnySale()}), append(expected, row.Expected)
						}
					}
				}
				for _, result := range f.submitToLedger(t, entries, external...) {
					if _, isUnknown := errors.AsType[*OutcomeUnknownError](result.Err); isUnknown {
						actual = append(actual, "unknown")
					} else {
						actual = append(actual, result.Status.String())
					}
				}
				require.Equal(t, expected, actual)
			})
		})
	}
}

// KB2014
func TestInvalidCreditKeepsNoPaymentOfItsPayeeUnknown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		payee := payment.NewKey([32]byte{2})
		credit, creditID := payerKey.Sign(f.GetID(), payment.Payment{Payee: payee.GetAddress(), Amount: 500, ExpiresAt: 4e9})
		debit, _ := payee.Sign(f.GetID(), payment.Payment{Payee: shop, Amount: 1200, ExpiresAt: 4e9})
		credit.Signature[0]++
		ledger := f.newTraceLedger()
		ledger.invalidID = creditID
		c := f.newClient(t, ledger.ServeHTTP)
		c.config.TrustGateways = true
		results := c.SubmitBatch(t.Context(), []BatchEntry{{&credit, ExpectAnySale()}, {&debit, ExpectAnySale()}})
		require.ErrorIs(t, results[0].Err, payment.ErrInvalidSignature)
		require.Equal(t, payment.StatusRefused, results[1].Status)
		time.Sleep(time.Second)
	})
}

// KB2012. Without a deadline, each step has its own timeout, so the credit ends first.
func TestBatchVoidsNoPaymentBehindAnUnknownCredit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		payee := payment.NewKey([32]byte{2})
		credit, _ := payerKey.Sign(f.GetID(), payment.Payment{Sequence: 1, Payee: payee.GetAddress(), Amount: 500, ExpiresAt: 4e9})
		debit, _ := payee.Sign(f.GetID(), payment.Payment{Payee: shop, Amount: 1200, ExpiresAt: 4e9})
		ledger := f.newTraceLedger()
		c := f.newClient(t, ledger.ServeHTTP)
		c.config.TrustGateways = true
		for _, result := range c.SubmitBatch(t.Context(), []BatchEntry{{&credit, ExpectAnySale()}, {&debit, ExpectAnySale()}}) {
			require.ErrorAs(t, result.Err, new(*OutcomeUnknownError))
		}
		time.Sleep(time.Second)
		require.Empty(t, ledger.outcomes)
	})
}

func (f *fakeNetwork) signRangedEntry(payer, payee byte, amount uint64, nonce int) BatchEntry {
	fields := payment.Payment{Kind: payment.KindTransfer, LastEpoch: 99, Payee: payment.NewKey([32]byte{payee}).GetAddress(), Amount: amount, ExpiresAt: 4e9 + uint64(nonce)}
	signed, _ := payment.NewKey([32]byte{payer}).Sign(f.GetID(), fields)
	return BatchEntry{&signed, ExpectAnySale()}
}

// KB2016
func TestRangedPaymentsThatNeedNoCreditShareTheirRequests(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		var entries []BatchEntry
		for index := range 400 {
			entries = append(entries, f.signRangedEntry(byte(1+index%2), byte(2-index%2), 1, index))
		}
		startTime := time.Now()
		for _, result := range f.submitToLedger(t, entries) {
			require.NoError(t, result.Err)
		}
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}

// KB2017
func TestRangedPaymentOvertakesNoneBehindAnUnknownCredit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		credit, _ := payerKey.Sign(f.GetID(), payment.Payment{Sequence: 1, Payee: payment.NewKey([32]byte{2}).GetAddress(), Amount: 500, ExpiresAt: 4e9})
		ledger := f.newTraceLedger()
		c := f.newClient(t, ledger.ServeHTTP)
		c.config.TrustGateways = true
		c.SubmitBatch(t.Context(), []BatchEntry{{&credit, ExpectAnySale()}, f.signRangedEntry(2, 3, 1400, 0), f.signRangedEntry(2, 3, 1000, 1)})
		time.Sleep(time.Second)
		require.Empty(t, ledger.outcomes)
	})
}

// KB2019
func TestFundedRangedPaymentsWaitForNoCreditBehindAGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		credit, _ := payerKey.Sign(f.GetID(), payment.Payment{Sequence: 1, Payee: payment.NewKey([32]byte{2}).GetAddress(), Amount: 500, ExpiresAt: 4e9})
		results := f.submitToLedger(t, []BatchEntry{{&credit, ExpectAnySale()}, f.signRangedEntry(2, 3, 1, 0), f.signRangedEntry(2, 3, 1, 1)})
		require.NoError(t, errors.Join(results[1].Err, results[2].Err))
	})
}

// KB2302
func TestSecondCopyOfAPaymentInABatchIsARepeat(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		signed, _ := payerKey.Sign(f.GetID(), payment.Payment{Payee: shop, Amount: 1, ExpiresAt: 4e9})
		otherSale := ExpectSale(shop, 2, payment.Reference{})
		results := f.submitToLedger(t, []BatchEntry{{&signed, otherSale}, {&signed, ExpectAnySale()}, {&signed, ExpectAnySale()}})
		require.ErrorIs(t, results[0].Err, ErrSaleMismatch)
		require.NoError(t, errors.Join(results[1].Err, results[2].Err))
		require.Equal(t, []bool{false, true}, []bool{results[1].IsRepeat, results[2].IsRepeat})
	})
}
