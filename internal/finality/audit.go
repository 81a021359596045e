package finality

import (
	"bytes"
	"slices"

	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// Reversal is a final payment that a snapshot lacks although it must hold it, or whose coin it spends on a rival.
type Reversal struct {
	Finalized
	Rival *lane.Payment // or nil
}

// coinIndex holds, for each coin, the payment with the lowest ID, which is the one that R10 keeps.
type coinIndex struct {
	index    hashindex.Index
	payments []*lane.Payment
}

func newCoinIndex(payments []*lane.Payment) *coinIndex {
	x := &coinIndex{payments: make([]*lane.Payment, 0, len(payments))}
	for _, spend := range payments {
		x.addPayment(spend)
	}
	return x
}

func (x *coinIndex) addPayment(spend *lane.Payment) {
	if position, isFound := x.findPosition(spend); !isFound {
		x.index.Insert(spend.HashCoin(), len(x.payments))
		x.payments = hashindex.AppendValue(x.payments, spend)
	} else if bytes.Compare(spend.ID[:], x.payments[position].ID[:]) < 0 {
		x.payments[position] = spend
	}
}

func (x *coinIndex) findPosition(spend *lane.Payment) (int, bool) {
	return x.index.Find(spend.HashCoin(), func(position int) bool { return x.payments[position].HasSameCoin(spend) })
}

func (x *coinIndex) findSpender(spend *lane.Payment) *lane.Payment {
	if position, isFound := x.findPosition(spend); isFound {
		return x.payments[position]
	}
	return nil
}

// Audit compares the snapshot of one proposal with the final payments (R16). It is valid until Tracker.Advance.
type Audit struct {
	tracker  *Tracker
	eligible []*lane.Payment
	// kept and applied are nil until they are needed.
	kept, applied   *coinIndex
	eligibleEntries map[entryKey]bool // nil until it is needed
	// earlierDebits holds, by position in applied, the sum of the payer's earlier applied payments to other accounts.
	earlierDebits []uint64
	// reversals covers the first checkedCounts final payments of each live epoch.
	checkedCounts [2]int
	reversals     []Reversal
}

// NewAudit returns the Audit of a proposal of the closing epoch with the given eligible payments.
func (t *Tracker) NewAudit(eligible []*lane.Payment) *Audit {
	return &Audit{tracker: t, eligible: eligible}
}

// AuditIndex is the part of an Audit whose cost grows with the epoch, so a job builds it.
type AuditIndex struct {
	kept *coinIndex
	// finalPayments is by live epoch. After BuildIndex, it has only the leading ones that are consistent with kept.
	finalPayments [2][]*lane.Payment
}

// NewAuditIndex returns an empty AuditIndex of the present final payments. It is valid until Advance.
func (t *Tracker) NewAuditIndex() *AuditIndex {
	return &AuditIndex{finalPayments: [2][]*lane.Payment{slices.Clone(t.epochs[0].spends), slices.Clone(t.epochs[1].spends)}}
}

// BuildIndex indexes some of a proposal's eligible payments, and compares the final payments with them. It does not access the Tracker.
func (x *AuditIndex) BuildIndex(eligible []*lane.Payment) {
	x.kept = newCoinIndex(eligible)
	for offset, spends := range x.finalPayments {
		if count := slices.IndexFunc(spends, func(spend *lane.Payment) bool { return isReversed(spend, x.kept.findSpender(spend), offset) }); count >= 0 {
			x.finalPayments[offset] = spends[:count]
		}
	}
}

// AdoptIndex saves a new Audit the work of index, which no other may adopt. unindexed holds the eligible payments that BuildIndex did not get.
func (a *Audit) AdoptIndex(index *AuditIndex, unindexed []*lane.Payment) {
	a.kept, a.checkedCounts = index.kept, [2]int{len(index.finalPayments[0]), len(index.finalPayments[1])}
	for _, spend := range unindexed {
		a.kept.addPayment(spend)
		// R16: the index has not compared this rival with the final payment.
		if final, isFinal := a.tracker.FindSpender(spend); isFinal && final.Payment.ID != spend.ID {
			a.checkedCounts = [2]int{}
		}
	}
}

// isReversed reports whether a snapshot that gives the coin of spend to spender, which can be nil, reverses spend in the live epoch at offset.
func isReversed(spend, spender *lane.Payment, offset int) bool {
	isMissing, isContradicted := spender == nil && offset == 0, spender != nil && spender.ID != spend.ID
	return isMissing || isContradicted
}

// SetCertifiedAudit keeps the rivals of the closing epoch's certified snapshot from becoming final, as Advance will.
// getAudit is called only if a payment could become final before that.
func (t *Tracker) SetCertifiedAudit(getAudit func() *Audit) { t.getCertifiedAudit = getAudit }

func (a *Audit) getKept() *coinIndex {
	if a.kept == nil {
		a.kept = newCoinIndex(a.eligible)
	}
	return a.kept
}

// entryKey names a payment at one coin. The ID of a ranged payment does not cover the coin.
type entryKey struct {
	id       payment.ID
	sequence uint64
}

// IsEligible reports whether an entry of the payment with the given sequence number is eligible.
func (a *Audit) IsEligible(id payment.ID, sequence uint64) bool {
	if a.eligibleEntries == nil {
		a.eligibleEntries = make(map[entryKey]bool, len(a.eligible))
		for _, spend := range a.eligible {
			a.eligibleEntries[entryKey{spend.ID, spend.Sequence}] = true
		}
	}
	return a.eligibleEntries[entryKey{id, sequence}]
}

// appliesRival reports whether the snapshot spends the coin of spend on another payment.
func (a *Audit) appliesRival(spend *lane.Payment) bool {
	kept := a.getKept().findSpender(spend)
	return kept != nil && kept.ID != spend.ID && a.IsApplied(kept)
}

// KeepsEntry reports whether the snapshot would be consistent with a decision of spend in a live epoch.
func (a *Audit) KeepsEntry(epoch uint64, spend *lane.Payment) bool {
	if epoch > a.tracker.epochs[0].number {
		return !a.appliesRival(spend)
	}
	kept := a.getKept().findSpender(spend)
	return (kept != nil && kept.ID == spend.ID) || a.tracker.IsSpent(spend)
}

// getApplied executes the proposal at its first call.
func (a *Audit) getApplied() *coinIndex {
	if a.applied != nil {
		return a.applied
	}
	payments := a.tracker.state.ListApplicable(a.eligible) // by payer, then sequence number
	a.applied, a.earlierDebits = newCoinIndex(payments), make([]uint64, len(payments))
	for position := 1; position < len(payments); position++ {
		if previous := payments[position-1]; previous.Payer == payments[position].Payer {
			if a.earlierDebits[position] = a.earlierDebits[position-1]; isCredit(previous) {
				a.earlierDebits[position] = addSaturated(a.earlierDebits[position], previous.Amount)
			}
		}
	}
	return a.applied
}

// IsApplied reports whether the snapshot applies spend.
func (a *Audit) IsApplied(spend *lane.Payment) bool {
	spender := a.getApplied().findSpender(spend)
	return spender != nil && spender.ID == spend.ID
}

// ListReversals returns the final payments that the snapshot reverses. Each call checks only the new ones.
//
// If R10 keeps every final payment of the closing epoch, it applies them all (R5). So it executes the proposal only
// after a mismatch with the kept payments.
func (a *Audit) ListReversals() []Reversal {
	if a.applied == nil && a.tracker.HasFinalPayments() {
		if a.compareWith(a.getKept()); len(a.reversals) > 0 {
			a.checkedCounts, a.reversals = [2]int{}, nil
			a.getApplied()
		}
	}
	if a.applied != nil {
		a.compareWith(a.applied)
	}
	return a.reversals
}

func (a *Audit) compareWith(spenders *coinIndex) {
	for offset, live := range a.tracker.epochs {
		for _, spend := range live.spends[a.checkedCounts[offset]:] {
			spender := spenders.findSpender(spend)
			// An earlier checkpoint can have applied the payment through another entry.
			if isReversed(spend, spender, offset) && !a.tracker.IsSpent(spend) {
				a.reversals = append(a.reversals, Reversal{Finalized{Payment: spend, Epoch: live.number}, spender})
			}
		}
		a.checkedCounts[offset] = len(live.spends)
	}
}

// HasFinalPayments reports whether a payment is final in a live epoch.
func (t *Tracker) HasFinalPayments() bool { return len(t.epochs[0].spends)+len(t.epochs[1].spends) > 0 }
