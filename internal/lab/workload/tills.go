package workload

import (
	"fmt"
	"math"
	"time"
)

const maxTillStart = time.Minute

// Tills selects the payments for which a till also waits, at other gateways than the customer's.
type Tills struct {
	Percent float64
	// Start is the time from the schedule of a payment to the start of its wait.
	Start time.Duration
	// IsCheckout replaces both. A till waits for every valid payment from its schedule on, and the payer does what a newly
	// opened wallet does: it submits a ranged payment, and reads nothing. The latency then runs until both have verified the outcome.
	IsCheckout bool
}

// GetPercent returns the share of the valid payments for which a till waits.
func (t Tills) GetPercent() float64 {
	if t.IsCheckout {
		return 100
	}
	return t.Percent
}

// Validate checks the ranges of the fields.
func (t Tills) Validate() error {
	if !(t.Percent >= 0 && t.Percent <= 100) || t.Start < 0 || t.Start > maxTillStart {
		return fmt.Errorf("the till percentage is %g and the till start is %v; expected 0 to 100, and 0 to %v", t.Percent, t.Start, maxTillStart)
	}
	if t.IsCheckout && (t.Percent != 0 || t.Start != 0) {
		return fmt.Errorf("the till percentage is %g and the till start is %v; expected neither with checkout, which has a till for every payment", t.Percent, t.Start)
	}
	return nil
}

// IsAwaited reports whether a till waits for the payment of item.
func (t Tills) IsAwaited(item *Item) bool { return item.IsInShare(t.GetPercent()) }

// IsInShare selects percent of the valid payments, evenly spaced by their index.
func (i *Item) IsInShare(percent float64) bool {
	return i.Class == ClassValid && isInShare(i.Index, percent)
}

func isInShare(index uint32, percent float64) bool {
	return math.Floor((float64(index)+1)*percent/100) > math.Floor(float64(index)*percent/100)
}
