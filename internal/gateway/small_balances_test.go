package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/validatortest"
)

func TestSmallBalancesTakeOnlyTheirShareOfAGateway(t *testing.T) {
	f := newFixture(t)
	const firstWallet = 2 * minOverdueCount
	for wallet := uint64(firstWallet); wallet < validatortest.WalletCount; wallet++ { // Each has a lower priority than the previous one.
		f.DecidePayment(0, f.CreatePayment(wallet, validatortest.SetAmount(genesis.TestWalletBalance-2<<(validatortest.WalletCount-wallet))))
	}
	f.submitBacklog(firstWallet)
	f.runWithFullLanes(time.Second)
	for admitted := uint64(firstWallet); admitted < validatortest.WalletCount; admitted++ {
		f.replies = nil
		for wallet := admitted; wallet < validatortest.WalletCount; wallet++ {
			f.submitPayment(f.CreatePayment(wallet, validatortest.SetSequence(1)))
		}
		require.Len(t, f.replies, int(validatortest.WalletCount-admitted-1), "declines")
		f.DecidePayment(0, f.CreatePayment(admitted, validatortest.SetSequence(1)))
	}
}

func TestManySmallAccountsCannotFillTheReserve(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB26", "Decline:overloaded") {
		return
	}
	f := newFixture(t)
	f.DecidePayment(0, f.CreatePayment(validatortest.WalletCount-1, validatortest.SetAmount(genesis.TestWalletBalance-1000)))
	f.DecidePayment(0, f.CreatePayment(validatortest.WalletCount-2, validatortest.SetAmount(genesis.TestWalletBalance-2)))
	f.submitBacklog(2 * minOverdueCount)
	f.runWithFullLanes(time.Second)
	f.submitPayment(f.CreatePayment(validatortest.WalletCount-2, validatortest.SetSequence(1))) // The reserve of this small limit is one payment.
	f.submitPayment(f.CreatePayment(validatortest.WalletCount-1, validatortest.SetSequence(1)))
	f.expectNoReply()
}
