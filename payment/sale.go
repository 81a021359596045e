package payment

// SalePayment is one final payment of a sale. The client adds the payee and the reference
// that it asked for, and computes the payment ID that Attestations must prove.
type SalePayment struct {
	Payer        Address `json:"payer"`
	Sequence     uint64  `json:"sequence,string" doc:"Unproven in a payment of version 2, whose ID does not cover it"`
	Amount       uint64  `json:"amount,string" doc:"Minor units"`
	ExpiresAt    string  `json:"expires_at" format:"date-time"`
	PaymentID    ID      `json:"payment_id"`
	Epoch        uint64  `json:"epoch" doc:"Number of a checkpoint whose snapshot holds the payment"`
	Attestations []byte  `json:"attestations,omitempty" doc:"Signed outcomes of the requested attestors, or a batch certificate if the request has certificate_clock"`
	AgeMillis    uint64  `json:"age_ms,omitempty" doc:"Unproven. Time since the payment became final"`
	IsRepeat     bool    `json:"repeat,omitempty" doc:"Unproven. The payment became final earlier, at a time that this validator does not know"`
	RangedFields
}

// SaleResponse is the body of GET /v1/sales/{payee}/{reference}.
type SaleResponse struct {
	Payments      []SalePayment `json:"payments" nullable:"false" doc:"Final payments that the request does not list as known"`
	IndexedEpochs EpochRange    `json:"indexed_epochs,omitzero" required:"false" doc:"Unproven. The checkpoints whose payments were all searched"`
}

// EpochRange includes both of its ends. The zero value is empty.
type EpochRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

const (
	// MaxSalePayments is the most payments in a SaleResponse.
	MaxSalePayments = 16
	// MaxKnownPayments is the most payments that its request can list as known.
	MaxKnownPayments = 4 * MaxSalePayments
)
