package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// KB1831. The process ends between the reservation and the confirmation.
func TestReservedRefundWithoutAPaymentNeedsTheConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		requireRefund(t, f.openWallet(t, getWalletPath(t), f.serveHonestly), f.newRefund(350, "a", 300), false)
		second, refund := f.openWallet(t, getWalletPath(t), f.serveHonestly), f.newRefund(350, "b", 350)
		requireRefundError(t, second, refund, CodeConfirmationRequired)
		time.Sleep(2 * DefaultRetention)
		second.config.ConfirmUnpaid = confirmAnyRequest
		requirePaid(t, second, newRequest(1, 9), false) // Its checkpoint ends the retention of the skipped coin.
		entry := &walletlog.RefundEntry{SaleReference: refund.Sale.Reference, SaleID: refund.ComputeSaleID(f.GetID()), ID: refund.ID, Amount: refund.Amount, ReservedAt: time.Now()}
		require.NoError(t, second.reserveRefund(entry, 350, Till{}))
		second = f.reopenWallet(t, second, f.serveHonestly)
		requireRefundError(t, second, refund, CodeConfirmationRequired)
		second.config.ConfirmRefunded = func(payment.Refund) (uint64, bool) { return 300, true }
		requireRefundError(t, second, refund, CodeRefundExceedsSale)
		requireRefund(t, second, f.newRefund(350, "c", 50), false) // The reservation of "b" is released.
		f.requireDebit(t, 351)
	})
}
