package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachBlockedPaymentAdmitsOnePredecessorInAnOverload(t *testing.T) {
	const wallet = testWalletCount - 2
	f := newFixture(t)
	f.submitPayment(f.createPayment(wallet, setSequence(5)))
	f.submitPayment(f.createPayment(wallet, setSequence(6)))
	f.submitBacklog(testWalletCount - 2)
	f.runWithFullLanes(5 * time.Second)
	require.True(t, f.isNewPaymentDeclined())
	for _, test := range []struct {
		sequence   uint64
		isAdmitted bool
	}{{7, false}, {4, true}, {0, true}, {1, false}} {
		spend := f.createPayment(wallet, setSequence(test.sequence))
		f.submitPayment(spend)
		require.Equal(t, test.isAdmitted, f.byID[spend.ID] != nil, "admission of sequence number %d", test.sequence)
	}
}
