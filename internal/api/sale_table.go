package api

import (
	"hash/maphash"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

const (
	// appliedGenerationCount generations take 108 MiB and hold over 4 million payments, or 5 minutes of 15,000 a second.
	appliedGenerationCount = 96
	// finalGenerationCount generations cover the time until a checkpoint applies a final payment.
	finalGenerationCount = 8
	// maxLiveMatches bounds the payments for which a wait asks the attestors before they are final. A faulty
	// batcher can fill them with payments that never are, which costs the real one only a round trip.
	maxLiveMatches = 2
	// A wait keeps the newest maxFinalMatches payments, which leaves a full response beside one of known payments.
	maxFinalMatches = 2 * payment.MaxSalePayments
	// maxSkippedMatches bounds the payments below a minimum amount that a search reads. Each is over half of that minimum.
	maxSkippedMatches = 4096
	// waitFilterLength is over ten times the open sales of a gateway in a large network at peak load.
	waitFilterLength = 1024
)

// sale is what a till waits for. The amount is part of it, so that nobody can hide a payment behind smaller ones.
// The amount 0 selects the final payments of every amount from minAmount on.
type sale struct {
	payee     payment.Address
	reference payment.Reference
	amount    uint64
	minAmount uint64
}

// omitMinAmount returns the key of the waits that differ from s only in minAmount.
func (s sale) omitMinAmount() sale {
	s.minAmount = 0
	return s
}

// saleWait is shared by all open requests for one sale, so their number adds nothing to the work for a payment.
// saleTable.mutex guards it.
type saleWait struct {
	requestCount int
	// skippedCount counts the indexed payments below minAmount. It is constant after addWait.
	skippedCount int
	saleMatches
}

// saleMatches holds the payments of a sale. No element of the slices is overwritten, and the newest is last. A change closes and replaces changed.
type saleMatches struct {
	live, final []payment.Payment
	changed     chan struct{}
}

// saleTable matches payments with the open waits, and indexes final ones for the waits that start later.
// Nothing in it runs on the event loop. See journal/payment-wait.md.
type saleTable struct {
	seed      maphash.Seed
	waitCount atomic.Int64
	// areWaitsDisabled means that no request is held.
	areWaitsDisabled atomic.Bool

	mutex sync.Mutex
	waits map[sale]map[uint64]*saleWait // by omitMinAmount, then by minAmount
	// waitFilter counts the keys of waits by hashReference, which saves most payments their lookups.
	waitFilter      [waitFilterLength]uint32
	finals, applied saleIndex
	// restored holds the payments from before the start, newest first. It has the generations that applied leaves free.
	restored saleIndex
	keys     lane.KeySource // nil while no replica runs
	// recorded is the latest run of checkpoints whose payments were all added to applied or restored.
	recorded payment.EpochRange
}

func newSaleTable() *saleTable {
	return &saleTable{
		seed: maphash.MakeSeed(), waits: map[sale]map[uint64]*saleWait{},
		finals: saleIndex{maxGenerationCount: finalGenerationCount}, applied: saleIndex{maxGenerationCount: appliedGenerationCount},
		restored: saleIndex{maxGenerationCount: math.MaxInt},
	}
}

// addWait returns a wait that holds the indexed payments of awaited and gets the later ones. The caller must call removeWait.
func (t *saleTable) addWait(awaited sale) *saleWait {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := awaited.omitMinAmount()
	if t.waits[key] == nil {
		t.waits[key] = map[uint64]*saleWait{}
	}
	wait := t.waits[key][awaited.minAmount]
	if wait == nil {
		wait = &saleWait{saleMatches: saleMatches{changed: make(chan struct{})}}
		t.waits[key][awaited.minAmount] = wait
		*t.getFilterCount(t.hashReference(awaited))++
		t.addIndexedMatches(wait, awaited, &t.finals)
		t.addIndexedMatches(wait, awaited, &t.applied)
		t.addIndexedMatches(wait, awaited, &t.restored)
		slices.Reverse(wait.final)
	}
	wait.requestCount++
	t.waitCount.Add(1)
	return wait
}

func (t *saleTable) addIndexedMatches(wait *saleWait, awaited sale, index *saleIndex) {
	records := index.iterateRecords(t.hashReference(awaited), awaited.amount)
	if awaited.minAmount != 0 {
		records = index.iterateFromMagnitude(t.hashReference(awaited), awaited.minAmount)
	}
	for record := range records {
		if t.keys == nil || len(wait.final) == maxFinalMatches || wait.skippedCount == maxSkippedMatches {
			return
		} else if record.Amount < awaited.minAmount {
			wait.skippedCount++
			continue
		}
		if record.payerIndex != lane.NoIndex {
			record.Payer = t.keys.GetKey(record.payerIndex)
		}
		record.Payee, record.Reference = awaited.payee, awaited.reference
		wait.addMatch(&record.Payment, true)
	}
}

// hasFinalPayment reports whether the indexes have a payment of any amount with the payee and the reference of awaited.
func (t *saleTable) hasFinalPayment(awaited sale) bool {
	hash := t.hashReference(awaited)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, index := range [...]*saleIndex{&t.finals, &t.applied, &t.restored} {
		for range index.iterateRecords(hash, 0) {
			return true
		}
	}
	return false
}

func (t *saleTable) hashReference(hashed sale) uint64 {
	return maphash.Comparable(t.seed, sale{payee: hashed.payee, reference: hashed.reference})
}

func (t *saleTable) getFilterCount(hash uint64) *uint32 { return &t.waitFilter[hash%waitFilterLength] }

func (t *saleTable) removeWait(awaited sale, wait *saleWait) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waitCount.Add(-1)
	if wait.requestCount--; wait.requestCount == 0 {
		key := awaited.omitMinAmount()
		if delete(t.waits[key], awaited.minAmount); len(t.waits[key]) == 0 {
			delete(t.waits, key)
		}
		*t.getFilterCount(t.hashReference(awaited))--
	}
}

func (t *saleTable) getMatches(wait *saleWait) saleMatches {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return wait.saleMatches
}

func (w *saleWait) addMatch(fields *payment.Payment, isFinal bool) {
	matches, limit := &w.live, maxLiveMatches
	if isFinal {
		matches, limit = &w.final, maxFinalMatches
		if index := slices.Index(w.live, *fields); index >= 0 {
			w.live = slices.Delete(slices.Clone(w.live), index, index+1)
		}
	}
	if (isFinal || len(*matches) < limit) && fields.Validate() == nil && !slices.Contains(*matches, *fields) {
		close(w.changed)
		kept := (*matches)[max(len(*matches)+1-limit, 0):]
		*matches, w.changed = append(kept, *fields), make(chan struct{})
	}
}

// matchBlock takes up to finalBlockLength payments, and requires the mutex. index is nil for payments that are not final.
// Its first loops let the cache misses overlap.
func (t *saleTable) matchBlock(block []*lane.Payment, index *saleIndex, number uint64) {
	var hashes [finalBlockLength]uint64
	var loaded uint64
	for _, matched := range block {
		loaded |= uint64(matched.Payee[0]|matched.Reference[15]) | uint64(matched.PayerIndex)
	}
	for position, matched := range block {
		hashes[position] = t.hashReference(sale{payee: matched.Payee, reference: matched.Reference})
	}
	if runtime.KeepAlive(loaded); index != nil {
		index.prefetchHeads(hashes[:len(block)])
	}
	for position, matched := range block {
		if matched.Reference == (payment.Reference{}) || matched.IsVoid() { // The zero reference identifies no sale.
			continue
		}
		if index != nil {
			index.addPayment(hashes[position], matched, number)
		}
		if *t.getFilterCount(hashes[position]) > 0 {
			t.matchWaits(matched, index != nil)
		}
	}
}

func (t *saleTable) matchWaits(matched *lane.Payment, isFinal bool) {
	if isFinal {
		for minAmount, wait := range t.waits[sale{payee: matched.Payee, reference: matched.Reference}] {
			if matched.Amount >= minAmount {
				wait.addMatch(&matched.Payment, true)
			}
		}
	}
	if wait := t.waits[sale{payee: matched.Payee, reference: matched.Reference, amount: matched.Amount}][0]; wait != nil {
		wait.addMatch(&matched.Payment, isFinal)
	}
}

// recordLive takes up to finalBlockLength payments.
func (t *saleTable) recordLive(block []lane.Payment) {
	var payments [finalBlockLength]*lane.Payment
	for position := range block {
		payments[position] = &block[position]
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.matchBlock(payments[:len(block)], nil, 0)
}

// recordFinals takes up to finalBlockLength payments.
func (t *saleTable) recordFinals(block []finality.Finalized) {
	var payments [finalBlockLength]*lane.Payment
	for position, final := range block {
		payments[position] = final.Payment
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.matchBlock(payments[:len(block)], &t.finals, 0)
}

// recordApplied also covers the payments that this validator has not finalized by rounds. index is applied or restored.
func (t *saleTable) recordApplied(block []*lane.Payment, index *saleIndex, number uint64) (isRestoredComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for part := range slices.Chunk(block, finalBlockLength) {
		t.matchBlock(part, index, number)
	}
	generations := t.restored.generations
	keptCount := min(len(generations), t.applied.maxGenerationCount-len(t.applied.generations))
	for _, dropped := range generations[keptCount:] {
		t.restored.droppedNumber = max(t.restored.droppedNumber, dropped.maxNumber)
	}
	t.restored.generations = slices.Delete(generations, keptCount, len(generations))
	return keptCount == len(generations)
}

// completeCheckpoint follows recordApplied of all payments of a checkpoint.
func (t *saleTable) completeCheckpoint(number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch recorded := &t.recorded; {
	case number+1 == recorded.First:
		recorded.First = number
	case number == recorded.Last+1 && recorded.Last > 0:
		recorded.Last = number
	case number > recorded.Last:
		*recorded = payment.EpochRange{First: number, Last: number}
	}
}

// getIndexedEpochs returns the checkpoints of which the indexes hold every payment.
func (t *saleTable) getIndexedEpochs() payment.EpochRange {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.keys == nil {
		return payment.EpochRange{}
	}
	return payment.EpochRange{First: max(t.recorded.First, t.applied.droppedNumber+1, t.restored.droppedNumber+1), Last: t.recorded.Last}
}

// RestoreSales indexes the payments of a checkpoint that precedes all indexed ones. It reports whether there was capacity for all.
func (s *Server) RestoreSales(number uint64, applied []*lane.Payment) bool {
	for block := range lane.PrefetchBlocks(applied) {
		if !s.sales.recordApplied(block, &s.sales.restored, number) {
			return false
		}
	}
	s.sales.completeCheckpoint(number)
	return true
}

// SetAccountKeys selects the source of account keys, or none. It returns once no request uses the previous one.
func (s *Server) SetAccountKeys(keys lane.KeySource) {
	s.sales.mutex.Lock()
	defer s.sales.mutex.Unlock()
	s.sales.keys = keys
}

// HasSaleWaits reports whether MatchBatches has anything to do. It does not block.
func (s *Server) HasSaleWaits() bool { return s.sales.waitCount.Load() > 0 }

// SetSaleWaitsEnabled ends the open waits and holds no new one while isEnabled is false.
// A validator that learns of no payment must not keep a till from changing its gateway.
func (s *Server) SetSaleWaitsEnabled(isEnabled bool) {
	t := s.sales
	if wereDisabled := t.areWaitsDisabled.Swap(!isEnabled); isEnabled || wereDisabled {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, waits := range t.waits {
		for _, wait := range waits {
			close(wait.changed)
			wait.changed = make(chan struct{})
		}
	}
}

// MatchBatches lets the open waits ask for the attestations of their payments ahead of the outcome.
func (s *Server) MatchBatches(batches []*lane.Batch) {
	for _, batch := range batches {
		for block := range slices.Chunk(batch.Payments, finalBlockLength) {
			s.sales.recordLive(block)
		}
	}
}
