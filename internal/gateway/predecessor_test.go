package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/validatortest"
)

func TestEachBlockedPaymentAdmitsOnePredecessorInAnOverload(t *testing.T) {
	const wallet = validatortest.WalletCount - 2
	f := newFixture(t)
	f.submitPayment(f.CreatePayment(wallet, validatortest.SetSequence(5)))
	f.submitPayment(f.CreatePayment(wallet, validatortest.SetSequence(6)))
	f.submitBacklog(validatortest.WalletCount - 2)
	f.runWithFullLanes(5 * time.Second)
	require.True(t, f.isNewPaymentDeclined())
	for _, test := range []struct {
		sequence   uint64
		isAdmitted bool
	}{{7, false}, {4, true}, {0, true}, {1, false}} {
		spend := f.CreatePayment(wallet, validatortest.SetSequence(test.sequence))
		f.submitPayment(spend)
		require.Equal(t, test.isAdmitted, f.byID[spend.ID] != nil, "admission of sequence number %d", test.sequence)
	}
}
