package client

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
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
