package payment

// Status is the state of a payment. Every status but StatusPending is irrevocable.
type Status uint8

// The numeric values are part of the attestation format.
const (
	StatusPending Status = iota
	StatusFinal
	StatusRefused
	// StatusDuplicate means that another ranged payment of the same payer has paid the request. This one moves no money.
	StatusDuplicate
)

// IsPaid reports whether the status shows that the payer has paid the request.
func (s Status) IsPaid() bool { return s == StatusFinal || s == StatusDuplicate }

// Reason is the cause of StatusRefused.
type Reason uint8

// The numeric values are part of the wire format.
const (
	ReasonNone Reason = iota
	ReasonConflict
	ReasonExpired
	// ReasonCancelled means that a void or a replacement has cancelled the request of a ranged payment.
	ReasonCancelled
)

// Outcome is what one validator knows about a payment.
type Outcome struct {
	ID     ID
	Status Status
	Reason Reason
	// Epoch names a snapshot that holds the payment (final), holds its rival (conflict), has settled
	// its request (duplicate, cancelled), or lacks the payment after its deadline (expired).
	Epoch uint64
}
