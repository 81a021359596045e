package client

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/statefile"
)

// KB1731
func TestCopiedReserveFileSignsNoNewVoucher(t *testing.T) {
	if requireValue(statefile.ReadSeal(t.TempDir())) == "" {
		t.Skip("the file system reports no birth time")
	}
	for _, target := range []string{"copy", "renamed"} { // The second overwrites the original, whose inode stays.
		runWithReserve(t, func(t *testing.T, f *reserveFixture) {
			f.requireReserve("reserve", 2000, time.Hour)
			require.NoError(t, os.Rename(f.getFile("reserve").Path, f.getFile("renamed").Path))
			require.NoError(t, os.Chmod(f.getFile("renamed").Path, 0o640))
			signedRequest := newFareRequest(100)
			voucher, _, err := f.getFile("renamed").SignVoucher(signedRequest)
			require.NoError(t, err)
			backup := requireValue(os.ReadFile(f.getFile("renamed").Path))
			fare := f.takeFare("renamed", 200)
			restored := f.getFile(target)
			require.NoError(t, os.WriteFile(restored.Path, backup, 0o600))

			_, _, err = restored.SignVoucher(newFareRequest(300))
			require.ErrorIs(t, err, ErrNotEndorsed)
			require.ErrorContains(t, err, "copied or restored")
			require.Zero(t, requireValue(restored.GetStatus()).Deadline.Unix())
			repeated, _, err := restored.SignVoucher(signedRequest)
			require.NoError(t, err)
			require.Equal(t, voucher, repeated)
			_, err = f.openReserve(target, 2000, time.Now().Add(time.Minute))
			require.ErrorIs(t, err, ErrReserveLocked)
			require.Error(t, f.endorseReserve(target))
			require.Equal(t, "captured 200", f.captureFares("journal", []Fare{fare}))

			time.Sleep(2 * time.Hour)
			f.requireReserve(target, 2000, testTerm)
			require.Equal(t, "captured 300", f.captureFares("journal", []Fare{f.takeFare(target, 300)}))
		})
	}
}

// KB2181. The calls before the confirmation must keep the lock and the endorsement in the file.
func TestMovedReserveFileSignsAfterAConfirmation(t *testing.T) {
	if requireValue(statefile.ReadSeal(t.TempDir())) == "" {
		t.Skip("the file system reports no birth time")
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		original, moved, signedRequest := f.getFile("reserve"), f.getFile("moved"), newFareRequest(100)
		first, _, err := original.SignVoucher(signedRequest)
		require.NoError(t, err)
		require.ErrorIs(t, moved.ConfirmMove(), os.ErrNotExist)
		require.NoError(t, os.WriteFile(moved.Path, requireValue(os.ReadFile(original.Path)), 0o600))
		require.NoError(t, os.Remove(original.Path))

		_, _, err = moved.SignVoucher(signedRequest)
		require.NoError(t, err)
		_, err = f.openReserve("moved", 2000, time.Now().Add(time.Hour))
		require.ErrorIs(t, err, ErrReserveLocked)
		_, _, err = moved.SignVoucher(newFareRequest(200))
		require.ErrorContains(t, err, "confirm-move")

		require.NoError(t, ReserveFile{Path: moved.Path}.ConfirmMove())
		second, status, err := moved.SignVoucher(newFareRequest(200))
		require.NoError(t, err)
		require.Equal(t, first.Voucher.Number+1, second.Voucher.Number)
		require.EqualValues(t, 1700, status.Available)
		f.requireReserve("moved", 2000, 2*time.Hour)
		require.Equal(t, "captured 300", f.captureFares("journal", []Fare{f.takeFare("moved", 300)}))
	})
}

// KB2265. The device's clock is 2 hours ahead of the network, and so beyond the deadline.
func TestFastClockErasesNoLockOfAMovedReserveFile(t *testing.T) {
	if requireValue(statefile.ReadSeal(t.TempDir())) == "" {
		t.Skip("the file system reports no birth time")
	}
	runWithReserve(t, func(t *testing.T, f *reserveFixture) {
		f.requireReserve("reserve", 2000, time.Hour)
		original, moved, signedRequest := f.getFile("reserve"), f.getFile("moved"), newFareRequest(100)
		_, _, err := original.SignVoucher(signedRequest)
		require.NoError(t, err)
		content := requireValue(os.ReadFile(original.Path))
		require.NoError(t, os.WriteFile(moved.Path, content, 0o600))
		time.Sleep(2 * time.Hour)
		f.clockOffset = -2 * time.Hour

		_, _, err = moved.SignVoucher(signedRequest)
		require.NoError(t, err)
		require.Equal(t, content, requireValue(os.ReadFile(moved.Path)))
		_, err = f.openReserve("moved", 2000, time.Now().Add(time.Hour))
		require.ErrorIs(t, err, ErrReserveLocked)
		require.Equal(t, content, requireValue(os.ReadFile(moved.Path)))
	})
}
