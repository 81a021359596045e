package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

// VerifyReceipt checks offline that fields match expected and that proof shows the payment as final.
// It returns the checkpoint that applied the payment. The error matches ErrSaleMismatch or ErrUnproven, or with a SaleStart ErrRepeat.
// If the validators had changed before that checkpoint, n needs those changes: see Client.FetchUpdates.
func (n *Network) VerifyReceipt(fields *payment.Payment, proof *payment.Receipt, expected Sale) (payment.Checkpoint, error) {
	if err := expected.checkPayment(fields); err != nil {
		return payment.Checkpoint{}, err
	}
	checkpoint, err := n.verifyReceipt(fields.ComputeID(n.GetID()), proof, expected)
	if err == nil && expected.start != nil {
		err = expected.checkPaid(fields, &Result{Epoch: checkpoint.Number})
	}
	return checkpoint, err
}

// VerifyReceiptByID is VerifyReceipt for a caller that has only the payment ID. It shows nothing about the payee or the amount.
func (n *Network) VerifyReceiptByID(id payment.ID, proof *payment.Receipt) (payment.Checkpoint, error) {
	return n.verifyReceipt(id, proof, Sale{})
}

func (n *Network) verifyReceipt(id payment.ID, proof *payment.Receipt, expected Sale) (payment.Checkpoint, error) {
	header, err := n.state.Load().VerifyReceipt(id, proof)
	if err == nil && header.Number < n.getFirstHeaderNumber() && header.Number+payment.MaxLifetimeEpochs < expected.lastEpoch { // R22
		err = fmt.Errorf("earlier validators have certified epoch %d, which precedes the request with last_epoch %d", header.Number, expected.lastEpoch)
	}
	if err != nil {
		return payment.Checkpoint{}, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	return receipt.DescribeCheckpoint(header), nil
}

// FetchReceipt returns the verified receipt of a final payment. It waits until one exists, which is
// two checkpoints after finality. The error is an *OutcomeUnknownError.
func (c *Client) FetchReceipt(ctx context.Context, id payment.ID) (payment.Receipt, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	proof, err := awaitFirstValue(queryGateways(ctx, c, func(gateway string) (payment.Receipt, error) {
		return c.awaitReceipt(ctx, gateway, id)
	}))
	if err != nil {
		return payment.Receipt{}, &OutcomeUnknownError{PaymentID: id, Cause: err}
	}
	return proof, nil
}

// FetchRequestReceipt is FetchReceipt for the payment that has paid the request of fields, which it also returns. For a
// duplicate, that is the first payment. Finding it needs a non-zero reference, and a gateway that lists the sale.
func (c *Client) FetchRequestReceipt(ctx context.Context, fields *payment.Payment) (payment.Payment, payment.Receipt, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	searchContext, endSearch := context.WithCancel(ctx)
	paid := *fields
	var search sync.WaitGroup
	if fields.IsRanged() {
		search.Go(func() {
			// An empty result leaves the error of FetchReceipt.
			_ = c.WatchPayments(searchContext, ExpectRequest(fields.GetRequest()), func(received ReceivedPayment) {
				if received.Payment != *fields && received.Payment.GetRequestKey() == fields.GetRequestKey() {
					paid = received.Payment
					endSearch()
				}
			})
		})
	}
	proof, err := c.FetchReceipt(searchContext, fields.ComputeID(c.config.Network.GetID()))
	endSearch()
	if search.Wait(); paid != *fields {
		proof, err = c.FetchReceipt(ctx, paid.ComputeID(c.config.Network.GetID()))
	}
	return paid, proof, err
}

// awaitReceipt polls one gateway at a decreasing rate, until it returns a receipt or turns out to serve another network.
func (c *Client) awaitReceipt(ctx context.Context, gateway string, id payment.ID) (payment.Receipt, error) {
	var lastFailure error
	for interval := pollInterval; ; interval = min(interval+interval/4, 4*pollInterval) {
		proof, err := c.fetchReceiptInTurn(ctx, gateway, id)
		delay := interval
		if failure, hasStatus := errors.AsType[*statusError](err); hasStatus {
			delay, err = max(interval, min(failure.retryAfter, failover.WaitSlice)), c.explainNotFound(ctx, gateway, err)
		}
		if err == nil || errors.Is(err, ErrUnproven) || errors.Is(err, ErrWrongNetwork) {
			return proof, err
		}
		if lastFailure == nil || ctx.Err() == nil {
			lastFailure = err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return proof, lastFailure
		}
	}
}

// fetchReceiptInTurn downloads one receipt at a time unless the link is fast. The check of the network measures the link, and opens the connection.
func (c *Client) fetchReceiptInTurn(ctx context.Context, gateway string, id payment.ID) (payment.Receipt, error) {
	if !c.allowsConcurrentProofs() {
		if err := c.checkNetwork(ctx, gateway); err != nil {
			return payment.Receipt{}, err
		}
	}
	if !c.allowsConcurrentProofs() {
		defer c.awaitDownloadTurn(ctx, c.downloadLock)()
	}
	return c.fetchReceipt(ctx, gateway, id, Sale{})
}

func (c *Client) fetchReceipt(ctx context.Context, gateway string, id payment.ID, expected Sale) (payment.Receipt, error) {
	if err := c.config.Network.state.Load().CheckExpiry(time.Now()); err != nil {
		return payment.Receipt{}, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	proof, err := fetchJSON[payment.Receipt](ctx, c, gateway+"/v1/payments/"+id.String()+"/receipt")
	if err == nil {
		_, err = c.config.Network.verifyReceipt(id, &proof, expected)
	}
	if err != nil {
		return proof, err
	}
	header, err := c.decodeHeader(proof.Header)
	if err == nil {
		err = c.config.Network.recordHeader(header)
	}
	return proof, markUnproven(err)
}
