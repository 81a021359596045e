package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/multiplex"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/payment"
)

const (
	// DefaultAuditLimit covers a minute at the target rate.
	DefaultAuditLimit = 1_200_000

	maxAuditorCount = 32
	// A validator that started from an image lacks older payments, so up to maxAskedCount are asked.
	maxAskedCount = 4
	// A receipt can cost a validator a read of its whole checkpoint, so only a sample is fetched.
	maxReceiptCount = 500
	maxAccountCount = 20_000

	catchUpTimeout = 30 * time.Second
	// catchUpGrace is how long the other auditors may take after the first has caught up.
	catchUpGrace    = 2 * time.Second
	catchUpInterval = 100 * time.Millisecond
)

// AuditConfig describes an audit.
type AuditConfig struct {
	Network *client.Network
	// Honest lists the validators that can be asked.
	Honest []monitor.Target
	// ArchiveURL, if not empty, is the API of an honest archive, which must have every final payment that the validators lack.
	ArchiveURL string
	// Limit is the number of ordinary final payments to look up. All other payments are looked up too.
	Limit int
	// ShouldReadAccounts requires that the result holds every payment since the genesis.
	ShouldReadAccounts bool
}

type auditor struct {
	AuditConfig
	httpClient *http.Client
	signer     *workload.Signer
	targets    []monitor.Target
	// getLastUnindexedEpoch caches findLastUnindexedEpoch.
	getLastUnindexedEpoch func() (uint64, error)

	failureCount atomic.Int64
	firstFailure atomic.Pointer[error]
}

// Audit asks honest validators about the payments, once those have certified every checkpoint that
// an outcome named. It sets Audit and AppliedEpoch of the payments, and returns a sample of accounts.
// An error means that the evidence is incomplete, and not that a promise is violated.
func (r *Result) Audit(ctx context.Context, config AuditConfig) ([]history.Account, error) {
	transport := multiplex.NewTransport(func() time.Duration { return 0 })
	defer transport.Close()
	a := &auditor{AuditConfig: config, httpClient: &http.Client{Transport: transport}, signer: r.signer}
	if err := a.chooseTargets(ctx, history.FindLastEpoch(r.Payments)); err != nil {
		return nil, err
	}
	a.getLastUnindexedEpoch = sync.OnceValues(func() (uint64, error) { return a.findLastUnindexedEpoch(ctx) })
	receiptStride := len(r.Payments)/maxReceiptCount + 1
	lookupShare := float64(config.Limit) / float64(len(r.Payments))
	a.runInParallel(ctx, len(r.Payments), func(index int) error {
		record := &r.Payments[index]
		needsReceipt := index%receiptStride == 0
		if record.Class == workload.ClassValid && record.Result == workload.ResultFinal && !needsReceipt && rand.Float64() >= lookupShare {
			return nil
		}
		return a.auditPayment(ctx, record, r.IDs[index], needsReceipt)
	})
	var accounts []history.Account
	if config.ShouldReadAccounts {
		accounts = a.readAccounts(ctx, r.Payments)
	}
	if count := a.failureCount.Load(); count > 0 {
		return accounts, fmt.Errorf("%d lookups of the audit failed; the first: %w", count, *a.firstFailure.Load())
	}
	return accounts, ctx.Err()
}

// chooseTargets selects random honest validators whose latest certified checkpoint is at least number.
func (a *auditor) chooseTargets(ctx context.Context, number uint64) error {
	candidates := slices.Clone(a.Honest)
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var mutex sync.Mutex
	monitor.VisitTargets(candidates[:min(len(candidates), maxAuditorCount)], func(_ int, target monitor.Target) {
		for ctx.Err() == nil {
			if latest, isKnown := monitor.FetchLatestNumber(ctx, a.httpClient, target); isKnown && latest >= number {
				time.AfterFunc(catchUpGrace, cancel)
				mutex.Lock()
				defer mutex.Unlock()
				a.targets = append(a.targets, target)
				return
			}
			_ = monitor.SleepUntil(ctx, time.Now().Add(catchUpInterval))
		}
	})
	if len(a.targets) == 0 {
		return fmt.Errorf("no audit: no honest validator certified checkpoint %d within %v", number, catchUpTimeout)
	}
	return nil
}

// runInParallel calls run for the indexes below count, until ctx ends or too many calls have failed.
func (a *auditor) runInParallel(ctx context.Context, count int, run func(index int) error) {
	const workerCount, maxFailureCount = 512, 1000
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count && ctx.Err() == nil && a.failureCount.Load() < maxFailureCount; index = int(nextIndex.Add(1)) - 1 {
				if err := run(index); err != nil {
					a.failureCount.Add(1)
					a.firstFailure.CompareAndSwap(nil, &err)
				}
			}
		})
	}
	workers.Wait()
}

// fetchFromAny asks consecutive targets until one has the resource. It returns an error only if none
// has it and one did not answer.
func (a *auditor) fetchFromAny(ctx context.Context, first, askedCount int, path string, value any) (isFound bool, err error) {
	for position := range min(askedCount, len(a.targets)) {
		isFound, fetchErr := monitor.FetchJSON(ctx, a.httpClient, a.targets[(first+position)%len(a.targets)].APIURL+path, value)
		if isFound {
			return true, nil
		}
		err = errors.Join(err, fetchErr)
	}
	return false, err
}

func (a *auditor) auditPayment(ctx context.Context, record *history.Payment, id payment.ID, needsReceipt bool) error {
	first, path := int(record.Index)%len(a.targets), "/v1/payments/"+id.String()
	if record.Result != workload.ResultFinal {
		// Every validator knows a final payment, and only its gateways know any other.
		var response payment.Response
		_, err := a.fetchFromAny(ctx, first, 2, path, &response)
		record.Audit = convertStatus(response.Status)
		return err
	}
	var response payment.Response
	isFound, err := a.fetchFromAny(ctx, first, 1, path, &response)
	if !isFound {
		if err == nil {
			// A validator that has caught up has spent the coin, or for a ranged payment any, even if it has forgotten the payment.
			if account, err := a.fetchAccount(ctx, first, record.Payer); err == nil && account.NextSequence <= record.Sequence {
				record.Audit = history.AuditNotFinal
				return nil
			}
		}
		if isFound, err = a.fetchRetained(ctx, record, len(a.targets), path, &response); !isFound {
			return err
		}
	}
	if response.Status == payment.StatusPending {
		// A retry can be pending on a validator that does not know the spender of the coin.
		needsReceipt = true
	} else if record.Audit = convertStatus(response.Status); record.Audit != history.AuditFinal {
		return nil
	}
	// Validators can name different epochs for one payment. The receipt shows the snapshot that applied it.
	if !needsReceipt && response.Epoch <= uint64(record.Epoch) {
		return nil
	}
	var receipt payment.Receipt
	if isFound, err = a.fetchRetained(ctx, record, maxAskedCount, path+"/receipt", &receipt); !isFound {
		return err
	}
	if _, err := a.Network.VerifyReceipt(new(a.signer.BuildPayment(record.Item)), &receipt, client.ExpectAnySale()); err != nil {
		return fmt.Errorf("receipt of payment %s: %w", id, err)
	}
	record.Audit, record.AppliedEpoch = history.AuditFinal, uint32(receipt.Epoch)
	return nil
}

func convertStatus(status payment.Status) history.Audit {
	switch status {
	case payment.StatusFinal:
		return history.AuditFinal
	case payment.StatusRefused:
		return history.AuditRefused
	default:
		return history.AuditNotFinal
	}
}

func (a *auditor) fetchAccount(ctx context.Context, target int, wallet uint32) (payment.Account, error) {
	var account payment.Account
	isFound, err := a.fetchFromAny(ctx, target, maxAskedCount, "/v1/accounts/"+a.signer.GetAddress(wallet).String(), &account)
	if !isFound && err == nil {
		err = fmt.Errorf("wallet %d has no account", wallet)
	}
	return account, err
}

// readAccounts reads the payers and payees of evenly spaced payments, which favors the busy accounts.
func (a *auditor) readAccounts(ctx context.Context, payments []history.Payment) []history.Account {
	var wallets []uint32
	for index := 0; index < len(payments); index += 2*len(payments)/maxAccountCount + 1 {
		wallets = append(wallets, payments[index].Payer, payments[index].Payee)
	}
	slices.Sort(wallets)
	wallets = slices.Compact(wallets)
	var mutex sync.Mutex
	var accounts []history.Account
	a.runInParallel(ctx, len(wallets), func(index int) error {
		account, err := a.fetchAccount(ctx, index, wallets[index])
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			accounts = append(accounts, history.Account{Wallet: wallets[index], Balance: account.Balance, NextSequence: account.NextSequence})
		}
		return err
	})
	return accounts
}
