package snow

import (
	"runtime"
	"slices"

	"voltra.dev/voltra/internal/hashindex"
	"voltra.dev/voltra/internal/lane"
)

// maxListedEntries bounds the work of ListEntries for a coin that a faulty batcher has packed many times.
const maxListedEntries = 16

// coinState exists for each coin that has had more than one live entry, and lists all its live entries.
type coinState struct {
	entries []coinEntry
	// newest holds the newest entry of each chain, because a faulty batcher can make entries as long as its chain.
	newest      []coinEntry
	isContested bool // the entries have held different payments
	isQueued    bool // it is in Voter.conflicts
	// needsStep means that an input of stepConflict has changed since its last call.
	needsStep  bool
	wasDecided bool
}

type coinEntry struct {
	batch *batchState
	index int
	state *entryState // set once the coin is contested
}

func (e coinEntry) getPayment() *lane.Payment { return &e.batch.Payments[e.index] }

func (e *epochState) findFirstEntry(spend *lane.Payment, coinHash uint64) (found coinEntry, isFound bool) {
	_, isFound = e.firstIndex.Find(coinHash, func(position int) bool {
		found = coinEntry{batch: e.batches[e.firsts[position].batch], index: int(e.firsts[position].index)}
		return found.getPayment().HasSameCoin(spend)
	})
	return found, isFound
}

// prefetchCoins loads into the cache the slots that indexEntry reads, so that the misses overlap.
func (v *Voter) prefetchCoins(batch *batchState) {
	other := v.epochs[1-(batch.Epoch-v.epochs[0].number)]
	for index := range batch.Payments {
		coinHash := batch.Payments[index].HashCoin()
		batch.epoch.firstIndex.PrefetchSlots(coinHash)
		other.firstIndex.Prefetch(coinHash)
	}
}

// indexEntry registers an entry, and detects its rivals.
func (v *Voter) indexEntry(batch *batchState, index int) {
	spend := &batch.Payments[index]
	coinHash := spend.HashCoin()
	var earlier coinEntry
	for _, epoch := range v.epochs {
		if first, isFound := epoch.findFirstEntry(spend, coinHash); isFound {
			earlier = first
		} else if epoch == batch.epoch {
			epoch.firstIndex.Insert(coinHash, len(epoch.firsts))
			epoch.firsts = hashindex.AppendValue(epoch.firsts, location{batch: uint32(batch.position), index: uint32(index)})
		}
	}
	if earlier.batch == nil {
		return
	}
	coin := v.coins[spend.GetCoin()]
	if coin == nil {
		coin = &coinState{entries: []coinEntry{earlier}, newest: []coinEntry{earlier}}
		v.coins[spend.GetCoin()] = coin
	}
	if coin.hasRivalInChain(batch.Epoch, batch.Lane, spend) {
		batch.epoch.lanes[batch.Lane].holdsRivals = true
	}
	coin.addEntry(coinEntry{batch: batch, index: index})
	switch {
	case coin.isContested:
		v.contestEntries(coin, len(coin.entries)-1)
	case earlier.getPayment().ID != spend.ID:
		coin.isContested = true
		v.conflictCounts.Contested++
		v.contestEntries(coin, 0)
	}
}

func (c *coinState) addEntry(entry coinEntry) {
	c.entries = append(c.entries, entry)
	if newest := c.findNewest(entry.batch.Epoch, entry.batch.Lane); newest != nil {
		*newest = entry
	} else {
		c.newest = append(c.newest, entry)
	}
}

func (c *coinState) findNewest(epoch uint64, laneIndex int) *coinEntry {
	for index := range c.newest {
		if entry := &c.newest[index]; entry.batch.Epoch == epoch && entry.batch.Lane == laneIndex {
			return entry
		}
	}
	return nil
}

// hasRivalInChain reports whether the coin's newest entry in one chain is a rival of spend.
func (c *coinState) hasRivalInChain(epoch uint64, laneIndex int, spend *lane.Payment) bool {
	newest := c.findNewest(epoch, laneIndex)
	return newest != nil && newest.getPayment().ID != spend.ID
}

// HasRivalInChain reports whether a chain holds a rival of spend among the entries of a coin that has several.
// Unlike ListEntries, it covers the oldest ones.
func (v *Voter) HasRivalInChain(epoch uint64, laneIndex int, spend *lane.Payment) bool {
	coin := v.coins[spend.GetCoin()]
	return coin != nil && coin.hasRivalInChain(epoch, laneIndex, spend)
}

// HoldsRivals reports whether a chain of a live epoch holds two rivals, which proves that its batcher is faulty.
func (v *Voter) HoldsRivals(epoch uint64, laneIndex int) bool {
	return v.findEpoch(epoch).lanes[laneIndex].holdsRivals
}

// contestEntries takes the coin's entries from position first out of their batches' rounds,
// so that only stepConflict can raise them (R2).
func (v *Voter) contestEntries(coin *coinState, first int) {
	for position := first; position < len(coin.entries); position++ {
		entry := &coin.entries[position]
		entry.state = v.separateEntry(entry.batch, entry.index)
		entry.state.coin = coin
		entry.recordNumbering()
	}
	if coin.needsStep = true; !coin.isQueued {
		coin.isQueued = true
		v.conflicts = append(v.conflicts, coin)
	}
}

// requestStep makes the next Step advance the entry's coin, if that is contested.
func (e *entryState) requestStep() {
	if e.coin != nil {
		e.coin.needsStep = true
	}
}

func (v *Voter) releaseCoins(dropped *epochState) {
	isDropped := func(entry coinEntry) bool { return entry.batch.epoch == dropped }
	for key, coin := range v.coins {
		spend := coin.entries[0].getPayment()
		coin.entries, coin.newest = slices.DeleteFunc(coin.entries, isDropped), slices.DeleteFunc(coin.newest, isDropped)
		if len(coin.entries) > 0 {
			continue
		}
		delete(v.coins, key)
		switch {
		case !coin.isContested:
		case coin.wasDecided:
			v.conflictCounts.ByRounds++
		case v.config.IsSpent(spend):
			v.conflictCounts.ByCheckpoint++
		default:
			v.conflictCounts.LeftOut++
		}
	}
}

// Entry describes one live entry.
type Entry struct {
	Payment             *lane.Payment
	Epoch               uint64
	Lane, Height, Index int
	Confidence          Confidence
	IsDecided           bool
}

// PrefetchEntries loads into the cache what ListEntries reads for the payments, so that the misses overlap.
func (v *Voter) PrefetchEntries(payments []*lane.Payment) {
	var loaded uint64
	for block := range lane.PrefetchBlocks(payments) {
		for _, epoch := range v.epochs {
			for _, spend := range block {
				epoch.firstIndex.PrefetchSlots(spend.HashCoin())
			}
			for _, spend := range block {
				epoch.firstIndex.Find(spend.HashCoin(), func(position int) bool {
					first := &epoch.batches[epoch.firsts[position].batch].Payments[epoch.firsts[position].index]
					loaded |= uint64(first.ID[0]) | first.Sequence
					return true
				})
			}
		}
	}
	runtime.KeepAlive(loaded)
}

// ListEntries appends the newest live entries of the coin that spend spends, oldest first.
func (v *Voter) ListEntries(entries []Entry, spend *lane.Payment) []Entry {
	coinHash := spend.HashCoin()
	for _, epoch := range v.epochs {
		first, isFound := epoch.findFirstEntry(spend, coinHash)
		if !isFound {
			continue
		}
		listed := []coinEntry{first}
		if coin := v.coins[spend.GetCoin()]; coin != nil {
			listed = coin.entries[max(0, len(coin.entries)-maxListedEntries):]
		}
		for _, entry := range listed {
			entries = append(entries, v.describeEntry(entry))
		}
		break
	}
	return entries
}

func (v *Voter) describeEntry(entry coinEntry) Entry {
	var confidence Confidence
	if entry.state != nil {
		confidence = entry.state.confidence
	} else {
		confidence = entry.batch.getConfidence(entry.index)
	}
	return Entry{
		Payment: entry.getPayment(), Epoch: entry.batch.Epoch, Lane: entry.batch.Lane, Height: entry.batch.Height, Index: entry.index,
		Confidence: confidence, IsDecided: confidence == v.beta,
	}
}

// FindPayment returns the payment of a live entry, or nil. No argument is negative.
func (v *Voter) FindPayment(epochNumber uint64, laneIndex, height, index int) *lane.Payment {
	epoch := v.findEpoch(epochNumber)
	if epoch == nil || laneIndex >= len(epoch.lanes) {
		return nil
	}
	if batches := epoch.lanes[laneIndex].batches; height < len(batches) && index < len(batches[height].Payments) {
		return &batches[height].Payments[index]
	}
	return nil
}

// ListContestedEntries appends the entries of every contested coin that is still open.
func (v *Voter) ListContestedEntries(entries []Entry) []Entry {
	for _, coin := range v.conflicts {
		for _, entry := range coin.entries {
			entries = append(entries, v.describeEntry(entry))
		}
	}
	return entries
}
