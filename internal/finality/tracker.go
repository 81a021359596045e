// Package finality turns decided entries into final payments (R5) and derives refusals (R6).
// It does no I/O and reads no clock.
package finality

import (
	"iter"
	"runtime"
	"slices"
	"time"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// Finalized is a final payment with an epoch whose snapshot holds it.
type Finalized struct {
	Payment *lane.Payment
	Epoch   uint64
	// Age is how long it can have been final at other validators. Only the output of a replica has it.
	Age time.Duration
}

// Tracker holds the effect of the final payments of the two live epochs, on top of the applied snapshot.
type Tracker struct {
	state   ledger.Ledger
	rules   accounting.Rules
	onFinal func(Finalized)
	epochs  [2]*epochState // the closing epoch, then the open one
	// blocked holds decided entries that wait for an earlier sequence number or for funds.
	blocked map[payment.Coin][]Finalized
	// blockedPayers covers the payers of blocked, so that most final payments need no lookup in it.
	blockedPayers addressFilter
	ready         []Finalized // scratch space
	// getCertifiedAudit is nil except between SetCertifiedAudit and Advance.
	getCertifiedAudit func() *Audit
}

// addressFilter is a set of addresses with false positives. It has one bit for each value of a short prefix.
type addressFilter [256]uint64

func (f *addressFilter) findBit(address *payment.Address) (word *uint64, mask uint64) {
	return &f[address[0]], 1 << (address[1] % 64)
}

func (f *addressFilter) addAddress(address *payment.Address) {
	word, mask := f.findBit(address)
	*word |= mask
}

func (f *addressFilter) mayHaveAddress(address *payment.Address) bool {
	word, mask := f.findBit(address)
	return *word&mask != 0
}

type epochState struct {
	number     uint64
	deltas     deltaTable
	spendIndex hashindex.Index
	spends     []*lane.Payment
	requests   requestIndex               // those that spends have settled
	registers  map[payment.Address]uint64 // those of the reserves among spends
	lockCounts map[payment.Address]uint64 // of each reserve among spends
	blocked    []*lane.Payment            // in order of decision
}

// NewTracker returns a Tracker that calls onFinal once for each payment that becomes final by rounds.
func NewTracker(state ledger.Ledger, minFirstDeposit uint64, onFinal func(Finalized)) *Tracker {
	applied := state.GetHeader().Number
	return &Tracker{
		state: state, rules: accounting.Rules{MinFirstDeposit: minFirstDeposit}, onFinal: onFinal,
		epochs:  [2]*epochState{{number: applied + 1, deltas: newDeltaTable()}, {number: applied + 2, deltas: newDeltaTable()}},
		blocked: map[payment.Coin][]Finalized{},
	}
}

// resolveAccount looks up the index of an account that a payment names by key.
func (t *Tracker) resolveAccount(key *payment.Address, index uint32) accountRef {
	if index == lane.NoIndex {
		if found, exists := t.state.FindIndex(key); exists {
			index = found
		}
	}
	return accountRef{key: key, index: index}
}

func (t *Tracker) resolvePayer(spend *lane.Payment) accountRef {
	return t.resolveAccount(&spend.Payer, spend.PayerIndex)
}

func (t *Tracker) resolvePayee(spend *lane.Payment) accountRef {
	return t.resolveAccount(&spend.Payee, spend.PayeeIndex)
}

func (t *Tracker) getApplied(account accountRef) (ledger.Account, bool) {
	if account.index == lane.NoIndex {
		return ledger.Account{}, false
	}
	return t.state.GetAccount(account.index), true
}

// getAccount returns the account after the payments that are final in epochs up to epoch,
// and the number of its final spends in later epochs.
func (t *Tracker) getAccount(account accountRef, epoch uint64) (result ledger.Account, exists bool, laterSpendCount uint64) {
	result, exists = t.getApplied(account)
	for _, live := range t.epochs {
		switch change := live.deltas.findDelta(account); {
		case change == nil:
		case live.number > epoch:
			laterSpendCount += uint64(change.spendCount)
		default:
			result.Balance += change.balance
			result.NextSequence += uint64(change.spendCount)
			exists = true
		}
	}
	return result, exists, laterSpendCount
}

// GetAccount returns an account after all final payments.
func (t *Tracker) GetAccount(address *payment.Address) (ledger.Account, bool) {
	account, exists, _ := t.getAccount(t.resolveAccount(address, lane.NoIndex), t.epochs[1].number)
	register := t.getLiveRegister(address)
	account.NextSequence = max(account.NextSequence, register)
	return account, exists || register > 0
}

// GetPayer returns the payer's account after all final payments.
func (t *Tracker) GetPayer(spend *lane.Payment) ledger.Account {
	account, _, _ := t.getAccount(t.resolvePayer(spend), t.epochs[1].number)
	return account
}

// IsDepositAllowed reports whether the payee exists or the amount can create it.
func (t *Tracker) IsDepositAllowed(spend *lane.Payment) bool {
	return t.isDepositAllowed(spend, t.epochs[1].number)
}

func (t *Tracker) isDepositAllowed(spend *lane.Payment, epoch uint64) bool {
	return t.checkCredit(spend, epoch) == 0
}

func (t *Tracker) checkCredit(spend *lane.Payment, epoch uint64) accounting.Violations {
	return t.rules.CheckCredit(spend.Amount, func() bool {
		_, exists, _ := t.getAccount(t.resolvePayee(spend), epoch)
		return exists
	})
}

// CheckPayment returns what keeps the payment from applying after all final payments.
func (t *Tracker) CheckPayment(spend *lane.Payment) accounting.Violations {
	violations := t.GetPayer(spend).CheckDebit(spend.Sequence, spend.Amount) | t.checkCredit(spend, t.epochs[1].number)
	if t.IsSettled(spend) {
		violations |= accounting.RequestSettled
	}
	if t.IsForbidden(spend) {
		violations |= accounting.RegisterForbids
	}
	return violations
}

// IsSpent reports whether an applied checkpoint has spent the payment's coin.
func (t *Tracker) IsSpent(spend *lane.Payment) bool {
	account, _ := t.getApplied(t.resolvePayer(spend))
	return spend.Sequence < account.NextSequence
}

// iterateSpent yields the payments for which IsSpent holds.
func (t *Tracker) iterateSpent(payments []*lane.Payment) iter.Seq[*lane.Payment] {
	return func(yield func(*lane.Payment) bool) {
		for block := range lane.PrefetchBlocks(payments) {
			for _, spend := range block {
				t.prefetchPayer(spend)
			}
			for _, spend := range block {
				if t.IsSpent(spend) && !yield(spend) {
					return
				}
			}
		}
	}
}

// PrefetchPayers loads into the cache what IsSpent reads for the payments, so that the misses overlap.
func (t *Tracker) PrefetchPayers(payments []lane.Payment) {
	for index := range payments {
		t.prefetchPayer(&payments[index])
	}
}

func (t *Tracker) prefetchPayer(spend *lane.Payment) {
	if spend.PayerIndex != lane.NoIndex {
		t.state.GetAccount(spend.PayerIndex)
	}
}

// PrefetchDecided does the same for AddDecided.
func (t *Tracker) PrefetchDecided(epoch uint64, payments []lane.Payment) {
	t.PrefetchPayers(payments)
	t.prefetchRequests(payments)
	position := epoch - t.epochs[0].number
	live, other := t.epochs[position], t.epochs[1-position]
	var loaded uint32
	for index := range payments {
		spend := &payments[index]
		loaded |= other.deltas.prefetchDelta(spend.PayerIndex) | live.deltas.prefetchDelta(spend.PayerIndex) | live.deltas.prefetchDelta(spend.PayeeIndex)
		if live.spendIndex.PrefetchSlots(spend.HashCoin()); spend.IsRanged() {
			live.requests.index.PrefetchSlots(lane.HashRequest(&spend.RequestID))
		}
	}
	runtime.KeepAlive(loaded)
}

// AddDecided makes a decided entry of a live epoch final as soon as R5 allows.
func (t *Tracker) AddDecided(epoch uint64, decided *lane.Payment) {
	entry := Finalized{Payment: decided, Epoch: epoch}
	// Each credit to the payer tries the coin's blocked entries again, so a duplicate must not join them.
	isDuplicate := func(held Finalized) bool { return held.Epoch == epoch && held.Payment.ID == decided.ID }
	if t.finalizeEntry(entry) && !slices.ContainsFunc(t.blocked[decided.GetCoin()], isDuplicate) {
		t.blocked[decided.GetCoin()] = append(t.blocked[decided.GetCoin()], entry)
		live := t.epochs[epoch-t.epochs[0].number]
		live.blocked = append(live.blocked, decided)
	}
	for len(t.ready) > 0 {
		entry, t.ready = t.ready[len(t.ready)-1], t.ready[:len(t.ready)-1]
		if t.finalizeEntry(entry) {
			t.blocked[entry.Payment.GetCoin()] = append(t.blocked[entry.Payment.GetCoin()], entry)
		}
	}
}

// finalizeEntry applies R5 to one decided entry, and reports whether it is blocked: not final, with an unspent coin.
func (t *Tracker) finalizeEntry(entry Finalized) (isBlocked bool) {
	spend := entry.Payment
	payerRef := t.resolvePayer(spend)
	payer, _, laterSpendCount := t.getAccount(payerRef, entry.Epoch)
	if spend.Sequence < payer.NextSequence || laterSpendCount > 0 {
		// The coin is final already, or the previous one is final only in a later epoch. Another validator
		// can have finalized that one in this epoch, so FindUncertainAccounts needs the entry of an unspent coin.
		return spend.Sequence >= payer.NextSequence+laterSpendCount
	}
	if t.IsSettled(spend) { // R17: the entry can never apply.
		return false
	}
	if t.IsForbidden(spend) { // R25: nor can this one.
		return false
	}
	if payer.CheckDebit(spend.Sequence, spend.Amount) != 0 || !t.isDepositAllowed(spend, entry.Epoch) {
		t.blockedPayers.addAddress(&spend.Payer)
		return true
	}
	if t.getCertifiedAudit != nil && t.getCertifiedAudit().appliesRival(spend) { // R16
		return true
	}
	live, payeeRef := t.epochs[entry.Epoch-t.epochs[0].number], t.resolvePayee(spend)
	live.deltas.addDelta(payerRef, -spend.Amount, 1)
	live.deltas.addDelta(payeeRef, spend.Amount, 0)
	live.spendIndex.Insert(spend.HashCoin(), len(live.spends))
	live.spends = hashindex.AppendValue(live.spends, spend)
	if spend.IsRanged() {
		t.settleRequests(live, payerRef, spend)
	}
	if spend.IsOfReserve() {
		t.updateRegister(live, spend)
	}
	t.onFinal(entry)
	if t.blockedPayers.mayHaveAddress(&spend.Payer) {
		t.unblockCoin(payment.Coin{Payer: spend.Payer, Sequence: spend.Sequence + 1})
	}
	if t.blockedPayers.mayHaveAddress(&spend.Payee) {
		payee, _, laterSpendCount := t.getAccount(payeeRef, entry.Epoch)
		t.unblockCoin(payment.Coin{Payer: spend.Payee, Sequence: payee.NextSequence + laterSpendCount})
	}
	return false
}

// unblockCoin queues the blocked entries of coin, so that the earliest epoch is tried first.
func (t *Tracker) unblockCoin(coin payment.Coin) {
	entries := t.blocked[coin]
	if len(entries) == 0 {
		return
	}
	delete(t.blocked, coin)
	for _, epoch := range [2]uint64{t.epochs[1].number, t.epochs[0].number} {
		for _, entry := range entries {
			if entry.Epoch == epoch {
				t.ready = append(t.ready, entry)
			}
		}
	}
}

// IsBehindEarlierSpend reports whether R5 keeps an entry of the payment in epoch from becoming final
// because an earlier spend of its payer is final only in a later epoch.
func (t *Tracker) IsBehindEarlierSpend(spend *lane.Payment, epoch uint64) bool {
	if epoch >= t.epochs[1].number {
		return false
	}
	later := t.epochs[1].deltas.findDelta(t.resolvePayer(spend))
	return later != nil && later.spendCount > 0
}

// FindSpender returns the payment that is final in a live epoch and spends the same coin as spend.
func (t *Tracker) FindSpender(spend *lane.Payment) (Finalized, bool) {
	for _, live := range t.epochs {
		if position, isFound := live.spendIndex.Find(spend.HashCoin(), func(position int) bool { return live.spends[position].HasSameCoin(spend) }); isFound {
			return Finalized{Payment: live.spends[position], Epoch: live.number}, true
		}
	}
	return Finalized{}, false
}

// IsFinalIn reports whether the payment of an entry is final at that entry's coin, with the outcome that names epoch (R23).
func (t *Tracker) IsFinalIn(epoch uint64, entry *lane.Payment) bool {
	spender, isFinal := t.FindSpender(entry)
	return isFinal && spender.Payment.ID == entry.ID && spender.Epoch == epoch
}

// Advance drops the closing epoch, whose checkpoint the ledger has just committed.
func (t *Tracker) Advance() {
	reused, closing := t.epochs[0], t.epochs[1]
	reused.spendIndex.Reset()
	t.getCertifiedAudit = nil
	t.epochs = [2]*epochState{closing, {
		number: closing.number + 1, deltas: reused.deltas.reuseTable(), spendIndex: reused.spendIndex, spends: hashindex.ResetValues(reused.spends),
		requests: reused.requests.reuseIndex(),
	}}
	closing.deltas.indexCreated(t.state)
	// A payment counts once (R5): the checkpoint can have applied it through another entry.
	for spend := range t.iterateSpent(closing.spends) {
		closing.deltas.addDelta(t.resolvePayer(spend), spend.Amount, ^uint32(0))
		closing.deltas.addDelta(t.resolvePayee(spend), -spend.Amount, 0)
	}
	blocked := closing.blocked
	closing.blocked, t.blocked, t.blockedPayers = nil, map[payment.Coin][]Finalized{}, addressFilter{}
	for _, decided := range blocked {
		t.AddDecided(closing.number, decided)
	}
}
