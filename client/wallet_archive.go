package client

import (
	"context"
	"errors"
	"math"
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
	c := w.config.Client
	archive := statement.NewClient(gateway, statement.NewAccountCredential(c.config.Network.GetID(), w.config.Key.GetSeed()))
	httpClient := c.httpClient
	httpClient.Transport = archiveTransport{c}
	archive.SetHTTPClient(&httpClient)
	archive.DisableRetries()
	fields, err := w.searchArchive(ctx, archive, request, coverageTimeout)
	// The gateway is not at fault if the caller, or another gateway's proof, has ended the search.
	if err != nil && (ctx.Err() == nil || errors.Is(context.Cause(ctx), errNoAnswer)) {
		w.excludeArchive(gateway, err, func(ctx context.Context) error {
			_, err := w.searchArchive(ctx, archive, request, coverageTimeout)
			return err
		})
	}
	return fields
}

func (w *Wallet) searchArchive(ctx context.Context, archive *statement.Client, request payment.Request, coverageTimeout time.Duration) (*payment.Payment, error) {
	coverage, err := fetchCoverage(ctx, archive, coverageTimeout)
	if err != nil {
		return nil, err
	}
	payer := w.config.Key.GetAddress()
	cutoff := uint64(max(time.Now().Add(-w.config.Retention).Unix(), 0))
	for _, period := range slices.Backward(coverage.Ranges) {
		var page *statement.Page
		fetchPage := func() (err error) {
			page, err = archive.FindPayments(ctx, payer, period, request.Reference)
			return err
		}
		if err := retryTransientError(ctx, math.MaxInt, fetchPage(), fetchPage); err != nil {
			return nil, err
		}
		for _, entry := range page.Payments {
			if entry.Payer == payer && entry.Payee == request.Payee && entry.Amount == request.Amount && entry.ExpiresAtSeconds >= cutoff {
				return &payment.Payment{Payer: payer, Sequence: entry.Sequence, Payee: request.Payee, Amount: request.Amount, ExpiresAt: entry.ExpiresAtSeconds, Reference: request.Reference}, nil
			}
		}
	}
	return nil, nil
}

func fetchCoverage(ctx context.Context, archive *statement.Client, timeout time.Duration) (coverage *statement.Coverage, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	fetch := func() (err error) {
		coverage, err = archive.GetCoverage(ctx)
		return err
	}
	err = retryTransientError(ctx, maxFirstRetryCount, fetch(), fetch)
	return coverage, err
}

// excludeArchive keeps a gateway whose search has ended with err from delaying each purchase.
// After a transient error, it repeats search in the background, and an answer ends the exclusion.
func (w *Wallet) excludeArchive(gateway string, err error, search func(context.Context) error) {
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
		for isTransientError(err) && w.lifetime.Err() == nil && time.Now().Before(endTime) {
			ctx, cancel := context.WithTimeout(w.lifetime, accountTimeout)
			sleepFor(ctx, pollInterval)
			err = search(ctx)
			cancel()
		}
	}()
}
