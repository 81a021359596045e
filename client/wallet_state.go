package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// walletEntry is a payment that the wallet has signed.
type walletEntry struct {
	walletlog.Record
	// submissionCount counts submissions and hand-overs since the entry became pending.
	// activeCount counts the submissions that are running.
	submissionCount, activeCount int
	conflictCount                uint64        // that of the state when the payment was signed
	isCancelled                  bool          // its latest submission is a cancellation
	wasCancelledUnexpired        bool          // a cancellation of this process began before the expiry
	lastFailure                  error         // of its latest submission
	settled                      chan struct{} // closed when the entry stops being pending
}

func (e *walletEntry) getSaleKey() walletlog.SaleKey { return walletlog.GetSaleKey(&e.Signed.Payment) }

// walletState assigns sequence numbers. Its invariant is that a coin has at most one pending payment,
// so the wallet signs a rival only of a payment that is refused, or that a file of version 1 lists as declined.
type walletState struct {
	pending map[uint64]*walletEntry // by sequence number
	// sales holds the latest payment of each request with a reference, until it is settled and moves to the index on disk.
	sales map[walletlog.SaleKey]*walletEntry

	// Coins below spentCount are spent, by a verified final payment. The other counts have no proof and can decrease.
	spentCount       uint64
	conflictCount    uint64 // follows a payment whose refusal was verified before its expiry
	confirmedCount   uint64 // from the latest confirmed account answer of this process
	reportedCount    uint64 // from the same answer, or from the file; a signed payment raises it to getFirstUnspent
	unconfirmedCount uint64 // from a later answer of one gateway; it selects no coin
	highestClaim     uint64 // of any gateway in the latest account query; it selects no coin
	// cursor is a sequence number below which every unspent coin has a pending payment.
	cursor uint64
	// skipTime is at least the time at which the wallet last skipped a coin that it had not signed.
	skipTime time.Time
	// hasSkippedCoin is true from such a skip until the first rewrite of the log that is WalletConfig.Retention after skipTime.
	hasSkippedCoin bool
	// unverified holds the pending payments that a purchase has passed although another file can have spent their coins.
	unverified map[*walletEntry]struct{}
}

func newWalletState(content walletlog.Content) *walletState {
	s := &walletState{pending: map[uint64]*walletEntry{}, sales: map[walletlog.SaleKey]*walletEntry{}, spentCount: content.SpentCount, reportedCount: content.ReportedCount}
	s.unverified = map[*walletEntry]struct{}{}
	signedCount, hasSkipped, freed := content.SpentCount, false, freedCoins{}
	for _, record := range content.Records {
		if record.IsFiller && record.State == walletlog.StateDiscarded && record.HandedOverAtMillis > walletlog.UnknownHandOverMillis {
			s.skipTime, s.hasSkippedCoin = time.UnixMilli(record.HandedOverAtMillis), true // See extractSettled.
			continue
		}
		hasSkipped = hasSkipped || record.Signed.Sequence > signedCount || record.Reason == payment.ReasonConflict
		if !record.IsFiller || record.State == walletlog.StateFinal { // A probe can have any sequence number.
			s.hasSkippedCoin = s.hasSkippedCoin || record.Signed.Sequence > signedCount
			signedCount = max(signedCount, record.Signed.Sequence+1)
		}
		entry := s.pending[record.Signed.Sequence]
		if entry == nil || entry.Signed != record.Signed {
			entry = &walletEntry{}
			if (!record.IsFiller || record.State == walletlog.StateFinal) && freed.removeBelow(record.Signed.Sequence) {
				hasSkipped, s.hasSkippedCoin = true, true
			}
			// The skip precedes the expiry of the next payment that this file signs. An adopted payment can have expired before it.
			if hasSkipped && record.State == walletlog.StatePending {
				s.skipTime, hasSkipped = time.Unix(min(int64(record.Signed.ExpiresAt), time.Now().Unix()), 0), false
			}
		}
		freed.recordState(&record)
		entry.Record = record
		s.setState(entry, record.State)
		// An account query can miss a recent refusal. A later payment ends the claim, in case it is false.
		if record.State == walletlog.StatePending {
			s.conflictCount = 0
		} else if record.Reason == payment.ReasonConflict {
			s.conflictCount = max(s.conflictCount, record.Signed.Sequence+1)
		}
	}
	isReportedAhead := content.ReportedCount > signedCount || freed.removeBelow(content.ReportedCount)
	s.hasSkippedCoin = s.hasSkippedCoin || isReportedAhead
	if hasSkipped || isReportedAhead {
		s.skipTime = time.Now()
	}
	return s
}

// freedCoins holds, in ascending order, the sequence numbers whose latest record is a refusal that spends no coin.
// Only another file can have spent those.
type freedCoins []uint64

func (c *freedCoins) recordState(record *walletlog.Record) {
	index, isListed := slices.BinarySearch(*c, record.Signed.Sequence)
	switch isFreed := record.State == walletlog.StateRefused && record.Reason != payment.ReasonConflict; {
	case isFreed && !isListed:
		*c = slices.Insert(*c, index, record.Signed.Sequence)
	case !isFreed && isListed:
		*c = slices.Delete(*c, index, index+1)
	}
}

// removeBelow reports whether it has removed any sequence number.
func (c *freedCoins) removeBelow(end uint64) bool {
	count, _ := slices.BinarySearch(*c, end)
	*c = (*c)[count:]
	return count > 0
}

func (s *walletState) setState(entry *walletEntry, state walletlog.State) {
	sequence, key := entry.Signed.Sequence, entry.getSaleKey()
	switch isPending := s.pending[sequence] == entry; {
	case isPending && state != walletlog.StatePending:
		delete(s.pending, sequence)
		delete(s.unverified, entry)
		close(entry.settled)
		s.cursor = min(s.cursor, sequence)
	case !isPending && state == walletlog.StatePending:
		s.pending[sequence], entry.settled = entry, make(chan struct{})
	}
	if entry.State = state; key.Reference != (payment.Reference{}) {
		s.sales[key] = entry
	}
	if state == walletlog.StateFinal { // R5: a payment is final only after all earlier ones.
		s.spentCount = max(s.spentCount, sequence+1)
	}
}

// getFirstUnspent returns the lowest sequence number that is not known or claimed to be spent.
func (s *walletState) getFirstUnspent() uint64 {
	return max(s.spentCount, s.reportedCount, s.conflictCount)
}

// isSpent reports whether the coin of a pending payment counts as spent, so that it needs no cancellation.
// One gateway's claim suffices only if the payment has expired.
func (s *walletState) isSpent(entry *walletEntry) bool {
	return s.isConfirmedSpent(entry) || s.isClaimedSpent(entry) && isExpired(entry.Signed.ExpiresAt)
}

func (s *walletState) isConfirmedSpent(entry *walletEntry) bool {
	return entry.Signed.Sequence < max(s.spentCount, s.confirmedCount, s.conflictCount)
}

func (s *walletState) isClaimedSpent(entry *walletEntry) bool {
	return entry.Signed.Sequence < max(s.getFirstUnspent(), s.unconfirmedCount)
}

// isSpentByAnyClaim is isClaimedSpent that also believes a gateway which another one contradicts.
func (s *walletState) isSpentByAnyClaim(entry *walletEntry) bool {
	return s.isClaimedSpent(entry) || entry.Signed.Sequence < s.highestClaim
}

// isBehindWideGap reports whether too many free coins precede a payment to fill them. It then blocks no
// purchase and cannot become final. It expires, unless later purchases narrow the gap.
func (s *walletState) isBehindWideGap(entry *walletEntry) bool {
	free := s.findFreeSequence()
	return entry.Signed.Sequence > free && entry.Signed.Sequence-free > uint64(len(s.pending)+maxFillerCount)
}

// isFillerBehindGap reports whether entry is a filler that a free coin precedes, such as a failed probe.
func (s *walletState) isFillerBehindGap(entry *walletEntry) bool {
	return entry.IsFiller && entry.Signed.Sequence > s.findFreeSequence()
}

// findFreeSequence returns the lowest unspent sequence number without a pending payment.
func (s *walletState) findFreeSequence() uint64 {
	s.cursor = max(s.cursor, s.getFirstUnspent())
	for s.pending[s.cursor] != nil {
		s.cursor++
	}
	return s.cursor
}

func compareSequences(left, right *walletEntry) int {
	return cmp.Compare(left.Signed.Sequence, right.Signed.Sequence)
}

func (s *walletState) listPending() []*walletEntry {
	return slices.SortedFunc(maps.Values(s.pending), compareSequences)
}

// extractSettled returns the sales that belong in the index, and the rest of the state.
func (s *walletState) extractSettled() (content walletlog.Content, settled []walletlog.Record) {
	content.SpentCount, content.ReportedCount = s.spentCount, s.getFirstUnspent()
	if s.hasSkippedCoin { // No filler is handed over, so this record is no payment. Earlier releases ignore it.
		content.Records = append(content.Records, walletlog.Record{State: walletlog.StateDiscarded, IsFiller: true, HandedOverAtMillis: s.skipTime.UnixMilli()})
	}
	for _, entry := range s.sales {
		if entry.State != walletlog.StatePending {
			settled = append(settled, entry.Record)
		}
	}
	for _, entry := range s.listPending() {
		content.Records = append(content.Records, entry.Record)
	}
	return content, settled
}
