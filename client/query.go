package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	// queryFanout gateways get a query at once.
	queryFanout = 3
	// maxQueryGatewayCount bounds the gateways of one wait or observation.
	maxQueryGatewayCount = 16
	// queryHedgeDelay separates the requests to further gateways.
	queryHedgeDelay = 300 * time.Millisecond
	pollInterval    = 250 * time.Millisecond
	// repeatedLookupInterval equals the longest interval between the polls for a receipt.
	repeatedLookupInterval = 4 * pollInterval
)

type queryAnswer[T any] struct {
	value T
	err   error
}

// queryGateways runs fetch on the best gateways, and on a further one after each failure and each
// queryHedgeDelay. It closes the channel when all have answered or ctx has ended and the started
// calls have returned. The caller must cancel ctx.
func queryGateways[T any](ctx context.Context, c *Client, fetch func(gateway string) (T, error)) <-chan queryAnswer[T] {
	return queryWithFanout(ctx, c, queryFanout, fetch)
}

// queryWithFanout is queryGateways that starts with fanout gateways.
func queryWithFanout[T any](ctx context.Context, c *Client, fanout int, fetch func(gateway string) (T, error)) <-chan queryAnswer[T] {
	c.mutex.Lock()
	gateways := c.terminal.GetBestGateways(len(c.config.Gateways))
	c.mutex.Unlock()
	finished, answers := make(chan queryAnswer[T], len(gateways)), make(chan queryAnswer[T], len(gateways))
	go func() {
		defer close(answers)
		ticker := time.NewTicker(queryHedgeDelay)
		defer ticker.Stop()
		canceled := ctx.Done()
		for startedCount, finishedCount, allowedCount := 0, 0, fanout; ; {
			for ; startedCount < min(allowedCount, len(gateways)) && (startedCount == 0 || ctx.Err() == nil); startedCount++ {
				gateway := c.config.Gateways[gateways[startedCount]]
				go func() {
					value, err := fetch(gateway)
					if err != nil {
						err = fmt.Errorf("gateway %s: %w", gateway, err)
					}
					finished <- queryAnswer[T]{value, err}
				}()
			}
			if finishedCount == startedCount && (startedCount == len(gateways) || ctx.Err() != nil) {
				return
			}
			select {
			case answer := <-finished:
				finishedCount++
				if answers <- answer; answer.err != nil {
					allowedCount++
				}
			case <-ticker.C:
				allowedCount++
			case <-canceled:
				canceled = nil
			}
		}
	}()
	return answers
}

// awaitFirstValue returns the first success, or else the most telling error.
func awaitFirstValue[T any](answers <-chan queryAnswer[T]) (value T, err error) {
	for answer := range answers {
		if answer.err == nil {
			return answer.value, nil
		}
		err = chooseCause(err, answer.err)
	}
	return value, err
}

// chooseCause returns the more telling error. previous can be nil.
func chooseCause(previous, next error) error {
	if previous == nil || rankCause(next) > rankCause(previous) {
		return next
	}
	return previous
}

func (c *Client) fetchAccount(ctx context.Context, gateway string, address payment.Address) (payment.Account, error) {
	networkError := make(chan error, 1)
	go func() { networkError <- c.checkNetwork(ctx, gateway) }()
	account, err := fetchJSON[payment.Account](ctx, c, gateway+"/v1/accounts/"+address.String())
	if err = cmp.Or(<-networkError, err); err != nil {
		return payment.Account{}, err
	}
	return account, nil
}

// explainNotFound returns err, unless it is the HTTP 404 of a gateway that serves another network.
func (c *Client) explainNotFound(ctx context.Context, gateway string, err error) error {
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && failure.Status == http.StatusNotFound {
		if mismatch := c.checkNetwork(ctx, gateway); errors.Is(mismatch, ErrWrongNetwork) {
			return mismatch
		}
	}
	return err
}

var errUnverifiableRefusal = errors.New("the gateway reports the payment as refused, which only a submission of the signed payment can verify")

var errUnverifiableDuplicate = errors.New("the gateway reports the payment as a duplicate, which only a submission of the signed payment can verify")

// LookUp returns the outcome of a payment of which the caller has only the ID. It does not wait for
// a pending payment. The error is nil only for a final payment, which it verifies by a receipt, so a
// recent payment takes a few seconds. Without Config.TrustGateways it cannot verify a refusal, and
// reports it as an *OutcomeUnknownError.
func (c *Client) LookUp(ctx context.Context, id payment.ID) (Result, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	laterOutcomes := make(chan Result, len(c.config.Gateways))
	result, err := awaitFirstValue(queryGateways(ctx, c, func(gateway string) (Result, error) {
		result, err := c.lookUpAtGateway(ctx, gateway, id)
		if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && failure.Status == http.StatusNotFound ||
			errors.Is(err, errPending) || errors.Is(err, errContested) || errors.Is(err, errBehindGap) {
			go func() { // This answer can become outdated while the query waits for another gateway.
				for sleepFor(ctx, repeatedLookupInterval); ctx.Err() == nil; sleepFor(ctx, repeatedLookupInterval) {
					if later, err := c.lookUpAtGateway(ctx, gateway, id); err == nil {
						laterOutcomes <- later
						cancel()
					}
				}
			}()
		}
		return result, err
	}))
	if err != nil && len(laterOutcomes) > 0 {
		result, err = <-laterOutcomes, nil
	}
	if err != nil {
		return Result{PaymentID: id}, &OutcomeUnknownError{PaymentID: id, Cause: err}
	}
	if result.Status == payment.StatusRefused {
		return result, &RefusedError{PaymentID: id, Reason: result.Reason}
	}
	return result, nil
}

func (c *Client) lookUpAtGateway(ctx context.Context, gateway string, id payment.ID) (Result, error) {
	result := Result{PaymentID: id}
	response, err := fetchJSON[payment.Response](ctx, c, gateway+"/v1/payments/"+id.String())
	switch {
	case err != nil:
		return result, c.explainNotFound(ctx, gateway, err)
	case response.Status == payment.StatusPending:
		return result, describePending(&response)
	case c.config.TrustGateways:
		result.setOutcome(&response, EvidenceTrust, gateway)
		return result, c.checkNetwork(ctx, gateway) // id can be that of another network.
	case response.Status == payment.StatusRefused:
		return result, fmt.Errorf("%w (reason: %s)", errUnverifiableRefusal, response.Reason)
	case response.Status == payment.StatusDuplicate:
		return result, errUnverifiableDuplicate
	}
	proof, err := c.awaitReceipt(ctx, gateway, id)
	if err != nil && !errors.Is(err, ErrUnproven) {
		return result, fmt.Errorf("%w: the payment is reported as final, without a receipt: %w", ErrUnproven, err)
	}
	result.setOutcome(&payment.Response{Status: payment.StatusFinal, Epoch: proof.Epoch}, EvidenceReceipt, gateway)
	return result, err
}
