package payment

// SalePayment is one final payment of a sale. The client adds the payee, the amount and the reference
// that it asked for, and computes the payment ID that Attestations must prove.
type SalePayment struct {
	Payer        Address `json:"payer"`
	Sequence     uint64  `json:"sequence,string"`
	ExpiresAt    string  `json:"expires_at" format:"date-time"`
	PaymentID    ID      `json:"payment_id"`
	Epoch        uint64  `json:"epoch" doc:"Number of a checkpoint whose snapshot holds the payment"`
	Attestations []byte  `json:"attestations,omitempty" doc:"Signed outcomes of the requested attestors"`
}

// SaleResponse is the body of GET /v1/sales/{payee}/{reference}.
type SaleResponse struct {
	Payments []SalePayment `json:"payments" nullable:"false" doc:"Final payments that the request does not list as known"`
}

// MaxSalePayments is the most payments in a SaleResponse, and the most that its request can list as known.
const MaxSalePayments = 16
