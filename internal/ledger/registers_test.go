package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// newCapture returns a capture from account 0 to account 1. Each sequence number gives another request.
func newCapture(sequence uint64, number uint16) *lane.Payment {
	fields := payment.Payment{
		Kind: payment.KindCapture, Payer: deriveKey(0), Payee: deriveKey(1), Sequence: sequence, Amount: 10, Nonce: number, ExpiresAt: 500, LastEpoch: 100 + sequence,
	}
	return new(lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: fields}))
}

func TestRegistersAreAccountsOfTheSnapshot(t *testing.T) {
	f := newFixture([]uint64{1000, 0, 1000}, 10)
	deposit := newPayment(2, 0, 0, 20)
	deposit.Payee = newCapture(0, 64).GetRegister()
	transition := applyPayments(f.state, newCapture(0, 40), newCapture(1, 3), newCapture(2, 64), newCapture(3, 3), newCapture(4, 4), deposit, newPayment(2, 1, 9, 10))
	require.Len(t, transition.Applied, 5, "the second capture of voucher 3 ends the run")
	require.EqualValues(t, 3+4+1, transition.Header.AccountCount, "with the register of the grace")

	image := f.state.BeginImage()
	require.Len(t, applyPayments(f.state, newCapture(3, 40)).Applied, 0)
	require.Len(t, applyPayments(f.state, newCapture(2, 5), newCapture(3, 5), newCapture(4, 65)).Applied, 2, "an entry of a spent coin uses no number")
	require.Equal(t, uint64(500<<32|1<<3|1<<5), f.state.GetRegister(new(newCapture(0, 0).GetRegister())))
	index, _ := f.state.FindIndex(&deposit.Payee)
	require.Equal(t, Account{Balance: 20, NextSequence: 500<<32 | 3}, f.state.GetAccount(index))

	// The restore verifies the accounts root and the supply.
	require.Equal(t, uint64(500<<32|1<<3), f.restoreState(t, image.GetManifest(), encodeChunks(image)).GetRegister(new(newCapture(0, 0).GetRegister())))
	image = f.state.BeginImage()
	f.restoreState(t, image.GetManifest(), encodeChunks(image))
}
