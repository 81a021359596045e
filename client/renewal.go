package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/payment"
)

// ErrRequestPaid means that a request has a verified final payment, so a renewal could be paid a second time.
var ErrRequestPaid = errors.New("the request is paid")

// RenewRequest returns previous with a new expiry and LastEpoch. To the ledger that is another request, which another device
// of the payer would pay again. So it first waits until no checkpoint can add a payment of previous, about 8 s after its expiry,
// and then requires that every gateway lists none. One honest gateway that still has the payment suffices for ErrRequestPaid.
func (c *Client) RenewRequest(ctx context.Context, previous payment.Request, lifetime time.Duration) (payment.Request, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	reader := saleReader{client: c, sale: ExpectRequest(previous)}
	if !reader.sale.isIndexed() {
		return payment.Request{}, errUnindexedSale
	}
	number, closingError := c.awaitRequestClosed(ctx, previous.ExpiresAt)
	if closingError != nil {
		return payment.Request{}, fmt.Errorf("no certified checkpoint shows that the request has expired at %s: %w", payment.FormatTime(previous.ExpiresAt), closingError)
	}
	if err := reader.checkUnpaid(ctx); err != nil {
		return payment.Request{}, err
	}
	renewed := previous
	if renewed.ExpiresAt, renewed.LastEpoch = uint64(time.Now().Add(lifetime).Unix())+1, 0; lifetime <= payment.MaxRangedLifetime {
		renewed.LastEpoch = payment.ComputeLastEpoch(number, lifetime)
	}
	return renewed, nil
}

// awaitRequestClosed returns the newest certified checkpoint once the time of its predecessor is after expiresAt. By R11, no later one has such a payment.
func (c *Client) awaitRequestClosed(ctx context.Context, expiresAt uint64) (uint64, error) {
	for ; ctx.Err() == nil; sleepFor(ctx, pollInterval) {
		latest, err := c.fetchHeader(ctx, nil)
		if err != nil {
			return 0, err
		}
		if latest.Number > 1 && latest.TimeMillis/1000 > expiresAt {
			if predecessor, err := c.fetchHeader(ctx, new(latest.Number-1)); err != nil || predecessor.TimeMillis/1000 > expiresAt {
				return latest.Number, err
			}
		}
	}
	return 0, context.Cause(ctx)
}

// checkUnpaid needs the answers of all gateways, because any one can be the only honest one.
func (r *saleReader) checkUnpaid(ctx context.Context) (failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for answer := range queryWithFanout(ctx, r.client, len(r.client.config.Gateways), func(gateway string) (*reportedPayment, error) {
		reported, err := r.fetchPayments(ctx, gateway, saleQuery{asksForProof: true, limit: 1})
		if len(reported) == 0 {
			return nil, err
		}
		return &reported[0], r.verifyPacedClaim(ctx, &reported[0])
	}) {
		if answer.err != nil {
			failure = fmt.Errorf("a gateway has not listed the payments of the request: %w", answer.err)
		} else if answer.value != nil {
			return fmt.Errorf("%w: payment %s of %s is final", ErrRequestPaid, answer.value.PaymentID, answer.value.Payment.Payer)
		}
	}
	return failure
}
