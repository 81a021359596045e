package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// KB148. Each reserve of this small limit holds one request.
func TestCancellationOfSmallBalanceIsAdmittedDuringSurge(t *testing.T) {
	f := newFixture(t)
	const firstWallet, secondWallet, payingWallet = validatortest.WalletCount - 1, validatortest.WalletCount - 2, validatortest.WalletCount - 3
	for _, wallet := range []uint64{firstWallet, secondWallet, payingWallet} {
		f.DecidePayment(0, f.CreatePayment(wallet, validatortest.SetAmount(genesis.TestWalletBalance-1000)))
	}
	f.submitBacklog(2 * minOverdueCount)
	f.runWithFullLanes(time.Second)
	f.takeForwardCounts()

	withoutAccount := f.CreatePayment(validatortest.WalletCount, func(fields *payment.Payment) { fields.ExpiresAt = uint64(f.Now.Unix()) })
	f.submitVoid(f.SignPayerVoid(validatortest.WalletCount, withoutAccount))
	require.Equal(t, DeclineOverloaded, f.takeOnlyReply().Decline, "a key without an account")

	target := f.CreatePayment(firstWallet, validatortest.SetSequence(1))
	f.submitVoid(f.SignPayerVoid(firstWallet, target))
	f.expectNoReply()
	_, voidCount := f.takeForwardCounts()
	require.Equal(t, 1, voidCount)

	f.submitPayment(f.CreatePayment(payingWallet, validatortest.SetSequence(1)))
	f.expectNoReply()
	secondVoid := f.SignPayerVoid(secondWallet, f.CreatePayment(secondWallet, validatortest.SetSequence(1)))
	f.submitVoid(secondVoid)
	require.Equal(t, DeclineOverloaded, f.takeOnlyReply().Decline, "the reserve of voids is full")

	f.DecidePayment(0, target)
	f.replies = nil
	f.submitVoid(secondVoid)
	f.expectNoReply()
}
