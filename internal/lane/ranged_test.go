package lane

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

const testEpoch = 1000

func createRanged(edit func(*payment.Payment)) Payment {
	fields := payment.Payment{Kind: payment.KindTransfer, Sequence: 7, Payee: payment.Address{9}, Amount: 5, ExpiresAt: 101, LastEpoch: testEpoch, Nonce: 513}
	if edit != nil {
		edit(&fields)
	}
	signed, _ := testPayer.Sign(testNetwork, fields)
	signed.Sequence = fields.Sequence
	return NewPayment(testNetwork, &signed)
}

func replaceRequests(count int, lastEpoch uint64) func(*payment.Payment) {
	return func(p *payment.Payment) {
		p.MinSequence, p.Replaced = 7, payment.NewReplacedRequests(slices.Repeat([]payment.RequestKey{{ID: payment.RequestID{1}, LastEpoch: lastEpoch}}, count)...)
	}
}

func TestBatchesOfBothVersionsRoundTrip(t *testing.T) {
	plain := createRanged(nil)
	for _, other := range []Payment{createPayment(3, 101), createRanged(replaceRequests(4, 5)), createRanged(func(p *payment.Payment) { p.LastEpoch += 256 })} {
		voids := []payment.Void{payment.NewUnpayableVoid(&other.Signed), payment.NewUnpayableVoid(&plain.Signed)}
		header := Header{Epoch: testEpoch}
		for _, sealed := range []*Batch{Seal(testNetwork, testKeyring, header, []Payment{other, plain}), SealVoids(testNetwork, testKeyring, header, voids)} {
			batch, err := verifyEncoded(sealed.Encoded)
			require.NoError(t, err)
			require.Equal(t, sealed.Payments, batch.Payments)
			require.Equal(t, sealed.Voids, batch.Voids)
			require.True(t, batch.Payments[1].HasSameRequest(&plain) && batch.Payments[1].HasSameCoin(&plain))
		}
	}
}

func TestInvalidRangedEntriesAreRejected(t *testing.T) {
	for name, test := range map[string]struct {
		edit        func(*payment.Payment)
		expected    string
		isVoidValid bool
	}{
		"below min_sequence": {func(p *payment.Payment) { p.MinSequence = 8 }, "malformed", false},
		"after last_epoch":   {func(p *payment.Payment) { p.LastEpoch-- }, "before the epoch", false},
		"too far":            {func(p *payment.Payment) { p.LastEpoch += 257 }, "epochs ahead", false},
		"replaced too far":   {replaceRequests(1, testEpoch+257), "epochs ahead", true},
		"expired by time":    {func(p *payment.Payment) { p.ExpiresAt = 100 }, "expires_at", true},
		"too many records":   {replaceRequests(3, testEpoch), "more than 6 requests", true},
	} {
		packed := createRanged(test.edit)
		_, err := verifyEncoded(Seal(testNetwork, testKeyring, Header{Epoch: testEpoch}, []Payment{packed, packed}).Encoded)
		require.ErrorContains(t, err, test.expected, name)
		_, err = verifyEncoded(SealVoids(testNetwork, testKeyring, Header{Epoch: testEpoch}, []payment.Void{payment.NewUnpayableVoid(&packed.Signed)}).Encoded)
		require.Equal(t, test.isVoidValid, err == nil, "%s: %v", name, err)
	}
}

func TestSecretVoidIsInvalidAfterTheUpgrade(t *testing.T) {
	rules := testRules
	rules.AllowsSecretVoids = false
	for _, void := range createVoids(t) {
		_, err := rules.DecodeBatch(SealVoids(testNetwork, testKeyring, Header{}, []payment.Void{void}).Sealed, payerKeySource{})
		require.Equal(t, void.Authority == payment.AuthoritySecret, err != nil, "authority %v: %v", void.Authority, err)
	}
}

func TestLargestPayableRangedPaymentsFitTheBatchSize(t *testing.T) {
	const epoch = 1 << 40
	largest := createRanged(replaceRequests(payment.MaxReplacedRequests, epoch))
	largest.Sequence, largest.MinSequence, largest.Amount, largest.LastEpoch = 1<<55, 1<<55, math.MaxInt64, epoch
	distant := largest
	distant.ExpiresAt, distant.LastEpoch = payment.MaxExpiresAt, epoch+payment.MaxLifetimeEpochs
	sealed := Seal(testNetwork, testKeyring, Header{Epoch: epoch}, slices.Repeat([]Payment{largest, distant}, 256))
	require.LessOrEqual(t, len(sealed.Encoded), Rules{MaxBatchPayments: 512}.GetMaxBatchSize())
}

// convertToRanged gives the payments requests that were made within 30 epochs.
func convertToRanged(payments []Payment) []Payment {
	random := rand.New(rand.NewPCG(2, 2))
	for index := range payments {
		payments[index].Kind, payments[index].LastEpoch = payment.KindTransfer, testEpoch+random.Uint64N(30)
	}
	return payments
}

func TestTypicalRangedPaymentAddsThreeBytes(t *testing.T) {
	const count = 512
	exactSize := len(Seal(testNetwork, testKeyring, Header{}, createTypicalPayments(count)).body)
	rangedSize := len(Seal(testNetwork, testKeyring, Header{}, convertToRanged(createTypicalPayments(count))).body)
	t.Logf("bytes per payment: %.1f exact, %.1f ranged", float64(exactSize)/count, float64(rangedSize)/count)
	require.InDelta(t, 3*count, rangedSize-exactSize, count/8)
	require.Less(t, rangedSize, count*budgetBytesPerPayment)
}

type zeroKeySource struct{}

func (zeroKeySource) GetKey(uint32) payment.Address { return payment.Address{} }

func BenchmarkDecodeByVersion(b *testing.B) {
	const count = 150
	for name, payments := range map[string][]Payment{"exact": createTypicalPayments(count), "ranged": convertToRanged(createTypicalPayments(count))} {
		b.Run(name, func(b *testing.B) {
			sealed := Seal(testNetwork, testKeyring, Header{}, payments)
			for b.Loop() {
				_, err := sealed.Decode(testNetwork, zeroKeySource{}, 40e6)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/payment")
		})
	}
}
