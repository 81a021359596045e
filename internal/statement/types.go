// Package statement defines the JSON bodies of the archive API, and exports an account statement
// whose period, balances and rows it verifies against the genesis.
package statement

import (
	"time"

	"voltra.dev/voltra/payment"
)

// MaxPageSize is the largest number of entries in the JSON form of a Page.
const MaxPageSize = 1000

// CodeNotCovered is the problem code for a checkpoint that the archive does not cover.
const CodeNotCovered = "not_covered"

// Range is an inclusive range of checkpoints. An archive that covers it has their payments, and can
// prove balances in their snapshots and in the snapshot before the first.
type Range struct {
	FirstCheckpoint uint64 `json:"first_checkpoint"`
	LastCheckpoint  uint64 `json:"last_checkpoint"`
}

// Coverage is the body of GET /v1/archive.
type Coverage struct {
	Ranges []Range `json:"ranges" doc:"Ascending"`
	Gaps   []Range `json:"gaps" doc:"All past checkpoints that are in no range. The archive keeps requesting them from its peers"`
}

// Entry is one applied payment, or a void, whose Amount is 0.
type Entry struct {
	Checkpoint       uint64            `json:"checkpoint"`
	Time             time.Time         `json:"time" doc:"Time of the checkpoint"`
	PaymentID        payment.ID        `json:"payment_id"`
	Payer            payment.Address   `json:"payer"`
	Sequence         uint64            `json:"sequence,string"`
	Payee            payment.Address   `json:"payee"`
	Amount           uint64            `json:"amount,string" doc:"Minor units; 0 for a void"`
	ExpiresAtSeconds uint64            `json:"expires_at_seconds,string" doc:"Unix seconds"`
	Reference        payment.Reference `json:"reference"`
	payment.RangedFields
	Proof *EntryProof `json:"proof,omitempty" doc:"Only with proofs=true"`
}

// EntryProof leads from a payment ID to the payments root of its checkpoint's header, as a receipt does.
type EntryProof struct {
	LeafIndex uint32         `json:"leaf_index"`
	Path      []payment.Hash `json:"path,omitempty"`
}

// CertifiedHeader is a snapshot's header with its proof.
type CertifiedHeader struct {
	Header      []byte `json:"header" doc:"Encoded header of the snapshot"`
	Certificate []byte `json:"certificate" doc:"Encoded certificate of the next checkpoint, which certifies the header"`
}

// NewEntry returns the entry of a payment that checkpoint number applied, without its time and its proof.
func NewEntry(id payment.ID, number uint64, fields *payment.Payment) Entry {
	return Entry{
		Checkpoint: number, PaymentID: id, Payer: fields.Payer, Sequence: fields.Sequence, Payee: fields.Payee,
		Amount: fields.Amount, ExpiresAtSeconds: fields.ExpiresAt, Reference: fields.Reference, RangedFields: fields.GetRangedFields(),
	}
}

// GetFields returns the payment of the entry.
func (e *Entry) GetFields() (*payment.Payment, error) {
	fields := &payment.Payment{
		Payer: e.Payer, Sequence: e.Sequence, Payee: e.Payee, Amount: e.Amount, ExpiresAt: e.ExpiresAtSeconds, Reference: e.Reference,
	}
	return fields, fields.SetRangedFields(e.RangedFields)
}

// Page is the body of GET /v1/archive/accounts/{address}/payments.
type Page struct {
	Range
	Payments    []Entry           `json:"payments" doc:"By checkpoint, then in the order in which the checkpoint applied them. order=desc reverses that"`
	Checkpoints []CertifiedHeader `json:"checkpoints,omitempty" doc:"Only with proofs=true: one for each checkpoint of payments, in the same order"`
	NextCursor  string            `json:"next_cursor,omitempty" doc:"Absent on the last page"`
}

// BalanceProof is the body of GET /v1/archive/accounts/{address}/balances/{number}.
type BalanceProof struct {
	payment.Account
	CertifiedHeader
	Proof []byte `json:"proof,omitempty" doc:"Merkle proof of the account; absent if the account does not exist in the snapshot"`
}

// CheckpointNumber is the body of GET /v1/archive/checkpoints.
type CheckpointNumber struct {
	Number uint64 `json:"number" doc:"The covered checkpoint at which the checkpoint time reaches the given time"`
}
