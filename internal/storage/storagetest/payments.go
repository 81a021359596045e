package storagetest

import (
	"testing"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// AppendPayments extends the chain by a checkpoint that has only count payments of account 0 to payee.
func (c *Chain) AppendPayments(t testing.TB, payee payment.Address, count int) {
	t.Helper()
	payments := make([]lane.Payment, count)
	for index := range payments {
		payments[index] = lane.NewPayment(c.Genesis.NetworkID, &payment.Signed{Payment: payment.Payment{
			Payer: c.State.GetKey(0), Sequence: c.State.GetAccount(0).NextSequence + uint64(index), Payee: payee, Amount: 100, ExpiresAt: c.State.GetHeader().TimeMillis/1000 + 60,
		}})
		payments[index].PayerIndex, payments[index].PayeeIndex = 0, lane.NoIndex
	}
	c.appendBundle(t, payments)
}
