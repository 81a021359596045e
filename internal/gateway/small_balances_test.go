package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
)

func TestSmallBalancesTakeOnlyTheirShareOfAGateway(t *testing.T) {
	f := newFixture(t)
	const firstWallet = 2 * minOverdueCount
	for wallet := uint64(firstWallet); wallet < testWalletCount; wallet++ { // Each has a lower priority than the previous one.
		f.decidePayment(0, f.createPayment(wallet, setAmount(genesis.TestWalletBalance-2<<(testWalletCount-wallet))))
	}
	f.submitBacklog(firstWallet)
	f.runWithFullLanes(time.Second)
	for admitted := uint64(firstWallet); admitted < testWalletCount; admitted++ {
		f.replies = nil
		for wallet := admitted; wallet < testWalletCount; wallet++ {
			f.submitPayment(f.createPayment(wallet, setSequence(1)))
		}
		require.Len(t, f.replies, int(testWalletCount-admitted-1), "declines")
		f.decidePayment(0, f.createPayment(admitted, setSequence(1)))
	}
}

func TestFullBatchHasAShareForSmallBalances(t *testing.T) {
	f := newBatcherFixture(t)
	var small, rich []*lane.Payment
	for wallet := uint64(1); wallet <= 4; wallet++ { // The oldest has the lowest priority.
		f.decidePayment(0, f.createPayment(wallet, setAmount(genesis.TestWalletBalance-2<<wallet)))
		small, f.now = append(small, f.createPayment(wallet, setSequence(1))), f.now.Add(time.Millisecond)
		f.forwardPayments(1, small[wallet-1])
	}
	for sequence := range uint64(40) {
		rich = append(rich, f.createPayment(5, setSequence(sequence)))
	}
	f.forwardPayments(2, rich...)
	f.expectBatch(32, append(small[:2:2], rich[:30]...)...)
}

func TestManySmallAccountsCannotFillTheReserve(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB26", "Decline:overloaded") {
		return
	}
	f := newFixture(t)
	f.decidePayment(0, f.createPayment(testWalletCount-1, setAmount(genesis.TestWalletBalance-1000)))
	f.decidePayment(0, f.createPayment(testWalletCount-2, setAmount(genesis.TestWalletBalance-2)))
	f.submitBacklog(2 * minOverdueCount)
	f.runWithFullLanes(time.Second)
	f.submitPayment(f.createPayment(testWalletCount-2, setSequence(1))) // The reserve of this small limit is one payment.
	f.submitPayment(f.createPayment(testWalletCount-1, setSequence(1)))
	f.expectNoReply()
}

func TestSmallBatchesPackSmallBalancesFromAFullQueue(t *testing.T) {
	const limit, richWallet = 4, 5
	f := newBatcherFixture(t)
	f.config.Members.MaxBatchPayments = 2 * limit
	var small, rich []*lane.Payment
	for wallet := uint64(1); wallet <= 2; wallet++ {
		f.decidePayment(0, f.createPayment(wallet, setAmount(genesis.TestWalletBalance-2<<wallet)))
		small, f.now = append(small, f.createPayment(wallet, setSequence(1))), f.now.Add(time.Millisecond)
		f.forwardPayments(1, small[wallet-1])
	}
	for sequence := range uint64(maxQueuedBatches * 3 * limit) {
		rich = append(rich, f.createPayment(richWallet, setSequence(sequence)))
	}
	f.forwardPayments(1, rich...)
	for _, expected := range small {
		for range reserveDivisor/limit - 1 {
			f.expectBatch(limit, rich[:limit]...)
			rich, f.now = rich[limit:], f.now.Add(-maxReorderTime) // The batches take less than maxQueueTime.
		}
		f.expectBatch(limit, expected, rich[0], rich[1], rich[2])
		rich = rich[limit-1:]
	}
}
