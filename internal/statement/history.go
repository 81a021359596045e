package statement

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"

	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// maxSegmentPayments bounds the memory of one Segment. It exceeds the payments of a checkpoint at peak load 30 times.
const maxSegmentPayments = 1 << 20

// Segment is a verified statement in memory: every payment of an account between two snapshots, without proofs.
type Segment struct {
	Summary
	Payments []Entry `json:"payments"`
}

func (s *Segment) writeBalance(string, *Balance) {}

func (s *Segment) writeEntry(entry *Entry) error {
	if len(s.Payments) == maxSegmentPayments {
		return fmt.Errorf("the archive sends over %d payments at once", maxSegmentPayments)
	}
	entry.Proof = nil
	s.Payments = append(s.Payments, *entry)
	return nil
}

func readSegment(ctx context.Context, network *trust.Chain, source Source, address payment.Address, period Range) (*Segment, error) {
	segment := &Segment{Payments: []Entry{}}
	summary, err := verifyPeriod(ctx, network, source, address, period, segment)
	if err != nil {
		return nil, err
	}
	segment.Summary = *summary
	return segment, nil
}

// ListNewest returns the checkpoints up to lastNumber that hold the newest minCount payments, or else all in the covered range of lastNumber.
// The newest payment is first. A lastNumber of 0 selects the end of coverage. network must have the validators of that checkpoint.
func (c *Client) ListNewest(ctx context.Context, network *trust.Chain, coverage *Coverage, address payment.Address, lastNumber uint64, minCount int) (*Segment, error) {
	period := Range{FirstCheckpoint: math.MaxUint64, LastCheckpoint: lastNumber}
	for _, covered := range coverage.Ranges {
		if lastNumber == 0 {
			period = covered
		} else if covered.FirstCheckpoint <= lastNumber && lastNumber <= covered.LastCheckpoint {
			period.FirstCheckpoint = covered.FirstCheckpoint
		}
	}
	if period.FirstCheckpoint > period.LastCheckpoint {
		return nil, fmt.Errorf("%w: checkpoint %d; %s", ErrNotCovered, lastNumber, coverage)
	}
	var err error
	if period.FirstCheckpoint, err = c.selectFirstCheckpoint(ctx, address, period, minCount); err != nil {
		return nil, err
	}
	segment, err := readSegment(ctx, network, c, address, period)
	if err == nil {
		slices.Reverse(segment.Payments)
	}
	return segment, err
}

// selectFirstCheckpoint returns the unproven start of the newest minCount payments in period. That is the start of period
// unless an earlier payment remains, because the account can be missing from the snapshot before its first payment.
func (c *Client) selectFirstCheckpoint(ctx context.Context, address payment.Address, period Range, minCount int) (uint64, error) {
	fetchNewest := func(lastNumber uint64, count int) (*Page, error) {
		return fetchJSON[Page](ctx, c, getAccountPath(address, "payments"), url.Values{
			"from": {formatInteger(period.FirstCheckpoint)}, "to": {formatInteger(lastNumber)}, "limit": {strconv.Itoa(count)}, "order": {"desc"}, "voids": {"true"},
		})
	}
	page, err := fetchNewest(period.LastCheckpoint, minCount)
	if err != nil || page.NextCursor == "" || len(page.Payments) == 0 {
		return period.FirstCheckpoint, err
	}
	number := min(page.Payments[len(page.Payments)-1].Checkpoint, period.LastCheckpoint)
	if number <= period.FirstCheckpoint {
		return period.FirstCheckpoint, nil
	}
	if page, err = fetchNewest(number-1, 1); err != nil || len(page.Payments) == 0 {
		return period.FirstCheckpoint, err
	}
	return number, nil
}

// ErrNoAccount is an archive's unproven claim that an address has no account.
var ErrNoAccount = errors.New("the archive reports that the account does not exist")
