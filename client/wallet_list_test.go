package client

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// KB1501
func TestSimilarPaymentsAreFoundInTheLogAndInTheIndex(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
		wallet := f.openWallet(t, getWalletPath(t), f.serveHonestly)
		for _, request := range []payment.Request{newRequest(10, 1), newRequest(10, 2), newRequest(20, 1), newRequest(30, 1)} {
			requirePaid(t, wallet, request, false)
		}
		requireSend(t, wallet, newRequest(unfundedAmount, 1), "refused", 4)
		list := []payment.Request{
			newRequest(10, 1), newRequest(10, 9), // The reference 2 has changed.
			newRequest(20, 1), newRequest(20, 9), // The second row is added.
			newRequest(25, 9), newRequest(30, 9), newRequest(unfundedAmount, 9),
		}
		for range 2 {
			similar := requireValue(wallet.FindSimilarPayments(list))
			require.Equal(t, []int{1, 5}, slices.Sorted(maps.Keys(similar)))
			require.Equal(t, payment.Reference{2}, similar[1].Reference)
			wallet.running.Wait()
			require.NoError(t, wallet.rewriteLog())
			wallet = f.reopenWallet(t, wallet, f.serveHonestly)
		}
	})
}
