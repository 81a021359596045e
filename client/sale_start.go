package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// ErrRepeat means that a payment is final, but precedes the SaleStart of the sale, which it therefore does not pay.
var ErrRepeat = errors.New("the payment does not pay this sale")

// SaleStart tells the payments of one sale from earlier payments of the same request. Store it, for example as JSON, to resume the sale.
type SaleStart struct {
	// Checkpoint was certified at the start. Its certificate has closed the next epoch too.
	Checkpoint uint64 `json:"checkpoint"`
	// BeganAt is by the device's clock. It decides nothing that is verified.
	BeganAt time.Time `json:"began_at"`
}

// BeginSale begins one sale of a request that is used repeatedly, such as a printed code. Call it before the customer pays, and pass the result
// to Sale.WithStart. Every payment that was final before the call is a repeat, and none that is submitted after its return, whatever the
// gateways and the device's clock do. It takes up to three epochs, so call it as soon as the previous sale ends. The timeout is twice Config.Timeout.
func (c *Client) BeginSale(ctx context.Context) (SaleStart, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancelTimeout context.CancelFunc
		ctx, cancelTimeout = context.WithTimeout(ctx, 2*c.config.Timeout)
		defer cancelTimeout()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var nonce payment.Reference
	_, _ = rand.Read(nonce[:]) // It never fails.
	// A gateway can claim any later position, so each one must also prove its own checkpoint.
	return awaitFirstValue(queryWithFanout(ctx, c, 1, func(gateway string) (SaleStart, error) {
		position, err := c.fetchPosition(ctx, gateway, payment.NewPositionProbe(nonce))
		if err != nil {
			return SaleStart{}, err
		}
		number := position + protocol.LiveEpochCount // R24
		response, err := awaitCertified[payment.CheckpointProof](ctx, c, fmt.Sprintf("%s/v1/checkpoints/%d/proof?header_only=true", gateway, number))
		if err != nil {
			return SaleStart{}, err
		}
		header, err := c.decodeHeader(response.Header)
		if err == nil && (header.Number != number || number < position) {
			err = fmt.Errorf("%w: header has number %d, expected %d more than %d", ErrUnproven, header.Number, protocol.LiveEpochCount, position)
		} else if err == nil {
			err = c.certifyHeader(ctx, gateway, header)
		}
		return SaleStart{Checkpoint: number, BeganAt: time.Now().UTC()}, err
	}))
}

// fetchPosition returns the attested epoch of the refusal of probe.
func (c *Client) fetchPosition(ctx context.Context, gateway string, probe payment.Payment) (uint64, error) {
	target := fmt.Sprintf("%s/v1/outcomes?wait_ms=%d", gateway, failover.WaitSlice.Milliseconds())
	for ; ; sleepFor(ctx, pollInterval) {
		content, attestors, err := c.requestOutcomes(ctx, target, (&payment.Signed{Payment: probe}).AppendJSON(nil), true)
		if err != nil {
			return 0, err
		}
		response, err := decodeResponse(content)
		if err != nil || c.config.TrustGateways && response.Status == payment.StatusRefused {
			return response.Epoch, err
		} else if len(response.Attestations) == 0 {
			continue
		}
		outcome := payment.Outcome{ID: probe.ComputeID(c.config.Network.GetID()), Status: payment.StatusRefused, Epoch: response.Epoch}
		if err := c.verifyAttestations(ctx, attestors, Sale{}, outcome, response.Attestations); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrUnproven, err)
		}
		return response.Epoch, nil
	}
}

func (s *SaleStart) getFirstEpoch() uint64 { return s.Checkpoint + 2 }

// selectAttestations keeps those that also prove on which side of the sale's start claimedEpoch is. Others bound it only from above.
func (s Sale) selectAttestations(claimedEpoch uint64, attestations []payment.Attestation) []payment.Attestation {
	if s.start == nil {
		return attestations
	}
	minEpoch := s.start.getFirstEpoch()
	if claimedEpoch < minEpoch {
		minEpoch = max(claimedEpoch, 1) - 1 // A payment can have entries in both live epochs.
	}
	return slices.DeleteFunc(attestations, func(attestation payment.Attestation) bool { return attestation.Epoch < minEpoch })
}

// checkPaidWithTime is Sale.checkPaid, and adds the certified time to a payment that precedes the start.
func (c *Client) checkPaidWithTime(ctx context.Context, sale Sale, fields *payment.Payment, result *Result) error {
	if err := sale.checkPaid(fields, result); !errors.Is(err, ErrRepeat) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, failover.WaitSlice)
	defer cancel()
	// An epoch is open until the checkpoint before it is applied. The repeat holds without that time too.
	if header, err := c.fetchHeader(ctx, new(min(max(result.Epoch, 1)-1, sale.start.Checkpoint))); err == nil {
		result.PaidAt = time.UnixMilli(int64(header.TimeMillis)).UTC()
	}
	return fmt.Errorf("%w: it %s", ErrRepeat, describeEarlierPayment(result.PaidAt))
}

func describeEarlierPayment(paidAt time.Time) string {
	if paidAt.IsZero() {
		return "was made before this sale began"
	}
	return "was made before this sale began, at about " + paidAt.Format(time.RFC3339)
}
