// Package history records what terminals and validators saw in a lab run, checks that record against
// the promises of the system, and computes its statistics. It does no I/O and reads no clock.
package history

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// Audit is what an honest validator said about a payment after the run.
type Audit uint8

// Audit results.
const (
	AuditNone     Audit = iota // not asked
	AuditFinal                 // final
	AuditRefused               // refused
	AuditNotFinal              // pending, or no record
)

// NotInSnapshot is the AppliedEpoch of a payment that no snapshot holds, although the checkpoint
// that its outcome names is certified.
const NotInSnapshot = ^uint32(0)

// Payment is one submission and its result.
type Payment struct {
	workload.Item
	// Latency runs from Item.Offset to Result. ContestedAfter runs to the first contested answer, or is 0.
	Latency        time.Duration
	ContestedAfter time.Duration
	// TillDelay is set by SetTillWait.
	TillDelay time.Duration
	Till      TillResult
	// Epoch is the epoch that a final or refused outcome named.
	Epoch uint32
	// AppliedEpoch is the checkpoint that applied the payment, NotInSnapshot, or 0 if that was not checked.
	AppliedEpoch uint32
	Result       workload.Result
	Audit        Audit
}

// TillResult is the result of a till's wait for a payment.
type TillResult uint8

// Results of a wait.
const (
	TillNone TillResult = iota // no till waited
	TillVerified
	TillMissed
)

// SetTillWait takes the times of a till's wait since Item.Offset, and requires Latency. The delay runs from the
// customer's result, or from the start of the wait if that is later. It is 0 if the till was first.
func (p *Payment) SetTillWait(start, end time.Duration, isVerified bool) {
	if p.Till = TillMissed; isVerified {
		p.Till, p.TillDelay = TillVerified, max(0, end-max(start, p.Latency))
	}
}

// getTillDelay returns Infinite if the till has missed the payment, and 0 if none waited.
func (p *Payment) getTillDelay() Millis {
	if p.Till == TillMissed {
		return Infinite
	}
	return ConvertToMillis(p.TillDelay)
}

// FindLastEpoch returns the highest epoch that an outcome named.
func FindLastEpoch(payments []Payment) (epoch uint64) {
	for index := range payments {
		epoch = max(epoch, uint64(payments[index].Epoch))
	}
	return epoch
}

// Checkpoint is one version of a checkpoint, with the honest validators that produced it.
type Checkpoint struct {
	Number       uint64                    `json:"number"`
	Root         payment.Hash              `json:"root"`
	TotalSupply  uint64                    `json:"total_supply"`
	CutoffMillis uint64                    `json:"cutoff_ms"` // Unix time; the PreviousTimeMillis of the header
	Validators   []protocol.ValidatorIndex `json:"validators"`
}

// Account is the state of a test wallet on an honest validator, after the snapshots of all final payments.
type Account struct {
	Wallet       uint32
	Balance      uint64
	NextSequence uint64
}

// History is the record of a run.
type History struct {
	// Start is the time at offset 0. Payments with a negative offset are checked but not measured.
	Start    time.Time
	Duration time.Duration
	// IsCheckout makes the latency of a payment run until its till has verified the outcome too.
	IsCheckout bool
	// TotalSupply is that of the genesis.
	TotalSupply uint64
	Payments    []Payment
	// Checkpoints is in ascending order of Number. Use AddCheckpoint.
	Checkpoints []Checkpoint
	// Accounts can be checked only if Payments holds every payment since the genesis.
	Accounts []Account
}

// AddCheckpoint records that honest validators produced a checkpoint.
func (h *History) AddCheckpoint(checkpoint Checkpoint) {
	index := h.findCheckpoint(checkpoint.Number)
	for ; index < len(h.Checkpoints) && h.Checkpoints[index].Number == checkpoint.Number; index++ {
		if known := &h.Checkpoints[index]; known.Root == checkpoint.Root && known.TotalSupply == checkpoint.TotalSupply &&
			known.CutoffMillis == checkpoint.CutoffMillis {
			known.Validators = append(known.Validators, checkpoint.Validators...)
			return
		}
	}
	checkpoint.Validators = slices.Clone(checkpoint.Validators)
	h.Checkpoints = slices.Insert(h.Checkpoints, index, checkpoint)
}

// findCheckpoint returns the index of the first checkpoint whose number is at least number.
func (h *History) findCheckpoint(number uint64) int {
	index, _ := slices.BinarySearchFunc(h.Checkpoints, number, func(checkpoint Checkpoint, target uint64) int {
		return int(int64(checkpoint.Number - target))
	})
	return index
}

// Merge adds the records of another host or phase, whose offsets it converts to those of h.
func (h *History) Merge(other *History) {
	shift := other.Start.Sub(h.Start)
	h.Payments = slices.Grow(h.Payments, len(other.Payments))
	for _, record := range other.Payments {
		record.Offset += shift
		h.Payments = append(h.Payments, record)
	}
	for _, checkpoint := range other.Checkpoints {
		h.AddCheckpoint(checkpoint)
	}
	h.Accounts = append(h.Accounts, other.Accounts...)
}
