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
// The newest payment is first. A lastNumber of 0 selects the end of the archive.
func (c *Client) ListNewest(ctx context.Context, getNetwork func() *trust.Chain, address payment.Address, lastNumber uint64, minCount int) (*Segment, error) {
	coverage, err := c.GetCoverage(ctx)
	if err != nil {
		return nil, err
	}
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
	// This page is unproven, and only selects the first checkpoint.
	page, err := fetchJSON[Page](ctx, c, getAccountPath(address, "payments"), url.Values{
		"from": {formatInteger(period.FirstCheckpoint)}, "to": {formatInteger(period.LastCheckpoint)}, "limit": {strconv.Itoa(minCount)}, "order": {"desc"}, "voids": {"true"},
	})
	if err != nil {
		return nil, err
	}
	if count := len(page.Payments); page.NextCursor != "" && count > 0 {
		period.FirstCheckpoint = min(max(page.Payments[count-1].Checkpoint, 1), period.LastCheckpoint)
	}
	segment, err := readSegment(ctx, getNetwork(), c, address, period)
	if err == nil {
		slices.Reverse(segment.Payments)
	}
	return segment, err
}

// ErrNoAccount is an archive's unproven claim that an address has no account.
var ErrNoAccount = errors.New("the archive reports that the account does not exist")
