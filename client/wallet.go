package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/payment"
)

const (
	// DefaultLifetime is the time to expiry of a payment whose request names none.
	DefaultLifetime = time.Minute
	// DefaultRetention is the default and the minimum of WalletConfig.Retention.
	DefaultRetention = 31 * 24 * time.Hour

	// maxPendingCount is the most payments of one payer that a gateway admits at once.
	maxPendingCount = 1 << 14
	// The log is rewritten when it has grown by minRewriteRecordCount and by twice its last size.
	minRewriteRecordCount = 1 << 12
)

// ErrWalletLocked means that another Wallet, in any process, has the file open.
var ErrWalletLocked = walletlog.ErrLocked

// ErrWalletFull means that too many payments are pending. No payment was signed.
var ErrWalletFull = errors.New("wallet is full")

// ErrWalletClosed is the error of a call after Close.
var ErrWalletClosed = errors.New("wallet is closed")

// WalletConfig configures a Wallet.
type WalletConfig struct {
	Client *Client
	Key    *payment.Key
	// Path is the wallet's file. It holds no secret. Use one file per key and network. After some
	// thousand payments, Path + ".index" holds the older ones; copy and back up the two together.
	Path string
	// Retention is how long after a payment's expiry Send still recognizes its request, at least DefaultRetention.
	Retention time.Duration
	// KeepSigned keeps the wallet from cancelling a payment from Sign before its expiry. Set it if shops
	// hold such payments for a while. Until they submit them, later payments cannot become final.
	KeepSigned bool
	// OnSettle, if not nil, receives the outcomes of payments that the wallet resubmitted or cancelled on its own.
	// Calls can be concurrent, and must not call Close.
	OnSettle func(Settlement)
}

// Settlement is what Client.Submit returned for one payment.
type Settlement struct {
	Payment payment.Signed
	Result  Result
	Err     error
}

// Wallet signs and sends the payments of one account. Each payment is on disk before it leaves the
// process. It is safe for concurrent use: call Send from many goroutines to have many payments in flight.
type Wallet struct {
	config      WalletConfig
	lifetime    context.Context
	cancel      context.CancelFunc
	submissions sync.WaitGroup
	refreshSlot chan struct{} // held while the sequence number is fetched
	// archiveExclusions maps a base URL to the time.Time until which purchases do not search it as an archive.
	archiveExclusions sync.Map

	mutex                          sync.Mutex // guards the following fields and all entries
	log                            *walletlog.Log
	state                          *walletState
	idle                           map[*walletEntry]struct{}        // pending entries that may have no running submission
	cancellations                  map[*walletEntry]<-chan struct{} // that a purchase has started; each channel closes at the end
	recordCount, rewriteThreshold  int
	isSequenceKnown, isSequenceOld bool
	isOffline                      bool      // no gateway answered the latest account query
	queryRetryTime                 time.Time // from which purchases repeat a failed account query; zero after a success
	isClosed                       bool
}

// OpenWallet locks the wallet's file, creating it if necessary. It sends no request.
func OpenWallet(config WalletConfig) (*Wallet, error) {
	if config.Client == nil || config.Key == nil || config.Path == "" || config.Retention < 0 {
		return nil, errors.New("client: WalletConfig needs Client, Key and Path, and a Retention of at least 0")
	}
	config.Retention = max(config.Retention, DefaultRetention)
	log, content, err := walletlog.Open(config.Path, config.Client.config.Network.GetID(), config.Key.GetAddress())
	if err != nil {
		return nil, err
	}
	w := &Wallet{
		config: config, refreshSlot: make(chan struct{}, 1), log: log, state: newWalletState(content), idle: map[*walletEntry]struct{}{},
		cancellations: map[*walletEntry]<-chan struct{}{}, recordCount: len(content.Records), isSequenceOld: true,
	}
	w.isSequenceKnown = w.state.getFirstUnspent() > 0 || slices.ContainsFunc(content.Records, func(record walletlog.Record) bool { return !record.IsFiller })
	w.rewriteThreshold = computeRewriteThreshold(len(w.state.pending))
	for _, entry := range w.state.pending {
		w.idle[entry] = struct{}{}
	}
	w.lifetime, w.cancel = context.WithCancel(context.Background())
	return w, nil
}

// Close interrupts all submissions, whose payments stay pending, and unlocks the file.
func (w *Wallet) Close() error {
	w.mutex.Lock()
	wasClosed := w.isClosed
	w.isClosed = true
	w.mutex.Unlock()
	if wasClosed {
		return nil
	}
	w.cancel()
	w.submissions.Wait()
	return w.log.Close()
}

// Send pays a request and returns like Client.Submit. An ExpiresAt of 0 selects DefaultLifetime.
//
// A request with a non-zero reference is paid at most once by this wallet file: for Retention after
// the expiry of a payment with the same payee, amount and reference that is not refused, Send returns
// the outcome of that payment. So after an *OutcomeUnknownError or a crash, repeat the call. Without a
// reference, call Resume instead. The ledger does not compare references, so a second device with the
// same key and its own file can pay the request again, unless the gateways still list the first payment as final.
//
// Send replaces a refused payment only if the refusal was recorded, or the payment had expired, before
// the call. It never replaces one that Cancel has named.
//
// Earlier payments must be settled first. Send resubmits those that it sent with an unknown outcome, and
// cancels those that were declined or that no shop has submitted. If that fails, it returns a *DeclinedError.
func (w *Wallet) Send(ctx context.Context, request payment.Request) (payment.Signed, Result, error) {
	ctx, cancel := w.config.Client.limitContext(ctx)
	defer cancel()
	current, err := w.newPurchase(request, false)
	if err != nil {
		return payment.Signed{}, Result{}, err
	}
	for isRetry := false; ; isRetry = true {
		started, err := w.startPayment(ctx, current)
		if err != nil {
			return payment.Signed{}, Result{}, err
		}
		settlement := w.runPurchase(ctx, current, started)
		w.mutex.Lock()
		canReplace := current.canReplace(started.entry)
		w.mutex.Unlock()
		if !canReplace || started.isNew || isRetry || isExpired(request.ExpiresAt) {
			return settlement.Payment, settlement.Result, settlement.Err
		}
	}
}

// Sign records and returns the payment for a request without submitting it, so that the shop's
// terminal can. The wallet never submits it unless Send gets the same request or Resume is called.
//
// Like Send, it first cancels the payments that no shop has submitted. With WalletConfig.KeepSigned or
// without a connection it keeps them, and the series becomes final in order. For a request that Cancel has
// named, or whose payment was discarded, it returns a *RefusedError or an *OutcomeUnknownError unless that payment is final.
func (w *Wallet) Sign(ctx context.Context, request payment.Request) (payment.Signed, error) {
	ctx, cancel := w.config.Client.limitContext(ctx)
	defer cancel()
	current, err := w.newPurchase(request, true)
	if err != nil {
		return payment.Signed{}, err
	}
	started, err := w.startPayment(ctx, current)
	if err != nil {
		return payment.Signed{}, err
	}
	defer w.submissions.Done()
	entry := started.entry
	w.mutex.Lock()
	switch {
	case entry.State == walletlog.StateRefused:
		err = &RefusedError{PaymentID: w.computeID(entry), Reason: entry.Reason}
	case entry.State == walletlog.StateDiscarded:
		err = &OutcomeUnknownError{PaymentID: w.computeID(entry), Cause: errForgotten}
	case entry.State == walletlog.StatePending && !started.isNew:
		entry.HandedOverAtMillis = time.Now().UnixMilli()
		err = w.recordState(entry, walletlog.StatePending)
	}
	w.endSubmission(entry)
	w.mutex.Unlock()
	if err = cmp.Or(err, w.log.Sync()); err != nil {
		return payment.Signed{}, err
	}
	return entry.Signed, nil
}

// ListPending returns the payments whose outcome the wallet does not know, by sequence number.
func (w *Wallet) ListPending() []payment.Signed {
	return w.listPayments(func(*walletEntry) bool { return true })
}

// ListSent is ListPending without the payments from Sign. A file of version 1 does not tell those apart.
func (w *Wallet) ListSent() []payment.Signed {
	return w.listPayments(func(entry *walletEntry) bool { return entry.HandedOverAtMillis <= walletlog.UnknownHandOverMillis })
}

func (w *Wallet) listPayments(isSelected func(*walletEntry) bool) []payment.Signed {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var payments []payment.Signed
	for _, entry := range w.state.listPending() {
		if isSelected(entry) && !w.state.isFillerBehindGap(entry) {
			payments = append(payments, entry.Signed)
		}
	}
	return payments
}

// Resume submits every pending payment again, including those from Sign, and returns the outcomes by
// sequence number. It cancels instead a payment that two gateways declined or whose cancellation is unfinished.
func (w *Wallet) Resume(ctx context.Context) ([]Settlement, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.settlePending(ctx, func(entry *walletEntry) (isSelected, isCancelled bool) { return true, entry.IsAbandoned })
}

// Cancel cancels the pending payments with these IDs, and returns their outcomes by sequence number,
// each as from Client.CancelWithKey. A payment behind an earlier pending one has no outcome until that one has.
// The wallet never signs their requests again.
func (w *Wallet) Cancel(ctx context.Context, ids ...payment.ID) ([]Settlement, error) {
	isPending := map[payment.ID]bool{}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, entry := range w.state.pending {
		isPending[w.computeID(entry)] = true
	}
	isRequested := map[payment.ID]bool{}
	for _, id := range ids {
		if isRequested[id] = true; !isPending[id] {
			return nil, fmt.Errorf("payment %s is not pending in this wallet", id)
		}
	}
	return w.settlePending(ctx, func(entry *walletEntry) (isSelected, isCancelled bool) {
		if isSelected = isRequested[w.computeID(entry)]; isSelected && !entry.IsCancelledByPayer {
			entry.IsAbandoned, entry.IsCancelledByPayer = true, true
			_ = w.recordState(entry, walletlog.StatePending) // The Sync before the void reports the failure.
		}
		return isSelected, true
	})
}

// settlePending requires the mutex, and releases it while it waits.
func (w *Wallet) settlePending(ctx context.Context, selectEntry func(*walletEntry) (isSelected, isCancelled bool)) ([]Settlement, error) {
	ctx, cancel := w.config.Client.limitContext(ctx)
	defer cancel()
	defer context.AfterFunc(w.lifetime, cancel)()
	if w.isClosed {
		return nil, ErrWalletClosed
	}
	var submissions []startedSubmission
	for _, entry := range w.state.listPending() {
		if w.state.isFillerBehindGap(entry) {
			continue
		}
		if isSelected, isCancelled := selectEntry(entry); isSelected && isCancelled {
			submissions = append(submissions, w.beginCancellation(entry))
		} else if isSelected {
			submissions = append(submissions, w.beginSubmission(entry))
		}
	}
	w.isSequenceOld = true
	if len(submissions) == 0 {
		return nil, nil
	}
	w.mutex.Unlock()
	settlements := make([]Settlement, len(submissions))
	var group sync.WaitGroup
	for index, started := range submissions {
		group.Go(func() { settlements[index] = w.runSubmission(ctx, started) })
	}
	_, _, _ = w.refreshSequence(ctx, false) // Without an answer, the wallet's own records show the gaps.
	w.mutex.Lock()
	w.resumeFillers()
	w.mutex.Unlock()
	group.Wait()
	w.mutex.Lock()
	w.awaitAll(ctx, w.listFillers()) // A process can end right after the call.
	for _, entry := range w.state.pending {
		w.discardUnusedFiller(entry)
	}
	return settlements, nil
}

// Discard stops resubmitting a pending payment whose outcome no gateway can tell any more. Its coin must be
// spent, so that the wallet cannot sign a rival of it. It may be final, so Send does not pay its request again.
func (w *Wallet) Discard(ctx context.Context, id payment.ID) error {
	ctx, cancel := w.config.Client.limitContext(ctx)
	defer cancel()
	w.mutex.Lock()
	w.isSequenceOld = true
	w.mutex.Unlock()
	if _, _, err := w.refreshSequence(ctx, true); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for sequence, entry := range w.state.pending {
		if w.computeID(entry) != id {
			continue
		}
		if !w.state.isConfirmedSpent(entry) && w.state.isClaimedSpent(entry) {
			w.probeSequences(ctx, w.state.findFreeSequence())
		}
		if w.isClosed {
			return ErrWalletClosed
		} else if entry.State != walletlog.StatePending {
			break
		} else if !w.state.isConfirmedSpent(entry) {
			return fmt.Errorf("payment %s can still become final, because sequence number %d is not confirmed as spent", id, sequence)
		}
		return w.recordState(entry, walletlog.StateDiscarded)
	}
	return fmt.Errorf("payment %s is not pending in this wallet", id)
}

func (w *Wallet) computeID(entry *walletEntry) payment.ID {
	return entry.Signed.ComputeID(w.config.Client.config.Network.GetID())
}

// findSale returns the latest payment of a request, or nil. The caller holds the mutex.
func (w *Wallet) findSale(key walletlog.SaleKey) (*walletEntry, error) {
	if w.isClosed {
		return nil, ErrWalletClosed
	}
	entry := w.state.sales[key]
	if entry == nil && key.Reference != (payment.Reference{}) {
		record, isFound, err := w.log.FindSale(key)
		if !isFound {
			return nil, err
		}
		entry = &walletEntry{Record: record}
	}
	return entry, nil
}

// signPayment spends the first free coin, and stores the payment in record. The caller holds the mutex.
func (w *Wallet) signPayment(fields payment.Payment, record walletlog.Record) (startedSubmission, error) {
	fields.Sequence = w.state.findFreeSequence()
	if fields.Sequence-w.state.getFirstUnspent() >= maxPendingCount {
		return startedSubmission{}, fmt.Errorf("%w: %d payments are pending", ErrWalletFull, len(w.state.pending))
	}
	return w.signAtSequence(fields, record)
}

// signFiller requires the mutex, and a coin without a pending payment.
func (w *Wallet) signFiller(sequence, expiresAt uint64) (startedSubmission, error) {
	fields := payment.Payment{Sequence: sequence, Payee: w.config.Key.GetAddress(), Amount: 1, ExpiresAt: min(expiresAt, payment.MaxExpiresAt)}
	return w.signAtSequence(fields, walletlog.Record{IsFiller: true})
}

func (w *Wallet) signAtSequence(fields payment.Payment, record walletlog.Record) (startedSubmission, error) {
	w.storeFirstUnspent()
	fields.ExpiresAt = cmp.Or(fields.ExpiresAt, uint64(time.Now().Add(DefaultLifetime).Unix()))
	entry := &walletEntry{Record: record, conflictCount: w.state.conflictCount}
	entry.Signed, _ = w.config.Key.Sign(w.config.Client.config.Network.GetID(), fields)
	if err := w.recordState(entry, walletlog.StatePending); err != nil {
		return startedSubmission{}, err
	}
	if !w.state.isFillerBehindGap(entry) {
		w.resumeAdjacentFillers(fields.Sequence)
	}
	started := w.beginSubmission(entry)
	started.isNew = true
	return started, nil
}

// recordState appends a change to the log and applies it. The caller holds the mutex.
func (w *Wallet) recordState(entry *walletEntry, state walletlog.State) error {
	if w.recordCount >= w.rewriteThreshold {
		w.state.hasSkippedCoin = w.state.hasSkippedCoin && time.Since(w.state.skipTime) < w.config.Retention
		content, settled := w.state.extractSettled()
		if err := w.log.Rewrite(content, settled, w.computeRetentionCutoff()); err != nil {
			return err
		}
		for index := range settled {
			delete(w.state.sales, walletlog.GetSaleKey(&settled[index].Signed.Payment))
		}
		w.recordCount, w.rewriteThreshold = len(content.Records), computeRewriteThreshold(len(content.Records))
	}
	record := entry.Record
	record.State = state
	if err := w.log.Append(&record); err != nil {
		return err
	}
	w.recordCount++
	w.state.setState(entry, state)
	delete(w.idle, entry)
	return nil
}

// computeRetentionCutoff returns the Unix time before which a sale can be forgotten. The clocks of both
// the device and the gateways must have passed it, so that one wrong clock erases nothing.
func (w *Wallet) computeRetentionCutoff() uint64 {
	gatewayTime, isKnown := w.config.Client.checks.getGatewayTime()
	if !isKnown {
		return 0
	}
	return uint64(max(min(time.Now().Unix(), gatewayTime.Unix())-int64(w.config.Retention.Seconds()), 0))
}

func computeRewriteThreshold(retainedCount int) int { return 3*retainedCount + minRewriteRecordCount }
