package walletstate

import (
	"crypto/sha256"
	"time"

	"voltra.dev/voltra/payment"
)

// State is what the wallet knows about a payment.
type State uint8

// The numeric values are part of the file format.
const (
	StatePending State = iota + 1
	StateFinal
	StateRefused
	StateDeclined  // The payment reserves no coin, and can still become final: a file of version 1 has released it, or it is lost.
	StateDiscarded // The payment cannot apply any more, and may have applied.
	StateDuplicate // Another payment of the account has paid the request.
)

// UnknownHandOverMillis is Record.HandedOverAtMillis of a payment from a file of version 1, which a shop may hold.
const UnknownHandOverMillis = 1

// Record is the durable state of one payment.
type Record struct {
	State  State
	Signed payment.Signed
	// HandedOverAtMillis is the Unix time at which the payment was last given to a shop to submit, or 0.
	HandedOverAtMillis int64
	// IsCancelledByPayer means that the payer asked for the cancellation, so its request is not signed again.
	IsCancelledByPayer bool
	// IsSuperseded means that a later purchase has begun to cancel or replace the payment. Only a purchase of its request submits it.
	IsSuperseded bool
	// IsPremature means that a current checkpoint has shown the last epoch of the pending payment as too far ahead.
	IsPremature bool
	// IsSuspended means that a gateway has declined the latest submission, so only the caller submits or cancels the payment.
	IsSuspended bool
	// IsFiller means that the wallet signed the payment only to spend a free coin, or as a fence of the pipeline.
	IsFiller bool
	// HasChosenAmount and IsReusable describe the request, and are part of its SaleKey.
	HasChosenAmount, IsReusable bool
	// IsVoidUnknown means that the payment is refused, and no evidence shows whether its void has spent a coin.
	IsVoidUnknown bool
	// MayBeOutdated means that the record is from an index that could not detect the loss of a later record of its sale.
	MayBeOutdated bool
	// IsVerified is false for the outcome from a trusted gateway or from a file of version 1.
	IsVerified bool
	// Epoch, Reason and PaidAtMillis describe the outcome. The last two are for display, and decide nothing.
	Epoch        uint64
	Reason       payment.Reason
	PaidAtMillis int64
}

// GetStatus returns payment.StatusPending unless the record holds an outcome.
func (r *Record) GetStatus() payment.Status {
	for status, state := range outcomeStates {
		if state == r.State {
			return payment.Status(status)
		}
	}
	return payment.StatusPending
}

var outcomeStates = [...]State{payment.StatusFinal: StateFinal, payment.StatusRefused: StateRefused, payment.StatusDuplicate: StateDuplicate}

// isUnresolved reports whether the payment or its void can have spent a coin that Counters does not include yet.
func (r *Record) isUnresolved() bool { return r.State == StatePending || r.IsVoidUnknown }

// IsFromVersion1 reports whether the outcome is from a file of version 1, which does not tell whether it was verified.
func (r *Record) IsFromVersion1() bool { return !r.IsVerified && r.Epoch == 0 && r.PaidAtMillis == 0 }

// IsVerifiedAsPaid reports whether evidence has shown the request as paid.
func (r *Record) IsVerifiedAsPaid() bool { return r.IsVerified && r.GetStatus().IsPaid() }

// IsLost reports whether the payment was verified as paid in epochs that a restore of the network has discarded.
func (r *Record) IsLost() bool { return r.State == StateDeclined && r.Epoch != 0 }

func (r *Record) isBeingCancelled() bool { return r.IsCancelledByPayer || r.IsSuperseded }

func (r *Record) isHandedOver() bool { return r.HandedOverAtMillis != 0 }

// getMinSequence returns the lowest sequence number that the payment can spend.
func (r *Record) getMinSequence() uint64 { return r.Signed.Sequence }

// SaleKey identifies a request within one wallet file, whatever its expiry is.
type SaleKey struct {
	Payee     payment.Address
	Amount    uint64
	Reference payment.Reference
}

// GetSaleKey returns the key of request. The ledger identifies a ranged request even without a reference, so the key does too.
// The reference of a reusable request identifies no purchase, and an amount that the payer chooses does not make another one.
func GetSaleKey(request payment.Request) SaleKey {
	if request.MinAmount != 0 {
		request.Amount = 0
	}
	if request.LastEpoch != 0 && (request.IsReusable || request.Reference == payment.Reference{}) {
		fields := payment.Payment{
			Kind: payment.KindTransfer, Payee: request.Payee, Amount: request.Amount, Reference: request.Reference, ExpiresAt: request.ExpiresAt, LastEpoch: request.LastEpoch,
		}
		digest := sha256.Sum256(fields.AppendRequestBytes(nil)) // ComputeRequestID takes the amount 0 for a void.
		request.Reference = payment.Reference(digest[:])
	} else if request.IsReusable {
		request.Reference = payment.Reference{}
	}
	return SaleKey{request.Payee, request.Amount, request.Reference}
}

// GetSaleKey returns the key of the request that the payment pays.
func (r *Record) GetSaleKey() SaleKey { return GetSaleKey(r.getRequest()) }

// getRequest has the MinAmount 1 for any minimum, which the record lacks.
func (r *Record) getRequest() payment.Request {
	request := r.Signed.GetRequest()
	if request.IsReusable = r.IsReusable; r.HasChosenAmount {
		request.MinAmount = 1
	}
	return request
}

// HasReference is false for a key that identifies no request.
func (k SaleKey) HasReference() bool { return k.Reference != payment.Reference{} }

// Counters is the durable state of the account. coins.go states the invariants.
type Counters struct {
	// SpentCount is the verified lower bound of the account's next sequence number. Only withdrawTrust and dropLostSpends lower it.
	SpentCount uint64
	// BaseCount is the value that SpentCount had when evidence last raised it to a sequence number, instead of by one spend.
	BaseCount uint64
	// ExplainedCount is the number of coins that this file attributes to its resolved payments or has recorded as skipped.
	ExplainedCount uint64
	// AssumedCount is the unverified sequence number from a file of version 1 to 3 or from withdrawTrust. The first verified account resets it to 0.
	AssumedCount uint64
	// ProvenCheckpoint is the checkpoint of the newest verified account.
	ProvenCheckpoint uint64
	// ProvenAtMillis is the latest Unix time of a verified checkpoint, or 0.
	ProvenAtMillis int64
	// HighestEpoch is that of any outcome. A gateway can overstate it.
	HighestEpoch uint64
	// SkippedAtMillis is the Unix time of a checkpoint that holds the last coin which the wallet has not spent itself, undatedMillis, or 0.
	// It is negated once a checkpoint has passed its retention.
	SkippedAtMillis int64
	// TrustedSpendCount and TrustedCheckpointCount are the parts of SpentCount and ProvenCheckpoint that rest on trusted gateways.
	TrustedSpendCount, TrustedCheckpointCount uint64
}

// Content is what a wallet file holds. The last record of a payment has its state.
type Content struct {
	Counters
	Records []Record
}

func isExpired(now time.Time, expiresAt uint64) bool {
	return expiresAt != 0 && int64(expiresAt) <= now.Unix()
}
