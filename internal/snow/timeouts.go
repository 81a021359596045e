package snow

import "time"

// These timeouts exceed the delay of most answers of a near sample and of a distant one; see Leases.IsSampleNear.
const (
	NearRoundTimeout    = 160 * time.Millisecond
	DistantRoundTimeout = 320 * time.Millisecond
)
