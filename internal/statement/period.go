package statement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

const (
	// closingTimeout is how long after the end of a period an export waits for the checkpoint that proves that end.
	closingTimeout      = time.Minute
	closingPollInterval = 500 * time.Millisecond
)

// Bound is one end of a period: a checkpoint number, a time, or neither.
type Bound struct {
	Number uint64
	// Time is inclusive at the start of a period and exclusive at its end.
	Time time.Time
	// isEndOfDay is true if Time follows the date that was given.
	isEndOfDay bool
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
		return Bound{Time: newTimeBound(date).Time, isEndOfDay: isEnd}, nil
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return Bound{}, fmt.Errorf("%q is not a checkpoint number from 1 on, a date such as 2027-01-31, or an RFC 3339 time", text)
	}
	return newTimeBound(instant), nil
}

// newTimeBound clamps instant to the Unix epoch, which no checkpoint precedes, so that it is not the zero time.
func newTimeBound(instant time.Time) Bound {
	if instant.Unix() < 0 {
		instant = time.Unix(0, 0)
	}
	return Bound{Time: instant}
}

// Period is the checkpoints of a statement. If it has none, LastCheckpoint is FirstCheckpoint-1.
type Period struct {
	Range
	// IsOpen means that no time floor proves the end of the period, so checkpoints after LastCheckpoint can still belong to it.
	IsOpen bool
}

// periodResolver holds the state of one ResolvePeriod.
type periodResolver struct {
	headers  headerVerifier
	source   PeriodSource
	address  payment.Address
	coverage *Coverage
	// lastNumber is the latest checkpoint, or the end of the period if that is a checkpoint number.
	lastNumber uint64
}

func formatInstant(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

// ResolvePeriod returns the checkpoints between two bounds, and verifies each time against a certified header. The default start
// is checkpoint 1. It waits until the time floor has reached the end, or for a checkpoint of now if the period has not ended.
func ResolvePeriod(ctx context.Context, network *trust.Chain, source PeriodSource, address payment.Address, from, to Bound) (Period, error) {
	if to.Number != 0 && from.Number > to.Number || !to.Time.IsZero() && from.Time.After(to.Time) || to.isEndOfDay && from.Time.Equal(to.Time) {
		return Period{}, fmt.Errorf("%w: the period starts after its end", ErrNotCovered)
	}
	if genesisTime := convertMillis(network.GenesisTimeMillis); !to.Time.IsZero() && !to.Time.After(genesisTime) {
		return Period{}, fmt.Errorf("%w: the period ends before the genesis, which is of %s", ErrNotCovered, formatInstant(genesisTime))
	}
	resolver := &periodResolver{headers: headerVerifier{network}, source: source, address: address, lastNumber: to.Number}
	period := Period{Range: Range{FirstCheckpoint: max(from.Number, 1), LastCheckpoint: to.Number}}
	var err error
	if to.Number == 0 {
		period.LastCheckpoint, period.IsOpen, err = resolver.findLastCheckpoint(ctx, to.Time)
	} else {
		resolver.coverage, err = source.GetCoverage(ctx)
	}
	if err == nil && !from.Time.IsZero() {
		period.FirstCheckpoint, err = resolver.findFirstCheckpoint(ctx, from.Time)
	}
	if err == nil {
		err = resolver.coverage.checkRange(period.Range)
	}
	if err != nil {
		return Period{}, err
	}
	return period, nil
}

// GetCheckpointTime returns the time that assigns a checkpoint to a period. A time before the floor is from slow clocks (R11).
func GetCheckpointTime(header *ledger.Header) time.Time {
	return convertMillis(max(header.TimeMillis, header.TimeFloorMillis))
}

func getTimeFloor(header *ledger.Header) time.Time {
	return convertMillis(header.GetTimeFloorMillis(1))
}

// findFirstCheckpoint returns the successor of the last checkpoint before instant.
func (r *periodResolver) findFirstCheckpoint(ctx context.Context, instant time.Time) (uint64, error) {
	number, err := r.source.FindCheckpoint(ctx, instant)
	if err != nil {
		return 0, err
	}
	header, _, err := r.headers.fetchSnapshot(ctx, r.source, r.address, number)
	if err != nil {
		return 0, err
	}
	checkpointTime, previousTime := GetCheckpointTime(header), convertMillis(max(header.PreviousTimeMillis, header.PreviousTimeFloorMillis))
	isLate := number > 1 && !previousTime.Before(instant)
	if isLate && slices.ContainsFunc(r.coverage.Ranges, func(covered Range) bool { return covered.FirstCheckpoint == number }) {
		return 0, fmt.Errorf("%w: %s is in a gap; %s", ErrNotCovered, formatInstant(instant), r.coverage)
	}
	if isLate || number == 0 || checkpointTime.Before(instant) {
		return 0, newVerificationError("checkpoint %d is not the first at or after %s: its time is %s, and that of the previous one is %s",
			number, formatInstant(instant), formatInstant(checkpointTime), formatInstant(previousTime))
	}
	return number, r.verifyLaterTimes(ctx, header, instant)
}

// verifyLaterTimes verifies that no checkpoint after first is before instant, as after a correction of clocks that were ahead.
// A time floor proves that for all later checkpoints, so the header count is proportional to the floor's lag.
func (r *periodResolver) verifyLaterTimes(ctx context.Context, first *ledger.Header, instant time.Time) (err error) {
	for header := first; getTimeFloor(header).Before(instant) && header.Number < r.lastNumber; {
		if header, _, err = r.headers.fetchSnapshot(ctx, r.source, r.address, header.Number+1); err != nil {
			return err
		}
		if laterTime := GetCheckpointTime(header); laterTime.Before(instant) {
			return newVerificationError("checkpoint %d is not the first at or after %s: the later checkpoint %d has the time %s",
				first.Number, formatInstant(instant), header.Number, formatInstant(laterTime))
		}
	}
	return nil
}

// findLastCheckpoint returns the last checkpoint before end, or the latest one if end is zero. The period is open until a time floor has reached end.
func (r *periodResolver) findLastCheckpoint(ctx context.Context, end time.Time) (number uint64, isOpen bool, err error) {
	minTime := time.Now()
	hasEnded := !end.IsZero() && end.Before(minTime)
	if hasEnded {
		minTime = end
	}
	latest, err := r.waitForCheckpoint(ctx, minTime, hasEnded)
	if err != nil {
		return 0, false, err
	}
	if r.lastNumber = latest.Number; end.IsZero() || GetCheckpointTime(latest).Before(end) {
		return latest.Number, true, nil
	}
	next, err := r.findFirstCheckpoint(ctx, end)
	return next - 1, getTimeFloor(latest).Before(end), err
}

// waitForCheckpoint returns the header of the latest covered checkpoint, once its time floor is not before minTime.
// Unless requiresFloor is set, its time suffices, if that is at most closingTimeout ahead of this device.
func (r *periodResolver) waitForCheckpoint(ctx context.Context, minTime time.Time, requiresFloor bool) (latest *ledger.Header, err error) {
	for {
		if r.coverage, err = r.source.GetCoverage(ctx); err != nil {
			return nil, err
		}
		progress := r.coverage.String()
		if count := len(r.coverage.Ranges); count > 0 {
			if latest, _, err = r.headers.fetchSnapshot(ctx, r.source, r.address, r.coverage.Ranges[count-1].LastCheckpoint); err != nil {
				return nil, err
			}
			latestTime, floor := GetCheckpointTime(latest), getTimeFloor(latest)
			isCurrent := !latestTime.Before(minTime) && time.Until(latestTime) <= closingTimeout
			if !floor.Before(minTime) || isCurrent && !requiresFloor {
				return latest, nil
			}
			progress = fmt.Sprintf("it ends with checkpoint %d of %s", latest.Number, formatInstant(latestTime))
			if !latestTime.Before(minTime) {
				progress += fmt.Sprintf(", whose time floor is only %s, as after an outage or with wrong clocks", formatInstant(floor))
			}
		}
		if time.Since(minTime) >= closingTimeout {
			return nil, fmt.Errorf("%w: the statement must reach %s, but %s; try later, use another archive, check this device's clock, or end the period at a checkpoint",
				ErrNotCovered, formatInstant(minTime), progress)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(closingPollInterval):
		}
	}
}

// ErrNotCovered reports checkpoints that are not within one covered range.
var ErrNotCovered = errors.New("the archive does not cover the requested checkpoints")

// ResolvePeriod replaces a zero start of period with checkpoint 1, and a zero end with the latest covered checkpoint.
// It returns ErrNotCovered unless the result is within one range, so no gap shortens a period.
func (c Coverage) ResolvePeriod(period Range) (Range, error) {
	period.FirstCheckpoint = max(period.FirstCheckpoint, 1)
	if period.LastCheckpoint == 0 {
		period.LastCheckpoint = period.FirstCheckpoint
		for _, known := range slices.Concat(c.Ranges, c.Gaps) {
			period.LastCheckpoint = max(period.LastCheckpoint, known.LastCheckpoint)
		}
	}
	return period, c.checkRange(period)
}

// checkRange accepts an empty period whose only snapshot is covered.
func (c Coverage) checkRange(period Range) error {
	if slices.ContainsFunc(c.Ranges, func(covered Range) bool {
		return covered.FirstCheckpoint <= period.FirstCheckpoint && period.FirstCheckpoint-1 <= period.LastCheckpoint && period.LastCheckpoint <= covered.LastCheckpoint
	}) {
		return nil
	}
	return fmt.Errorf("%w: from=%d to=%d; %s", ErrNotCovered, period.FirstCheckpoint, period.LastCheckpoint, c)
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
