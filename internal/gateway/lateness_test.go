package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/validatortest"
)

func TestLatenessCountsOnlyPaymentsThatTheNetworkDelays(t *testing.T) {
	f := newFixture(t)
	prompt, late, behindGap := f.CreatePayment(1), f.CreatePayment(2), f.CreatePayment(3, validatortest.SetSequence(5))
	f.submitPayment(prompt)
	f.submitPayment(late)
	f.submitPayment(behindGap)
	f.runFor(time.Second)
	f.DecidePayment(0, prompt)
	f.runFor(time.Second)
	require.Equal(t, Lateness{PaymentCount: 1}, f.GetLateness())
	f.submitPayment(prompt)
	f.runFor(validatortest.TickInterval)
	require.Equal(t, Lateness{PaymentCount: 2, LateCount: 1}, f.GetLateness())
	f.runFor(LatenessWindow)
	require.Equal(t, Lateness{PaymentCount: 1, LateCount: 1}, f.GetLateness(), "a payment without an outcome stays late")
	f.DecidePayment(0, late)
	f.runFor(LatenessWindow - time.Second)
	require.Equal(t, Lateness{PaymentCount: 1, LateCount: 1}, f.GetLateness())
	f.runFor(2 * time.Second)
	require.Zero(t, f.GetLateness())
}
