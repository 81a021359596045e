package checkpointlog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/disk"
)

const (
	entryCount  = 60
	sectorBytes = 512
	// The frames start at offset 4,096, and each has a header of 20 bytes.
	firstFrameOffset, entryBytes, frameBytes = 4096, 200, 220
)

func drawEntry(number uint64) []byte {
	entry := make([]byte, entryBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(entry)
	return entry
}

func openLog(t *testing.T, files vfs.FS, nextNumber uint64) (*Log, []Damage) {
	log, damages, err := Open(Options{FS: files, Directory: "/log", SegmentBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	require.NoError(t, log.Resume(nextNumber))
	return log, damages
}

// createDamagedLog stores the entries from 1 to entryCount, and returns the numbers of those that overlap a zeroed sector.
func createDamagedLog(t *testing.T, sectorIndexes ...int) (files vfs.FS, lostNumbers []uint64) {
	files = vfs.NewMem()
	log, _ := openLog(t, files, math.MaxUint64)
	for number := uint64(1); number <= entryCount; number++ {
		require.NoError(t, log.Append(number, drawEntry(number)))
	}
	file, err := files.OpenReadWrite(log.getPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for _, sectorIndex := range sectorIndexes {
		offset := sectorIndex * sectorBytes
		_, err = file.WriteAt(make([]byte, sectorBytes), int64(firstFrameOffset+offset))
		require.NoError(t, err)
		for index := offset / frameBytes; index <= (offset+sectorBytes-1)/frameBytes && index < entryCount; index++ {
			lostNumbers = append(lostNumbers, uint64(index+1))
		}
	}
	require.NoError(t, file.Close())
	return files, lostNumbers
}

func TestDamagedSectorsLoseOnlyTheirEntries(t *testing.T) {
	for sectorIndex := range entryCount*frameBytes/sectorBytes + 1 {
		files, lostNumbers := createDamagedLog(t, sectorIndex, (sectorIndex+7)%20)
		resumed, damages := openLog(t, files, math.MaxUint64)
		require.NotEmpty(t, damages)
		for _, damage := range damages {
			require.Contains(t, lostNumbers, damage.Number)
		}
		require.NoError(t, resumed.Append(entryCount+1, drawEntry(entryCount+1)))
		reopened, _ := openLog(t, files, math.MaxUint64)
		for number := uint64(1); number <= entryCount+1; number++ {
			if entry, err := reopened.Read(number); slices.Contains(lostNumbers, number) {
				require.Error(t, err, "sector %d, entry %d", sectorIndex, number)
			} else {
				require.NoError(t, err, "sector %d, entry %d", sectorIndex, number)
				require.Equal(t, drawEntry(number), entry)
			}
		}
	}
}

func TestResumeNearDamageDiscardsEveryLaterEntry(t *testing.T) {
	for nextNumber := uint64(8); nextNumber < 16; nextNumber++ {
		files, lostNumbers := createDamagedLog(t, 4)
		resumed, _ := openLog(t, files, nextNumber)
		require.NoError(t, resumed.Append(nextNumber, drawEntry(0)))
		reopened, damages := openLog(t, files, math.MaxUint64)
		for _, damage := range damages {
			require.ErrorIs(t, damage.Cause, disk.ErrDamaged)
			require.Less(t, damage.Number, nextNumber)
		}
		require.Equal(t, nextNumber+1, reopened.GetNextNumber())
		for number := uint64(1); number <= nextNumber; number++ {
			if entry, err := reopened.Read(number); number == nextNumber || !slices.Contains(lostNumbers, number) {
				require.NoError(t, err)
				require.Equal(t, drawEntry(number%nextNumber), entry)
			}
		}
	}
}
