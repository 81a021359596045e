package batcher

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// MaxBatchVoids bounds the exceptions that one batch can add to the statuses.
	MaxBatchVoids = 128
	// After each tick, the queue holds maxQueuedVoids, and guaranteedQueueLength for any gateway.
	maxQueuedVoids = 2048
	// Between ticks it takes more, so that the next one drops the lowest ranks instead of the latest arrivals.
	maxArrivalsBehindGap, maxArrivals = 3 * maxQueuedVoids / 2, 2 * maxQueuedVoids
)

// WitnessSource adds the witness of R14 to a void without a proof, if one exists. finality.VoidGuard implements it.
type WitnessSource interface {
	AddWitness(void *payment.Void) bool
}

// VoidBatcher queues forwarded voids, and selects those of a batch.
type VoidBatcher struct {
	config      Config
	payments    *Batcher
	guard       WitnessSource
	queue       []*queuedVoid
	shares      queueShares
	chains      payerchain.Cache
	isVerifying bool
	// entries is scratch space.
	entries []snow.Entry
}

// voidKey is what a void settles: the coin of an exact payment, or the request of a ranged one.
type voidKey struct {
	coin    payment.Coin
	request payment.RequestID
}

// queuedVoid is a forwarded void. A job reads Void, so only entry has the coin that is chosen for a ranged one.
type queuedVoid struct {
	payment.Void
	entry    lane.Payment
	gateway  protocol.ValidatorIndex
	queuedAt time.Time
	priority payerchain.Priority
	// isBehindGap is computed when the void arrives, and whenever the queue is full.
	isBehindGap bool
	// hasWitness is computed once, because a faulty gateway can fill the queue with voids that are never selected.
	// An honest one forwards its void again.
	hasWitness, isWitnessChecked bool
}

func (q *queuedVoid) buildVoid() payment.Void {
	void := q.Void
	void.Target.Sequence = q.entry.Sequence
	return void
}

// NewVoidBatcher returns a VoidBatcher that extends the same lanes as payments.
func NewVoidBatcher(payments *Batcher, guard WitnessSource) *VoidBatcher {
	config := payments.config
	return &VoidBatcher{
		config: config, payments: payments, guard: guard, shares: newQueueShares(len(config.Members.Validators)),
		chains: payerchain.NewCache(config.Ledger, config.Accounts, config.Entries, config.Members.LaneCount),
	}
}

// HandleForward queues a void from a gateway.
func (b *VoidBatcher) HandleForward(now time.Time, from protocol.ValidatorIndex, message []byte) {
	switch void, isValid := DecodeVoidForward(message); {
	case !isValid:
	case b.payments.screener.suspects.HasPeer(from):
		b.screenVoid(now, from, void)
	default:
		b.addForward(now, from, &void)
	}
}

func (b *VoidBatcher) addForward(now time.Time, from protocol.ValidatorIndex, void *payment.Void) {
	if !b.shares.hasCapacity(from, maxArrivals) {
		return
	}
	queued := &queuedVoid{Void: *void, entry: lane.NewVoidEntry(b.config.Members.NetworkID, &void.Target.Payment), gateway: from, queuedAt: now}
	if b.rankVoid(queued); !queued.isBehindGap || b.shares.hasCapacity(from, maxArrivalsBehindGap) {
		b.queue = append(b.queue, queued)
		b.shares.countElement(from)
	}
}

func (b *VoidBatcher) rankVoid(queued *queuedVoid) {
	chain := b.chains.ChooseCoin(&queued.entry)
	queued.priority, queued.isBehindGap = chain.GetPriority(&queued.entry), !chain.CanEnter(&queued.entry)
}

// DropExpired is called at each tick. It removes the voids that have waited too long. Of a full queue it also removes
// those behind a gap, and then the lowest priorities. Their gateways forward them again.
func (b *VoidBatcher) DropExpired(now time.Time) {
	if b.chains.ResetChains(); len(b.queue) > maxQueuedVoids {
		for _, queued := range b.queue {
			b.rankVoid(queued)
		}
		slices.SortFunc(b.queue, compareRanks)
	}
	b.shares.resetCounts()
	b.queue = slices.DeleteFunc(b.queue, func(queued *queuedVoid) bool {
		isDropped := now.Sub(queued.queuedAt) > MaxQueueTime || !b.shares.hasCapacity(queued.gateway, maxQueuedVoids)
		if !isDropped {
			b.shares.countElement(queued.gateway)
		}
		return isDropped
	})
}

func compareRanks(first, second *queuedVoid) int {
	switch {
	case first.isBehindGap == second.isBehindGap:
		return compareVoids(first, second)
	case first.isBehindGap:
		return 1
	}
	return -1
}

// HasWork reports whether voids are queued and no call of PackVoids is in progress.
func (b *VoidBatcher) HasWork() bool { return len(b.queue) > 0 && !b.isVerifying }

// PackVoids selects voids, verifies them in a job, and passes the valid ones to seal, if there are any. HasWork must hold.
func (b *VoidBatcher) PackVoids(target Target, seal func(now time.Time, voids []payment.Void)) {
	selected := b.selectVoids(target, b.queue)
	if len(selected) == 0 {
		return
	}
	b.isVerifying, b.payments.voidCoins = true, map[payment.Coin]bool{}
	for _, queued := range selected {
		b.payments.voidCoins[queued.entry.GetCoin()] = true
	}
	b.config.Actions.StartJob(protocol.JobPacking, func() protocol.Completion {
		var forgers []protocol.ValidatorIndex
		for _, queued := range selected {
			if !slices.Contains(forgers, queued.gateway) && queued.Verify(b.config.Members.NetworkID) != nil {
				forgers = append(forgers, queued.gateway)
			}
		}
		return func(now time.Time) {
			b.payments.screener.addSuspects(now, forgers)
			isOfForger := func(queued *queuedVoid) bool { return slices.Contains(forgers, queued.gateway) }
			b.queue, selected = slices.DeleteFunc(b.queue, isOfForger), slices.DeleteFunc(selected, isOfForger)
			b.isVerifying, b.payments.voidCoins = false, nil
			var voids []payment.Void
			for _, queued := range selected {
				queued.isWitnessChecked = false
			}
			for _, queued := range b.selectVoids(target, selected) { // Rivals and credits can have arrived during the job.
				void := queued.buildVoid()
				if !b.needsWitness(target, queued) || b.guard.AddWitness(&void) {
					voids = append(voids, void)
					b.payments.getPackedEntries(target.Epoch)[queued.entry.GetCoin()] = queued.entry.ID
				}
			}
			if len(voids) > 0 {
				seal(now, voids)
			}
		}
	})
}

// selectVoids returns, by priority, those of candidates that can become final in the target's epoch.
func (b *VoidBatcher) selectVoids(target Target, candidates []*queuedVoid) (selected []*queuedVoid) {
	b.chains.ResetChains()
	byKey := map[voidKey]*queuedVoid{}
	for _, queued := range candidates {
		key := voidKey{coin: queued.Target.GetCoin()}
		if queued.entry.IsRanged() {
			key = voidKey{request: queued.entry.RequestID}
		}
		// Of two voids with one key, the one with a proof is kept, because no validator opposes it.
		if b.rankVoid(queued); (byKey[key] == nil || byKey[key].Authority == payment.AuthorityUnpayable) && b.needsEntry(target, queued) {
			byKey[key] = queued
		}
	}
	isSelected := map[payment.Coin]bool{}
	for _, queued := range slices.SortedFunc(maps.Values(byKey), compareVoids) {
		if len(selected) == min(MaxBatchVoids, target.Rules.GetMaxVoidCount()) {
			break
		}
		entry := &queued.entry
		chain := b.chains.ChooseCoin(entry) // The selected voids have extended the run.
		if entry.IsRanged() && (len(selected) >= target.Rules.MaxBatchRecords || !b.needsEntry(target, queued)) {
			continue
		}
		if !isSelected[entry.GetCoin()] && chain.CanEnter(entry) && chain.Epoch <= target.Epoch { // R5
			b.chains.AddEntry(chain, entry, target.Lane, target.Epoch)
			selected, isSelected[entry.GetCoin()] = append(selected, queued), true
		}
	}
	return selected
}

// compareVoids is a total order of the voids with different keys, in which each payer's sequence numbers ascend.
func compareVoids(first, second *queuedVoid) int {
	return cmp.Or(cmp.Compare(second.priority, first.priority), cmp.Compare(first.entry.Sequence, second.entry.Sequence),
		slices.Compare(first.entry.ID[:], second.entry.ID[:]))
}

// needsWitness reports whether R14 permits a vote for the void in the target's epoch only with a witness.
func (b *VoidBatcher) needsWitness(target Target, queued *queuedVoid) bool {
	return queued.Authority == payment.AuthorityUnpayable && target.Epoch > b.chains.GetClosingEpoch()
}

func (b *VoidBatcher) checkWitness(queued *queuedVoid) (hasWitness bool) {
	if void := queued.buildVoid(); !queued.isWitnessChecked {
		queued.hasWitness, queued.isWitnessChecked = b.guard.AddWitness(&void), true
	}
	return queued.hasWitness
}

// needsEntry is false for a void that is packed, invalid in the target's epoch, or must wait.
func (b *VoidBatcher) needsEntry(target Target, queued *queuedVoid) bool {
	entry, void, accounts := &queued.entry, queued.buildVoid(), b.config.Accounts
	if target.Rules.CheckEntry(entry, target.Epoch) != nil || b.chains.IsSettledEarlier(b.chains.GetChain(entry), entry) {
		return false
	}
	if target.Rules.CheckVoidAuthority(&void, b.config.Ledger) != nil { // R26
		return false
	}
	if id, isPacked := b.payments.getPackedEntries(target.Epoch)[entry.GetCoin()]; isPacked && (id != entry.ID || queued.Authority == payment.AuthorityUnpayable) {
		return false
	}
	if queued.Authority == payment.AuthorityUnpayable && !accounts.IsUnpayable(lane.NewVoidTarget(&void)) {
		return false
	}
	if b.needsWitness(target, queued) && !b.checkWitness(queued) {
		return false
	}
	// Validators end a lane that holds two rivals.
	b.entries = b.config.Entries.ListEntries(b.entries[:0], entry)
	isInChain := func(live snow.Entry) bool { return live.Epoch == target.Epoch && live.Lane == target.Lane }
	if slices.ContainsFunc(b.entries, isInChain) || b.config.Entries.HasRivalInChain(target.Epoch, target.Lane, entry) || b.payments.isCoinSelected(entry) {
		return false
	}
	// This also removes a withheld entry of the void itself, whose retries the gateway paces.
	b.entries = slices.DeleteFunc(b.entries, func(live snow.Entry) bool { return isWithheld(b.config.Entries, live) })
	if entry.Sequence < accounts.GetPayer(entry).NextSequence ||
		MustWaitForEntries(accounts, b.config.Entries, &void, b.entries, target.Epoch > b.chains.GetClosingEpoch()) {
		return false
	}
	// The payee of the entry is the payer, so IsDepositAllowedIn tells whether that has an account by the target's epoch (R5).
	return accounts.IsDepositAllowedIn(entry, target.Epoch)
}

// MustWaitForEntries reports whether one of the live entries of the void's coin can settle it. Those of an unpayable
// target cannot, and the entry of the void makes the validators oppose further ones. Neither can a withheld entry,
// which a faulty batcher can renew in each epoch. A retry ignores the undecided entries of the void itself.
func MustWaitForEntries(accounts Accounts, index EntryIndex, void *payment.Void, entries []snow.Entry, isRetry bool) bool {
	return slices.ContainsFunc(entries, func(entry snow.Entry) bool {
		target := void.Target.Payment
		target.Sequence = entry.Payment.Sequence
		if entry.Payment.Payment == target.GetVoidEntry() {
			return !isRetry || entry.IsDecided
		}
		if isWithheld(index, entry) {
			return false
		}
		return entry.Payment.Payment != target || !accounts.IsUnpayable(entry.Payment)
	})
}

func isWithheld(index EntryIndex, entry snow.Entry) bool {
	return !entry.IsDecided && index.IsLaneWithheld(entry.Lane)
}
