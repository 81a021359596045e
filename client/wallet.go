package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"voltra.dev/voltra/internal/walletlog"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

const (
	// DefaultLifetime is the time to expiry of a payment whose request names none.
	DefaultLifetime = walletstate.DefaultLifetime
	// DefaultRetention is the default and the minimum of WalletConfig.Retention.
	DefaultRetention = 31 * 24 * time.Hour
	// maxRangedExpiryDistance bounds the time for which a payment with a distant last epoch, which no void can cancel yet,
	// stays chargeable. It exceeds payment.MaxRangedLifetime by the error of a clock that is set to another time zone.
	maxRangedExpiryDistance = 27 * time.Hour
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
	// Key is a *payment.Key, or a signer such as an HSM. The wallet signs one payment at a time.
	Key payment.Signer
	// Path is the wallet's file. It holds no secret. Use one file per key and network on each device. After some
	// thousand payments, Path + ".index" holds the older ones; copy and back up the two together.
	Path string
	// Retention is how long after a payment's expiry Send still recognizes its request, at least DefaultRetention.
	Retention time.Duration
	// KeepSigned keeps the wallet from cancelling or replacing a payment from Sign. Set it if shops
	// hold such payments for a while. Until they submit one without a LastEpoch, Send signs nothing.
	KeepSigned bool
	// ConfirmUnpaid, if not nil, is called before the wallet signs a request that has a reference and no LastEpoch, if another
	// wallet file can have paid it. It is also called for a request with a MinAmount and a LastEpoch if no gateway lists its payments, as without
	// a connection. It returns true if the request is unpaid. Otherwise the purchase is declined with CodeConfirmationRequired.
	ConfirmUnpaid func(payment.Request) bool
	// ConfirmRefunded, if not nil, is called instead of ConfirmUnpaid before a refund, if another wallet file can have refunded its sale. It returns the
	// sum of those refunds, which counts toward the sale. If that is unknown, or if this refund is among them, isKnown must be false, and
	// the refund is declined with CodeConfirmationRequired.
	ConfirmRefunded func(payment.Refund) (amount uint64, isKnown bool)
	// ConfirmSubmitted, if not nil, is called if Sign can neither cancel earlier payments from Sign nor learn their outcomes, as without
	// a connection. It returns true if their shops have accepted them all. Otherwise the purchase is declined with CodeSubmissionUnconfirmed.
	ConfirmSubmitted func(earlier []payment.Signed) bool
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
	config   WalletConfig
	lifetime context.Context // ends at Close
	cancel   context.CancelFunc
	running  sync.WaitGroup // calls and background tasks
	// keyTransfers is the set of the walletstate.SaleKey values that sendTransfer has sent. A shop can choose the same reference.
	keyTransfers sync.Map
	// These belong to the latest account read and to the latest search of a request.
	readFailure, searchFailure queryFailure

	mutex                        sync.Mutex // guards the following fields
	log                          *walletlog.Log
	machine                      *walletstate.Machine
	lastCallID                   walletstate.CallID
	taskEnded                    chan struct{} // closed at the end of the next task; nil while no call waits
	writeCount, rewriteThreshold int
	refunds                      *walletlog.Refunds          // nil until the first refund
	refundLocks                  map[refundKey]chan struct{} // Each is closed at the end of its call.
}

// OpenWallet locks the wallet's file, creating it if necessary. It sends no request.
func OpenWallet(config WalletConfig) (*Wallet, error) {
	if config.Client == nil || config.Key == nil || config.Path == "" || config.Retention < 0 {
		return nil, errors.New("client: WalletConfig needs Client, Key and Path, and a Retention of at least 0")
	}
	config.Retention = max(config.Retention, DefaultRetention)
	network := config.Client.config.Network.GetID()
	log, content, err := walletlog.Open(config.Path, network, config.Key.GetAddress())
	if err != nil {
		return nil, err
	}
	w := &Wallet{config: config, log: log, refundLocks: map[refundKey]chan struct{}{}, writeCount: len(content.Records), machine: walletstate.New(walletstate.Config{
		Network: network, Key: config.Key, Retention: config.Retention, KeepSigned: config.KeepSigned, TrustsGateways: config.Client.config.TrustGateways,
	}, content)}
	w.rewriteThreshold = computeRewriteThreshold(len(w.machine.ListPending()))
	w.lifetime, w.cancel = context.WithCancel(context.Background())
	return w, nil
}

// Close interrupts all submissions, whose payments stay pending, and unlocks the file.
func (w *Wallet) Close() error {
	w.mutex.Lock()
	wasClosed := w.lifetime.Err() != nil
	w.cancel()
	w.mutex.Unlock()
	if wasClosed {
		return nil
	}
	w.running.Wait()
	if w.refunds != nil {
		return errors.Join(w.refunds.Close(), w.log.Close())
	}
	return w.log.Close()
}

// Send pays a request and returns like Client.Submit. An ExpiresAt of 0 selects DefaultLifetime, unless there is a LastEpoch.
//
// The ledger settles a request with a LastEpoch once for this account, whichever devices send it. Any request with a non-zero
// reference is also paid at most once by this wallet file: for Retention after the expiry of a payment with the same payee,
// amount and reference that is not refused, Send returns the outcome of that payment, with Result.IsRepeat. So after
// an *OutcomeUnknownError or a crash, repeat the call. Without a reference, call Resume instead.
// With a MinAmount, another amount is the same request, and another device's amount counts if a gateway proves it.
// A reusable request counts as one without a reference. A paid one counts as pending again if a certified account shows that a restore has lost it.
//
// Send replaces a cancelled payment only if the refusal was recorded, or the payment had expired, before
// the call. It never replaces one that Cancel has named. The refusal of a request with a LastEpoch is permanent.
//
// Send also resubmits the earlier payments that it sent with an unknown outcome, and cancels those that no shop has
// submitted. If a payment without a LastEpoch would have to wait behind one of the latter, it returns a *DeclinedError.
// With a reference, it also does if none of the former gets an outcome in time.
func (w *Wallet) Send(ctx context.Context, request payment.Request) (payment.Signed, Result, error) {
	return w.sendRequest(ctx, request, w.config.ConfirmUnpaid)
}

func (w *Wallet) sendRequest(ctx context.Context, request payment.Request, confirmUnpaid func(payment.Request) bool) (payment.Signed, Result, error) {
	reply, settlements, err := w.runPurchase(ctx, walletstate.StartPurchase{Request: request}, confirmUnpaid)
	if err != nil {
		return payment.Signed{}, Result{}, err
	}
	settlement := w.describeRecord(&reply.Record, settlements)
	settlement.Result.IsRepeat = settlement.Err == nil && (settlement.Result.IsRepeat || reply.IsRepeat)
	settlement.Result.IsRepeatVerified = settlement.Result.IsRepeat && (settlement.Result.IsRepeatVerified || reply.IsRepeat && reply.Record.IsVerified)
	if settlement.Result.PaidAt = (time.Time{}); settlement.Result.IsRepeat {
		settlement.Result.PaidAt = getPaidTime(&reply.Record)
	}
	return settlement.Payment, settlement.Result, settlement.Err
}

// Sign records and returns the payment for a request without submitting it, so that the shop's
// terminal can. The wallet never submits it unless Send gets the same request or Resume is called.
//
// Unless WalletConfig.KeepSigned is set, it cancels the payments that no shop has submitted. A payment with a LastEpoch
// needs no connection for that: it replaces them when it becomes final. Any that it cannot end need WalletConfig.ConfirmSubmitted.
// For a paid request, Sign returns the first payment, as FindPaid shows. For one that it cannot sign
// again, it returns a *RefusedError or an *OutcomeUnknownError.
func (w *Wallet) Sign(ctx context.Context, request payment.Request) (payment.Signed, error) {
	reply, settlements, err := w.runPurchase(ctx, walletstate.StartPurchase{Request: request, IsHandOver: true}, w.config.ConfirmUnpaid)
	if err == nil && reply.Record.State != walletstate.StatePending {
		err = w.describeRecord(&reply.Record, settlements).Err
	}
	if err == nil {
		err = w.log.Sync()
	}
	if err != nil {
		return payment.Signed{}, err
	}
	return reply.Record.Signed, nil
}

func (w *Wallet) runPurchase(ctx context.Context, purchase walletstate.StartPurchase, confirmUnpaid func(payment.Request) bool) (walletstate.Reply, []Settlement, error) {
	request := purchase.Request
	if err := validateRequest(request); err != nil {
		return walletstate.Reply{}, nil, err
	} else if ctx.Err() != nil {
		return walletstate.Reply{}, nil, fmt.Errorf("no payment was signed: %w", ctx.Err())
	}
	if _, err := w.compareSale(ctx, request); err != nil {
		return walletstate.Reply{}, nil, err
	}
	_, _ = cryptorand.Read(purchase.FenceReference[:]) // It never returns an error.
	reply, settlements, err := w.runCall(ctx, func(id walletstate.CallID) (walletstate.Event, error) {
		record, isFound, err := w.findSale(request)
		if purchase.Call, purchase.Nonce = id, uint16(rand.Uint32()); isFound {
			purchase.Indexed = &record
		}
		return purchase, err
	})
	isUnconfirmed := reply.Failure == walletstate.FailureUnconfirmed || reply.Failure == walletstate.FailureAmountUnconfirmed || reply.Failure == walletstate.FailureRenewalUnconfirmed
	if isUnconfirmed && confirmUnpaid != nil && confirmUnpaid(request) {
		purchase.IsConfirmedUnpaid = true
		return w.runPurchase(ctx, purchase, confirmUnpaid)
	}
	if reply.Failure == walletstate.FailureSubmissionUnconfirmed && w.config.ConfirmSubmitted != nil && w.config.ConfirmSubmitted(reply.Uncancelled) {
		purchase.ConfirmedSubmitted = append(purchase.ConfirmedSubmitted, reply.Uncancelled...)
		return w.runPurchase(ctx, purchase, confirmUnpaid)
	}
	return reply, settlements, err
}

func (w *Wallet) lockAndFindSale(request payment.Request) (record walletstate.Record, isFound bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lifetime.Err() != nil {
		return record, false, ErrWalletClosed
	}
	return w.findSale(request)
}

func validateRequest(request payment.Request) error {
	fields := payment.Payment{Amount: request.Amount, ExpiresAt: request.ExpiresAt}
	if request.LastEpoch != 0 {
		if fields = request.NewRangedPayment(); request.ExpiresAt == 0 { // A default would make it another request on each device.
			return &payment.FieldError{Field: "expires_at", Err: errors.New("is 0, but a request with last_epoch needs an expiry")}
		}
		if request.ExpiresAt > uint64(time.Now().Add(maxRangedExpiryDistance).Unix()) {
			return &payment.FieldError{Field: "expires_at", Err: fmt.Errorf("is over %v ahead of this device's clock, which is too far for a request with last_epoch", maxRangedExpiryDistance)}
		}
	}
	return cmp.Or(request.CheckAmount(), fields.Validate())
}

// findSale returns the latest payment of a request. The caller holds the mutex.
func (w *Wallet) findSale(request payment.Request) (record walletstate.Record, isFound bool, err error) {
	key := walletstate.GetSaleKey(request)
	if record, isFound = w.machine.FindSale(key); isFound || !key.HasReference() {
		return record, isFound, nil
	}
	return w.log.FindSale(key)
}

// FindPaid returns what Send would return for a request that this file has recorded as paid. It sends nothing,
// so it finds an unverified record only with Config.TrustGateways.
func (w *Wallet) FindPaid(request payment.Request) (paid Settlement, isFound bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lifetime.Err() != nil {
		return Settlement{}, false, ErrWalletClosed
	}
	record, _, err := w.findSale(request)
	if !record.GetStatus().IsPaid() || !w.acceptsRecord(&record) {
		return Settlement{}, false, err
	}
	paid = w.describeRecord(&record, nil)
	paid.Result.IsRepeat, paid.Result.IsRepeatVerified, paid.Result.PaidAt = true, record.IsVerified, getPaidTime(&record)
	return paid, true, nil
}

// ListPending returns the payments whose outcome the wallet does not know, by sequence number.
func (w *Wallet) ListPending() []payment.Signed { return w.listPayments(true) }

// ListSent is ListPending without the payments from Sign. A file of version 1 does not tell those apart.
func (w *Wallet) ListSent() []payment.Signed { return w.listPayments(false) }

func (w *Wallet) listPayments(includesHandedOver bool) (payments []payment.Signed) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, record := range w.machine.ListPending() {
		if includesHandedOver || record.HandedOverAtMillis <= walletstate.UnknownHandOverMillis {
			payments = append(payments, record.Signed)
		}
	}
	return payments
}

// Resume submits every pending payment again, including those from Sign, and returns the outcomes by
// sequence number. It cancels instead a payment that Cancel has named, or that a later purchase has begun to cancel or replace.
func (w *Wallet) Resume(ctx context.Context) ([]Settlement, error) {
	_, settlements, err := w.runCall(ctx, func(id walletstate.CallID) (walletstate.Event, error) { return walletstate.StartResume{Call: id}, nil })
	return settlements, err
}

// Cancel cancels the pending payments with these IDs, and returns their outcomes by sequence number,
// each as from Client.CancelWithKey. A payment behind an earlier pending one has no outcome until that one has.
// The wallet never signs their requests again.
func (w *Wallet) Cancel(ctx context.Context, ids ...payment.ID) ([]Settlement, error) {
	_, settlements, err := w.runCall(ctx, func(id walletstate.CallID) (walletstate.Event, error) {
		return walletstate.StartCancel{Call: id, IDs: ids}, nil
	})
	return settlements, err
}

// Discard stops resubmitting a pending payment whose outcome no gateway can tell any more. A certified
// account must show that it cannot apply any more. It may be final, so Send does not pay its request again.
func (w *Wallet) Discard(ctx context.Context, paymentID payment.ID) error {
	_, _, err := w.runCall(ctx, func(id walletstate.CallID) (walletstate.Event, error) {
		return walletstate.StartDiscard{Call: id, ID: paymentID}, nil
	})
	return err
}

// WaitUntilIdle waits a few seconds at most for the outcomes of earlier payments that Send and Sign obtain in the
// background. A process that ends after each purchase calls it before Close, so that it records them.
func (w *Wallet) WaitUntilIdle(ctx context.Context) {
	// The only error is ErrWalletClosed, and a closed wallet is idle.
	_, _, _ = w.runCall(ctx, func(id walletstate.CallID) (walletstate.Event, error) {
		return walletstate.StartIdleWait{Call: id}, nil
	})
}
