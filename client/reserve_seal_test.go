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
