package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatenessCountsOnlyPaymentsThatTheNetworkDelays(t *testing.T) {
	f := newFixture(t)
	prompt, late, behindGap := f.createPayment(1), f.createPayment(2), f.createPayment(3, setSequence(5))
	f.submitPayment(prompt)
	f.submitPayment(late)
	f.submitPayment(behindGap)
	f.runFor(time.Second)
	f.decidePayment(0, prompt)
	f.runFor(time.Second)
	require.Equal(t, Lateness{PaymentCount: 1}, f.GetLateness())
	f.submitPayment(prompt)
	f.runFor(testTick)
	require.Equal(t, Lateness{PaymentCount: 2, LateCount: 1}, f.GetLateness())
	f.runFor(LatenessWindow)
	require.Equal(t, Lateness{PaymentCount: 1, LateCount: 1}, f.GetLateness(), "a payment without an outcome stays late")
	f.decidePayment(0, late)
	f.runFor(LatenessWindow - time.Second)
	require.Equal(t, Lateness{PaymentCount: 1, LateCount: 1}, f.GetLateness())
	f.runFor(2 * time.Second)
	require.Zero(t, f.GetLateness())
}
