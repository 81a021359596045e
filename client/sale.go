package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/payment"
)

// ErrSaleNotBegun means that the Sale of a reusable request lacks Sale.WithStart, so that any earlier payment would pay it.
// Only a cancellation is sent without a start. It returns this error if the payment is final.
var ErrSaleNotBegun = errors.New("the request is reusable, so each sale must be begun before the customer pays")

// Sale is what a shop expects a payment to be. The zero Sale matches no payment.
type Sale struct {
	payee      payment.Address
	amount     uint64
	reference  payment.Reference
	minAmount  uint64 // or 0 if only amount pays the sale
	needsStart bool
	isAny      bool
	lastEpoch  uint64     // of the request, or 0
	start      *SaleStart // or nil
}

// ExpectSale returns the Sale that matches only payments with these fields. With a reference that is
// unique to the sale, a real payment for another sale fails verification.
func ExpectSale(payee payment.Address, amount uint64, reference payment.Reference) Sale {
	return Sale{payee: payee, amount: amount, reference: reference}
}

// ExpectRequest is ExpectSale with the fields of request. With its LastEpoch, validators that had been replaced before the request cannot prove a payment.
// Any amount from its MinAmount on pays it. A reusable request needs WithStart.
func ExpectRequest(request payment.Request) Sale {
	return Sale{
		payee: request.Payee, amount: cmp.Or(request.Amount, request.MinAmount), reference: request.Reference, lastEpoch: request.LastEpoch,
		minAmount: request.MinAmount, needsStart: request.IsReusable,
	}
}

// ExpectAnySale returns the Sale that matches every payment. It is for callers that built the payment themselves.
func ExpectAnySale() Sale { return Sale{isAny: true} }

// WithStart returns the Sale that no payment from before start pays. Submit returns ErrRepeat for such a
// payment, and a wait passes it to Config.OnUnmatched and goes on.
func (s Sale) WithStart(start SaleStart) Sale {
	s.start, s.needsStart = &start, false
	return s
}

// isIndexed reports whether validators can list the payments of the sale.
func (s Sale) isIndexed() bool { return s.amount != 0 && s.reference != payment.Reference{} }

func (s Sale) acceptsAmount(amount uint64) bool {
	return amount == s.amount || s.minAmount != 0 && amount >= s.minAmount
}

// checkPaid is the only decision whether a paid request pays the sale. The evidence of result must have passed selectAttestations.
// With a start, the proven epoch replaces a gateway's claim of a repeat in result.
func (s Sale) checkPaid(fields *payment.Payment, result *Result) error {
	if s.start != nil {
		result.IsRepeat, result.PaidAt = result.Epoch < s.start.getFirstEpoch(), time.Time{}
		if result.IsRepeatVerified = result.IsRepeat && result.Evidence != EvidenceTrust; result.IsRepeat {
			return ErrRepeat
		}
	}
	if s.needsStart {
		return fmt.Errorf("payment %s is final, but can be that of an earlier sale: %w", result.PaymentID, ErrSaleNotBegun)
	}
	return s.checkPayment(fields)
}

func (s Sale) checkPayment(fields *payment.Payment) error {
	if err := fields.Validate(); err != nil {
		return err
	}
	switch {
	case s.isAny:
	case fields.Payee != s.payee:
		return fmt.Errorf("%w: payee is %s, expected %s", ErrSaleMismatch, fields.Payee, s.payee)
	case fields.Amount < s.minAmount:
		return fmt.Errorf("%w: amount is %s, expected at least %s", ErrSaleMismatch, payment.FormatAmount(fields.Amount), payment.FormatAmount(s.minAmount))
	case !s.acceptsAmount(fields.Amount):
		return fmt.Errorf("%w: amount is %s, expected %s", ErrSaleMismatch, payment.FormatAmount(fields.Amount), payment.FormatAmount(s.amount))
	case fields.Reference != s.reference:
		return fmt.Errorf("%w: reference is %s, expected %s", ErrSaleMismatch, fields.Reference, s.reference)
	}
	return nil
}
