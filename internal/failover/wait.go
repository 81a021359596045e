package failover

import "time"

// A wait for a sale keeps a request open at WaitFanout gateways. One collects attestations ahead of the outcome. The others only
// report a final payment, and are asked for its attestations if none have arrived after ProofDelay times their rank.
// journal/payment-wait.md has the measurements.
const (
	WaitFanout = 3
	ProofDelay = 120 * time.Millisecond
	// Each request waits for WaitSlice, after which an unused gateway replaces a reporting one. WaitSliceTimeout replaces a silent one.
	WaitSlice        = 3 * time.Second
	WaitSliceTimeout = WaitSlice + 2*time.Second
)
