package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// KB2312. No batcher packs a payment that has expired on its way.
func TestExpiredPaymentsAreNoQueueDelay(t *testing.T) {
	for lifetime, isOverloadExpected := range map[time.Duration]bool{0: false, time.Hour: true} {
		f := newFixture(t)
		expiry := f.Now.Truncate(time.Second).Add(time.Second)
		f.Now = expiry.Add(-20 * time.Millisecond)
		for wallet := range uint64(validatortest.WalletCount - 1) {
			for sequence := range uint64(2) {
				f.submitPayment(f.CreatePayment(wallet, validatortest.SetSequence(sequence), func(fields *payment.Payment) {
					fields.ExpiresAt = uint64(expiry.Add(lifetime).Unix())
				}))
			}
		}
		require.NotEmpty(t, f.byID)
		f.runFor(5 * time.Second)
		require.Equal(t, isOverloadExpected, f.controller.Limit < maxTrackedPayments, "lifetime %v", lifetime)
	}
}
