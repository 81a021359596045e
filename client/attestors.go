package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/batchcert"
	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

var errOutdatedOrder = errors.New("the validators have changed since the request")

// attestorOrder is an order of the validators of one configuration, with the verifier of that configuration.
type attestorOrder struct {
	order    *failover.Order
	verifier *failover.Verifier
}

// getAttestorOrder draws a new order after each verified change, because the gateways knew the old one before the new validators got their indexes (R22).
func (c *Client) getAttestorOrder() attestorOrder {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.config.Network.state.Load()
	if c.orderVerifier != state.verifier {
		c.terminal.ReplaceValidators(state.GetLatest().Parameters.ValidatorCount)
	}
	c.orderVerifier = state.verifier
	return attestorOrder{c.terminal.GetOrder(time.Now()), state.verifier}
}

func (c *Client) isOrderCurrent(attestors attestorOrder) bool {
	return attestors.verifier == c.config.Network.state.Load().verifier
}

// getCertificateClock returns zero on a slow link, where attestations arrive sooner because they are a quarter smaller.
func (c *Client) getCertificateClock() time.Time {
	if c.link.hasSlowBody() {
		return time.Time{}
	}
	return time.Now()
}

// requestOutcomes is sendRequest. If asksForProof, it adds the client's attestors to the query string of target,
// and repeats the request if the validators have changed by its end.
func (c *Client) requestOutcomes(ctx context.Context, target string, body []byte, asksForProof bool) ([]byte, attestorOrder, error) {
	for {
		attestors, parameter := c.getAttestorOrder(), ""
		if asksForProof && !c.config.TrustGateways {
			parameter = failover.FormatProofQuery(attestors.order.GetAttestors(), c.getCertificateClock())
		}
		content, err := c.sendRequest(ctx, target+parameter, body)
		if err != nil || parameter == "" || c.isOrderCurrent(attestors) {
			return content, attestors, err
		}
	}
}

// verifyAttestations checks the encoded attestations or batch certificate of outcome. After trust.AttestationPeriod, it first needs a recent checkpoint (R22).
func (c *Client) verifyAttestations(ctx context.Context, attestors attestorOrder, sale Sale, outcome payment.Outcome, encoded []byte) error {
	proof, err := batchcert.DecodeProof(encoded)
	if err != nil {
		return err
	}
	if state := &c.config.Network.state; !state.Load().AcceptsAttestations(time.Now()) {
		if err := state.Load().CheckExpiry(time.Now()); err != nil {
			return err
		}
		c.confirmValidators(ctx)
		if !state.Load().AcceptsAttestations(time.Now()) {
			return fmt.Errorf("no checkpoint of the last %.0f days confirms the validators%s", trust.AttestationPeriod.Hours()/24, c.checks.describeClock())
		}
	}
	if !c.isOrderCurrent(attestors) {
		return errOutdatedOrder
	}
	proof.Attestations = sale.selectAttestations(outcome.Epoch, proof.Attestations) // A batch certificate proves the exact epoch.
	return failover.VerifyProof(attestors.verifier, attestors.order, time.Now(), outcome, proof)
}
