package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// ErrRequestPaid means that a request has a verified final payment, so a renewal could be paid a second time.
var ErrRequestPaid = errors.New("the request is paid")

// RenewRequest returns previous with a new expiry and, if it has one, a new LastEpoch. To the ledger that is another request, which another
// device of the payer would pay again. So it first waits until no checkpoint can add a payment of previous, about 8 s after its expiry.
// It fails unless every gateway has searched all checkpoints that can hold one, so one honest gateway suffices.
// A request without LastEpoch has no first such checkpoint, and wallets ask before they pay its renewal from a second file.
// Without a deadline of ctx, the wait and the search each get Config.Timeout.
func (c *Client) RenewRequest(ctx context.Context, previous payment.Request, lifetime time.Duration) (payment.Request, error) {
	switch {
	case !ExpectRequest(previous).isIndexed():
		return payment.Request{}, errUnindexedSale
	case previous.ExpiresAt == 0 || previous.IsReusable:
		return payment.Request{}, errors.New("client: the request has no ExpiresAt, so it stays payable and needs no renewal")
	case previous.LastEpoch != 0 && lifetime > payment.MaxRangedLifetime:
		return payment.Request{}, fmt.Errorf("the lifetime is %v, expected at most %v for a request with last_epoch", lifetime, payment.MaxRangedLifetime)
	}
	number, err := c.awaitRequestClosed(ctx, previous.ExpiresAt)
	if err != nil {
		return payment.Request{}, fmt.Errorf("no certified checkpoint shows that the request has expired at %s: %w", payment.FormatTime(previous.ExpiresAt), err)
	}
	renewed, payable := previous, payment.EpochRange{}
	if renewed.ExpiresAt = uint64(time.Now().Add(lifetime).Unix()) + 1; previous.LastEpoch != 0 {
		renewed.LastEpoch = payment.ComputeLastEpoch(number, lifetime)
		payable = payment.EpochRange{First: ledger.GetFirstPayableEpoch(payment.RequestKey{LastEpoch: previous.LastEpoch}), Last: min(number, previous.LastEpoch)}
	}
	if err := c.checkUnpaid(ctx, ExpectRequest(previous), payable); err != nil {
		return payment.Request{}, err
	}
	return renewed, nil
}

// CheckReference returns ErrRequestPaid if a gateway proves a recent payment of the sale, and another error if one gives no list.
// nil does not mean that the sale is unpaid.
func (c *Client) CheckReference(ctx context.Context, sale Sale) error {
	if !sale.isIndexed() {
		return errUnindexedSale
	}
	sale.needsStart = false // Any payment of a reusable request has used its reference.
	return c.checkUnpaid(ctx, sale, payment.EpochRange{})
}

// awaitRequestClosed returns the newest certified checkpoint once the time of its predecessor is after expiresAt. By R11, no later one has such a payment.
func (c *Client) awaitRequestClosed(ctx context.Context, expiresAt uint64) (uint64, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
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
func (c *Client) checkUnpaid(ctx context.Context, sale Sale, payable payment.EpochRange) (failure error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	r, query := saleReader{client: c, sale: sale}, saleQuery{asksForProof: true, limit: 1, requiredEpochs: payable}
	if query.selectAmounts(sale); sale.start != nil {
		query.minEpoch = sale.start.getFirstEpoch()
	}
	for answer := range queryWithFanout(ctx, c, len(c.config.Gateways), func(gateway string) (*reportedPayment, error) {
		reported, err := r.fetchPayments(ctx, gateway, query)
		if len(reported) == 0 {
			return nil, err
		}
		claim := &reported[0]
		if err := r.verifyPacedClaim(ctx, claim); err != nil {
			return nil, err
		} else if mismatch := sale.checkPaid(&claim.Payment, &claim.Result); mismatch != nil {
			return nil, fmt.Errorf("it has ignored the selection of the query: %s", mismatch.Error()) // That payment can hide one of the sale.
		}
		return claim, nil
	}) {
		if answer.err != nil {
			failure = fmt.Errorf("a gateway has not listed the payments of the request: %w", answer.err)
		} else if answer.value != nil {
			return fmt.Errorf("%w: payment %s of %s is final", ErrRequestPaid, answer.value.PaymentID, answer.value.Payment.Payer)
		}
	}
	return failure
}
