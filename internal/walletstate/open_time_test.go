package walletstate

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// KB266: a scan of all freed coins for each payment that reuses one would make an open quadratic.
func TestExpiredCoinsDoNotSlowAnOpen(t *testing.T) {
	measureOpen := func(reason payment.Reason) time.Duration {
		var content Content
		for step, record := range []Record{{State: StatePending}, {State: StateRefused, Reason: reason, IsVerified: true}, {State: StatePending}} {
			for record.Signed.Sequence = range uint64(2 * MaxPendingCount) {
				binary.BigEndian.PutUint64(record.Signed.Signature[:], 2*record.Signed.Sequence+uint64(step/2))
				content.Records = append(content.Records, record)
			}
		}
		minDuration := time.Hour
		for range 3 {
			startTime := time.Now()
			New(Config{Key: payment.NewKey([32]byte{1})}, content)
			minDuration = min(minDuration, time.Since(startTime))
		}
		return minDuration
	}
	require.Less(t, measureOpen(payment.ReasonExpired), 10*measureOpen(payment.ReasonConflict)+time.Second)
}
