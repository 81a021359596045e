package client

import (
	"cmp"
	"errors"
	"fmt"

	"voltra.dev/voltra/payment"
)

// ErrSaleMismatch means that a payment does not have the payee, amount or reference of the sale.
var ErrSaleMismatch = errors.New("payment does not match the sale")

// ErrUnproven means that a claimed outcome came without valid attestations or a valid receipt.
var ErrUnproven = errors.New("verification failed")

// ErrWrongNetwork means that a gateway serves another network than Config.Network.
var ErrWrongNetwork = errors.New("the gateway serves another network")

// RefusedError is a verified refusal: the payment will never be final. To pay again, use a new request.
type RefusedError struct {
	PaymentID payment.ID
	Reason    payment.Reason // the gateway's claim; attestations do not cover it
	// Code is that of the Decline that preceded the refusal, such as insufficient_funds, or empty.
	Code string

	clockSuffix string
}

// Error implements error.
func (e *RefusedError) Error() string {
	return fmt.Sprintf("payment %s is refused: %s%s", e.PaymentID, cmp.Or(e.Code, e.Reason.String()), e.clockSuffix)
}

// CodeConfirmationRequired is the Code of a DeclinedError that WalletConfig.ConfirmUnpaid can prevent.
const CodeConfirmationRequired = "confirmation_required"

// CodeSubmissionUnconfirmed is the Code of a DeclinedError that WalletConfig.ConfirmSubmitted can prevent.
const CodeSubmissionUnconfirmed = "submission_unconfirmed"

// DeclinedError means that a Wallet signed no payment, because it could not have become final or could have paid a request twice.
// Nothing can be charged. A gateway's decline of a signed payment is never returned as an error.
type DeclinedError struct {
	PaymentID payment.ID // always zero
	Code      string     // insufficient_funds, earlier_payment_pending, CodeConfirmationRequired or CodeSubmissionUnconfirmed, or that of a refund
	Detail    string
}

// Error implements error.
func (e *DeclinedError) Error() string {
	return fmt.Sprintf("no payment was signed: %s", &payment.Problem{Code: e.Code, Detail: e.Detail})
}

// OutcomeUnknownError means that no verified outcome arrived in time. The payment can be final
// already or become final later, so submit the same payment again instead of signing another.
type OutcomeUnknownError struct {
	PaymentID payment.ID // zero for a refund whose payment is not known
	// Cause is the most telling failure. It matches ErrUnproven if a gateway claimed an outcome.
	Cause error
}

// Error implements error.
func (e *OutcomeUnknownError) Error() string {
	if e.PaymentID == (payment.ID{}) {
		return fmt.Sprintf("outcome is unknown: %v", e.Cause)
	}
	return fmt.Sprintf("outcome of payment %s is unknown: %v", e.PaymentID, e.Cause)
}

// Unwrap returns Cause.
func (e *OutcomeUnknownError) Unwrap() error { return e.Cause }
