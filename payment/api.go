package payment

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"
)

// Response is the body of POST /v1/payments and GET /v1/payments/{payment_id}.
// Only Attestations and the receipt of Rival are evidence; the other fields are claims of the gateway.
type Response struct {
	PaymentID    ID     `json:"payment_id" doc:"SHA-256 of the signed bytes, in hex"`
	Status       Status `json:"status" doc:"pending, final, refused, or duplicate if another payment of the payer has paid the request; all but pending are irrevocable"`
	Reason       Reason `json:"reason,omitempty" doc:"conflict, expired or cancelled, if the status is refused"`
	Epoch        uint64 `json:"epoch,omitempty" doc:"Number of a checkpoint whose snapshot reflects the outcome"`
	IsContested  bool   `json:"contested,omitempty" doc:"The pending payment has a known rival"`
	IsBehindGap  bool   `json:"behind_gap,omitempty" doc:"The pending payment waits for an earlier sequence number of the payer"`
	IsForgotten  bool   `json:"forgotten,omitempty" doc:"The coin is spent, and this validator does not know by which payment"`
	Attestations []byte `json:"attestations,omitempty" doc:"Signed outcomes of the requested attestors, or a batch certificate if the request has certificate_clock"`
	Rival        *Rival `json:"rival,omitempty" doc:"From an archive, for a refusal without attestations. The receipt of this rival is the proof"`

	Sequence       *uint64   `json:"sequence,omitempty,string" doc:"The sequence number that has paid the request of a payment of version 2"`
	FirstPaymentID *ID       `json:"first_payment_id,omitempty" doc:"The payment that has paid the request, if the status is duplicate"`
	FinalAt        time.Time `json:"final_at,omitzero" required:"false" doc:"When the request was paid, if that was before this call"`
	AgeMillis      uint64    `json:"age_ms,omitempty" doc:"The time since the request was paid, by the gateway's clock"`
	IsRepeat       bool      `json:"repeat,omitempty" doc:"The request was paid earlier, at a time that this validator does not know"`
}

// Rival is the final payment or void that has spent the coin of a refused payment. The client adds its own payer
// and sequence number, computes the ID, and needs the receipt of that ID.
type Rival struct {
	Payee     Address   `json:"payee"`
	Amount    uint64    `json:"amount,string" doc:"Minor units; 0 for a void"`
	ExpiresAt string    `json:"expires_at" format:"date-time"`
	Reference Reference `json:"reference"`
	PaymentID ID        `json:"payment_id"`
	RangedFields
}

// NewRival returns the Rival of a payment or a void entry.
func NewRival(network NetworkID, spend *Payment) *Rival {
	return &Rival{
		Payee: spend.Payee, Amount: spend.Amount, ExpiresAt: FormatTime(spend.ExpiresAt), Reference: spend.Reference,
		PaymentID: spend.ComputeID(network), RangedFields: spend.GetRangedFields(),
	}
}

// ComputeID returns the ID whose receipt proves that refused can never be final, if it passes CheckReceipt. It does not read r.PaymentID.
func (r *Rival) ComputeID(network NetworkID, refused *Payment) (ID, error) {
	expiresAt, err := ParseTime(r.ExpiresAt)
	if err != nil {
		return ID{}, &FieldError{"expires_at", err}
	}
	spend := Payment{Payer: refused.Payer, Sequence: refused.Sequence, Payee: r.Payee, Amount: r.Amount, ExpiresAt: expiresAt, Reference: r.Reference}
	if err := spend.SetRangedFields(r.RangedFields); err != nil {
		return ID{}, err
	}
	if refused.IsRanged() {
		return ID{}, errors.New("a rival refuses no ranged payment, which can spend a later coin")
	}
	if spend == *refused {
		return ID{}, errors.New("the rival is the payment itself")
	}
	return spend.ComputeID(network), nil
}

// CheckReceipt returns an error unless the verified receipt of the rival shows that it has spent the coin of refused.
// The ID of a ranged rival does not cover the coin.
func (r *Rival) CheckReceipt(refused *Payment, receipt *Receipt) error {
	if r.Kind != "" && (receipt.Sequence == nil || *receipt.Sequence != refused.Sequence) {
		return fmt.Errorf("the receipt of the rival is not for sequence number %d", refused.Sequence)
	}
	return nil
}

// AppendJSON appends what encoding/json makes of r, without reflection.
func (r *Response) AppendJSON(buffer []byte) []byte {
	buffer = hex.AppendEncode(append(buffer, `{"payment_id":"`...), r.PaymentID[:])
	buffer = append(append(append(buffer, `","status":"`...), r.Status.String()...), '"')
	if r.Reason != ReasonNone {
		buffer = append(append(append(buffer, `,"reason":"`...), r.Reason.String()...), '"')
	}
	if r.Epoch != 0 {
		buffer = strconv.AppendUint(append(buffer, `,"epoch":`...), r.Epoch, 10)
	}
	if r.IsContested {
		buffer = append(buffer, `,"contested":true`...)
	}
	if r.IsBehindGap {
		buffer = append(buffer, `,"behind_gap":true`...)
	}
	if r.IsForgotten {
		buffer = append(buffer, `,"forgotten":true`...)
	}
	if len(r.Attestations) > 0 {
		buffer = append(base64.StdEncoding.AppendEncode(append(buffer, `,"attestations":"`...), r.Attestations), '"')
	}
	if r.Rival != nil {
		encoded, _ := json.Marshal(r.Rival) // No field of it can fail to encode.
		buffer = append(append(buffer, `,"rival":`...), encoded...)
	}
	if r.Sequence != nil {
		buffer = append(strconv.AppendUint(append(buffer, `,"sequence":"`...), *r.Sequence, 10), '"')
	}
	if r.FirstPaymentID != nil {
		buffer = append(hex.AppendEncode(append(buffer, `,"first_payment_id":"`...), r.FirstPaymentID[:]), '"')
	}
	if !r.FinalAt.IsZero() {
		buffer = append(r.FinalAt.AppendFormat(append(buffer, `,"final_at":"`...), time.RFC3339Nano), '"')
	}
	if r.AgeMillis != 0 {
		buffer = strconv.AppendUint(append(buffer, `,"age_ms":`...), r.AgeMillis, 10)
	}
	if r.IsRepeat {
		buffer = append(buffer, `,"repeat":true`...)
	}
	return append(buffer, '}')
}

// Receipt is the body of GET /v1/payments/{payment_id}/receipt: a lasting proof that snapshot Epoch
// applied the payment.
type Receipt struct {
	PaymentID   ID      `json:"payment_id"`
	Epoch       uint64  `json:"epoch" doc:"Number of the checkpoint that applied the payment"`
	Header      []byte  `json:"header" doc:"Encoded header of snapshot epoch"`
	Certificate []byte  `json:"certificate" doc:"Encoded certificate epoch+1, which certifies the header"`
	LeafIndex   uint32  `json:"leaf_index" doc:"Index of the payment among those that the checkpoint applied"`
	Path        []Hash  `json:"path" doc:"Merkle path from the payment to the payments root, leaf level first"`
	Sequence    *uint64 `json:"sequence,omitempty,string" doc:"The sequence number that a payment of version 2 has spent, which is part of its leaf"`
}

// ValidatorStatus is the body of GET /v1/status. A server can add fields.
type ValidatorStatus struct {
	NetworkID  NetworkID `json:"network_id"`
	State      string    `json:"state" doc:"syncing, following or voting"`
	Checkpoint uint64    `json:"checkpoint" doc:"Number of the last applied checkpoint"`
}

// Problem is an RFC 9457 problem document.
type Problem struct {
	Type   string `json:"type,omitempty"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   string `json:"code" doc:"Stable identifier of the error"`
	Detail string `json:"detail,omitempty"`
}

// Error implements error.
func (p *Problem) Error() string {
	if p.Detail == "" {
		return p.Code
	}
	return p.Code + ": " + p.Detail
}
