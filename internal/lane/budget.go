package lane

import "time"

const (
	// BudgetInterval is the time in which a lane earns the bytes of one full batch.
	BudgetInterval = 100 * time.Millisecond
	// budgetBytesPerPayment is the encoded size of a typical ranged payment, 64 bytes, with a margin for new accounts.
	budgetBytesPerPayment = 66
	// minCostDivisor makes every batch cost a share of a full one, which limits the batch rate.
	minCostDivisor = 5
	maxHeaderSize  = 192
	// maxBytesPerPayment holds every entry but a ranged void or one with a signature proof. The limits of proposals depend on it.
	maxBytesPerPayment = 242
)

// GetMaxBatchSize returns the largest encoded size in bytes of a batch that validators relay under these rules.
func (r Rules) GetMaxBatchSize() int {
	return maxHeaderSize + max(r.MaxBatchPayments*maxBytesPerPayment, MaxPaymentSize)
}

// GetMaxVoidCount returns how many voids of any authority fit into GetMaxBatchSize.
func (r Rules) GetMaxVoidCount() int {
	return max(r.MaxBatchPayments*maxBytesPerPayment/MaxPaymentSize, 1)
}

// GetBudgetBytes returns the encoded size of the full batch that a lane earns in BudgetInterval.
func (r Rules) GetBudgetBytes() int { return maxHeaderSize + r.MaxBatchPayments*budgetBytesPerPayment }

// Budget is the token bucket of one batcher's lane, for both live epochs. A batcher stays within it, and validators neither
// relay nor verify a broadcast beyond it. It has no effect on validity: repair fetches whatever the sample holds.
type Budget struct {
	// emptyAt is the time at which the balance is zero. The balance stops growing burstTime later.
	emptyAt        time.Time
	burstTime      time.Duration
	fullBatchBytes int
}

// NewBudget returns a budget that starts to accrue at startedAt, and saves at most what it earns in burstTime.
func (r Rules) NewBudget(startedAt time.Time, burstTime time.Duration) *Budget {
	return &Budget{emptyAt: startedAt, burstTime: burstTime, fullBatchBytes: r.GetBudgetBytes() - maxHeaderSize}
}

// CountPayments returns how many typical payments the unspent budget covers.
func (b *Budget) CountPayments(now time.Time) int {
	return int(min(now.Sub(b.emptyAt), b.burstTime) * time.Duration(b.fullBatchBytes) / BudgetInterval / budgetBytesPerPayment)
}

// IsOverdrawn reports whether the lane has spent more than it has earned.
func (b *Budget) IsOverdrawn(now time.Time) bool { return now.Before(b.emptyAt) }

// Charge spends the cost of one batch. A payment costs at least the typical size, so that small ones cannot exceed MaxBatchPayments.
// The header is free, or it would take most of a small MaxBatchPayments. minCostDivisor bounds its bytes.
func (b *Budget) Charge(now time.Time, batch *Sealed) {
	if now.Sub(b.emptyAt) > b.burstTime {
		b.emptyAt = now.Add(-b.burstTime)
	}
	costBytes := max(len(batch.Encoded)-maxHeaderSize, batch.PaymentCount*budgetBytesPerPayment, b.fullBatchBytes/minCostDivisor)
	b.emptyAt = b.emptyAt.Add(BudgetInterval * time.Duration(costBytes) / time.Duration(b.fullBatchBytes))
}
