// Package refundservice is the HTTP server through which tills refund sales without the shop's key.
// It authenticates them, and leaves every other check to client.Wallet.RefundAtTill.
package refundservice

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/payment"
)

// maxBodyBytes exceeds the receipt of a network of 10,000 validators.
const maxBodyBytes = 2 << 20

// Wallet is the part of client.Wallet that the service uses.
type Wallet interface {
	RefundAtTill(context.Context, payment.Refund, client.Till) (payment.Signed, client.Result, error)
}

// Service serves POST /v1/refunds.
type Service struct {
	Wallet        Wallet
	TillDirectory string
	Logger        *slog.Logger
}

// ServeHTTP implements http.Handler. It permits every origin, because no browser adds a bearer token by itself.
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	switch {
	case request.URL.Path != "/v1/refunds":
		writeProblem(writer, http.StatusNotFound, "not_found", "the only route is POST /v1/refunds")
	case request.Method == http.MethodOptions:
		writer.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
		writer.WriteHeader(http.StatusNoContent)
	case request.Method != http.MethodPost:
		writeProblem(writer, http.StatusMethodNotAllowed, "method_not_allowed", "the only route is POST /v1/refunds")
	default:
		s.serveRefund(writer, request)
	}
}

func (s *Service) serveRefund(writer http.ResponseWriter, request *http.Request) {
	_, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	till, err := findTill(s.TillDirectory, token)
	if errors.Is(err, errUnknownToken) {
		writer.Header().Set("WWW-Authenticate", "Bearer")
		writeProblem(writer, http.StatusUnauthorized, "unauthorized", err.Error())
		return
	} else if err != nil {
		s.writeFailure(writer, err)
		return
	}
	refund, err := readRefund(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
	if err != nil {
		writeProblem(writer, http.StatusBadRequest, "malformed", err.Error())
		return
	}
	// A till that disconnects leaves no refund without an outcome.
	signed, result, err := s.Wallet.RefundAtTill(context.WithoutCancel(request.Context()), refund, till)
	s.Logger.Info("refund", "till", till.Name, "sale_reference", refund.Sale.Reference, "refund_id", refund.ID, "amount", payment.FormatAmount(refund.Amount),
		"payee", refund.Sale.Payer, "payment_id", result.PaymentID, "status", result.Status, "repeat", result.IsRepeat, "error", err)
	if declined, isDeclined := errors.AsType[*client.DeclinedError](err); isDeclined {
		writeProblem(writer, http.StatusUnprocessableEntity, declined.Code, declined.Detail)
		return
	} else if signed.Amount == 0 {
		s.writeFailure(writer, err)
		return
	}
	status, response := http.StatusOK, payment.RefundResponse{PaymentID: result.PaymentID, Payment: signed, Status: result.Status, Epoch: result.Epoch, IsRepeat: result.IsRepeat}
	if result.Status == payment.StatusPending {
		status = http.StatusAccepted
	} else if !result.PaidAt.IsZero() {
		response.PaidAt = result.PaidAt.UTC().Format(time.RFC3339)
	}
	writeJSON(writer, status, "application/json", response)
}

// writeFailure keeps the cause, which can name files, in the log.
func (s *Service) writeFailure(writer http.ResponseWriter, cause error) {
	s.Logger.Error("a refund has no outcome", "error", cause)
	writeProblem(writer, http.StatusServiceUnavailable, "unavailable", "the refund has no outcome, and the service's log has the cause; repeat the request")
}

func writeProblem(writer http.ResponseWriter, status int, code, detail string) {
	writeJSON(writer, status, "application/problem+json", payment.Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: detail})
}

func writeJSON(writer http.ResponseWriter, status int, contentType string, body any) {
	writer.Header().Set("Content-Type", contentType)
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // A till that gets no answer repeats its request.
}
