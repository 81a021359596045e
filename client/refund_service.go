package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/payment"
)

// RefundService is a shop's 'voltra refund-service', which holds its key, and the token of one till.
type RefundService struct{ URL, Token string }

// RequestRefund has service pay a refund, verifies that payment at the gateways, and returns like Wallet.Refund. After an
// *OutcomeUnknownError, repeat the call. A repeat that the gateways have forgotten is the service's claim, and has EvidenceTrust.
func (c *Client) RequestRefund(ctx context.Context, service RefundService, refund payment.Refund) (payment.Signed, Result, error) {
	if err := refund.Validate(); err != nil {
		return payment.Signed{}, Result{}, err
	}
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	response, err := c.postRefund(ctx, service, &refund)
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && failure.Code != "" && failure.Status < http.StatusInternalServerError {
		return payment.Signed{}, Result{}, &DeclinedError{Code: failure.Code, Detail: failure.Detail}
	}
	signed, sale := response.Payment, ExpectRequest(refund.GetRequest(c.config.Network.GetID()))
	if err == nil && (sale.checkPayment(&signed.Payment) != nil || signed.Payer != refund.Sale.Payee) {
		err = errors.New("its payment is not that of the refund")
	}
	if err != nil {
		return payment.Signed{}, Result{}, &OutcomeUnknownError{Cause: fmt.Errorf("refund service %s: %w", service.URL, err)}
	}
	isRepeat := response.IsRepeat && response.Status == payment.StatusFinal
	if isRepeat {
		ctx, cancel = context.WithTimeout(ctx, failover.WaitSlice)
		defer cancel()
	}
	result, err := c.Submit(ctx, &signed, sale)
	if _, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown && isRepeat {
		result.Status, result.Epoch, result.Evidence, result.Gateway, err = payment.StatusFinal, response.Epoch, EvidenceTrust, service.URL, nil
	}
	// Every refund precedes its verification, so only the service can tell a repeat.
	result.IsRepeat, result.IsRepeatVerified, result.PaidAt = isRepeat && err == nil, false, time.Time{}
	if result.IsRepeat {
		result.PaidAt, _ = time.Parse(time.RFC3339, response.PaidAt) // It is only for display.
	}
	return signed, result, err
}

func (c *Client) postRefund(ctx context.Context, service RefundService, refund *payment.Refund) (answer payment.RefundResponse, err error) {
	body, err := json.Marshal(refund)
	if err != nil {
		return answer, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimRight(service.URL, "/")+"/v1/refunds", bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + service.Token}}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return answer, err
	}
	defer func() { _ = response.Body.Close() }() // The body is read-only.
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return answer, err
	} else if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusAccepted {
		return answer, newStatusError(response, content)
	}
	return answer, decodeJSON(content, &answer)
}
