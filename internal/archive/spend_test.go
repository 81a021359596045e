package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// requireRequestPayment checks that only a repeat with the payer and the request of paid finds it in checkpoint number.
func (a *testArchive) requireRequestPayment(t *testing.T, paid *payment.Payment, number uint64) {
	t.Helper()
	repeated, ofOtherRequest, ofOtherPayer := *paid, *paid, *paid
	repeated.Nonce++
	found, epoch, isKnown := a.FindRequestPayment(&repeated)
	require.Equal(t, []any{*paid, number, true}, []any{found, epoch, isKnown})
	ofOtherRequest.Amount += 1 << 40
	_, _, isKnown = a.FindRequestPayment(&ofOtherRequest)
	require.False(t, isKnown, "another request with the same reference")
	ofOtherPayer.Payer = paid.Payee
	found, _, isKnown = a.FindRequestPayment(&ofOtherPayer)
	require.False(t, isKnown && found.Payer != paid.Payee, "a credit with the same request")
}
