package client

// An observation is a submission that sends no signature, so it can neither charge nor cancel its payment.

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/payment"
)

// The subjects of an observation.
const subjectPayment, subjectVoid = "payment", "void"

// claimSet is a bit set of the answers without an outcome at which a submission can end before its deadline.
type claimSet uint8

const (
	claimUnreachable claimSet = 1 << iota
	claimForgotten
	claimPending
	claimDenied  // The payer cannot create the key record that is the payee.
	claimStopped // Accompanies claimUnreachable after a failure that is no timeout, so the gateway is not merely slow.
)

const codeKeyRecordDenied = "key_record_denied"

// archiveTimeout is the time that the remaining gateways get after two have claimed to have forgotten an outcome, or have denied a key record.
const archiveTimeout = 1500 * time.Millisecond

func (c *Client) newObservation(fields *payment.Payment, subject string) *submission {
	s := c.newSubmission(&payment.Signed{Payment: *fields})
	if s.subject = subject; subject == subjectVoid {
		s.id = new(fields.GetVoidEntry()).ComputeID(c.config.Network.GetID())
		s.result.PaymentID = s.id
	}
	return s
}

// countConfirmingGateways returns how many gateways must make a claim before the client stops asking.
func (c *Client) countConfirmingGateways() int {
	if c.config.TrustGateways {
		return 1
	}
	return min(2, len(c.config.Gateways))
}

func (s *submission) observeOutcome(ctx context.Context, request failover.Request) reply {
	target, body := "/v1/outcomes?subject="+s.subject+"&", s.signed.AppendJSON(nil)
	if s.endsAt&claimPending != 0 { // Only the attestations of an existing outcome deserve the whole wait.
		short := request
		short.Wait = min(request.Wait, queryHedgeDelay)
		if result := s.postBody(ctx, short, target, body); result.answer.Kind != failover.AnswerUnproven {
			return result
		}
	}
	return s.postBody(ctx, request, target, body)
}

// recordClaim requires the mutex.
func (s *submission) recordClaim(now time.Time, gateway int, result *reply) {
	if s.endsAt == 0 || result.err == nil {
		return
	}
	if s.claims == nil {
		s.claims = map[int]claimSet{}
	}
	switch failure, hasStatus := errors.AsType[*statusError](result.err); {
	case hasStatus && failure.Code == codeKeyRecordDenied:
		s.claims[gateway] = claimDenied
	case errors.Is(result.err, errForgotten):
		s.claims[gateway] = claimForgotten
	case result.answer.Kind == failover.AnswerPending:
		s.claims[gateway] = claimPending
	case isGatewayStopped(result.err):
		s.claims[gateway] = claimUnreachable | claimStopped
	case rankCause(result.err) < connectedRank:
		s.claims[gateway] = claimUnreachable
	default:
		delete(s.claims, gateway)
	}
	confirmingCount := s.client.countConfirmingGateways()
	isDenied := s.countClaims(s.endsAt&claimDenied) > 0 && s.countClaims(claimDenied|claimUnreachable) >= confirmingCount
	if s.endTime.IsZero() && (isDenied || s.endsAt&claimUnreachable != 0 && s.countClaims(claimForgotten) >= confirmingCount) {
		s.endTime = now.Add(archiveTimeout)
		time.AfterFunc(archiveTimeout, s.wakeCaller)
	}
}

// isGatewayStopped reports whether err is a failure to connect, of the client or of the gateway's proxy.
func isGatewayStopped(err error) bool {
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus {
		return failure.Status == http.StatusBadGateway && !failure.showsConnection()
	}
	failure, isOperation := errors.AsType[*net.OpError](err)
	return isOperation && failure.Op == "dial" && !failure.Timeout()
}

func (s *submission) countClaims(selected claimSet) (count int) {
	for _, claim := range s.claims {
		if claim&selected != 0 {
			count++
		}
	}
	return count
}

// hasExhaustedGateways reports whether further requests are unlikely to get an outcome. It requires the mutex.
func (s *submission) hasExhaustedGateways(now time.Time) bool {
	endsAt := s.endsAt
	if s.skipsStoppedGateways && s.countClaims(claimForgotten) >= s.client.countConfirmingGateways() {
		endsAt |= claimStopped
	}
	return len(s.claims) > 0 && (s.countClaims(endsAt) >= min(len(s.client.config.Gateways), maxQueryGatewayCount) ||
		s.countClaims(s.endsAt&claimPending) >= s.client.countConfirmingGateways() || !s.endTime.IsZero() && !now.Before(s.endTime))
}

func (s *submission) isExhausted() bool {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	return s.hasExhaustedGateways(time.Now())
}

// isDenied reports whether the submission has ended at claims of claimDenied, and no gateway has admitted the payment.
func (s *submission) isDenied() bool {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	return s.hasExhaustedGateways(time.Now()) && s.countClaims(s.endsAt&claimDenied) > 0 && s.countClaims(claimPending) == 0
}
