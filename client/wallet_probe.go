package client

// A payment with a false sequence number can have no outcome, and its request cannot be paid again until it expires.
// So the wallet tests a doubtful number with a probe: a filler with that number. By R5, a final probe proves that all
// earlier coins are spent. A probe that is too high stays behind a gap until it expires, or later payments reach it.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

// verifyAndAdoptAccount probes the claims of an answer if it is doubtful. It releases the mutex while it waits.
func (w *Wallet) verifyAndAdoptAccount(ctx context.Context, answer accountAnswer, mayProbe bool) error {
	if !answer.isConfirmed && w.probeSkippedCoins(ctx, answer.claims) {
		return nil
	}
	s, expected := w.state, w.state.findFreeSequence()
	claims := answer.claims
	if answer.isConfirmed {
		claims = []accountClaim{{Account: answer.Account}}
	}
	var sequences []uint64
	highest := expected
	s.highestClaim = 0
	for _, claim := range claims {
		s.highestClaim = max(s.highestClaim, claim.NextSequence)
		if claim.NextSequence >= expected && claim.Account != (payment.Account{}) {
			sequences, highest = append(sequences, claim.NextSequence), max(highest, claim.NextSequence)
		}
	}
	if w.config.KeepSigned && s.highestClaim > max(answer.NextSequence, s.getFirstUnspent()) {
		s.skipTime = time.Now() // If that claim is true, another file can have spent a coin of the series.
	}
	isContradicted := !answer.isConfirmed && (w.isSequenceKnown || len(claims) > 1)
	if highest == expected || w.config.Client.config.TrustGateways || !isContradicted && highest-expected <= maxFillerCount {
		return w.adoptAccount(answer)
	}
	if !mayProbe {
		return &UnconfirmedAccountError{answer.Account}
	}
	// Unless a probe refutes them, the wallet's own records and one gateway outweigh another gateway.
	hasFallback := w.isSequenceKnown && answer.NextSequence <= expected
	if hasFallback && w.config.KeepSigned && answer.NextSequence < expected && answer.NextSequence >= s.getFirstUnspent() {
		return w.adoptAccount(answer) // Shops hold a series, and none of them would submit a failed probe that it reaches.
	}
	if earlier := s.pending[answer.NextSequence]; hasFallback && earlier != nil && earlier.IsFiller {
		// An undelivered probe explains the lower claim. Its outcome can be old, so the next coin needs another probe.
		if w.probeWithTimeout(ctx, answer.NextSequence); earlier.State != walletlog.StatePending {
			expected = s.findFreeSequence()
			sequences = append(sequences, expected)
		}
	}
	isFinal := w.probeLowestFirst(ctx, sequences, hasFallback)
	if s.getFirstUnspent() > expected+1 {
		s.skipTime, s.hasSkippedCoin = time.Now(), true
	}
	switch {
	case w.isClosed:
		return ErrWalletClosed
	case isFinal || s.getFirstUnspent() > highest:
		w.isSequenceKnown = true
		w.storeFirstUnspent()
		return nil
	case hasFallback && s.conflictCount <= expected:
		return w.adoptAccount(answer)
	}
	return fmt.Errorf("a gateway reports next_sequence %d, the wallet file implies %d, and a payment to the account itself did not verify the report; repeat with other gateways", highest, expected)
}

// probeSkippedCoins probes the claims that a coin is unspent which the wallet has skipped without a proof, and reports
// whether one was true. It releases the mutex while it waits.
func (w *Wallet) probeSkippedCoins(ctx context.Context, claims []accountClaim) bool {
	s := w.state
	var sequences []uint64
	for _, claim := range claims {
		isUnproven := claim.NextSequence >= max(s.spentCount, s.conflictCount) && claim.NextSequence < s.reportedCount
		if isUnproven && claim.Account != (payment.Account{}) && s.pending[claim.NextSequence] == nil {
			sequences = append(sequences, claim.NextSequence)
		}
	}
	if len(sequences) == 0 || !w.probeWithTimeout(ctx, sequences...) || w.isClosed {
		return false
	}
	s.reportedCount, s.unconfirmedCount, s.cursor = 0, 0, 0 // The probe is new, so it has spent the latest coin.
	w.storeFirstUnspent()
	return true
}

// probeLowestFirst is probeSequences that signs the higher probes only if the lowest does not become final, because a failed one reserves its coin.
func (w *Wallet) probeLowestFirst(ctx context.Context, sequences []uint64, hasFallback bool) bool {
	if len(sequences) > 1 && w.probeWithTimeout(ctx, slices.Min(sequences)) {
		return true
	}
	sequences = slices.DeleteFunc(sequences, func(sequence uint64) bool { return sequence < w.state.getFirstUnspent() })
	if hasFallback {
		return w.probeWithTimeout(ctx, sequences...)
	}
	return w.probeSequences(ctx, sequences...)
}

// probeWithTimeout is probeSequences that leaves the caller at least half of its time.
func (w *Wallet) probeWithTimeout(ctx context.Context, sequences ...uint64) bool {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, min(accountTimeout, time.Until(deadline)/2))
	defer cancel()
	return w.probeSequences(ctx, sequences...)
}

// findBlockingFiller returns the filler of the first unspent coin if it expires within DefaultLifetime, as a probe does, or nil.
// An older one can be final and forgotten, which one gateway could hide. It requires the mutex.
func (w *Wallet) findBlockingFiller() *walletEntry {
	entry := w.state.pending[w.state.getFirstUnspent()]
	if entry == nil || !entry.IsFiller || isExpired(entry.Signed.ExpiresAt) || entry.Signed.ExpiresAt > uint64(w.getLatestTime().Add(DefaultLifetime).Unix()) {
		return nil
	}
	return entry
}

// discardUnusedFillers keeps a payment without a connection from following a probe that has expired behind a gap.
func (w *Wallet) discardUnusedFillers() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for entry := range w.idle {
		w.discardUnusedFiller(entry)
	}
}

// probeForgottenCoins probes the following coin if a gateway has answered a cancellation with an unconfirmed claim that its coin
// is spent. It releases the mutex while it waits.
func (w *Wallet) probeForgottenCoins(ctx context.Context) {
	var end uint64
	for sequence, entry := range w.state.pending {
		if entry.isCancelled && errors.Is(entry.lastFailure, errForgotten) && !w.state.isSpent(entry) {
			end = max(end, sequence+1)
		}
	}
	if end > 0 {
		ctx, cancel := context.WithTimeout(ctx, accountTimeout)
		defer cancel()
		w.probeSequences(ctx, end)
	}
}

// probeSequences submits a filler for each sequence number that has no other pending payment, and reports whether
// one became final. It releases the mutex while it waits.
func (w *Wallet) probeSequences(ctx context.Context, sequences ...uint64) bool {
	if ctx.Err() != nil {
		return false // A probe would reserve its coin without being sent.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var probes []*walletEntry
	var group sync.WaitGroup
	for _, sequence := range sequences {
		started, isStarted := w.beginProbe(sequence)
		if !isStarted {
			continue
		}
		probes = append(probes, started.entry)
		group.Go(func() {
			if w.runSubmission(ctx, started).Result.Status == payment.StatusFinal {
				cancel()
			}
		})
	}
	w.mutex.Unlock()
	group.Wait()
	w.mutex.Lock()
	return slices.ContainsFunc(probes, func(probe *walletEntry) bool { return probe.State == walletlog.StateFinal })
}

// beginProbe requires the mutex.
func (w *Wallet) beginProbe(sequence uint64) (started startedSubmission, isStarted bool) {
	entry := w.state.pending[sequence]
	switch {
	case w.isClosed || entry != nil && !entry.IsFiller:
		return started, false
	case entry != nil && !w.discardUnusedFiller(entry):
		return w.beginSubmission(entry), true
	}
	started, err := w.signFiller(sequence, uint64(w.getLatestTime().Add(DefaultLifetime).Unix()))
	return started, err == nil // The next record or Sync reports the failure.
}

// resumeAdjacentFillers submits the idle fillers that directly follow a new payment, which has closed the gap before them.
// It requires the mutex, and a wallet that is not closed.
func (w *Wallet) resumeAdjacentFillers(sequence uint64) {
	for entry := w.state.pending[sequence+1]; entry != nil && entry.IsFiller; entry = w.state.pending[entry.Signed.Sequence+1] {
		if entry.activeCount == 0 {
			go w.runSubmission(w.lifetime, w.beginSubmission(entry))
		}
	}
}
