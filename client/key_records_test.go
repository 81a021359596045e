package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// The fake ledger checks no authority, so payerKey stands for the recovery account of the operator.
func (f *reserveFixture) replaceKey(gateways ...http.HandlerFunc) (err error) {
	f.runWallet("reserve", time.Minute, gateways, func(wallet *Wallet) {
		_, err = wallet.ReplaceKey(limitTime(f.t, time.Minute), f.reserve.Operator, shop)
	})
	return err
}

func TestKeyIsReplacedAfterALostPayment(t *testing.T) {
	for name, interrupt := range map[string]func(*reserveFixture){
		"nothing": func(*reserveFixture) {}, "a cancellation": (*reserveFixture).cancelPayments, "the retention": (*reserveFixture).exceedRetention,
	} {
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			require.ErrorAs(t, f.replaceKey(f.losePayments(payment.KindTransfer, false)), new(*OutcomeUnknownError))
			interrupt(f)
			require.NoError(t, f.replaceKey(), "after %s", name)
			require.Equal(t, f.minFirstDeposit, genesis.TestWalletBalance-f.readAccount(f.reserve.Owner).Balance)
		})
	}
}

func TestRepeatedReplacementSucceedsOnceAfterALostAnswer(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		require.ErrorAs(t, f.replaceKey(f.losePayments(payment.KindTransfer, true)), new(*OutcomeUnknownError))
		require.NoError(t, f.replaceKey())
		require.ErrorIs(t, f.replaceKey(), ErrKeyRecorded)
	})
}

func TestRecoveryAccountIsReportedAsSetWithoutItsFunds(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.runWallet("reserve", time.Minute, nil, func(wallet *Wallet) {
			_, _, err := wallet.Send(t.Context(), payment.Request{
				Payee: f.reserve.Operator, Amount: genesis.TestWalletBalance - f.minFirstDeposit, ExpiresAt: uint64(time.Now().Add(time.Minute).Unix()), LastEpoch: 100,
			})
			require.NoError(t, err)
			result, err := wallet.SetRecoveryAccount(t.Context(), f.reserve.Operator, shop)
			require.ErrorIs(t, err, ErrRecoveryUnfunded)
			require.Equal(t, payment.StatusFinal, result.Status)
		})
	})
}
