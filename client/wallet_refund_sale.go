package client

// A restore of the network can lose a sale whose receipt still verifies. So each refund first looks for its sale on the present chain.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

// verifySale needs the attested outcome of the sale. Only for one that the gateways have forgotten does it accept
// the receipt, or hasEarlierRefund, which means that this file has verified the sale before.
func (w *Wallet) verifySale(ctx context.Context, refund *payment.Refund, hasEarlierRefund bool) (err error) {
	if sale := &refund.Sale.Payment; sale.Payee != w.GetAddress() || sale.Payer == sale.Payee {
		err = fmt.Errorf("it is from %s to %s, expected one from a customer to %s", sale.Payer, sale.Payee, w.GetAddress())
	} else {
		err = w.config.Client.proveSale(ctx, sale, refund.Receipt, hasEarlierRefund)
	}
	if err != nil {
		return &DeclinedError{Code: CodeSaleUnverified, Detail: "the payment of the sale is not verified as final; one that the gateways have forgotten needs its receipt: " + err.Error()}
	}
	return nil
}

// proveSale needs a ctx with a deadline. A silent gateway can be a slow archive, so it gets half of that time before a forgotten sale counts.
func (c *Client) proveSale(ctx context.Context, sale *payment.Payment, proof *payment.Receipt, hasEarlierRefund bool) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	archiveContext, cancelArchiveWait := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancelArchiveWait()
	receiptErrors := make(chan error, 1)
	if proof != nil {
		running.Go(func() { receiptErrors <- c.verifySaleReceipt(ctx, archiveContext, sale, proof) })
	}
	observation := c.newObservation(sale, subjectPayment)
	observation.endsAt = claimPending | claimForgotten
	observationContext, endObservation := context.WithCancel(ctx)
	defer endObservation()
	if proof != nil || hasEarlierRefund {
		observation.skipsStoppedGateways = true
		running.Go(func() {
			for <-archiveContext.Done(); ctx.Err() == nil && !observation.isMostlyForgotten(); {
				sleepFor(ctx, pollInterval)
			}
			endObservation()
		})
	}
	_, err := observation.runUntilOutcome(observationContext, ExpectAnySale())
	switch _, isUnknown := errors.AsType[*OutcomeUnknownError](err); {
	case !isUnknown || !observation.isMostlyForgotten():
	case proof != nil:
		return <-receiptErrors
	case hasEarlierRefund:
		return nil
	}
	return err
}

// isMostlyForgotten reports whether more gateways claim to have forgotten the outcome than that there is none.
func (s *submission) isMostlyForgotten() bool {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	return s.countClaims(claimForgotten) > s.countClaims(claimPending)
}

// verifySaleReceipt rejects a valid receipt if a gateway proves another checkpoint with its number before archiveContext ends.
func (c *Client) verifySaleReceipt(ctx, archiveContext context.Context, sale *payment.Payment, proof *payment.Receipt) error {
	checkpoint, err := c.config.Network.VerifyReceipt(sale, proof, ExpectAnySale())
	if err != nil {
		_, _ = c.GetLatestCheckpoint(ctx) // It verifies any change of the validators. The second check reports a failure.
		if checkpoint, err = c.config.Network.VerifyReceipt(sale, proof, ExpectAnySale()); err != nil {
			return err
		}
	}
	if header, err := c.fetchHeader(archiveContext, &checkpoint.Number); err == nil && receipt.DescribeCheckpoint(header).SnapshotRoot != checkpoint.SnapshotRoot {
		return fmt.Errorf("a restore of the network has replaced checkpoint %d of its receipt", checkpoint.Number)
	}
	return nil
}
