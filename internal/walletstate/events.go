package walletstate

import (
	"time"

	"voltra.dev/voltra/payment"
)

// Event is the input of Machine.Step.
type Event interface{ applyTo(*Machine) }

// CallID identifies a call. The host chooses it, and it is not zero.
type CallID uint64

// StartPurchase begins a call that pays Request, or that only signs the payment if IsHandOver is set.
type StartPurchase struct {
	Call       CallID
	Request    payment.Request
	IsHandOver bool
	// IsConfirmedUnpaid is the caller's statement that no other wallet file has paid the request.
	IsConfirmedUnpaid bool
	// ConfirmedSubmitted holds the payments of Reply.Uncancelled that the caller confirms as submitted. With any, the call reads no account.
	ConfirmedSubmitted []payment.Signed
	// Nonce and FenceReference are random.
	Nonce          uint16
	FenceReference payment.Reference
	// Indexed is the record of the request that has left the Machine through DropSettled, or nil.
	Indexed *Record
}

// StartResume begins a call that submits every pending payment, or continues its cancellation.
type StartResume struct{ Call CallID }

// StartCancel begins a call that cancels pending payments.
type StartCancel struct {
	Call CallID
	IDs  []payment.ID
}

// StartDiscard begins a call that stops tracking a payment which cannot apply any more.
type StartDiscard struct {
	Call CallID
	ID   payment.ID
}

// StartComparison begins a call that compares the Record of a paid request with the ledger. A purchase answers from the record, so it must follow.
type StartComparison struct {
	Call   CallID
	Record Record
}

// StartIdleWait begins a call that waits for the background tasks.
type StartIdleWait struct{ Call CallID }

// PollCall advances a call whose tasks have ended. With IsInterrupted, the call ends and signs nothing.
type PollCall struct {
	Call          CallID
	IsInterrupted bool
}

// PaymentTaskEnded is the result of a task with a payment.
type PaymentTaskEnded struct {
	Task TaskID
	// Status is payment.StatusPending unless the host has verified it, or trusts its gateway.
	Status     payment.Status
	IsVerified bool
	Epoch      uint64
	// VoidStatus is the outcome of the void entry, if the evidence of a refusal shows it.
	VoidStatus payment.Status
	// The other fields are claims of a gateway.
	Reason                  payment.Reason
	PaidAtMillis            int64
	IsForgotten, IsDeclined bool
	// IsUnfunded means that a gateway has named insufficient funds as the cause of a refusal.
	IsUnfunded bool
}

// SaleRefuted is the verified refusal of a payment whose Record is verified as paid.
type SaleRefuted struct{ Record Record }

// GapClaimed is a gateway's claim that the payment of a running task waits for an earlier coin.
type GapClaimed struct{ Task TaskID }

// AccountReadEnded is the result of TaskReadAccount. It has no proof.
type AccountReadEnded struct {
	IsConnected  bool // A gateway has answered, if only with an error.
	HasClaim     bool // A gateway has reported the account.
	NextSequence uint64
	// IsAgreed means that two gateways, or the only one, report NextSequence.
	IsAgreed bool
	// IsUnfunded means that they also report an account that has never been funded.
	IsUnfunded     bool
	IsWrongNetwork bool
}

// AccountProofEnded is the result of TaskProveAccount. If no proof was verified, only HeaderNumber can be set.
type AccountProofEnded struct {
	NextSequence, Checkpoint uint64
	TimeMillis               int64 // of the checkpoint
	// IsCurrent means that the time of the checkpoint is within 13 s of the device's clock.
	IsCurrent bool
	// HasLaterPayments is the claim that final payments have changed the account since.
	HasLaterPayments bool
	// HeaderNumber is that of a current certified header, which Task.NeedsHeader asks for, or 0. It needs no account proof.
	HeaderNumber uint64
}

// AmountSearchEnded is the result of TaskSearchAmount.
type AmountSearchEnded struct {
	Task TaskID
	// PaidAmount is that of a proven payment of the request by this account, or 0.
	PaidAmount uint64
	// HasOtherExpiry means that this account has a proven payment with the request's reference and another expiry or last epoch.
	HasOtherExpiry bool
	// IsAnswered is false if too few gateways have listed the payments of the request.
	IsAnswered bool
}

// WriteFailed means that a Write is not stored. The Machine then signs nothing.
type WriteFailed struct{}

// Actions is the output of Machine.Step. All Writes so far must be durable before a task or a Reply discloses a payment.
type Actions struct {
	Writes []Write
	Tasks  []Task
	// Reply answers an event that names a call. Unless it is done, the host sends PollCall once the call's tasks
	// have ended, or if it has none, after the end of any task or at WaitUntil.
	Reply Reply
}

// Write is one atomic change of the durable state. Record.State is 0 if only the counters change.
type Write struct {
	Counters Counters
	Record   Record
}

// TaskID identifies a task with a payment or a request.
type TaskID uint64

// TaskKind is an operation on the network.
type TaskKind uint8

// The first four kinds end with PaymentTaskEnded.
const (
	TaskSubmit       TaskKind = iota // It sends the payment.
	TaskCancel                       // It sends the payer's void.
	TaskObserve                      // It asks for the payment's outcome, and sends no signature.
	TaskObserveVoid                  // It asks for the outcome of the payment's void entry.
	TaskReadAccount                  // It ends with AccountReadEnded.
	TaskProveAccount                 // It ends with AccountProofEnded.
	TaskSearchAmount                 // It ends with AmountSearchEnded.
)

// Task is an operation that the host runs, and whose end it reports exactly once.
type Task struct {
	ID   TaskID
	Kind TaskKind
	// Call is zero for a background task. Otherwise the call's deadline replaces Timeout.
	Call CallID
	// Timeout is zero for the host's default.
	Timeout time.Duration
	Signed  payment.Signed
	// Request is the subject of TaskSearchAmount.
	Request payment.Request
	// IsStrict makes TaskSearchAmount need the lists of so many gateways that one is honest.
	IsStrict bool
	// ChecksAmount turns TaskSubmit into TaskCancel if a search proves that the account has paid the request with another amount.
	ChecksAmount bool
	// GracePeriod is the time for which the host first waits for the outcome, as for TaskObserve.
	GracePeriod time.Duration
	// IsExpired lets TaskSubmit send the payer's void to a gateway that also regards the payment as expired.
	IsExpired bool
	// IsReported means that the user is to be notified of the outcome.
	IsReported bool
	// MinSequence and MinCheckpoint are the next sequence number and the checkpoint for which TaskProveAccount waits.
	MinSequence, MinCheckpoint uint64
	// ExpectedCheckpoint is the lowest current checkpoint that shows no restore. After a lower one, TaskProveAccount asks all gateways for it.
	ExpectedCheckpoint uint64
	// NeedsHeader makes TaskProveAccount ask for AccountProofEnded.HeaderNumber too.
	NeedsHeader bool
}

// Reply is the state of a call.
type Reply struct {
	IsDone    bool
	WaitUntil time.Time
	Failure   Failure
	// Record is the payment of a purchase, or the earlier payment that Failure is about.
	Record Record
	// IsRepeat means that the purchase has found its request paid, or in a concurrent purchase.
	IsRepeat bool
	// Uncancelled holds the earlier payments of FailureSubmissionUnconfirmed.
	Uncancelled []payment.Signed
	// SignerError is the cause of FailureSigner.
	SignerError error
	// PaymentID is the subject of FailureNotPending, and ExpiresAt that of FailureRequestExpired.
	PaymentID payment.ID
	ExpiresAt uint64
}

// Failure is the reason why a call has signed or changed nothing.
type Failure uint8

// Failures.
const (
	FailureNone Failure = iota
	FailureInterrupted
	FailureWrite
	FailureSigner
	FailureRequestExpired
	FailureUnfunded
	FailureSequenceUnknown // The file is empty, and no gateway has reported the account.
	FailureWrongNetwork
	FailureEarlierKept           // An earlier payment is kept for a shop that has not submitted it, or is suspended.
	FailureEarlierUncancelled    // The cancellation of an earlier payment has no outcome.
	FailureEarlierUnknown        // An earlier payment has no outcome, so another file can have spent its coin on this request.
	FailureUnconfirmed           // The purchase needs StartPurchase.IsConfirmedUnpaid.
	FailureSubmissionUnconfirmed // The purchase needs StartPurchase.ConfirmedSubmitted.
	FailureOutcomeUnknown        // The payment of the request is unusable for a shop, and not verified as refused.
	FailureDistantLastEpoch      // No certified checkpoint shows that a void could cancel the payment.
	FailureFull
	FailureNotPending
	FailureStillPayable
	FailureAmountUnconfirmed  // The search has no answer, so the purchase needs StartPurchase.IsConfirmedUnpaid.
	FailureRenewalUnconfirmed // The search has AmountSearchEnded.HasOtherExpiry, so the purchase needs StartPurchase.IsConfirmedUnpaid.
	FailureContradicted       // A current account lacks the payment, but its checkpoint precedes an outcome of this file.
)
