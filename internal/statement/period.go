package statement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"voltra.dev/voltra/internal/genesis"
)

// maxClosingAge is how long before the end of its period a statement can close without a proof that nothing follows.
const maxClosingAge = time.Minute

// Bound is one end of a period: a checkpoint number, a time, or neither.
type Bound struct {
	Number uint64
	// Time is inclusive at the start of a period and exclusive at its end.
	Time time.Time
}

// ParseBound parses an empty string, a checkpoint number, a date in UTC or an RFC 3339 time.
// A date at the end of a period includes that day.
func ParseBound(text string, isEnd bool) (Bound, error) {
	if text == "" {
		return Bound{}, nil
	}
	if number, err := strconv.ParseUint(text, 10, 64); err == nil && number > 0 {
		return Bound{Number: number}, nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		if isEnd {
			date = date.AddDate(0, 0, 1)
		}
		return Bound{Time: date}, nil
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return Bound{}, fmt.Errorf("%q is not a checkpoint number from 1 on, a date such as 2027-01-31, or an RFC 3339 time", text)
	}
	return Bound{Time: instant}, nil
}

// ResolvePeriod returns the checkpoints between two bounds. An open start is that of the archive.
// An open end, or an end time that the archive has not reached, selects its latest checkpoint; see CheckClosing.
func (c *Client) ResolvePeriod(ctx context.Context, from, to Bound) (Range, error) {
	period := Range{FirstCheckpoint: from.Number, LastCheckpoint: to.Number}
	if !from.Time.IsZero() {
		first, isFound, err := c.FindCheckpoint(ctx, from.Time)
		if !isFound {
			return Range{}, cmp.Or(err, fmt.Errorf("%w: none is at or after %s", ErrNotCovered, from.Time.Format(time.RFC3339)))
		}
		period.FirstCheckpoint = first
	}
	if !to.Time.IsZero() {
		last, err := c.findLastCheckpoint(ctx, to.Time)
		if err != nil {
			return Range{}, err
		}
		period.LastCheckpoint = last
	}
	coverage, err := c.GetCoverage(ctx)
	if err != nil {
		return Range{}, err
	}
	return coverage.ResolvePeriod(period)
}

// findLastCheckpoint returns the checkpoint before the first one at or after end, or else the latest covered one.
func (c *Client) findLastCheckpoint(ctx context.Context, end time.Time) (uint64, error) {
	coverage, err := c.GetCoverage(ctx) // first, because the archive can reach end between the two requests
	if err != nil {
		return 0, err
	}
	next, isFound, err := c.FindCheckpoint(ctx, end)
	switch {
	case err != nil:
		return 0, err
	case isFound && next > 1:
		return next - 1, nil
	case !isFound && len(coverage.Ranges) > 0:
		return coverage.Ranges[len(coverage.Ranges)-1].LastCheckpoint, nil
	}
	return 0, fmt.Errorf("%w: none is before %s; %s", ErrNotCovered, end.Format(time.RFC3339), coverage)
}

// ErrNotCovered reports checkpoints that are not within one covered range.
var ErrNotCovered = errors.New("the archive does not cover the requested checkpoints")

// ResolvePeriod replaces a zero bound of period with that end of the archive.
// It returns ErrNotCovered unless the result is within one range, so no gap shortens a period.
func (c Coverage) ResolvePeriod(period Range) (Range, error) {
	if len(c.Ranges) > 0 {
		period.FirstCheckpoint = cmp.Or(period.FirstCheckpoint, c.Ranges[0].FirstCheckpoint)
		period.LastCheckpoint = cmp.Or(period.LastCheckpoint, c.Ranges[len(c.Ranges)-1].LastCheckpoint)
	}
	if slices.ContainsFunc(c.Ranges, func(covered Range) bool {
		return covered.FirstCheckpoint <= period.FirstCheckpoint && period.FirstCheckpoint <= period.LastCheckpoint && period.LastCheckpoint <= covered.LastCheckpoint
	}) {
		return period, nil
	}
	return Range{}, fmt.Errorf("%w: from=%d to=%d; %s", ErrNotCovered, period.FirstCheckpoint, period.LastCheckpoint, c)
}

// String lists the ranges.
func (c Coverage) String() string {
	if len(c.Ranges) == 0 {
		return "it covers none yet"
	}
	text := "it covers"
	for _, covered := range c.Ranges {
		text += fmt.Sprintf(" [%d, %d]", covered.FirstCheckpoint, covered.LastCheckpoint)
	}
	return text
}

// CheckBounds checks the certified times against the requested ones, so that a period which starts
// before the archive does is not silently shortened.
func (s *Summary) CheckBounds(from, to Bound) error {
	if !from.Time.IsZero() && s.Opening.Checkpoint > 0 && !s.Opening.Time.Before(from.Time) {
		return fmt.Errorf("%w: the period starts at %s, but the archive's opening balance is of %s",
			ErrNotCovered, from.Time.Format(time.RFC3339), s.Opening.Time.Format(time.RFC3339))
	}
	if !to.Time.IsZero() && !s.Closing.Time.Before(to.Time) {
		return newVerificationError("the period ends at %s, but the closing balance is of %s", to.Time.Format(time.RFC3339), s.Closing.Time.Format(time.RFC3339))
	}
	return nil
}

// CheckClosing fails if the statement closes well before the end of the period, or before now if that is
// earlier, as it does at an archive that has stopped or that lies. The next checkpoint can prove that the network had paused.
func (s *Summary) CheckClosing(ctx context.Context, network *genesis.Genesis, source Source, to Bound, now time.Time) error {
	end := now
	if !to.Time.IsZero() && to.Time.Before(now) {
		end = to.Time
	}
	if to.Number != 0 || end.Sub(s.Closing.Time) <= maxClosingAge {
		return nil
	}
	next, _, err := fetchSnapshot(ctx, network, source, s.Address, s.Closing.Checkpoint+1)
	if err == nil && !time.UnixMilli(int64(next.TimeMillis)).Before(end) {
		return nil
	} else if errors.Is(err, ErrVerification) {
		return err
	}
	return fmt.Errorf("%w: the period ends at %s by this device's clock, but the archive's answer ends with checkpoint %d of %s; use another archive, or end the period there",
		ErrNotCovered, end.UTC().Format(time.RFC3339), s.Closing.Checkpoint, s.Closing.Time.Format(time.RFC3339))
}
