package client

// A restore of the network can lose a sale whose receipt still verifies. So each refund first looks for its sale on the present chain.

import (
	"context"
	"errors"
	"fmt"

	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// verifySale needs the attested outcome of the sale. Only for one that the gateways have forgotten does it accept
// the receipt, or hasEarlierRefund, which means that this file has verified the sale before.
func (w *Wallet) verifySale(ctx context.Context, refund *payment.Refund, hasEarlierRefund bool) error {
	c, sale := w.config.Client, &refund.Sale.Payment
	var err error
	var isForgotten bool
	if sale.Payee != w.GetAddress() || sale.Payer == sale.Payee {
		err = fmt.Errorf("it is from %s to %s, expected one from a customer to %s", sale.Payer, sale.Payee, w.GetAddress())
	} else {
		isForgotten, err = c.observeSale(ctx, sale)
	}
	if isForgotten && refund.Receipt != nil {
		err = c.verifyForgottenSale(ctx, sale, refund.Receipt)
	} else if isForgotten && hasEarlierRefund {
		err = nil
	}
	if err != nil {
		return &DeclinedError{Code: CodeSaleUnverified, Detail: "the payment of the sale is not verified as final; one that the gateways have forgotten needs its receipt: " + err.Error()}
	}
	return nil
}

// observeSale returns no error for a paid sale. isForgotten means that more gateways claim to have forgotten its outcome than that it has none.
func (c *Client) observeSale(ctx context.Context, sale *payment.Payment) (isForgotten bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	observation := c.newObservation(sale, subjectPayment)
	observation.endsAt = claimPending | claimForgotten
	isClaimedForgotten := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return observation.countClaims(claimForgotten) > observation.countClaims(claimPending)
	}
	go func() { // A silent gateway must not use up the timeout of the refund.
		for sleepFor(ctx, walletstate.QueryTimeout); ctx.Err() == nil && !isClaimedForgotten(); {
			sleepFor(ctx, pollInterval)
		}
		cancel()
	}()
	_, err = observation.runUntilOutcome(ctx, ExpectAnySale())
	_, isUnknown := errors.AsType[*OutcomeUnknownError](err)
	return isUnknown && isClaimedForgotten(), err
}

// verifyForgottenSale rejects a valid receipt if a gateway proves another checkpoint with its number.
func (c *Client) verifyForgottenSale(ctx context.Context, sale *payment.Payment, proof *payment.Receipt) error {
	checkpoint, err := c.config.Network.VerifyReceipt(sale, proof, ExpectAnySale())
	if err != nil {
		_, _ = c.GetLatestCheckpoint(ctx) // It verifies any change of the validators. The second check reports a failure.
		if checkpoint, err = c.config.Network.VerifyReceipt(sale, proof, ExpectAnySale()); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, walletstate.QueryTimeout) // Beyond the retention, only an archive has that checkpoint.
	defer cancel()
	if header, err := c.fetchHeader(ctx, &checkpoint.Number); err == nil && receipt.DescribeCheckpoint(header).SnapshotRoot != checkpoint.SnapshotRoot {
		return fmt.Errorf("a restore of the network has replaced checkpoint %d of its receipt", checkpoint.Number)
	}
	return nil
}
