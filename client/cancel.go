package client

import (
	"context"

	"voltra.dev/voltra/payment"
)

// NewReference returns a reference for a request, and the secret with which CancelWithSecret cancels
// a payment of that request. Keep the secret out of the request.
func NewReference() (payment.Reference, payment.Secret) {
	secret := payment.NewSecret()
	return payment.DeriveReference(secret), secret
}

// CancelWithKey asks the network to refuse a payment whose payee or payer is the address of key, and
// returns like Submit: a *RefusedError means that the payment is cancelled for ever, and nil means
// that it became final first. After an *OutcomeUnknownError, repeat the call.
//
// A shop passes its sale as expected. Without it, nil does not mean that the sale is paid: the payer
// chooses the payee and the amount. If the payment differs, the error is ErrSaleMismatch and nothing is sent.
// A reusable request also needs the start of its sale, or a final payment gives ErrSaleNotBegun.
//
// The outcome stays unknown while an earlier sequence number of the payer is unspent. A payer that
// has a Wallet calls Wallet.Cancel instead.
func (c *Client) CancelWithKey(ctx context.Context, signed *payment.Signed, key payment.Signer, expected ...Sale) (Result, error) {
	void, err := payment.SignVoid(key, c.config.Network.GetID(), signed)
	if err != nil {
		return Result{PaymentID: signed.ComputeID(c.config.Network.GetID())}, err
	}
	return c.submitVoid(ctx, signed, &void, expected)
}

// CancelWithSecret is CancelWithKey for a terminal without a key. secret is from NewReference.
func (c *Client) CancelWithSecret(ctx context.Context, signed *payment.Signed, secret payment.Secret, expected ...Sale) (Result, error) {
	void, err := secret.SignVoid(c.config.Network.GetID(), signed)
	if err != nil {
		return Result{PaymentID: signed.ComputeID(c.config.Network.GetID())}, err
	}
	return c.submitVoid(ctx, signed, &void, expected)
}

func (c *Client) submitVoid(ctx context.Context, signed *payment.Signed, void *payment.Void, expected []Sale) (Result, error) {
	s, sale := c.newSubmission(signed), ExpectAnySale()
	for _, sale = range expected {
		if err := sale.checkPayment(&signed.Payment); err != nil {
			return s.result, err
		}
	}
	s.void = void
	return s.runUntilOutcome(ctx, sale)
}
