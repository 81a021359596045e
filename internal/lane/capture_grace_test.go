package lane

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestGracePostponesTheDeadlineOfCapturesAndReleases(t *testing.T) {
	capture, release := signCapture(operatorKey, 1, func(*payment.Voucher) {}), testPayer.SignRelease(testNetwork, testReserve, 5, 200, 900, 9)
	for grace, isPostponed := range map[payment.CaptureGrace]bool{{}: false, {StartsAt: 199, EndsAt: 301}: true, {StartsAt: 200, EndsAt: 301}: false, {StartsAt: 199, EndsAt: 300}: false} {
		rules := Rules{TimeMillis: 300_000, TimeFloorMillis: 300_000, CaptureGrace: grace}
		isValid := func(signed payment.Signed) bool {
			return rules.CheckEntry(new(NewPayment(testNetwork, &signed)), 7) == nil
		}
		require.Equal(t, isPostponed, isValid(capture), "capture with %+v", grace)
		require.Equal(t, !isPostponed, isValid(release), "release with %+v", grace)
		require.False(t, isValid(testPayer.SignLock(testNetwork, testReserve, 5, 200, 9)), "lock with %+v", grace)
	}
}

// KB34. The clocks were ahead for over a day, and are right again.
func TestFloorAheadOfTheTimeReleasesNoReserve(t *testing.T) {
	release := NewPayment(testNetwork, new(testPayer.SignRelease(testNetwork, testReserve, 5, 200, 900, 9)))
	rules := Rules{TimeMillis: 199_999, TimeFloorMillis: 300_000}
	require.NoError(t, rules.CheckEntry(&release, 7), "before wire version 10")
	rules.ReleasesNeedTime = true
	require.ErrorIs(t, rules.CheckEntry(&release, 7), ErrReserveLocked)
	rules.TimeMillis++
	require.NoError(t, rules.CheckEntry(&release, 7))
}
