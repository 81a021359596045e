package client

// A restore of the network can lose a sale whose receipt still verifies. So each refund first looks for its sale on the present chain.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

// verifySale needs the attested outcome of the sale. Only for one that the gateways have forgotten does it accept
// the receipt, or hasEarlierRefund, which means that this file has verified the sale before. See verifyForgottenSale.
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

// proveSale needs a ctx with a deadline. A silent gateway can be a slow archive, so it gets half of that time.
func (c *Client) proveSale(ctx context.Context, sale *payment.Payment, proof *payment.Receipt, hasEarlierRefund bool) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	archiveContext, cancelArchiveWait := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancelArchiveWait()
	forgottenSaleErrors := make(chan error, 1)
	observation := c.newObservation(sale, subjectPayment)
	observation.endsAt = claimPending | claimForgotten
	observationContext, endObservation := context.WithCancel(ctx)
	defer endObservation()
	if proof != nil || hasEarlierRefund {
		observation.skipsStoppedGateways = true
		running.Go(func() { forgottenSaleErrors <- c.verifyForgottenSale(ctx, archiveContext, sale, proof) })
		running.Go(func() {
			for <-archiveContext.Done(); ctx.Err() == nil && !observation.isMostlyForgotten(); {
				sleepFor(ctx, pollInterval)
			}
			endObservation()
		})
	}
	_, err := observation.runUntilOutcome(observationContext, ExpectAnySale())
	if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown && (proof != nil || hasEarlierRefund) && observation.isMostlyForgotten() {
		return <-forgottenSaleErrors
	}
	return err
}

// isMostlyForgotten reports whether more gateways claim to have forgotten the outcome than that there is none.
func (s *submission) isMostlyForgotten() bool {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	return s.countClaims(claimForgotten) > s.countClaims(claimPending)
}

// verifyForgottenSale needs a gateway's proof of the receipt's checkpoint before archiveContext ends, unless no gateway
// is an archive. proof is nil if an earlier refund replaces the receipt.
func (c *Client) verifyForgottenSale(ctx, archiveContext context.Context, sale *payment.Payment, proof *payment.Receipt) error {
	answers := queryWithFanout(archiveContext, c, len(c.config.Gateways), func(gateway string) (struct{}, error) {
		return struct{}{}, c.checkArchiveDisabled(archiveContext, gateway)
	})
	if proof != nil {
		if isOnChain, err := c.verifySaleReceipt(ctx, archiveContext, sale, proof); isOnChain || err != nil {
			return err
		}
	}
	for answer := range answers {
		if answer.err != nil {
			return fmt.Errorf("a restore of the network can have lost the sale, and a gateway that can be an archive has not proven it; "+
				"repeat the refund when that gateway answers, or check a statement and remove it from the list: %w", answer.err)
		}
	}
	return nil
}

// checkArchiveDisabled returns nil if gateway has told this client, now or earlier, that it has no archive.
func (c *Client) checkArchiveDisabled(ctx context.Context, gateway string) error {
	if _, isKnown := c.checks.gatewaysWithoutArchive.Load(gateway); isKnown {
		return nil
	}
	_, err := fetchJSON[statement.Coverage](ctx, c, gateway+"/v1/archive")
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && failure.Status == http.StatusNotFound {
		c.checks.gatewaysWithoutArchive.Store(gateway, true)
		return nil
	}
	return cmp.Or(err, errors.New("it runs in archive mode"))
}

// verifySaleReceipt rejects a valid receipt if a gateway proves another checkpoint with its number before archiveContext ends.
// isOnChain means that a gateway proves the same one.
func (c *Client) verifySaleReceipt(ctx, archiveContext context.Context, sale *payment.Payment, proof *payment.Receipt) (isOnChain bool, err error) {
	checkpoint, err := c.config.Network.VerifyReceipt(sale, proof, ExpectAnySale())
	if err != nil {
		_, _ = c.GetLatestCheckpoint(ctx) // It verifies any change of the validators. The second check reports a failure.
		if checkpoint, err = c.config.Network.VerifyReceipt(sale, proof, ExpectAnySale()); err != nil {
			return false, err
		}
	}
	header, headerError := c.fetchHeader(archiveContext, &checkpoint.Number)
	if headerError == nil && receipt.DescribeCheckpoint(header).SnapshotRoot != checkpoint.SnapshotRoot {
		return false, fmt.Errorf("a restore of the network has replaced checkpoint %d of its receipt", checkpoint.Number)
	}
	return headerError == nil, nil
}
