package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// KB148. Each reserve of this small limit holds one request.
func TestCancellationOfSmallBalanceIsAdmittedDuringSurge(t *testing.T) {
	f := newFixture(t)
	const firstWallet, secondWallet, payingWallet = testWalletCount - 1, testWalletCount - 2, testWalletCount - 3
	for _, wallet := range []uint64{firstWallet, secondWallet, payingWallet} {
		f.decidePayment(0, f.createPayment(wallet, setAmount(genesis.TestWalletBalance-1000)))
	}
	f.submitBacklog(2 * minOverdueCount)
	f.runWithFullLanes(time.Second)
	f.takeForwardCounts()

	withoutAccount := f.createPayment(testWalletCount, func(fields *payment.Payment) { fields.ExpiresAt = uint64(f.now.Unix()) })
	f.submitVoid(f.signPayerVoid(testWalletCount, withoutAccount))
	require.Equal(t, DeclineOverloaded, f.takeOnlyReply().Decline, "a key without an account")

	target := f.createPayment(firstWallet, setSequence(1))
	f.submitVoid(f.signPayerVoid(firstWallet, target))
	f.expectNoReply()
	_, voidCount := f.takeForwardCounts()
	require.Equal(t, 1, voidCount)

	f.submitPayment(f.createPayment(payingWallet, setSequence(1)))
	f.expectNoReply()
	secondVoid := f.signPayerVoid(secondWallet, f.createPayment(secondWallet, setSequence(1)))
	f.submitVoid(secondVoid)
	require.Equal(t, DeclineOverloaded, f.takeOnlyReply().Decline, "the reserve of voids is full")

	f.decidePayment(0, target)
	f.replies = nil
	f.submitVoid(secondVoid)
	f.expectNoReply()
}
