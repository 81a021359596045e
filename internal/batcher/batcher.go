// Package batcher queues the payments and voids that gateways forward, and selects those of a lane's next batch.
// It does no I/O and reads no clock.
package batcher

import (
	"cmp"
	"slices"
	"time"

	"voltra.dev/voltra/internal/accounting"
	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/payerchain"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// MaxQueueTime drops a payment that its gateway has retried elsewhere by then.
	MaxQueueTime = 600 * time.Millisecond
	// maxGapTime replaces it behind a sequence gap. It covers the failover of the predecessor's terminal,
	// so that one batch takes all the payments that have waited for that one.
	maxGapTime = 5 * time.Second
	// maxReorderTime is how long a payment in its payer's window or near its run waits for the previous one. If that one
	// landed in a later epoch, R5 would make this one need a second entry.
	maxReorderTime = 120 * time.Millisecond
	// After each PackPayments, the queue holds maxQueuedBatches full batches, and guaranteedQueueLength payments for any gateway.
	maxQueuedBatches = 8
	// lagToleranceTicks covers the round by which a gateway can see the lag of an entry before the batcher.
	lagToleranceTicks = 1
)

// Accounts gives the accounts after all final payments. finality.Tracker implements it.
type Accounts interface {
	payerchain.Accounts
	IsUnpayable(candidate *lane.Payment) bool
	IsDepositAllowedIn(candidate *lane.Payment, epoch uint64) bool
}

// EntryIndex describes the live entries and their lanes. snow.Voter implements it.
type EntryIndex interface {
	payerchain.EntryIndex
	HasRivalInChain(epoch uint64, laneIndex int, candidate *lane.Payment) bool
	IsLaneWithheld(laneIndex int) bool
	IsLagging(entry snow.Entry, toleranceTicks int) bool
}

// Config holds the dependencies of a Batcher.
type Config struct {
	Members  *membership.Configuration
	Actions  *protocol.Actions
	Ledger   ledger.Ledger
	Accounts Accounts
	Entries  EntryIndex
	// Activity is shared with this validator's gateway, which records the entries of all lanes in it.
	Activity *payerchain.Activity
}

// Batcher queues forwarded payments, and selects those of the next batch by their priority.
// It also queues while this validator has no lane, because a gateway can learn of a new term first.
type Batcher struct {
	config Config
	queue  []*queuedPayment
	shares queueShares
	chains payerchain.Cache
	// spare holds up to two full batches of unused elements, so that a forward allocates nothing.
	spare       []*queuedPayment
	screener    *screener
	isVerifying bool
	// withheldLanes is EntryIndex.FindWithheldLanes at the latest PackPayments with Target.IsStalled.
	withheldLanes uint64
	packCount     int
	// reserveCredit is the unused capacity for occasional payments, in 1/payerchain.ReserveDivisor of a payment.
	reserveCredit int
	// packed is indexed by the parity of the epoch.
	packed [2]packedEntries
	// voidCoins holds the coins of the voids that VoidBatcher is verifying. The ranged payments of a busy payer would otherwise always take them first.
	voidCoins map[payment.Coin]bool
	// The job of PackPayments owns selected and items while isVerifying is set.
	selected []*queuedPayment
	// selectedCoins holds indexes into selected, so only selectPayment and takeSelected change either.
	selectedCoins hashindex.Index
	items         []edverify.Item
	// The following fields are scratch space.
	entries          []snow.Entry
	blocked, skipped []*queuedPayment
}

type queuedPayment struct {
	gateway  protocol.ValidatorIndex
	queuedAt time.Time
	// selectPayments sets priority, and distance to the number of the payer's earlier coins that are not final.
	priority payerchain.Priority
	distance uint64
	// isBehindGap tells that the latest PackPayments found no entry of an earlier coin.
	isBehindGap bool
	// isReserved tells that promoteOccasional keeps it in a full queue.
	isReserved bool
	// isLeftOut tells that the forming checkpoint omits its entry in the closing epoch.
	isLeftOut bool
	lane.Payment
}

// packedEntries holds the IDs of the voids and ranged payments in this validator's chain of epoch. Validators end a lane
// that holds two rivals, and the EntryIndex does not list an entry that this validator opposes.
type packedEntries struct {
	epoch  uint64
	byCoin map[payment.Coin]payment.ID
}

func (b *Batcher) getPackedEntries(epoch uint64) map[payment.Coin]payment.ID {
	packed := &b.packed[epoch%2]
	if packed.epoch < epoch {
		*packed = packedEntries{epoch: epoch, byCoin: make(map[payment.Coin]payment.ID, len(packed.byCoin))}
	}
	return packed.byCoin
}

// Target is the chain that a batch is for.
type Target struct {
	Epoch uint64
	Lane  int
	Rules lane.Rules
	// IsStalled tells that only checkpoints decide entries, so that a second one would only use up the lanes.
	IsStalled bool
	// ImpairedLanes lists the lanes whose entries get a second one before they lag.
	ImpairedLanes []int
	// FitCount, if set, returns how many of availableCount payments the batch takes. The newest others wait for the next one.
	FitCount func(availableCount int) int
}

// New returns a Batcher.
func New(config Config) *Batcher {
	validatorCount := len(config.Members.Validators)
	return &Batcher{
		config: config, chains: payerchain.NewCache(config.Ledger, config.Accounts, config.Entries, config.Members.LaneCount),
		shares: newQueueShares(validatorCount), screener: newScreener(config.Actions),
	}
}

// HandleForward queues a payment from a gateway.
func (b *Batcher) HandleForward(now time.Time, from protocol.ValidatorIndex, message []byte) {
	switch signed, isValid := DecodeForward(message); {
	case !isValid:
	case b.screener.suspects.HasPeer(from):
		b.screenPayment(now, from, signed)
	default:
		b.addForward(now, from, &signed)
	}
}

func (b *Batcher) addForward(now time.Time, from protocol.ValidatorIndex, signed *payment.Signed) {
	// The capacity beyond the limit lets the next PackPayments drop the lowest priorities instead of the latest arrivals.
	if !b.hasCapacity(from, 2*maxQueuedBatches) {
		return
	}
	var queued *queuedPayment
	if last := len(b.spare) - 1; last >= 0 {
		queued, b.spare = b.spare[last], b.spare[:last]
	} else {
		queued = new(queuedPayment)
	}
	*queued = queuedPayment{Payment: lane.NewPayment(b.config.Members.NetworkID, signed), gateway: from, queuedAt: now}
	b.enqueuePayment(queued)
}

// RepeatPayments queues the payments of a batch of self that the forming checkpoint leaves out.
func (b *Batcher) RepeatPayments(now time.Time, self protocol.ValidatorIndex, payments []lane.Payment) {
	for index := range payments {
		b.requeuePayment(&queuedPayment{Payment: lane.NewPayment(b.config.Members.NetworkID, &payments[index].Signed), gateway: self, queuedAt: now, isLeftOut: true})
	}
}

// hasCapacity is queueShares.hasCapacity for a limit of batchCount full batches.
func (b *Batcher) hasCapacity(gateway protocol.ValidatorIndex, batchCount int) bool {
	return b.shares.hasCapacity(gateway, batchCount*b.config.Members.MaxBatchPayments)
}

func (b *Batcher) enqueuePayment(queued *queuedPayment) {
	b.shares.countElement(queued.gateway)
	b.queue = append(b.queue, queued)
}

// takeQueue empties the queue. The result shares its memory, so each enqueuePayment must follow the read of an element.
func (b *Batcher) takeQueue() (taken []*queuedPayment) {
	b.shares.resetCounts()
	taken, b.queue = b.queue, b.queue[:0]
	return taken
}

// requeuePayment drops a payment for which the queue has no capacity.
func (b *Batcher) requeuePayment(queued *queuedPayment) {
	if queued.isReserved || b.hasCapacity(queued.gateway, maxQueuedBatches) {
		b.enqueuePayment(queued)
	} else {
		b.releasePayment(queued)
	}
}

func (b *Batcher) releasePayment(queued *queuedPayment) {
	if len(b.spare) < 2*b.config.Members.MaxBatchPayments {
		b.spare = append(b.spare, queued)
	}
}

// DropExpired removes the payments that have waited too long.
func (b *Batcher) DropExpired(now time.Time) {
	b.screener.suspects.AdvanceTime(now)
	for _, queued := range b.takeQueue() {
		if age := now.Sub(queued.queuedAt); age > maxGapTime || age > MaxQueueTime && !queued.isBehindGap {
			b.releasePayment(queued)
		} else {
			b.enqueuePayment(queued)
		}
	}
}

// IsBusy reports whether a call of PackPayments has not completed yet.
func (b *Batcher) IsBusy() bool { return b.isVerifying }

// PackPayments selects up to limit payments, verifies their signatures in a job, and passes the valid ones to seal.
// If it selects none, it calls seal at once. The Batcher must not be busy.
func (b *Batcher) PackPayments(now time.Time, target Target, limit int, seal func(now time.Time, payments []lane.Payment)) {
	if b.selectPayments(now, target, min(limit, target.Rules.MaxBatchPayments)); len(b.selected) == 0 {
		seal(now, nil)
		return
	}
	if target.FitCount != nil {
		b.deferNewest(target.FitCount(len(b.selected)))
	}
	b.isVerifying = true
	b.config.Actions.StartJob(protocol.JobPacking, func() protocol.Completion {
		forgers := b.findForgers()
		payments := make([]lane.Payment, 0, len(b.selected))
		for _, selected := range b.selected {
			if !slices.Contains(forgers, selected.gateway) {
				payments = append(payments, selected.Payment)
			}
		}
		for index := range payments {
			payments[index].ResolveIndexes(b.config.Ledger, target.Rules.AccountCount)
		}
		return func(now time.Time) {
			b.screenGateways(now, forgers)
			for _, selected := range b.takeSelected() {
				b.releasePayment(selected)
			}
			for index := range payments {
				if packed := &payments[index]; packed.IsRanged() {
					b.getPackedEntries(target.Epoch)[packed.GetCoin()] = packed.ID
				}
			}
			b.isVerifying = false
			seal(now, payments)
		}
	})
}

// selectPayments fills b.selected by priority with payments that can become final. A payment that lacks funds or an earlier
// sequence number stays queued, because this validator can be a tick behind the gateway and forwards can be reordered.
func (b *Batcher) selectPayments(now time.Time, target Target, limit int) {
	if b.chains.ResetChains(); target.IsStalled {
		b.withheldLanes = b.config.Entries.FindWithheldLanes()
	}
	b.skipInactive(now)
	b.sortQueue()
	b.promoteOccasional(limit)
	b.blocked = b.blocked[:0]
	recordCount := 0
	for _, next := range b.takeQueue() {
		chain := b.chains.ChooseCoin(&next.Payment)
		hasMoved := next.isBehindGap && next.Sequence < chain.NextSequence // It has got an entry while it waited here.
		switch next.isBehindGap = next.Sequence > chain.NextSequence; {
		case hasMoved, target.Rules.CheckEntry(&next.Payment, target.Epoch) != nil, b.chains.IsSettledEarlier(chain, &next.Payment):
			b.releasePayment(next)
		case target.Rules.CheckAuthority(&next.Payment, b.config.Ledger) != nil: // R26
			b.releasePayment(next)
		case next.Sequence >= chain.NextSequence && b.isSuperseded(target, &next.Payment): // Its gateway forwards it to the sequencer.
			b.releasePayment(next)
		case b.isCoinSelected(&next.Payment) || next.IsRanged() && b.voidCoins[next.GetCoin()] || !b.needsEntry(target, &next.Payment, next.isLeftOut):
			if next.IsRanged() && next.Sequence >= chain.NextSequence { // It takes the following coin once this one is decided.
				b.blocked = append(b.blocked, next)
			} else {
				b.releasePayment(next)
			}
		case recordCount+next.CountRecords() > target.Rules.MaxBatchRecords, next.IsRanged() && chain.Epoch > target.Epoch: // R18
			b.requeuePayment(next)
		case !chain.CanEnter(&next.Payment) || !b.config.Accounts.IsDepositAllowed(&next.Payment):
			b.blocked = append(b.blocked, next)
		case len(b.selected) < limit:
			b.chains.AddEntry(chain, &next.Payment, target.Lane, target.Epoch)
			b.selectPayment(next)
			recordCount += next.CountRecords()
			limit += 1 - next.CountSlots()
		default:
			b.chains.AddEntry(chain, &next.Payment, target.Lane, target.Epoch) // The payer's later payments keep their priority in the queue.
			b.requeuePayment(next)
		}
	}
	for _, next := range b.blocked {
		chain := b.chains.GetChain(&next.Payment)
		isPermitted := chain.IsInWindow(&next.Payment) || chain.IsNearRun(&next.Payment) &&
			!chain.CheckDebit(next.Sequence, next.Amount).HasAny(accounting.InsufficientFunds)
		isDue := !next.IsRanged() && now.Sub(next.queuedAt) > maxReorderTime && next.Sequence > chain.NextSequence && isPermitted
		if isDue && len(b.selected) < limit && !b.isCoinSelected(&next.Payment) && b.isPayable(&next.Payment) {
			b.selectPayment(next)
			limit += 1 - next.CountSlots()
		} else {
			b.requeuePayment(next)
		}
	}
	for _, next := range b.skipped {
		b.requeuePayment(next)
	}
}

// isSuperseded reports whether another lane has taken over the numbering of the ranged payments of the payer of candidate.
func (b *Batcher) isSuperseded(target Target, candidate *lane.Payment) bool {
	sequencer := b.chains.FindSequencer(candidate)
	return sequencer != payerchain.NoLane && b.chains.SupersedesLane(sequencer, target.Lane)
}

// isPayable reports whether the final payments alone fund candidate, whose coin is unspent, and its sequence number is within payerchain.MaxSequenceGap.
func (b *Batcher) isPayable(candidate *lane.Payment) bool {
	return candidate.Sequence <= b.config.Accounts.GetPayer(candidate).NextSequence+payerchain.MaxSequenceGap &&
		!b.config.Accounts.IsUnpayable(candidate)
}

// skipInactive moves the payments that need no check from the queue to b.skipped.
func (b *Batcher) skipInactive(now time.Time) {
	b.packCount, b.skipped = b.packCount+1, b.skipped[:0]
	for _, queued := range b.queue { // One batch takes a missing payment and those that have waited for it.
		if !queued.isBehindGap && b.chains.GetChain(&queued.Payment).CanEnter(&queued.Payment) {
			b.config.Activity.RecordEntry(now, &queued.Payment)
		}
	}
	for _, queued := range b.takeQueue() {
		if queued.isBehindGap && b.config.Activity.CanSkip(now, b.packCount, &queued.Payment, queued.queuedAt) {
			b.skipped = append(b.skipped, queued)
		} else {
			b.enqueuePayment(queued)
		}
	}
}

// deferNewest returns all but the oldest keptCount of b.selected to the queue, and with each the later payments of its payer.
func (b *Batcher) deferNewest(keptCount int) {
	if keptCount >= len(b.selected) {
		return
	}
	byAge := slices.SortedStableFunc(slices.Values(b.selected), func(first, second *queuedPayment) int { return first.queuedAt.Compare(second.queuedAt) })
	// firstDeferred holds each payer's lowest deferred sequence number.
	firstDeferred := map[payment.Address]uint64{}
	for _, queued := range byAge[keptCount:] {
		if sequence, isKnown := firstDeferred[queued.Payer]; !isKnown || queued.Sequence < sequence {
			firstDeferred[queued.Payer] = queued.Sequence
		}
	}
	// A payer whose payments arrive in reverse order could otherwise empty the batch.
	if sequence, isKnown := firstDeferred[byAge[0].Payer]; isKnown && sequence < byAge[0].Sequence {
		firstDeferred[byAge[0].Payer] = byAge[0].Sequence + 1
	}
	for _, queued := range b.takeSelected() {
		if sequence, isKnown := firstDeferred[queued.Payer]; isKnown && queued.Sequence >= sequence {
			b.enqueuePayment(queued)
		} else {
			b.selectPayment(queued)
		}
	}
}

// takeSelected empties b.selected and its index. The result shares its memory, so each selectPayment must follow the read of an element.
func (b *Batcher) takeSelected() (taken []*queuedPayment) {
	taken, b.selected = b.selected, b.selected[:0]
	b.selectedCoins.Reset()
	return taken
}

// sortQueue puts each payer's payments in the order of their sequence numbers, and otherwise keeps the order within one priority.
// It numbers ranged payments after exact ones, because taking the coin of an exact payment would refuse that.
func (b *Batcher) sortQueue() {
	for _, isRanged := range [2]bool{false, true} {
		for _, queued := range b.queue {
			if queued.IsRanged() == isRanged {
				b.rankPayment(queued)
			}
		}
	}
	slices.SortStableFunc(b.queue, func(first, second *queuedPayment) int {
		return cmp.Or(cmp.Compare(second.priority, first.priority), cmp.Compare(first.distance, second.distance))
	})
}

// rankPayment sets priority and distance. A ranged payment counts as the one after its payer's payments that are ranked already.
func (b *Batcher) rankPayment(queued *queuedPayment) {
	chain := b.chains.ChooseCoin(&queued.Payment)
	if queued.Sequence >= chain.NextSequence {
		if queued.IsRanged() {
			queued.Sequence = max(queued.Sequence, chain.NextSequence+chain.QueuedCount)
		}
		chain.QueuedCount++
	}
	queued.priority, queued.distance = chain.GetPriority(&queued.Payment), max(queued.Sequence, chain.FinalSequence)-chain.FinalSequence
}

func (b *Batcher) selectPayment(queued *queuedPayment) {
	b.selectedCoins.Insert(queued.HashCoin(), len(b.selected))
	b.selected = append(b.selected, queued)
}

func (b *Batcher) isCoinSelected(candidate *lane.Payment) bool {
	_, isFound := b.selectedCoins.Find(candidate.HashCoin(), func(position int) bool { return b.selected[position].HasSameCoin(candidate) })
	return isFound
}

// needsEntry is false for a payment that is a rival of a live entry or already packed, or whose coin is spent.
func (b *Batcher) needsEntry(target Target, candidate *lane.Payment, isLeftOut bool) bool {
	if id, isPacked := b.getPackedEntries(target.Epoch)[candidate.GetCoin()]; isPacked && id != candidate.ID {
		return false
	}
	b.entries = b.config.Entries.ListEntries(b.entries[:0], candidate)
	for _, entry := range b.entries {
		if entry.Lane != target.Lane && b.chains.IsWithheld(entry) {
			continue
		}
		isPacked := entry.IsDecided || entry.Lane == target.Lane || !b.canOvertake(target, entry)
		isUseless := entry.Epoch < target.Epoch && (isLeftOut || b.chains.GetChain(candidate).IsMisordered(entry))
		if entry.Payment.ID != candidate.ID || (isPacked && !isUseless) {
			return false
		}
	}
	// Validators end a lane that holds two rivals, and copies of candidate in a faulty lane can hide one from the list.
	if len(b.entries) > 1 && b.config.Entries.HasRivalInChain(target.Epoch, target.Lane, candidate) {
		return false
	}
	return candidate.Sequence >= b.config.Accounts.GetPayer(candidate).NextSequence
}

// canOvertake reports whether a new entry in target would be decided before an undecided one of another lane.
func (b *Batcher) canOvertake(target Target, entry snow.Entry) bool {
	if target.IsStalled {
		return b.withheldLanes&(1<<entry.Lane) != 0
	}
	return b.config.Entries.IsLagging(entry, lagToleranceTicks) ||
		slices.Contains(target.ImpairedLanes, entry.Lane) && !slices.Contains(target.ImpairedLanes, target.Lane)
}

// screenGateways makes suspects of forgers, and drops their unverified payments.
func (b *Batcher) screenGateways(now time.Time, forgers []protocol.ValidatorIndex) {
	if len(forgers) == 0 {
		return
	}
	b.screener.addSuspects(now, forgers)
	for _, queued := range b.takeQueue() {
		if slices.Contains(forgers, queued.gateway) {
			b.releasePayment(queued)
		} else {
			b.enqueuePayment(queued)
		}
	}
}

// findForgers returns the gateways that forwarded an invalid signature. An honest gateway verifies first.
func (b *Batcher) findForgers() []protocol.ValidatorIndex {
	b.items = b.items[:0]
	for _, selected := range b.selected {
		b.items = selected.AppendSignatureItems(b.items, b.config.Members.NetworkID, selected.ID)
	}
	if edverify.VerifyAll(b.items) {
		return nil
	}
	var forgers []protocol.ValidatorIndex
	for _, selected := range b.selected {
		if slices.Contains(forgers, selected.gateway) {
			continue
		}
		if _, err := selected.Verify(b.config.Members.NetworkID); err != nil {
			forgers = append(forgers, selected.gateway)
		}
	}
	return forgers
}
