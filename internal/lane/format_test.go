package lane

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func verifyBody(body []byte, paymentCount int) (*Batch, error) {
	return verifyEncoded(sealBody(testNetwork, testKeyring, Header{}, body, paymentCount).Encoded)
}

// A batch from before an upgrade must not become evidence against its batcher.
func TestVersion1BodyStaysValid(t *testing.T) {
	// A base expiry of 2 starts like aggregatedPrefix, but for the padding.
	for _, baseExpiry := range []uint64{0, 2, 130, 101} {
		packed := createPayment(0, 101)
		body := bodyFormat{baseExpiry: baseExpiry}.appendPayment(binary.AppendUvarint(nil, baseExpiry), &packed)
		batch, err := verifyBody(body, 1)
		require.NoError(t, err)
		require.Equal(t, []Payment{packed}, batch.Payments)
		body[len(body)-2] ^= 1
		_, err = verifyBody(body, 1)
		require.Error(t, err, "an invalid S")
	}
}

func TestEveryChangedByteOfABodyIsRejected(t *testing.T) {
	original := Seal(testNetwork, testKeyring, Header{}, []Payment{createPayment(0, 101), createPayment(1, 300)}).body
	for offset := range original {
		body := slices.Clone(original)
		body[offset] ^= 1
		_, err := verifyBody(body, 2)
		require.Error(t, err, "offset %d", offset)
		_, err = verifyBody(original[:offset], 2)
		require.Error(t, err, "length %d", offset)
	}
}

func TestAggregatedBodyHasPaymentsAndNoVoid(t *testing.T) {
	_, err := verifyBody(slices.Concat([]byte(aggregatedPrefix), make([]byte, 1+32)), 0)
	require.Error(t, err, "no payment")

	void := createVoids(t)[payment.AuthorityPayer]
	marked := NewVoidTarget(&void)
	marked.Amount = 0
	body := appendVoidTail(bodyFormat{isAggregated: true, baseExpiry: 0}.appendPayment(append([]byte(aggregatedPrefix), 0), marked), &void)
	_, err = sealBody(testNetwork, testKeyring, Header{}, append(body, make([]byte, 32)...), 1).Decode(testNetwork, payerKeySource{}, 1)
	require.Error(t, err, "a void")
}

func TestSealLeavesItsArgumentUnchanged(t *testing.T) {
	payments := []Payment{createPayment(0, 101)}
	Seal(testNetwork, testKeyring, Header{}, payments)
	require.Equal(t, []Payment{createPayment(0, 101)}, payments)
}

// createTypicalPayments returns unsigned payments between 40 million accounts.
func createTypicalPayments(count int) []Payment {
	random, payments := rand.New(rand.NewPCG(1, 1)), make([]Payment, count)
	for index := range payments {
		packed := &payments[index]
		packed.PayerIndex, packed.PayeeIndex = random.Uint32N(40e6), random.Uint32N(40e6)
		packed.Sequence, packed.Amount, packed.ExpiresAt = random.Uint64N(100), 1+random.Uint64N(50_000), 1_800_000_000+random.Uint64N(60)
	}
	return payments
}

func TestOneDistantExpiryLengthensOnlyItsPayment(t *testing.T) {
	payments := createTypicalPayments(100)
	size := len(Seal(testNetwork, testKeyring, Header{}, payments).Encoded)
	payments[0].ExpiresAt = payment.MaxExpiresAt
	require.Less(t, len(Seal(testNetwork, testKeyring, Header{}, payments).Encoded), size+binary.MaxVarintLen64)
}

func TestBudgetCoversOneFullBatchPerInterval(t *testing.T) {
	rules, startedAt := Rules{MaxBatchPayments: 512}, time.Unix(1, 0)
	for name, payments := range map[string][]Payment{
		"typical":  createTypicalPayments(rules.MaxBatchPayments),
		"smallest": slices.Repeat([]Payment{{Signed: payment.Signed{Payment: payment.Payment{Amount: 1}}}}, rules.MaxBatchPayments),
	} {
		budget := rules.NewBudget(startedAt, time.Second)
		budget.Charge(startedAt, Seal(testNetwork, testKeyring, Header{}, payments).Sealed)
		require.False(t, budget.IsOverdrawn(startedAt.Add(BudgetInterval)), name)
		require.Zero(t, budget.CountPayments(startedAt.Add(BudgetInterval)), name)
	}
}

func TestIdleLaneSavesOnlyItsBurst(t *testing.T) {
	rules, startedAt := Rules{MaxBatchPayments: 512}, time.Unix(1, 0)
	budget, now := rules.NewBudget(startedAt, 2*BudgetInterval), startedAt.Add(time.Hour)
	require.Equal(t, 2*rules.MaxBatchPayments, budget.CountPayments(now))
	budget.Charge(now, Seal(testNetwork, testKeyring, Header{}, createTypicalPayments(rules.MaxBatchPayments)).Sealed)
	require.Equal(t, rules.MaxBatchPayments, budget.CountPayments(now))
}

// With a small cap, the header is as large as several payments.
func TestBudgetCarriesTheCapInSmallBatches(t *testing.T) {
	const batchInterval, intervalCount = 60 * time.Millisecond, 100
	for _, maxBatchPayments := range []int{4, 6, 40, 512} {
		startedAt, sealedCount := time.Unix(1, 0), 0
		budget := Rules{MaxBatchPayments: maxBatchPayments}.NewBudget(startedAt, time.Second)
		for elapsed := batchInterval; elapsed <= intervalCount*BudgetInterval; elapsed += batchInterval {
			if count := min(budget.CountPayments(startedAt.Add(elapsed)), maxBatchPayments); count > 0 {
				budget.Charge(startedAt.Add(elapsed), Seal(testNetwork, testKeyring, Header{}, createTypicalPayments(count)).Sealed)
				sealedCount += count
			}
		}
		assert.InDelta(t, intervalCount*maxBatchPayments, sealedCount, float64(maxBatchPayments), "MaxBatchPayments is %d", maxBatchPayments)
	}
}
