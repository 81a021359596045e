package client

import (
	"cmp"
	"context"
	"errors"

	"voltra.dev/voltra/payment"
)

var errUnlistedPayment = errors.New("it lists no such payment with the payee and the reference of the sale; beyond the retention, the sale needs its receipt or a statement")

// FindSalePayment returns the verified fields of the final payment id of sale, however many later ones have its reference.
// It is for receipts and refunds: the payment can be of any age, so it does not show that a new sale is paid.
// The error is an *OutcomeUnknownError, or matches ErrSaleMismatch.
func (c *Client) FindSalePayment(ctx context.Context, id payment.ID, sale Sale) (payment.Payment, error) {
	if !sale.isIndexed() {
		return payment.Payment{}, errUnindexedSale
	}
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	reader := &saleReader{client: c, sale: sale}
	query := saleQuery{asksForProof: true, hasOtherAmounts: true, limit: payment.MaxSalePayments, soughtID: &id}
	found, err := awaitFirstValue(queryGateways(ctx, c, func(gateway string) (*reportedPayment, error) {
		for lastFailure := errUnlistedPayment; ; sleepFor(ctx, repeatedLookupInterval) {
			found, err := reader.fetchProvenPayment(ctx, gateway, query, func(claim *reportedPayment) bool { return claim.PaymentID == id })
			if found != nil && err == nil {
				return found, nil
			} else if ctx.Err() != nil {
				return nil, lastFailure
			}
			lastFailure = cmp.Or(err, errUnlistedPayment)
		}
	}))
	if err != nil {
		return payment.Payment{}, &OutcomeUnknownError{PaymentID: id, Cause: err}
	}
	return found.Payment, sale.checkPayment(&found.Payment)
}
