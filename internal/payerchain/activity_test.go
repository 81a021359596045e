package payerchain

import (
	"testing"

	"voltra.dev/voltra/internal/validatortest"
)

func TestOnlyPaymentsOfInactivePayersAreSkipped(t *testing.T) {
	f := validatortest.New(t)
	candidate, activity, blockedAt := f.CreatePayment(1, validatortest.SetSequence(1)), &Activity{}, f.Now
	countChecks := func() (count int) {
		for tick := range RecheckTicks {
			if !activity.CanSkip(f.Now, tick, candidate, blockedAt) {
				count++
			}
		}
		return count
	}
	counts := [4]int{countChecks()}
	f.Now = f.Now.Add(2 * activeTime)
	counts[1] = countChecks()
	activity.RecordEntry(f.Now, f.CreatePayment(2))
	counts[2] = countChecks()
	activity.RecordEntry(f.Now, f.CreatePayment(1))
	if counts[3] = countChecks(); counts != [4]int{RecheckTicks, 1, 1, RecheckTicks} {
		t.Errorf("checks of a new payment, an old one, after another payer's entry and after its payer's: %v", counts)
	}
}
