// Package ledger holds the accounts, applies checkpoints to them (R10) and computes snapshot roots (R12).
//
// An account has a permanent index. The opening accounts come first; their keys are in a read-only
// GenesisAccounts that all states share. Accounts that a payment creates are appended.
// docs/formats/snapshot.md describes the trees, the header and the image.
package ledger

import (
	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// Account is the mutable part of an account.
type Account = accounting.Account

// Input is what an agreed proposal contributes to the next snapshot.
type Input struct {
	// Key identifies the proposal, for a Ledger that memoizes. State ignores it.
	Key        protocol.Hash
	TimeMillis uint64
	// TimeFloorMillis has no effect in a header of version 1, or below the previous floor.
	TimeFloorMillis uint64
	// UpgradesHeader selects version 2 for this header and all later ones. So does the first settled request.
	UpgradesHeader bool
	Schedule       Schedule
	// Governance is the next governance state. Nil keeps the present one.
	Governance *governance.State
	// Eligible holds the payments of the eligible entries in any order, with duplicates and rivals.
	// Each PayerIndex and PayeeIndex is lane.NoIndex or the index of that key.
	Eligible []*lane.Payment
}

// Transition is the immutable result of one checkpoint.
type Transition struct {
	Header *Header
	// Applied is ordered by the payer's account index, then by sequence.
	Applied []*lane.Payment
}

// Ledger is the account state as a replica uses it.
type Ledger interface {
	// GetHeader, GetGovernance, GetKey and FindIndex are lock-free and safe from any goroutine.
	GetHeader() *Header
	GetGovernance() *governance.State
	FindIndex(key *payment.Address) (uint32, bool)
	lane.Authorities
	// WasSigner reports whether key signs or has signed for account. It is safe from any goroutine.
	WasSigner(account, key *payment.Address) bool
	// GetAccount runs on the goroutine that calls Commit, also during Prepare.
	GetAccount(index uint32) Account
	// GetRegister returns the value of a reserve's register (R25). It runs like GetAccount.
	GetRegister(address *payment.Address) uint64
	// GetCaptureGrace returns the grace of both live epochs (R25). It runs like GetAccount.
	GetCaptureGrace() payment.CaptureGrace
	// GetRequestState returns what the settled set records about a request of an account. It runs like GetAccount.
	GetRequestState(payerIndex uint32, key payment.RequestKey) RequestState
	// PrefetchRequest loads into the cache what GetRequestState reads first. The caller must keep the result alive.
	PrefetchRequest(key payment.RequestKey) uint32
	// ListApplicable returns the Transition.Applied that Prepare would compute for eligible. It runs like GetAccount.
	ListApplicable(eligible []*lane.Payment) []*lane.Payment
	// Prepare computes the next snapshot and changes nothing that the getters return.
	// Commit must follow it before the next Prepare.
	Prepare(input Input) *Transition
	// Commit makes the result of the last Prepare visible.
	Commit(transition *Transition)
}
