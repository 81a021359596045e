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
}

// Validate checks the ranges of the fields.
func (t Tills) Validate() error {
	if !(t.Percent >= 0 && t.Percent <= 100) || t.Start < 0 || t.Start > maxTillStart {
		return fmt.Errorf("the till percentage is %g and the till start is %v; expected 0 to 100, and 0 to %v", t.Percent, t.Start, maxTillStart)
	}
	return nil
}

// IsAwaited selects Percent of the valid payments, evenly spaced by their index.
func (t Tills) IsAwaited(item *Item) bool {
	return item.Class == ClassValid && math.Floor((float64(item.Index)+1)*t.Percent/100) > math.Floor(float64(item.Index)*t.Percent/100)
}
