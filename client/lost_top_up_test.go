package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

func TestLostTopUpDeniesNoRider(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1437", "lost unfunded 200 dishonest") {
		return
	}
	runWithBackups(t, func(t *testing.T, f *reserveFixture, createBackup func() uint64) {
		f.requireReserve("reserve", 100, testTerm)
		lastEpoch := createBackup()
		f.requireReserve("reserve", 2000, time.Hour)
		fares := []Fare{f.takeFare("reserve", 200)}
		f.restoreNetwork(lastEpoch, 20*time.Second)
		require.Equal(t, "captured 50", f.captureFares("journal", []Fare{f.takeFare("reserve", 50)}))
		require.Equal(t, "lost unfunded 200", f.captureFares("journal", fares))
	})
}

// KB1437. The second depot has the endorsement, the balance and the empty journal that it would have after the loss of a top-up.
func TestOverdraftAtASecondDepotDeniesTheRider(t *testing.T) {
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		first := f.takeFare("reserve", 1900)
		require.Equal(t, "captured 1900", f.captureFares("journal", []Fare{first}))
		excess := first
		excess.Voucher.Voucher.Number++
		excess.Voucher.Voucher.Reference[0]++
		payerKey.SignVoucher(f.GetID(), &excess.Voucher.Voucher)
		require.Equal(t, "lost unfunded 1900 dishonest", f.captureFares("second journal", []Fare{excess}))
	})
}
