package api

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

var (
	testSale     = sale{payee: payment.NewKey([32]byte{2}).GetAddress(), reference: payment.Reference{9}, amount: 350}
	testSalePath = fmt.Sprintf("/v1/sales/%s/%s?amount=350", testSale.payee, testSale.reference)
	attestedPath = testSalePath + "&wait_ms=5000&attestors=" + payment.EncodeAttestors([]uint16{3, 1})
)

type testKeys struct{}

func (testKeys) GetKey(index uint32) payment.Address {
	return payment.NewKey([32]byte{byte(index), 1}).GetAddress()
}

func newSaleFixture() *fixture {
	f := newFixture(nil)
	f.SetAccountKeys(testKeys{})
	return f
}

// newSalePayment names payers with an odd index by key.
func newSalePayment(payerIndex uint32, paid sale) *lane.Payment {
	created := lane.NewPayment(testNetwork, &payment.Signed{Payment: payment.Payment{
		Payer: testKeys{}.GetKey(payerIndex), Sequence: 300, Payee: paid.payee, Amount: paid.amount, ExpiresAt: 2_000_000_000 - uint64(payerIndex), Reference: paid.reference,
	}})
	if payerIndex%2 == 0 {
		created.PayerIndex = payerIndex
	}
	return &created
}

func (f *fixture) finalizePayments(payments ...*lane.Payment) {
	for _, final := range payments {
		f.PublishFinalized([]finality.Finalized{{Payment: final, Epoch: 4}})
	}
}

func (f *fixture) listSalePayments(t *testing.T, target string) (ids []payment.ID) {
	for _, listed := range decodeBody[payment.SaleResponse](t, f.sendRequest("GET", target, nil), 200).Payments {
		ids = append(ids, listed.PaymentID)
	}
	return ids
}

func TestWaitObservesALivePaymentAndReturnsItsAttestations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture()
		result := f.startRequest("GET", attestedPath, nil)
		synctest.Wait()
		refused, paid := newSalePayment(1, testSale), newSalePayment(2, testSale)
		f.MatchBatches([]*lane.Batch{{Payments: []lane.Payment{*refused, *paid}}})
		f.answerSubmission(gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusRefused, Epoch: 4}})
		f.finalizePayments(paid)
		synctest.Wait()
		require.Empty(t, result, "a final payment waits for its attestations")
		attestations := []payment.Attestation{{Validator: 3, Epoch: 4, LeafCount: 1}}
		observed := f.answerSubmission(gateway.Reply{Outcome: payment.Outcome{Status: payment.StatusFinal, Epoch: 4}, Attestations: attestations})
		require.True(t, observed.IsObservation)
		require.Equal(t, []uint16{3, 1}, observed.Attestors)
		require.Equal(t, []payment.SalePayment{{
			Payer: paid.Payer, Sequence: 300, Amount: 350, ExpiresAt: payment.FormatTime(paid.ExpiresAt), PaymentID: paid.ID, Epoch: 4, Attestations: payment.EncodeAttestations(attestations),
		}}, decodeBody[payment.SaleResponse](t, <-result, 200).Payments)
		require.False(t, f.HasSaleWaits())
		require.Zero(t, f.QueryQuota.Waiting.GetTotal())
	})
}

func TestPaymentsThatNeverBecomeFinalDoNotHideOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture()
		result := f.startRequest("GET", attestedPath, nil)
		synctest.Wait()
		for index := range uint32(100) {
			f.MatchBatches([]*lane.Batch{{Payments: []lane.Payment{*newSalePayment(index, testSale)}}})
		}
		synctest.Wait()
		require.Len(t, f.submissions, maxLiveMatches)
		paid := newSalePayment(101, testSale)
		f.finalizePayments(paid)
		synctest.Wait()
		f.AbandonSubmissions()
		require.Equal(t, paid.ID, decodeBody[payment.SaleResponse](t, <-result, 200).Payments[0].PaymentID)
		require.Zero(t, f.QueryQuota.Waiting.GetTotal())
	})
}

func TestLateWaitFindsFinalAndAppliedPaymentsOfItsSaleOnly(t *testing.T) {
	f := newSaleFixture()
	smaller, other := testSale, testSale
	smaller.amount, other.reference = 349, payment.Reference{8}
	byRounds, byBoth, byCheckpoint, forgotten := newSalePayment(1, testSale), newSalePayment(2, testSale), newSalePayment(4, testSale), newSalePayment(5, testSale)
	f.finalizePayments(byRounds, byBoth, newSalePayment(6, smaller), newSalePayment(7, other))
	f.storedEpoch[byBoth.ID], f.storedEpoch[byCheckpoint.ID] = 4, 4
	f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 4}, Applied: []*lane.Payment{byBoth, byCheckpoint, forgotten}})
	require.ElementsMatch(t, []payment.ID{byRounds.ID, byBoth.ID, byCheckpoint.ID}, f.listSalePayments(t, testSalePath))
	require.Equal(t, []payment.ID{byBoth.ID}, f.listSalePayments(t, fmt.Sprintf("%s&known=%s,%s", testSalePath, byRounds.ID, byCheckpoint.ID)))

	for index := range uint32(100) {
		f.finalizePayments(newSalePayment(10+index, testSale))
	}
	require.Len(t, f.listSalePayments(t, testSalePath), payment.MaxSalePayments)
}

func TestWaitReportsAnotherAmountOnlyOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, tipped := newSaleFixture(), testSale
		tipped.amount = 400
		exact, anyAmount := f.startRequest("GET", testSalePath+"&wait_ms=5000", nil), f.startRequest("GET", testSalePath+"&wait_ms=5000&other_amounts=true", nil)
		synctest.Wait()
		paid := newSalePayment(1, tipped)
		f.finalizePayments(paid)
		synctest.Wait()
		require.Len(t, anyAmount, 1)
		require.EqualValues(t, 400, decodeBody[payment.SaleResponse](t, <-anyAmount, 200).Payments[0].Amount)
		require.Equal(t, []payment.ID{paid.ID}, f.listSalePayments(t, testSalePath+"&other_amounts=true"))
		require.Empty(t, decodeBody[payment.SaleResponse](t, <-exact, 200).Payments)
	})
}

func TestPaymentsOfOtherAmountsHideNoPayment(t *testing.T) {
	f, smaller, paid := newSaleFixture(), testSale, newSalePayment(1, testSale)
	for index := range uint32(200) {
		if smaller.amount = 1 + uint64(index%3); index == 100 {
			f.finalizePayments(paid)
		}
		f.finalizePayments(newSalePayment(2+index, smaller))
	}
	require.Equal(t, paid.ID, f.listSalePayments(t, testSalePath+"&other_amounts=true")[0])
}

// KB1510.
func TestPaymentsBelowTheMinimumHideNoPaymentWithATip(t *testing.T) {
	const path = "&other_amounts=true&min_amount=350"
	for _, earlierCount := range []uint32{0, 100} { // With 100, the payments with a tip are in overflow buckets.
		synctest.Test(t, func(t *testing.T) {
			f := newSaleFixture()
			addPayments := func(count uint32, amount uint64) (id payment.ID) {
				for index := range count {
					paid := newSalePayment(2*index, sale{payee: testSale.payee, reference: testSale.reference, amount: amount})
					f.finalizePayments(paid)
					id = paid.ID
				}
				return id
			}
			open := f.startRequest("GET", testSalePath+path+"&wait_ms=5000", nil)
			synctest.Wait()
			addPayments(earlierCount, 349)
			expected := []payment.ID{addPayments(1, 400)}
			require.Equal(t, expected[0], decodeBody[payment.SaleResponse](t, <-open, 200).Payments[0].PaymentID)
			expected = slices.Insert(expected, 0, addPayments(1, 1<<40))
			expected = slices.Insert(expected, 0, addPayments(1, 351))
			addPayments(100, 348)
			addPayments(maxSkippedMatches, 1)
			f.sales.completeCheckpoint(4)
			require.Equal(t, expected, f.listSalePayments(t, testSalePath+path))
			require.NotZero(t, decodeBody[payment.SaleResponse](t, f.sendRequest("GET", testSalePath+path, nil), 200).IndexedEpochs)

			addPayments(maxSkippedMatches, 347)
			require.Zero(t, decodeBody[payment.SaleResponse](t, f.sendRequest("GET", testSalePath+path, nil), 200).IndexedEpochs, "an incomplete search")
			require.Empty(t, f.sales.waits)
		})
	}
}

func TestReusedRequestShowsItsNewestPayments(t *testing.T) {
	f := newSaleFixture()
	shared := f.sales.addWait(testSale)
	for index := range uint32(100) {
		f.finalizePayments(newSalePayment(index, testSale))
	}
	fields := newSalePayment(100, testSale).Payment
	fields.Kind, fields.LastEpoch, fields.Nonce = payment.KindTransfer, 9, 7
	newest := lane.NewPayment(testNetwork, &payment.Signed{Payment: fields})
	f.PublishFinalized([]finality.Finalized{{Payment: &newest, Epoch: 5}})
	for _, isShared := range []bool{true, false} {
		require.Equal(t, []payment.ID{newest.ID}, f.listSalePayments(t, testSalePath+"&min_epoch=5"))
		listed := decodeBody[payment.SaleResponse](t, f.sendRequest("GET", testSalePath+"&limit=1", nil), 200).Payments
		require.Len(t, listed, 1)
		require.Equal(t, fields.GetRangedFields(), listed[0].RangedFields)
		if isShared {
			f.sales.removeWait(testSale, shared)
		}
	}
}

func TestInvalidWaitsGetProblems(t *testing.T) {
	f := newSaleFixture()
	for _, target := range []string{
		strings.Replace(testSalePath, "vlt", "x", 1), strings.Replace(testSalePath, "/09", "/00", 1), strings.Replace(testSalePath, "=350", "=0", 1),
		strings.TrimSuffix(testSalePath, "?amount=350"), testSalePath + "&known=1", testSalePath + "&limit=17", testSalePath + "&attestors=__8",
		testSalePath + "&known=" + strings.Repeat(payment.ID{}.String()+",", payment.MaxKnownPayments) + payment.ID{}.String(),
	} {
		expectProblem(t, f.sendRequest("GET", target, nil), 400, codeMalformed)
	}
	f.isReady.Store(false)
	expectProblem(t, f.sendRequest("GET", testSalePath, nil), 503, "not_ready")
}

func TestSaleIndexKeepsTheNewestRecords(t *testing.T) {
	random, index := rand.New(rand.NewPCG(1, 2)), saleIndex{maxGenerationCount: 3}
	const count, retainedCount = 200_000, 2 * generationBytes / maxRecordSize
	drawValue := func() uint64 { return random.Uint64() >> random.IntN(64) }
	hashes, records := make([]uint64, count), make([]saleRecord, count)
	for position := range count {
		record := saleRecord{payerIndex: random.Uint32N(math.MaxUint32), Payment: payment.Payment{Sequence: drawValue(), Amount: drawValue(), ExpiresAt: drawValue()}}
		if position%2 == 0 {
			record.Kind, record.MinSequence, record.LastEpoch, record.Nonce = payment.KindTransfer, drawValue(), drawValue()|1, uint16(position)
			record.Replaced = payment.NewReplacedRequests(slices.Repeat([]payment.RequestKey{{ID: payment.RequestID{15: 1}, LastEpoch: drawValue()}}, position%5)...)
		}
		if position%3 == 0 {
			record.payerIndex, record.Payer = lane.NoIndex, payment.Address{byte(position), 31: 1}
		}
		added := lane.Payment{PayerIndex: record.payerIndex}
		added.Payment = record.Payment
		hashes[position], records[position] = random.Uint64(), record
		index.addPayment(hashes[position], &added, 0)
	}
	require.Empty(t, slices.Collect(index.iterateRecords(hashes[0], 0)))
	for position := count - retainedCount; position < count; position++ {
		require.Equal(t, records[position:position+1], slices.Collect(index.iterateRecords(hashes[position], records[position].Amount)))
	}
}

// BenchmarkSaleTable has 40 million accounts, a full index and 1,000 open waits.
func BenchmarkSaleTable(b *testing.B) {
	random, table := rand.New(rand.NewPCG(1, 2)), newSaleTable()
	payments, pointers, finals := make([]lane.Payment, 1<<17), make([]*lane.Payment, 1<<17), make([]finality.Finalized, 1<<17)
	for index := range payments {
		created := &payments[index]
		created.PayerIndex, created.Sequence, created.Amount, created.ExpiresAt = random.Uint32N(40e6), random.Uint64N(1000), 350, 2e9+random.Uint64N(300)
		binary.LittleEndian.PutUint64(created.Reference[:], random.Uint64())
		pointers[index], finals[index].Payment = created, created
	}
	for range 50 {
		table.recordApplied(pointers, &table.applied, 1)
	}
	for index := range byte(100) {
		table.addWait(sale{reference: payment.Reference{index}})
	}
	b.Run("payment", func(b *testing.B) {
		for start := 0; start < b.N; start += finalBlockLength {
			offset := start % len(payments)
			table.recordLive(payments[offset:][:finalBlockLength])
			table.recordFinals(finals[offset:][:finalBlockLength])
			table.recordApplied(pointers[offset:][:finalBlockLength], &table.applied, 1)
		}
	})
	b.Run("wait", func(b *testing.B) {
		for b.Loop() {
			awaited := sale{amount: 350}
			binary.LittleEndian.PutUint64(awaited.reference[:], random.Uint64())
			table.removeWait(awaited, table.addWait(awaited))
		}
	})
}

func TestRestoredPaymentsGiveWayToNewerOnes(t *testing.T) {
	f := newSaleFixture()
	f.sales.applied.maxGenerationCount = 2
	newest, oldest := newSalePayment(1, testSale), newSalePayment(2, testSale)
	f.storedEpoch[newest.ID], f.storedEpoch[oldest.ID] = 4, 3
	filler := slices.Repeat([]*lane.Payment{newSalePayment(4, sale{reference: payment.Reference{1}, amount: 1})}, generationBytes/24)
	require.True(t, f.RestoreSales(2, slices.Concat([]*lane.Payment{newest}, filler, []*lane.Payment{oldest})))
	require.ElementsMatch(t, []payment.ID{newest.ID, oldest.ID}, f.listSalePayments(t, testSalePath))
	require.False(t, f.RestoreSales(1, filler))
	f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: 5}, Applied: filler[:1]})
	require.Equal(t, []payment.ID{newest.ID}, f.listSalePayments(t, testSalePath))
}

func TestSaleResponseNamesOnlyFullyIndexedCheckpoints(t *testing.T) {
	f := newSaleFixture()
	f.sales.applied.maxGenerationCount = 2
	requireIndexed := func(first, last uint64) {
		t.Helper()
		require.Equal(t, payment.EpochRange{First: first, Last: last}, decodeBody[payment.SaleResponse](t, f.sendRequest("GET", testSalePath, nil), 200).IndexedEpochs)
	}
	applyPayments := func(number uint64, applied ...*lane.Payment) {
		f.PublishApplied(&ledger.Transition{Header: &ledger.Header{Number: number}, Applied: applied})
	}
	other := newSalePayment(4, sale{reference: payment.Reference{1}, amount: 1})
	requireIndexed(0, 0)
	applyPayments(5, other)
	require.True(t, f.RestoreSales(4, []*lane.Payment{other}))
	requireIndexed(4, 5)
	applyPayments(6, slices.Repeat([]*lane.Payment{other}, generationBytes/24)...) // It displaces the restored generation.
	requireIndexed(5, 6)
	applyPayments(7, slices.Repeat([]*lane.Payment{other}, generationBytes/24)...)
	requireIndexed(7, 7)
	applyPayments(9) // after a state sync
	require.True(t, f.RestoreSales(3, nil))
	requireIndexed(9, 9)
	applyPayments(10, newSalePayment(2, testSale)) // The history lacks it.
	requireIndexed(0, 0)
}

func TestQueryOfAllAmountsFindsTheNewestPaymentOfAReusedReference(t *testing.T) {
	f := newSaleFixture()
	var newest *lane.Payment
	for amount := range uint64(4 * maxSharedDepth) {
		newest = newSalePayment(2, sale{payee: testSale.payee, reference: testSale.reference, amount: 400 + amount})
		f.finalizePayments(newest)
	}
	require.Equal(t, []payment.ID{newest.ID}, f.listSalePayments(t, testSalePath+"&other_amounts=true&limit=1"))
}

func TestIsolatedValidatorHoldsNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSaleFixture()
		open := f.startRequest("GET", testSalePath+"&wait_ms=5000", nil)
		synctest.Wait()
		f.SetSaleWaitsEnabled(false)
		added := f.startRequest("GET", testSalePath+"&wait_ms=5000", nil)
		synctest.Wait()
		require.Len(t, open, 1)
		require.Len(t, added, 1)
		require.Equal(t, 503, (<-open).Code)
		require.Equal(t, 503, (<-added).Code)

		f.SetSaleWaitsEnabled(true)
		resumed := f.startRequest("GET", testSalePath+"&wait_ms=5000", nil)
		synctest.Wait()
		f.finalizePayments(newSalePayment(1, testSale))
		require.Len(t, decodeBody[payment.SaleResponse](t, <-resumed, 200).Payments, 1)
	})
}

// KB2405. The table drops the time of the payment while the wait awaits its attestations.
func TestWaitForASaleKeepsTheTimeOfAFinalPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, paid := newSaleFixture(), newSalePayment(2, testSale)
		f.finalizePayments(paid)
		time.Sleep(time.Second)
		result := f.startRequest("GET", attestedPath, nil)
		time.Sleep(2 * time.Second)
		f.applyPastRetention(paid.ID, 4)
		time.Sleep(2 * time.Second)
		f.answerSubmission(gateway.Reply{Outcome: newFinalOutcome(paid.ID, 4)})
		require.EqualValues(t, 5000, decodeBody[payment.SaleResponse](t, <-result, 200).Payments[0].AgeMillis)
	})
}
