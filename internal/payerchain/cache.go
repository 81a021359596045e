package payerchain

import (
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

// Snapshot gives the header of the applied checkpoint. ledger.Ledger implements it.
type Snapshot interface {
	GetHeader() *ledger.Header
}

// Accounts gives the accounts after all final payments. finality.Tracker implements it.
type Accounts interface {
	GetPayer(candidate *lane.Payment) ledger.Account
	CountRecentSpends(candidate *lane.Payment) uint64
	CountRecentLocks(candidate *lane.Payment) uint64
	IsBehindEarlierSpend(candidate *lane.Payment, epoch uint64) bool
	IsDepositAllowed(candidate *lane.Payment) bool
	IsSettled(candidate *lane.Payment) bool
	IsForbidden(candidate *lane.Payment) bool
}

// EntryIndex lists the live entries of a coin. snow.Voter implements it.
type EntryIndex interface {
	ListEntries(entries []snow.Entry, candidate *lane.Payment) []snow.Entry
	FindWithheldLanes() (lanes uint64)
	FindNumberingLanes(payer *payment.Address) (lanes uint64)
}

// Cache computes each payer's chain once. Its owner resets it when the entries or accounts may have changed.
type Cache struct {
	snapshot   Snapshot
	accounts   Accounts
	entryIndex EntryIndex
	laneCount  int
	indexes    map[payment.Address]int
	chains     []Chain
	// requestCoins holds the sequence number at which a run settles each request, and captures each voucher.
	requestCoins map[chainRequest]uint64
	// withheldLanes is a bit set. It is valid if hasWithheldLanes is set.
	withheldLanes    uint64
	hasWithheldLanes bool
	// The following fields are scratch space.
	entries []snow.Entry
	coin    lane.Payment
}

// chainRequest is a request of the payer of one chain. A payment can name any key as replaced, so the key alone would not identify the payer.
type chainRequest struct {
	chainIndex int
	key        payment.RequestKey
}

// NewCache returns an empty Cache.
func NewCache(snapshot Snapshot, accounts Accounts, entryIndex EntryIndex, laneCount int) Cache {
	return Cache{
		snapshot: snapshot, accounts: accounts, entryIndex: entryIndex, laneCount: laneCount,
		indexes: map[payment.Address]int{}, requestCoins: map[chainRequest]uint64{},
	}
}

// ResetChains discards all computed chains.
func (c *Cache) ResetChains() {
	clear(c.indexes)
	clear(c.requestCoins)
	c.chains, c.hasWithheldLanes = c.chains[:0], false
}

// GetChain returns the chain of the payer of candidate. The next call invalidates the pointer.
func (c *Cache) GetChain(candidate *lane.Payment) *Chain {
	index, isKnown := c.indexes[candidate.Payer]
	if !isKnown {
		index = len(c.chains)
		c.indexes[candidate.Payer], c.chains = index, append(c.chains, c.computeChain(candidate))
	}
	return &c.chains[index]
}

// ChooseCoin sets the Sequence of a ranged payment or void entry, and returns its payer's chain like GetChain.
// If the run settles the request, candidate gets the coin of that entry: at a later one it could never apply,
// and would hold that coin until its checkpoint. Otherwise it gets the first coin after the run.
func (c *Cache) ChooseCoin(candidate *lane.Payment) *Chain {
	chain := c.GetChain(candidate)
	if candidate.IsRanged() {
		sequence, isInRun := c.requestCoins[chainRequest{chain.index, candidate.GetRequestKey()}]
		if !isInRun {
			sequence = chain.NextSequence
		}
		candidate.Sequence = max(sequence, candidate.MinSequence)
	}
	return chain
}

// IsSettledEarlier reports whether the final payments, or an entry of the run before the coin of candidate, settle its request.
// It also holds if the final payments of its reserve forbid candidate, or such an entry captures its voucher.
func (c *Cache) IsSettledEarlier(chain *Chain, candidate *lane.Payment) bool {
	if !candidate.IsRanged() {
		return false
	}
	isUsedEarlier := func(key payment.RequestKey) bool {
		sequence, isInRun := c.requestCoins[chainRequest{chain.index, key}]
		return isInRun && sequence < candidate.Sequence
	}
	return isUsedEarlier(candidate.GetRequestKey()) || candidate.Kind == payment.KindCapture && isUsedEarlier(candidate.ComputeVoucherKey()) ||
		c.accounts.IsSettled(candidate) || c.accounts.IsForbidden(candidate)
}

// AddEntry extends the run of chain if candidate can apply after it.
func (c *Cache) AddEntry(chain *Chain, candidate *lane.Payment, laneIndex int, epoch uint64) (isExtended bool) {
	if c.IsSettledEarlier(chain, candidate) || !chain.extendRun(candidate, laneIndex, epoch) {
		return false
	}
	if candidate.Kind == payment.KindCapture {
		c.requestCoins[chainRequest{chain.index, candidate.ComputeVoucherKey()}] = candidate.Sequence
	}
	if candidate.IsRanged() {
		c.requestCoins[chainRequest{chain.index, candidate.GetRequestKey()}] = candidate.Sequence
		for key := range candidate.Replaced.IterateKeys() {
			if _, isInRun := c.requestCoins[chainRequest{chain.index, key}]; !isInRun {
				c.requestCoins[chainRequest{chain.index, key}] = candidate.Sequence
			}
		}
	}
	return true
}

// IsWithheld reports whether entry is ranged, undecided, and in a lane whose batches too few validators hold. Such an entry
// holds no coin, or a faulty batcher could block a payer by packing one of its abandoned payments in each epoch.
func (c *Cache) IsWithheld(entry snow.Entry) bool {
	if entry.IsDecided || !entry.Payment.IsRanged() {
		return false
	}
	if !c.hasWithheldLanes {
		c.withheldLanes, c.hasWithheldLanes = c.entryIndex.FindWithheldLanes(), true
	}
	return c.withheldLanes&(1<<entry.Lane) != 0
}

// GetClosingEpoch returns the number of the earlier live epoch.
func (c *Cache) GetClosingEpoch() uint64 { return c.snapshot.GetHeader().Number + 1 }

func (c *Cache) computeChain(candidate *lane.Payment) Chain {
	payer := c.accounts.GetPayer(candidate)
	chain := Chain{
		Account: payer, LastLane: -1, index: len(c.chains),
		FinalSequence: payer.NextSequence, finalBalance: payer.Balance, recentSpendCount: c.accounts.CountRecentSpends(candidate),
		recentLockCount: c.accounts.CountRecentLocks(candidate),
	}
	if closingEpoch := c.GetClosingEpoch(); c.accounts.IsBehindEarlierSpend(candidate, closingEpoch) {
		chain.Epoch, chain.epochSequence = closingEpoch+1, payer.NextSequence-1
	}
	for c.coin = *candidate; ; {
		c.coin.Sequence = chain.NextSequence
		c.entries = chain.DropMisordered(c.entryIndex.ListEntries(c.entries[:0], &c.coin))
		c.entries = slices.DeleteFunc(c.entries, c.IsWithheld)
		entry := findExpectedEntry(c.entries)
		if entry == nil || !c.accounts.IsDepositAllowed(entry.Payment) || !c.AddEntry(&chain, entry.Payment, entry.Lane, entry.Epoch) {
			chain.IsNextCoinHeld = len(c.entries) > 0
			return chain
		}
	}
}

// findExpectedEntry returns the decided entry of a coin, else its newest one if it has no rivals, else nil.
func findExpectedEntry(entries []snow.Entry) (expected *snow.Entry) {
	hasRival := false
	for index := range entries {
		if expected = &entries[index]; expected.IsDecided {
			return expected
		}
		hasRival = hasRival || expected.Payment.ID != entries[0].Payment.ID
	}
	if hasRival {
		return nil
	}
	return expected
}
