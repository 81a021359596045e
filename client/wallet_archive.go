package client

import (
	"context"
	"slices"
	"time"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

const (
	// archiveRetryInterval separates the requests to a gateway that answers that it is no archive, as one that is starting does too.
	archiveRetryInterval = time.Second
	// maxArchiveExclusion is the longest time for which purchases do not wait for a gateway that does not answer.
	maxArchiveExclusion = time.Minute
)

// findArchivedPayment returns the unverified fields of a payment of request by the wallet's account that is within
// WalletConfig.Retention, if gateway is an archive that lists one, and otherwise nil.
func (w *Wallet) findArchivedPayment(ctx context.Context, gateway string, request payment.Request, coverageTimeout time.Duration) *payment.Payment {
	if endTime, isExcluded := w.archiveExclusions.Load(gateway); isExcluded && time.Now().Before(endTime.(time.Time)) {
		return nil
	}
	c, payer := w.config.Client, w.config.Key.GetAddress()
	archive := statement.NewClient(gateway, statement.NewAccountCredential(c.config.Network.GetID(), w.config.Key.GetSeed()))
	archive.SetHTTPClient(&c.httpClient)
	coverage, err := fetchCoverage(ctx, archive, coverageTimeout)
	if err != nil {
		if ctx.Err() == nil { // Otherwise the search has ended, and the gateway is not at fault.
			w.excludeArchive(gateway, archive, err, coverageTimeout)
		}
		return nil
	}
	cutoff := uint64(max(time.Now().Add(-w.config.Retention).Unix(), 0))
	for _, period := range slices.Backward(coverage.Ranges) {
		var page *statement.Page
		fetchPage := func() (err error) {
			page, err = archive.FindPayments(ctx, payer, period, request.Reference)
			return err
		}
		if retryTransientError(ctx, fetchPage(), fetchPage) != nil {
			break
		}
		for _, entry := range page.Payments {
			if entry.Payer == payer && entry.Payee == request.Payee && entry.Amount == request.Amount && entry.ExpiresAtSeconds >= cutoff {
				return &payment.Payment{Payer: payer, Sequence: entry.Sequence, Payee: request.Payee, Amount: request.Amount, ExpiresAt: entry.ExpiresAtSeconds, Reference: request.Reference}
			}
		}
	}
	return nil
}

func fetchCoverage(ctx context.Context, archive *statement.Client, timeout time.Duration) (coverage *statement.Coverage, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	fetch := func() (err error) {
		coverage, err = archive.GetCoverage(ctx)
		return err
	}
	err = retryTransientError(ctx, fetch(), fetch)
	return coverage, err
}

// excludeArchive keeps a gateway whose coverage query has ended with err from delaying each purchase.
// After a transient error, it repeats the query in the background, and an answer ends the exclusion.
func (w *Wallet) excludeArchive(gateway string, archive *statement.Client, err error, timeout time.Duration) {
	if !isTransientError(err) {
		w.archiveExclusions.Store(gateway, time.Now().Add(archiveRetryInterval))
		return
	}
	endTime := time.Now().Add(maxArchiveExclusion)
	if previous, hasPrevious := w.archiveExclusions.Swap(gateway, endTime); hasPrevious && time.Until(previous.(time.Time)) > archiveRetryInterval {
		return // A concurrent purchase has started the repetition.
	}
	go func() {
		defer w.archiveExclusions.Delete(gateway)
		ctx, cancel := context.WithDeadline(w.lifetime, endTime)
		defer cancel()
		for isTransientError(err) && ctx.Err() == nil {
			_, err = fetchCoverage(ctx, archive, timeout)
		}
	}()
}
