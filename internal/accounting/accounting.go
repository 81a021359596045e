// Package accounting is the one statement of when a payment applies (R5, R10). The execution of a checkpoint,
// the finality of decided entries, admission and batching each evaluate it on their own view of the accounts.
package accounting

// Account is the mutable part of an account.
type Account struct{ Balance, NextSequence uint64 }

// Violations is a set of conditions that a payment does not meet. The payment applies if the set is empty.
type Violations uint8

const (
	// CoinSpent means that the sequence number is below the payer's next one. It is permanent.
	CoinSpent Violations = 1 << iota
	// SequenceGap means that an earlier coin of the payer is unspent.
	SequenceGap
	// InsufficientFunds means that the amount exceeds the payer's balance.
	InsufficientFunds
	// DepositTooSmall means that the payee has no account, and that the amount cannot create one.
	DepositTooSmall
	// RequestSettled means that an earlier payment of the payer has paid or cancelled the request of a ranged payment (R17). It is permanent.
	RequestSettled
	// RegisterForbids means that an earlier payment of a reserve has used the voucher's number, or has a later deadline than the release (R25). It is permanent.
	RegisterForbids
)

// HasAny reports whether v has one of the given violations.
func (v Violations) HasAny(violations Violations) bool { return v&violations != 0 }

// CheckDebit returns the violations of a payment from the account.
func (a Account) CheckDebit(sequence, amount uint64) (violations Violations) {
	if sequence < a.NextSequence {
		violations = CoinSpent
	} else if sequence > a.NextSequence {
		violations = SequenceGap
	}
	if amount > a.Balance {
		violations |= InsufficientFunds
	}
	return violations
}

// ApplyDebit spends the account's next coin on a payment without violations. Nothing else lowers a balance (R10).
func (a *Account) ApplyDebit(amount uint64) {
	a.Balance -= amount
	a.NextSequence++
}

// Rules holds the constants of a network on which the conditions depend.
type Rules struct{ MinFirstDeposit uint64 }

// CanCreateAccount reports whether a payment of amount needs no existing payee.
func (r Rules) CanCreateAccount(amount uint64) bool { return amount >= r.MinFirstDeposit }

// CheckCredit returns the violations of a payment to an account. It calls hasPayee only if the result depends on it.
func (r Rules) CheckCredit(amount uint64, hasPayee func() bool) Violations {
	if r.CanCreateAccount(amount) || hasPayee() {
		return 0
	}
	return DepositTooSmall
}
