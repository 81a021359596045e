package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// OnSettle, if not nil, receives the outcomes of payments that the wallet resubmitted on its own.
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

	mutex                          sync.Mutex // guards the following fields and all entries
	log                            *walletlog.Log
	state                          *walletState
	idle                           map[*walletEntry]struct{} // pending entries that may have no running submission
	recordCount, rewriteThreshold  int
	isSequenceKnown, isSequenceOld bool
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
		recordCount: len(content.Records), isSequenceKnown: content.SpentCount > 0 || len(content.Records) > 0, isSequenceOld: true,
	}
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
// same key and its own file can pay the request again.
//
// Earlier payments with an unknown outcome must be final first, so Send resubmits them too.
func (w *Wallet) Send(ctx context.Context, request payment.Request) (payment.Signed, Result, error) {
	ctx, cancel := w.config.Client.limitContext(ctx)
	defer cancel()
	for isRetry := false; ; isRetry = true {
		started, err := w.startPayment(ctx, request)
		if err != nil {
			return payment.Signed{}, Result{}, err
		}
		w.resubmitIdle()
		settlement := w.runSubmission(ctx, started)
		// The refusal of an earlier payment for the request makes it safe to sign a new one.
		_, isRefused := errors.AsType[*RefusedError](settlement.Err)
		if !isRefused || started.isNew || isRetry || isRequestExpired(request) {
			return settlement.Payment, settlement.Result, settlement.Err
		}
	}
}

// Sign records and returns the payment for a request without submitting it, so that the shop's
// terminal can. The payment is pending until a later Send or Resume submits it and learns its outcome.
//
// An earlier payment that expired with its coin unspent would block the new one, so Sign first tries
// to verify its refusal. Sign submits no earlier payment that has not expired.
func (w *Wallet) Sign(ctx context.Context, request payment.Request) (payment.Signed, error) {
	if err := w.refreshSequence(ctx); err != nil {
		return payment.Signed{}, err
	}
	w.settleExpired(ctx)
	started, err := w.startPayment(ctx, request)
	if err != nil {
		return payment.Signed{}, err
	}
	defer w.submissions.Done()
	err = w.log.Sync()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endSubmission(started.entry)
	if err != nil {
		return payment.Signed{}, err
	}
	return started.entry.Signed, nil
}

// ListPending returns the payments whose outcome the wallet does not know, by sequence number.
func (w *Wallet) ListPending() []payment.Signed {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var payments []payment.Signed
	for _, entry := range w.state.listPending() {
		payments = append(payments, entry.Signed)
	}
	return payments
}

// Resume submits every pending payment again and returns the outcomes by sequence number.
func (w *Wallet) Resume(ctx context.Context) ([]Settlement, error) {
	w.mutex.Lock()
	if w.isClosed {
		w.mutex.Unlock()
		return nil, ErrWalletClosed
	}
	entries := w.state.listPending()
	settlements := make([]Settlement, len(entries))
	var group sync.WaitGroup
	for index, entry := range entries {
		started := w.beginSubmission(entry)
		group.Go(func() { settlements[index] = w.runSubmission(ctx, started) })
	}
	w.fillGaps()
	w.mutex.Unlock()
	group.Wait()
	return settlements, nil
}

// Discard stops resubmitting a pending payment whose outcome no gateway can tell any more. Its coin must be
// spent, so that the wallet cannot sign a rival of it. It may be final, so Send does not pay its request again.
func (w *Wallet) Discard(ctx context.Context, id payment.ID) error {
	if err := w.refreshSequence(ctx); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for sequence, entry := range w.state.pending {
		if entry.Signed.ComputeID(w.config.Client.config.Network.GetID()) != id {
			continue
		}
		if sequence >= w.state.getFirstUnspent() {
			return fmt.Errorf("payment %s can still become final, because sequence number %d is unspent", id, sequence)
		}
		return w.recordState(entry, walletlog.StateDiscarded)
	}
	return fmt.Errorf("payment %s is not pending in this wallet", id)
}

func isRequestExpired(request payment.Request) bool {
	return request.ExpiresAt != 0 && request.ExpiresAt <= uint64(time.Now().Unix())
}

// startPayment finds or signs the payment for a request, and begins a submission of it.
func (w *Wallet) startPayment(ctx context.Context, request payment.Request) (startedSubmission, error) {
	fields := payment.Payment{Payee: request.Payee, Amount: request.Amount, Reference: request.Reference, ExpiresAt: request.ExpiresAt}
	if err := fields.Validate(); err != nil {
		return startedSubmission{}, err
	}
	if err := w.refreshSequence(ctx); err != nil {
		return startedSubmission{}, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for !w.isClosed {
		entry, err := w.findSale(walletlog.GetSaleKey(&fields))
		if err != nil {
			return startedSubmission{}, err
		}
		if entry == nil {
			if isRequestExpired(request) {
				return startedSubmission{}, fmt.Errorf("the request expired at %s", payment.FormatTime(request.ExpiresAt))
			}
			return w.signPayment(fields)
		}
		if entry.State != walletlog.StateDeclined {
			return w.beginSubmission(entry), nil
		}
		// A gateway can still hold the declined payment, so another coin could pay the request twice.
		rival := w.state.pending[entry.Signed.Sequence]
		if rival == nil {
			if err := w.recordState(entry, walletlog.StatePending); err != nil {
				return startedSubmission{}, err
			}
			defer w.fillGaps()
			return w.beginSubmission(entry), nil
		}
		if err := w.awaitSettlement(ctx, rival); err != nil {
			return startedSubmission{}, &OutcomeUnknownError{PaymentID: entry.Signed.ComputeID(w.config.Client.config.Network.GetID()), Cause: err}
		}
	}
	return startedSubmission{}, ErrWalletClosed
}

// findSale returns the payment of a request that is not refused, or nil. The caller holds the mutex.
func (w *Wallet) findSale(key walletlog.SaleKey) (*walletEntry, error) {
	if entry := w.state.sales[key]; entry != nil || key.Reference == (payment.Reference{}) {
		return entry, nil
	}
	record, isFound, err := w.log.FindSale(key)
	if !isFound {
		return nil, err
	}
	return &walletEntry{Record: record, submissionCount: 1}, nil
}

// awaitSettlement releases the mutex while it waits.
func (w *Wallet) awaitSettlement(ctx context.Context, entry *walletEntry) error {
	settled := entry.settled
	w.mutex.Unlock()
	defer w.mutex.Lock()
	w.resubmitIdle()
	select {
	case <-settled:
	case <-w.lifetime.Done():
	case <-ctx.Done():
		return fmt.Errorf("a rival with the same sequence number is pending: %w", ctx.Err())
	}
	return nil
}

// signPayment spends the first free coin. The caller holds the mutex.
func (w *Wallet) signPayment(fields payment.Payment) (startedSubmission, error) {
	if len(w.state.pending) >= maxPendingCount {
		return startedSubmission{}, fmt.Errorf("%w: %d payments are pending", ErrWalletFull, len(w.state.pending))
	}
	fields.Sequence = w.state.findFreeSequence()
	fields.ExpiresAt = cmp.Or(fields.ExpiresAt, uint64(time.Now().Add(DefaultLifetime).Unix()))
	entry := &walletEntry{}
	entry.Signed, _ = w.config.Key.Sign(w.config.Client.config.Network.GetID(), fields)
	if err := w.recordState(entry, walletlog.StatePending); err != nil {
		return startedSubmission{}, err
	}
	started := w.beginSubmission(entry)
	started.isNew = true
	return started, nil
}

// refreshSequence asks the gateways for the next sequence number after the wallet opens and after
// any outcome other than final. It fails only if the wallet has never known that number.
func (w *Wallet) refreshSequence(ctx context.Context) error {
	select {
	case w.refreshSlot <- struct{}{}:
		defer func() { <-w.refreshSlot }()
	case <-ctx.Done():
		return fmt.Errorf("no payment was signed: %w", ctx.Err())
	}
	w.mutex.Lock()
	isOld := w.isSequenceOld && !w.isClosed
	w.mutex.Unlock()
	if !isOld {
		return nil
	}
	account, err := w.config.Client.GetAccount(ctx, w.config.Key.GetAddress())
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		w.state.reportedCount, w.state.cursor, w.isSequenceKnown = account.NextSequence, 0, true
	} else if !w.isSequenceKnown || ctx.Err() != nil {
		return fmt.Errorf("no payment was signed, because the sequence number is unavailable: %w", err)
	}
	w.isSequenceOld = false
	return nil
}

// recordState appends a change to the log and applies it. The caller holds the mutex.
func (w *Wallet) recordState(entry *walletEntry, state walletlog.State) error {
	if w.recordCount >= w.rewriteThreshold {
		content, settled := w.state.extractSettled()
		if err := w.log.Rewrite(content, settled, uint64(max(time.Now().Add(-w.config.Retention).Unix(), 0))); err != nil {
			return err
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

func computeRewriteThreshold(retainedCount int) int { return 3*retainedCount + minRewriteRecordCount }
