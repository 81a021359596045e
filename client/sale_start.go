package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// ErrRepeat means that a payment is final, but precedes the SaleStart of the sale, which it therefore does not pay.
var ErrRepeat = errors.New("the payment does not pay this sale")

// SaleStart tells the payments of one sale from earlier payments of the same request. Store it, for example as JSON, to resume the sale.
type SaleStart struct {
	// Checkpoint was the newest certified one. Its certificate has closed the next epoch too.
	Checkpoint uint64 `json:"checkpoint"`
	// EarlierKeys identifies the payments of later epochs that were final already.
	EarlierKeys []payment.ID `json:"earlier_keys"`
	// BeganAt is by the device's clock. It decides nothing that is verified.
	BeganAt time.Time `json:"began_at"`
}

// BeginSale begins one sale of a request that is used repeatedly, such as a printed code. Call it before the customer pays, and pass
// the result to Sale.WithStart. No payment after its return counts as a repeat, and no gateway can hide one from before the call.
// It takes a few round trips if every gateway lists the recent payments, and otherwise waits about 7 s for a later checkpoint.
func (c *Client) BeginSale(ctx context.Context, sale Sale) (SaleStart, error) {
	if !sale.isIndexed() {
		return SaleStart{}, errUnindexedSale
	}
	reader := saleReader{client: c, sale: sale}
	return c.beginSale(ctx, func(ctx context.Context, gateway string, minEpoch uint64) ([]reportedPayment, error) {
		return reader.fetchPayments(ctx, gateway, saleQuery{asksForProof: true, minEpoch: minEpoch, limit: payment.MaxSalePayments})
	})
}

// BeginSaleFor is BeginSale for a payment that the customer has just handed over. It does not send the signature, and the reference can be zero.
func (c *Client) BeginSaleFor(ctx context.Context, presented *payment.Payment) (SaleStart, error) {
	return c.beginSale(ctx, func(ctx context.Context, gateway string, _ uint64) ([]reportedPayment, error) {
		return c.fetchPaidClaim(ctx, gateway, presented)
	})
}

// claimSource returns the earlier payments that gateway claims. It can omit those before minEpoch.
type claimSource func(ctx context.Context, gateway string, minEpoch uint64) ([]reportedPayment, error)

// beginSale needs the lists of all gateways, because any one can be the only honest one. A checkpoint from after the call replaces them.
func (c *Client) beginSale(ctx context.Context, fetchClaims claimSource) (SaleStart, error) {
	minTime := time.Now().Add(maxClockOffset)
	header, err := c.fetchRecentHeader(ctx)
	if err != nil {
		return SaleStart{}, err
	}
	start, isComplete := SaleStart{Checkpoint: header.Number}, false
	if start.EarlierKeys, isComplete = c.listSaleKeys(ctx, fetchClaims, start.getFirstEpoch()); !isComplete {
		if start.Checkpoint, err = c.awaitCheckpointAfter(ctx, header.Number, minTime); err != nil {
			return SaleStart{}, fmt.Errorf("a gateway has not listed all earlier payments, and no later checkpoint is certified: %w", err)
		}
	}
	start.BeganAt = time.Now().UTC()
	return start, nil
}

func (c *Client) fetchRecentHeader(ctx context.Context) (*ledger.Header, error) {
	header, err := c.fetchHeader(ctx, nil)
	if err == nil && !isRecent(header) {
		age := measureAge(header.TimeMillis).Abs().Round(time.Second)
		return nil, fmt.Errorf("the newest certified checkpoint is %v away from the clock of this device, so it cannot begin a sale%s", age, c.checks.describeClock())
	}
	return header, err
}

// awaitCheckpointAfter returns the number n of a checkpoint after knownNumber and minTime. No epoch above n+1 was open at minTime.
func (c *Client) awaitCheckpointAfter(ctx context.Context, knownNumber uint64, minTime time.Time) (uint64, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	return awaitFirstValue(queryGateways(ctx, c, func(gateway string) (uint64, error) {
		for ; ctx.Err() == nil; sleepFor(ctx, queryHedgeDelay) {
			response, err := fetchJSON[payment.CheckpointProof](ctx, c, gateway+"/v1/checkpoints/latest/proof?header_only=true")
			if err != nil {
				return 0, err
			}
			header, err := c.decodeHeader(response.Header)
			if err != nil {
				return 0, err
			}
			if header.Number > knownNumber && int64(header.TimeMillis) > minTime.UnixMilli() && isRecent(header) {
				return header.Number, c.certifyHeader(ctx, gateway, header)
			}
		}
		return 0, context.Cause(ctx)
	}))
}

// listSaleKeys returns the payments that the gateways prove within maxClockOffset, before which awaitCheckpointAfter cannot succeed.
// isComplete tells that every gateway has answered, each with less than a full page.
func (c *Client) listSaleKeys(ctx context.Context, fetchClaims claimSource, minEpoch uint64) (keys []payment.ID, isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, maxClockOffset)
	defer cancel()
	reader, completeCount := saleReader{client: c}, 0
	for answer := range queryWithFanout(ctx, c, maxQueryGatewayCount, func(gateway string) ([]reportedPayment, error) {
		reported, err := fetchClaims(ctx, gateway, minEpoch)
		for index := 0; index < len(reported) && err == nil; index++ {
			err = reader.verifyPacedClaim(ctx, &reported[index])
		}
		return reported, err
	}) {
		if answer.err != nil {
			continue
		}
		for _, claim := range answer.value {
			if key := c.computeSaleKey(claim.Payment); !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
		if len(answer.value) < payment.MaxSalePayments {
			completeCount++
		}
	}
	return keys, completeCount == len(c.config.Gateways)
}

// fetchPaidClaim returns the claim of gateway that fields is paid, if it makes one. Only the attestations of that claim get a wait.
func (c *Client) fetchPaidClaim(ctx context.Context, gateway string, fields *payment.Payment) ([]reportedPayment, error) {
	var attestors attestorOrder
	var response payment.Response
	for _, wait := range []time.Duration{0, failover.WaitSlice} {
		target := fmt.Sprintf("%s/v1/outcomes?wait_ms=%d", gateway, wait.Milliseconds())
		content, named, err := c.requestOutcomes(ctx, target, (&payment.Signed{Payment: *fields}).AppendJSON(nil), wait > 0)
		if attestors = named; err == nil {
			response, err = decodeResponse(content)
		}
		if err != nil || !response.Status.IsPaid() {
			return nil, err
		}
	}
	result := Result{PaymentID: fields.ComputeID(c.config.Network.GetID()), Status: response.Status, Epoch: response.Epoch, Gateway: gateway}
	return []reportedPayment{{ReceivedPayment{result, *fields}, response.Attestations, attestors}}, nil
}

func (s *SaleStart) getFirstEpoch() uint64 { return s.Checkpoint + 2 }

// computeSaleKey returns the payment ID, without the fields in which the signatures of one ranged request differ.
func (c *Client) computeSaleKey(fields payment.Payment) payment.ID {
	fields.MinSequence, fields.Nonce, fields.Replaced = 0, 0, payment.ReplacedRequests{}
	return fields.ComputeID(c.config.Network.GetID())
}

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

// checkRepeat marks result and returns ErrRepeat if its payment precedes the start of sale. Its evidence must have passed selectAttestations.
func (c *Client) checkRepeat(ctx context.Context, sale Sale, fields *payment.Payment, result *Result) error {
	start := sale.start
	if start == nil || result.Epoch >= start.getFirstEpoch() && !slices.Contains(start.EarlierKeys, c.computeSaleKey(*fields)) {
		return nil
	}
	result.IsRepeat, result.IsRepeatVerified, result.PaidAt = true, result.Evidence != EvidenceTrust, time.Time{}
	ctx, cancel := context.WithTimeout(ctx, failover.WaitSlice)
	defer cancel()
	// An epoch is open until the checkpoint before it is applied. The repeat holds without that time too.
	if header, err := c.fetchHeader(ctx, new(min(max(result.Epoch, 1)-1, start.Checkpoint))); err == nil {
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
