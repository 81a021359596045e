package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

func TestDeclineWaitsForItsAccount(t *testing.T) {
	for _, isVoid := range []bool{false, true} {
		for _, expected := range []Decline{DeclineSequenceTooFar, DeclineNotReady} {
			f := newFixture(t)
			spend := f.CreatePayment(1, validatortest.SetSequence(payerchain.MaxSequenceGap+1))
			if f.outdatedAddress = spend.Payer; isVoid {
				f.submitVoid(payment.NewUnpayableVoid(&spend.Signed))
			} else {
				f.submitPayment(spend)
			}
			f.runFor(maxConfirmationWait / 2)
			f.expectNoReply()
			if expected != DeclineNotReady {
				f.outdatedAddress = payment.Address{}
			}
			f.runFor(maxConfirmationWait/2 + validatortest.TickInterval)
			require.Equal(t, expected, f.takeOnlyReply().Decline)
			require.Zero(t, f.CountTracked()+len(f.unconfirmedVoids))
		}
	}
}
