package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/wire"
)

func convertMillis(unixMillis uint64) time.Time { return time.UnixMilli(int64(unixMillis)).UTC() }

func (a *Archive) readTime(number uint64) (time.Time, error) {
	value, err := a.readValue(newNumberKey(tableTimes, number))
	if err == nil && len(value) != 8 {
		err = wire.ErrMalformed
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("read the time of checkpoint %d: %w", number, err)
	}
	return convertMillis(binary.BigEndian.Uint64(value)), nil
}

func (a *Archive) readHeader(number uint64) (*ledger.Header, error) {
	row, err := a.readSnapshotRow(number)
	if err != nil {
		return nil, err
	}
	manifest, err := ledger.DecodeManifest(a.options.Genesis, a.options.Accounts, row.manifest)
	if err != nil {
		return nil, err
	}
	return manifest.GetHeader(), nil
}

// FindCheckpoint returns the covered checkpoint that follows the last one before instant, by statement.GetCheckpointTime.
// The result is final once the time floor has reached instant (R11).
func (a *Archive) FindCheckpoint(instant time.Time) (number uint64, err error) {
	coverage := a.GetCoverage()
	sortedRanges, err := runGuarded(a.lifetime, a, func() ([]statement.Range, error) { return a.splitAtTimeDecreases(coverage.Ranges) })
	for _, sorted := range slices.Backward(sortedRanges) {
		count := int(sorted.LastCheckpoint - sorted.FirstCheckpoint + 1)
		offset := sort.Search(count, func(offset int) bool {
			header, readErr := a.readHeader(sorted.FirstCheckpoint + uint64(offset))
			err = cmp.Or(err, readErr)
			return readErr == nil && !statement.GetCheckpointTime(header).Before(instant)
		})
		if offset < count {
			number = sorted.FirstCheckpoint + uint64(offset)
		}
		if offset > 0 {
			break
		}
	}
	if err == nil && number == 0 {
		return 0, fmt.Errorf("%w: their time has not reached %s; %s", statement.ErrNotCovered, instant.Format(time.RFC3339), coverage)
	}
	return number, err
}

// splitAtTimeDecreases returns the parts of ranges in which the checkpoint time does not decrease.
func (a *Archive) splitAtTimeDecreases(ranges []statement.Range) (parts []statement.Range, _ error) {
	for _, remaining := range ranges {
		lower, upper := newNumberKey(tableTimeDecreases, remaining.FirstCheckpoint+1), newNumberKey(tableTimeDecreases, remaining.LastCheckpoint+1)
		if err := a.scanRows(lower, upper, func(key, _ []byte) (bool, error) {
			number := binary.BigEndian.Uint64(key[1:])
			parts = append(parts, statement.Range{FirstCheckpoint: remaining.FirstCheckpoint, LastCheckpoint: number - 1})
			remaining.FirstCheckpoint = number
			return true, nil
		}); err != nil {
			return nil, err
		}
		parts = append(parts, remaining)
	}
	return parts, nil
}
