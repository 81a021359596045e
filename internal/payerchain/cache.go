package payerchain

import (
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
	IsBehindEarlierSpend(candidate *lane.Payment, epoch uint64) bool
	IsDepositAllowed(candidate *lane.Payment) bool
}

// EntryIndex lists the live entries of a coin. snow.Voter implements it.
type EntryIndex interface {
	ListEntries(entries []snow.Entry, candidate *lane.Payment) []snow.Entry
}

// Cache computes each payer's chain once. Its owner resets it when the entries or accounts may have changed.
type Cache struct {
	snapshot   Snapshot
	accounts   Accounts
	entryIndex EntryIndex
	indexes    map[payment.Address]int
	chains     []Chain
	// The following fields are scratch space.
	entries []snow.Entry
	coin    lane.Payment
}

// NewCache returns an empty Cache.
func NewCache(snapshot Snapshot, accounts Accounts, entryIndex EntryIndex) Cache {
	return Cache{snapshot: snapshot, accounts: accounts, entryIndex: entryIndex, indexes: map[payment.Address]int{}}
}

// ResetChains discards all computed chains.
func (c *Cache) ResetChains() {
	clear(c.indexes)
	c.chains = c.chains[:0]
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

// GetClosingEpoch returns the number of the earlier live epoch.
func (c *Cache) GetClosingEpoch() uint64 { return c.snapshot.GetHeader().Number + 1 }

func (c *Cache) computeChain(candidate *lane.Payment) Chain {
	payer := c.accounts.GetPayer(candidate)
	chain := Chain{
		Account: payer, LastLane: -1,
		FinalSequence: payer.NextSequence, finalBalance: payer.Balance, recentSpendCount: c.accounts.CountRecentSpends(candidate),
	}
	if closingEpoch := c.GetClosingEpoch(); c.accounts.IsBehindEarlierSpend(candidate, closingEpoch) {
		chain.Epoch, chain.epochSequence = closingEpoch+1, payer.NextSequence-1
	}
	for c.coin = *candidate; ; {
		c.coin.Sequence = chain.NextSequence
		c.entries = chain.DropMisordered(c.entryIndex.ListEntries(c.entries[:0], &c.coin))
		entry := findExpectedEntry(c.entries)
		if entry == nil || !c.accounts.IsDepositAllowed(entry.Payment) || !chain.AddEntry(entry.Payment, entry.Lane, entry.Epoch) {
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
