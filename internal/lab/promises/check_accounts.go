package promises

import (
	"cmp"
	"slices"
	"sort"
)

// maxReadAge is the age from which an account read must reflect a final payment.
const maxReadAge = Millis(1000)

// runningSum is a list of amounts, which can be summed up to any key after a call of accumulate.
type runningSum []keyedAmount

type keyedAmount struct{ key, amount int64 }

func (s runningSum) accumulateAmounts() {
	slices.SortFunc(s, func(first, second keyedAmount) int { return cmp.Compare(first.key, second.key) })
	for index := 1; index < len(s); index++ {
		s[index].amount += s[index-1].amount
	}
}

// sumThrough returns the sum and the count of the amounts whose key is at most key.
func (s runningSum) sumThrough(key int64) (sum int64, count int) {
	if count = sort.Search(len(s), func(index int) bool { return s[index].key > key }); count == 0 {
		return 0, 0
	}
	return s[count-1].amount, count
}

// walletHistory holds the final payments of one wallet.
type walletHistory struct {
	debitsBySequence, debitsByEpoch, creditsByEpoch, creditsByTime runningSum
	// The key of these two is the time of the payment's first final answer.
	debitsByAnswerTime, creditsByAnswerTime runningSum
	isAudited                               bool
}

func getOpeningBalance(wallet uint32) int64 {
	if wallet&newWalletFlag != 0 {
		return 0
	}
	return openingBalance
}

func (c *checker) buildWalletHistories() map[uint32]*walletHistory {
	histories := map[uint32]*walletHistory{}
	getHistory := func(wallet uint32) *walletHistory {
		if histories[wallet] == nil {
			histories[wallet] = &walletHistory{}
		}
		return histories[wallet]
	}
	for _, current := range c.outcomes {
		payer, payee, amount := getHistory(current.Payer), getHistory(current.Payee), int64(current.Amount)
		if current.firstFinal != nil {
			sequence := int64(current.Sequence)
			if current.Request != 0 { // The amounts are equal, so the order does not matter.
				sequence = int64(len(payer.debitsBySequence))
			}
			payer.debitsBySequence = append(payer.debitsBySequence, keyedAmount{sequence, amount})
			payer.debitsByEpoch = append(payer.debitsByEpoch, keyedAmount{int64(current.claimedEpoch), amount})
			payee.creditsByEpoch = append(payee.creditsByEpoch, keyedAmount{int64(current.claimedEpoch), amount})
			payee.creditsByTime = append(payee.creditsByTime, keyedAmount{int64(current.ScheduledAt), amount})
			answered := keyedAmount{int64(current.firstFinal.ReceivedAt), amount}
			payer.debitsByAnswerTime = append(payer.debitsByAnswerTime, answered)
			payee.creditsByAnswerTime = append(payee.creditsByAnswerTime, answered)
		}
	}
	for _, history := range histories {
		for _, sum := range []runningSum{
			history.debitsBySequence, history.debitsByEpoch, history.creditsByEpoch, history.creditsByTime, history.debitsByAnswerTime, history.creditsByAnswerTime,
		} {
			sum.accumulateAmounts()
		}
	}
	for _, read := range c.record.Accounts {
		history := getHistory(read.Wallet)
		history.isAudited = history.isAudited || read.IsAudit
	}
	return histories
}

// checkAccounts checks that no snapshot has an overdraft, and that the final payments explain every read.
func (c *checker) checkAccounts() {
	histories := c.buildWalletHistories()
	for wallet, history := range histories {
		for index, debit := range history.debitsByEpoch {
			if credits, _ := history.creditsByEpoch.sumThrough(debit.key); debit.amount > getOpeningBalance(wallet)+credits {
				c.AddViolation(PromiseBalances, "wallet %d has spent %d of %d by snapshot %d", wallet, debit.amount, getOpeningBalance(wallet)+credits, debit.key)
			}
			if sequence := history.debitsBySequence[index].key; sequence > int64(index) {
				c.AddViolation(PromiseBalances, "wallet %d has a final payment with sequence %d, but only %d before it", wallet, sequence, index)
			}
		}
		if !history.isAudited && len(history.debitsByEpoch)+len(history.creditsByEpoch) > 0 {
			c.AddViolation(PromiseEvidence, "no validator served wallet %d in the audit", wallet)
		}
	}
	type observer struct {
		validator int
		wallet    uint32
	}
	certified, lastReads := c.newCertifiedTimeline(), map[observer]AccountRead{}
	// One validator's reads of one wallet do not overlap, and the record lists them in order.
	for _, read := range c.record.Accounts {
		c.checkAccountRead(read, histories[read.Wallet], certified)
		key := observer{read.Validator, read.Wallet}
		last, hasLast := lastReads[key]
		if hasLast && (read.NextSequence < last.NextSequence || read.NextSequence == last.NextSequence && read.Balance < last.Balance) {
			c.AddViolation(PromiseFreshness, "a validator went back: %+v follows %+v", read, last)
		}
		lastReads[key] = read
	}
}

// checkAccountRead derives the debits from the next sequence number, and bounds the credits that remain.
func (c *checker) checkAccountRead(read AccountRead, history *walletHistory, certified certifiedTimeline) {
	debits, debitCount := history.debitsBySequence.sumThrough(int64(read.NextSequence) - 1)
	credits := int64(read.Balance) + debits - getOpeningBalance(read.Wallet)
	possibleCredits, _ := history.creditsByTime.sumThrough(int64(read.ReceivedAt))
	if uint64(debitCount) != read.NextSequence || credits < 0 || credits > possibleCredits {
		c.AddViolation(PromiseBalances, "%+v: the final payments have %d debits of %d in all, and credits of at most %d", read, debitCount, debits, possibleCredits)
		return
	}
	promise, number := PromiseFreshness, certified.getRequiredNumber(read.SentAt)
	if read.IsAudit {
		promise, number = PromiseBalances, c.record.AuditNumber
	}
	requiredCredits, _ := history.creditsByEpoch.sumThrough(int64(number))
	if _, requiredCount := history.debitsByEpoch.sumThrough(int64(number)); debitCount < requiredCount || credits < requiredCredits {
		c.AddViolation(promise, "%+v: snapshot %d already has %d debits and credits of %d", read, number, requiredCount, requiredCredits)
		return
	}
	finalBy := read.SentAt - maxReadAge
	requiredCredits, _ = history.creditsByAnswerTime.sumThrough(int64(finalBy))
	if _, requiredCount := history.debitsByAnswerTime.sumThrough(int64(finalBy)); debitCount < requiredCount || credits < requiredCredits {
		c.AddViolation(PromiseFreshness, "%+v: %d debits and credits of %d were final by %s, expected them or status 503", read, requiredCount, requiredCredits, finalBy)
	}
}
