package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lab/workload"
)

// Promise names a safety promise. The latency promise is reported in Statistics and is never a violation.
type Promise string

// The safety promises.
const (
	PromiseDurability Promise = "durability" // a final payment stays final
	PromiseUniqueness Promise = "uniqueness" // no two rivals are final, and nothing is both final and refused
	PromisePayOnce    Promise = "pay-once"   // a payer pays a request at most once, and never after its refusal
	PromiseSnapshot   Promise = "snapshot"   // identical roots, constant supply, no overdraft, no final payment missing
)

const (
	maxListedViolations = 20
	// maxClockSkew is the tolerated offset between the clocks of terminals and validators.
	maxClockSkew = 250 * time.Millisecond
)

// Violation is one contradiction of a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// Verdict is the result of Check. The counts beside ViolationCount say how much evidence there was.
type Verdict struct {
	ViolationCount int         `json:"violation_count"`
	Violations     []Violation `json:"violations,omitempty"` // the first 20
	// AuditedCount payments were looked up after the run, and SnapshotCheckedCount were located in a snapshot.
	AuditedCount         int `json:"audited_count"`
	SnapshotCheckedCount int `json:"snapshot_checked_count"`
	AccountCheckedCount  int `json:"account_checked_count"`
	CheckpointCount      int `json:"checkpoint_count"`
	ComparedRootCount    int `json:"compared_root_count"`
}

// AddViolation counts a violation, and lists it if it is among the first.
func (v *Verdict) AddViolation(promise Promise, format string, arguments ...any) {
	if v.ViolationCount++; len(v.Violations) < maxListedViolations {
		v.Violations = append(v.Violations, Violation{Promise: promise, Detail: fmt.Sprintf(format, arguments...)})
	}
}

// Check tests the history against the safety promises.
func (h *History) Check() Verdict {
	var verdict Verdict
	h.checkCheckpoints(&verdict)
	for index := range h.Payments {
		h.checkPayment(&verdict, &h.Payments[index])
	}
	h.checkCoins(&verdict)
	h.checkBalances(&verdict)
	return verdict
}

func (p *Payment) formatName() string {
	return fmt.Sprintf("payment %d (wallet %d, sequence %d, at %v)", p.Index, p.Payer, p.Sequence, p.Offset.Round(time.Millisecond))
}

// isFinal reports whether a terminal, an honest validator or a snapshot shows the payment as final.
func (p *Payment) isFinal() bool {
	return p.Result == workload.ResultFinal || p.Audit == AuditFinal || p.AppliedEpoch != 0 && p.AppliedEpoch != NotInSnapshot
}

func (p *Payment) isRefused() bool {
	return p.Result == workload.ResultRefused || p.Audit == AuditRefused
}

func (h *History) checkCheckpoints(verdict *Verdict) {
	for index, checkpoint := range h.Checkpoints {
		verdict.ComparedRootCount += len(checkpoint.Validators)
		if checkpoint.TotalSupply != h.TotalSupply {
			verdict.AddViolation(PromiseSnapshot, "checkpoint %d has the total supply %d; the genesis has %d", checkpoint.Number, checkpoint.TotalSupply, h.TotalSupply)
		}
		if index == 0 || h.Checkpoints[index-1].Number != checkpoint.Number {
			verdict.CheckpointCount++
			continue
		}
		other := h.Checkpoints[index-1]
		verdict.AddViolation(PromiseSnapshot, "checkpoint %d differs: root %x on validators such as %v, root %x on validators such as %v", checkpoint.Number,
			other.Root, other.Validators[:min(3, len(other.Validators))], checkpoint.Root, checkpoint.Validators[:min(3, len(checkpoint.Validators))])
	}
}

func (h *History) checkPayment(verdict *Verdict, payment *Payment) {
	if payment.Audit != AuditNone {
		verdict.AuditedCount++
	}
	if payment.isFinal() && payment.isRefused() {
		verdict.AddViolation(PromiseUniqueness, "%s is both final and refused", payment.formatName())
	}
	if payment.Result != workload.ResultFinal {
		return
	}
	if payment.Audit == AuditRefused || payment.Audit == AuditNotFinal {
		verdict.AddViolation(PromiseDurability, "%s was final in epoch %d, but is not final on an honest validator after the run", payment.formatName(), payment.Epoch)
	}
	if payment.AppliedEpoch != 0 {
		verdict.SnapshotCheckedCount++
	}
	if payment.AppliedEpoch > payment.Epoch {
		verdict.AddViolation(PromiseSnapshot, "%s was final in epoch %d, but that snapshot does not hold it", payment.formatName(), payment.Epoch)
		return
	}
	// The last snapshot without the payment must have its cutoff before the payment was final.
	lastWithout := uint64(cmp.Or(payment.AppliedEpoch, payment.Epoch)) - 1
	if index := h.findCheckpoint(lastWithout); index < len(h.Checkpoints) && h.Checkpoints[index].Number == lastWithout {
		finalTime := h.Start.Add(payment.Offset + payment.Latency)
		if lead := time.UnixMilli(int64(h.Checkpoints[index].CutoffMillis)).Sub(finalTime); lead > maxClockSkew {
			verdict.AddViolation(PromiseSnapshot, "%s was final %v before the cutoff of checkpoint %d, which does not hold it", payment.formatName(), lead, lastWithout)
		}
	}
}

// selectByCoin returns the payments that satisfy isSelected, in ascending order of coin.
func (h *History) selectByCoin(isSelected func(*Payment) bool) []*Payment {
	var selected []*Payment
	for index := range h.Payments {
		if isSelected(&h.Payments[index]) {
			selected = append(selected, &h.Payments[index])
		}
	}
	slices.SortFunc(selected, compareCoins)
	return selected
}

func compareCoins(a, b *Payment) int {
	return cmp.Or(cmp.Compare(a.Payer, b.Payer), cmp.Compare(a.Sequence, b.Sequence))
}

// checkCoins relies on the reference of a payment being unique, so that two records are two payments.
// The coin of a ranged payment is not recorded, so checkBalances counts those.
func (h *History) checkCoins(verdict *Verdict) {
	finals := h.selectByCoin(func(record *Payment) bool { return record.isFinal() && !record.IsRanged })
	for index := 1; index < len(finals); index++ {
		if compareCoins(finals[index-1], finals[index]) == 0 {
			verdict.AddViolation(PromiseUniqueness, "%s and its rival, payment %d, are both final", finals[index].formatName(), finals[index-1].Index)
		}
	}
}

// flow sums the payments of one wallet. An open payment is neither final nor refused, so it may have been applied.
type flow struct {
	finalCredits, openCredits uint64
	finalDebits, openDebits   uint64
	// The exact payments put the account's next sequence number between these two.
	minNextSequence, maxNextSequence uint64
	// Each paid sale has a coin of its own. At most maxRangedCount ranged payments and voids have one.
	paidCount, maxRangedCount uint64
}

func (h *History) sumFlows(verdict *Verdict) map[uint32]flow {
	flows := make(map[uint32]flow)
	for _, payment := range h.groupSales(verdict) {
		isFinal := payment.isPaid()
		amount := min(payment.Amount, h.TotalSupply+1) // the sums cannot overflow
		if !isFinal && payment.refused != nil {
			if amount = 0; !payment.isCancelled {
				continue
			}
		}
		payer := flows[payment.Payer]
		if payment.IsRanged {
			payer.maxRangedCount++
		} else {
			payer.maxNextSequence = max(payer.maxNextSequence, payment.Sequence+1)
		}
		if isFinal {
			payer.paidCount++
			payer.finalDebits += amount
			payer.minNextSequence = max(payer.minNextSequence, payment.Sequence+1)
		} else {
			payer.openDebits += amount
		}
		flows[payment.Payer] = payer
		payee := flows[payment.Payee]
		if isFinal {
			payee.finalCredits += amount
		} else {
			payee.openCredits += amount
		}
		flows[payment.Payee] = payee
	}
	return flows
}

func (h *History) checkBalances(verdict *Verdict) {
	flows := h.sumFlows(verdict)
	var overdrawn []uint32
	for wallet, sums := range flows {
		if sums.finalDebits > workload.GetOpeningBalance(wallet)+sums.finalCredits+sums.openCredits {
			overdrawn = append(overdrawn, wallet)
		}
	}
	slices.Sort(overdrawn)
	for _, wallet := range overdrawn {
		sums := flows[wallet]
		verdict.AddViolation(PromiseSnapshot, "wallet %d spent %d in final payments, but had at most %d",
			wallet, sums.finalDebits, workload.GetOpeningBalance(wallet)+sums.finalCredits+sums.openCredits)
	}
	verdict.AccountCheckedCount = len(h.Accounts)
	for _, account := range h.Accounts {
		sums := flows[account.Wallet]
		if sums.maxRangedCount > 0 {
			sums.minNextSequence, sums.maxNextSequence = max(sums.minNextSequence, sums.paidCount), sums.maxNextSequence+sums.maxRangedCount
		}
		expected := int64(workload.GetOpeningBalance(account.Wallet) + sums.finalCredits - sums.finalDebits)
		lowest, highest := expected-int64(sums.openDebits), expected+int64(sums.openCredits)
		if account.NextSequence < sums.minNextSequence {
			verdict.AddViolation(PromiseDurability, "wallet %d has the next sequence number %d, but its sequence number %d was final",
				account.Wallet, account.NextSequence, sums.minNextSequence-1)
		} else if balance := int64(account.Balance); balance < max(0, lowest) || balance > highest || account.NextSequence > sums.maxNextSequence {
			verdict.AddViolation(PromiseSnapshot, "wallet %d has the balance %d and the next sequence number %d; its payments give %d to %d, and at most %d",
				account.Wallet, account.Balance, account.NextSequence, lowest, highest, sums.maxNextSequence)
		}
	}
}
