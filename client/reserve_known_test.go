package client

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/payment"
)

func TestOnlyOneOfTwoSimultaneousJournalsReportsACapture(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1730", "both journals report the payment") {
		return
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		fares := []Fare{f.takeFare("reserve", 200)}
		var results [2]string
		var running sync.WaitGroup
		for index, journalName := range []string{"north", "south"} {
			running.Go(func() { results[index] = f.captureFares(journalName, fares) })
		}
		running.Wait()
		require.ElementsMatch(t, []string{"captured 200", "captured_earlier 200"}, results, "both journals report the payment")
	})
}

func TestBackupThatSignsWithoutAConnectionDeniesNoRider(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1731", "the honest rider is denied") {
		return
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, testTerm)
		f.copyFile("reserve", "backup")
		fares := []Fare{f.takeFare("reserve", 200), f.takeFare("backup", 200)}
		require.NotContains(t, f.captureFares("journal", fares), "dishonest", "the honest rider is denied")
	})
}

// The earlier release has refreshed the file, and sent a lock without a reference whose answer was lost.
func TestReserveFileOfTheFirstFormatResumesItsOwnLock(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1822", "another reserve file") {
		return
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		status := requireValue(f.openReserve("reserve", 2000, time.Now().Add(time.Hour)))
		require.NoError(t, os.WriteFile(f.getFile("reserve").Path, fmt.Appendf(nil, `{"format":"voltra/reserve-file/1","network_id":"%s",`+
			`"reserve":{"owner":"%s","operator":"%s","voucher_key":"%[2]s"},"checkpoint":{"number":%[4]d,"cutoff":"2000-01-01T00:00:00Z"},"balance":"2000","deadline":%d}`,
			f.GetID(), f.reserve.Owner, f.reserve.Operator, f.getCertifiedNumber(), status.Deadline.Unix()), 0o600))
		deadline, lastEpoch := time.Now().Add(testTerm), payment.ComputeLastEpoch(f.getCertifiedNumber(), reservePaymentLifetime)
		require.Empty(t, f.executePayment(payerKey.SignLock(f.GetID(), f.reserve, 1, uint64(deadline.Unix()), lastEpoch).Payment))
		_, err := f.openReserve("reserve", 2000, deadline)
		require.NoError(t, err)
	})
}
