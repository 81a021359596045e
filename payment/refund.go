package payment

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// refundDomain is the prefix of the bytes from which the reference of a refund is computed.
const refundDomain = "voltra/refund/1"

// refundIDPattern admits no text that two keyboards could encode differently.
var refundIDPattern = regexp.MustCompile(`^[!-~]{1,64}$`)

// Refund returns all or part of a paid sale to its payer. Its JSON is the body of POST /v1/refunds at a refund service.
type Refund struct {
	// Sale is the payment of the sale. Its signature can be zero.
	Sale Signed `json:"sale"`
	// ID is unique among the refunds of the sale's reference: 1 to 64 visible ASCII characters.
	ID     string `json:"refund_id"`
	Amount uint64 `json:"amount,string"` // minor units
	// Receipt is optional. It proves a sale that the gateways have forgotten.
	Receipt *Receipt `json:"receipt,omitempty"`
}

// RefundResponse is the answer of a refund service that has signed a refund. It has no proof.
type RefundResponse struct {
	PaymentID ID     `json:"payment_id"`
	Payment   Signed `json:"payment"`
	Status    Status `json:"status"`
	Epoch     uint64 `json:"epoch,omitempty"`
	// IsRepeat means that an earlier request has paid the refund, at PaidAt.
	IsRepeat bool   `json:"repeat,omitempty"`
	PaidAt   string `json:"paid_at,omitempty"`
}

// Validate checks the fields. It does not check that the sale is paid, or how much of it is refunded.
func (r *Refund) Validate() error {
	switch err := r.Sale.Payment.Validate(); {
	case err != nil:
		return &FieldError{"sale", err}
	case r.Sale.Kind > KindTransfer:
		return &FieldError{"sale", errors.New("is no transfer, so its payer is not the customer's account")}
	case !refundIDPattern.MatchString(r.ID):
		return &FieldError{"refund_id", fmt.Errorf("is %.70q, expected 1 to 64 ASCII letters, digits or punctuation marks", r.ID)}
	case r.Amount == 0:
		return &FieldError{"amount", errors.New("is 0, expected at least 1")}
	}
	return nil
}

// ComputeSaleID returns the payment ID of the sale without the fields in which the signatures of one ranged request differ.
// By R17, at most one payment with that value moves money.
func (r *Refund) ComputeSaleID(network NetworkID) ID {
	sale := r.Sale.Payment
	sale.MinSequence, sale.Nonce, sale.Replaced = 0, 0, ReplacedRequests{}
	return sale.ComputeID(network)
}

// GetRequest returns what the shop pays for the refund. Its reference follows from the sale and the ID.
func (r *Refund) GetRequest(network NetworkID) Request {
	saleID := r.ComputeSaleID(network)
	digest := sha256.Sum256(slices.Concat([]byte(refundDomain), saleID[:], []byte(r.ID)))
	return Request{Payee: r.Sale.Payer, Amount: r.Amount, Reference: Reference(digest[:])}
}
