package archive

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
)

func TestWrongClocksMoveNoOtherDate(t *testing.T) {
	for name, test := range map[string]struct {
		timesSeconds    []uint64
		expectedNumbers map[int64]uint64 // The keys are seconds since the genesis. The value 0 stands for statement.ErrNotCovered.
	}{
		"repeated": {[]uint64{10, 20, 20, 20, 50}, map[int64]uint64{20: 2, 21: 5, 51: 0}},
		"ahead":    {[]uint64{10, 20, 30, 40, 900, 60, 70, 80, 90}, map[int64]uint64{15: 2, 45: 5, 75: 8, 85: 9, 500: 0}},
		"behind":   {[]uint64{10, 20, 30, 40, 1, 60, 70, 80, 90}, map[int64]uint64{5: 1, 15: 2, 25: 3, 55: 6, 85: 9}},
	} {
		t.Run(name, func(t *testing.T) {
			archive := openArchive(t, newSmallChain(t, 0), vfs.NewMem(), "/archive")
			archive.archiveThrough(t, 0)
			genesisMillis := archive.chain.Genesis.TimeMillis
			var floorMillis uint64
			for index, timeSeconds := range append(test.timesSeconds, 0) { // The last checkpoint is not covered.
				floorMillis = max(floorMillis, 1000*min(timeSeconds, 10*uint64(index+1)))
				archive.applyInput(t, ledger.Input{TimeMillis: genesisMillis + 1000*timeSeconds, TimeFloorMillis: genesisMillis + floorMillis, UpgradesHeader: true})
			}
			for seconds, expected := range test.expectedNumbers {
				number, err := archive.FindCheckpoint(time.UnixMilli(int64(genesisMillis) + 1000*seconds))
				require.Equal(t, expected, number, "second %d: %v", seconds, err)
				if expected == 0 {
					require.ErrorIs(t, err, statement.ErrNotCovered)
				}
			}
		})
	}
}
