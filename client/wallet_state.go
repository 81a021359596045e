package client

import (
	"cmp"
	"maps"
	"slices"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// walletEntry is a payment that the wallet has signed.
type walletEntry struct {
	walletlog.Record
	// submissionCount counts submissions and hand-overs since the entry became pending.
	// activeCount counts the submissions that are running.
	submissionCount, activeCount int
	isFiller                     bool
	settled                      chan struct{} // closed when the entry stops being pending
}

func (e *walletEntry) getSaleKey() walletlog.SaleKey { return walletlog.GetSaleKey(&e.Signed.Payment) }

// walletState assigns sequence numbers. Its invariant is that a coin has at most one pending payment,
// so the wallet signs a rival only of a payment that is refused or that every gateway declined.
type walletState struct {
	pending map[uint64]*walletEntry // by sequence number
	// sales holds the payments with a reference that are not refused, until they move to the index on disk.
	sales map[walletlog.SaleKey]*walletEntry
	// declined lists the declined members of sales by sequence number.
	declined map[uint64][]*walletEntry

	// Coins below spentCount are spent, by a verified outcome. Gateways claim the same of the coins
	// below reportedCount and conflictCount, so those two are not stored and can decrease.
	spentCount, reportedCount, conflictCount uint64
	// cursor is a sequence number below which every unspent coin has a pending payment.
	cursor uint64
}

func newWalletState(content walletlog.Content) *walletState {
	s := &walletState{
		pending: map[uint64]*walletEntry{}, sales: map[walletlog.SaleKey]*walletEntry{}, declined: map[uint64][]*walletEntry{},
		spentCount: content.SpentCount,
	}
	for _, record := range content.Records {
		entry := s.pending[record.Signed.Sequence]
		if entry == nil || entry.Signed != record.Signed {
			entry = &walletEntry{}
		}
		entry.Record = record
		s.setState(entry, record.State)
		entry.submissionCount = 1 // The previous process may have sent it.
	}
	return s
}

func (s *walletState) setState(entry *walletEntry, state walletlog.State) {
	sequence, key := entry.Signed.Sequence, entry.getSaleKey()
	if s.pending[sequence] == entry {
		delete(s.pending, sequence)
		close(entry.settled)
		s.cursor = min(s.cursor, sequence)
	}
	s.removeDeclined(sequence, func(other *walletEntry) bool { return other.Signed == entry.Signed })
	entry.State = state
	hasReference := key.Reference != payment.Reference{}
	if state == walletlog.StateRefused {
		if other := s.sales[key]; other != nil && other.Signed == entry.Signed {
			delete(s.sales, key)
		}
	} else if hasReference {
		s.sales[key] = entry
	}
	switch {
	case state == walletlog.StatePending:
		entry.submissionCount, entry.settled = 0, make(chan struct{})
		s.pending[sequence] = entry
	case state == walletlog.StateDeclined && hasReference:
		s.declined[sequence] = append(s.declined[sequence], entry)
	case state == walletlog.StateFinal:
		// R5: a payment is final only after all earlier ones. Its declined rivals can never be.
		s.spentCount = max(s.spentCount, sequence+1)
		s.removeDeclined(sequence, func(*walletEntry) bool { return true })
	}
}

// removeDeclined forgets the declined payments of one coin that match.
func (s *walletState) removeDeclined(sequence uint64, isMatch func(*walletEntry) bool) {
	kept := slices.DeleteFunc(s.declined[sequence], func(entry *walletEntry) bool {
		if !isMatch(entry) {
			return false
		}
		if key := entry.getSaleKey(); s.sales[key] == entry {
			delete(s.sales, key)
		}
		return true
	})
	if len(kept) == 0 {
		delete(s.declined, sequence)
	} else {
		s.declined[sequence] = kept
	}
}

// getFirstUnspent returns the lowest sequence number that is not known or claimed to be spent.
func (s *walletState) getFirstUnspent() uint64 {
	return max(s.spentCount, s.reportedCount, s.conflictCount)
}

// findFreeSequence returns the lowest unspent sequence number without a pending payment.
func (s *walletState) findFreeSequence() uint64 {
	s.cursor = max(s.cursor, s.getFirstUnspent())
	for s.pending[s.cursor] != nil {
		s.cursor++
	}
	return s.cursor
}

func (s *walletState) listPending() []*walletEntry {
	return slices.SortedFunc(maps.Values(s.pending), func(left, right *walletEntry) int {
		return cmp.Compare(left.Signed.Sequence, right.Signed.Sequence)
	})
}

// extractSettled removes the sales that belong in the index, and returns them and the rest of the state.
func (s *walletState) extractSettled() (content walletlog.Content, settled []walletlog.Record) {
	content.SpentCount = s.spentCount
	for key, entry := range s.sales {
		switch entry.State {
		case walletlog.StatePending:
		case walletlog.StateDeclined:
			content.Records = append(content.Records, entry.Record)
		default:
			settled = append(settled, entry.Record)
			delete(s.sales, key)
		}
	}
	for _, entry := range s.pending {
		content.Records = append(content.Records, entry.Record)
	}
	return content, settled
}
