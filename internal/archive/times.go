package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"sort"
	"time"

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

// FindCheckpoint returns the covered checkpoint at which the time reaches instant. Wrong clocks can make that happen repeatedly (R11).
// It then returns the one that leaves the fewest checkpoints on the wrong side of instant, so a past error of the clocks moves no other date.
func (a *Archive) FindCheckpoint(instant time.Time) (number uint64, err error) {
	return runGuarded(a.lifetime, a, func() (uint64, error) { return a.searchTimes(instant) })
}

func (a *Archive) searchTimes(instant time.Time) (number uint64, err error) {
	coverage := a.GetCoverage()
	sortedRanges, err := a.splitAtTimeDecreases(coverage.Ranges)
	// The score of a checkpoint is the number of earlier ones with a time before instant, minus that of the other earlier ones.
	score, bestScore := 0, math.MinInt
	for _, sorted := range sortedRanges {
		count := int(sorted.LastCheckpoint - sorted.FirstCheckpoint + 1)
		offset := sort.Search(count, func(offset int) bool {
			checkpointTime, readErr := a.readTime(sorted.FirstCheckpoint + uint64(offset))
			err = cmp.Or(err, readErr)
			return !checkpointTime.Before(instant)
		})
		if offset < count && score+offset > bestScore {
			number, bestScore = sorted.FirstCheckpoint+uint64(offset), score+offset
		}
		score += offset - (count - offset)
	}
	if err == nil && bestScore < score {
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
