package client

import (
	"context"
	"time"

	"voltra.dev/voltra/payment"
)

// creditCheckDelay exceeds the usual latency of a credit, and the delay of an honest gateway's unverified account.
const creditCheckDelay = time.Second

// checkCreditDependence ends the wait of a declined debit if its payer's account shows that the open credits cannot change its outcome.
func (b *batchCall) checkCreditDependence(ctx context.Context, debit *batchPayment) {
	c := b.client
	sleepFor(ctx, creditCheckDelay)
	c.mutex.Lock()
	isWaiting := debit.payer.blocker == debit && b.schedule.waiting[debit.payer]
	var uncoveredAmount, minCheckpoint uint64
	if isWaiting {
		uncoveredAmount, minCheckpoint = debit.subtractOpenCredits()
	}
	c.mutex.Unlock()
	if !isWaiting {
		return
	}
	account, isKnown := b.readCurrentAccount(ctx, debit.signed.Payer, minCheckpoint)
	// Only the spender of the next coin can lower the balance.
	isFunded := !debit.signed.IsRanged() && account.NextSequence == debit.signed.Sequence && account.Balance >= debit.signed.Amount
	if isKnown && (isFunded || account.Balance < uncoveredAmount) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		debit.ignoresCredits = true
		b.schedule.releaseIfFunded(debit.payer)
		b.changed.Signal()
	}
}

// subtractOpenCredits returns the part of the amount that the credits without an outcome cannot fund, and the latest epoch of the others.
func (p *batchPayment) subtractOpenCredits() (uncoveredAmount, latestEpoch uint64) {
	uncoveredAmount = p.signed.Amount
	for _, credit := range p.payer.allCredits {
		if credit.result.Evidence == "" {
			uncoveredAmount -= min(uncoveredAmount, credit.signed.Amount)
		}
		latestEpoch = max(latestEpoch, credit.result.Epoch)
	}
	return uncoveredAmount, latestEpoch
}

// readCurrentAccount returns an account that reflects each payment that was final at the call, with an epoch of at most minCheckpoint.
func (b *batchCall) readCurrentAccount(ctx context.Context, address payment.Address, minCheckpoint uint64) (account Account, isKnown bool) {
	c := b.client
	if c.config.TrustGateways {
		sleepFor(ctx, creditCheckDelay)
	}
	b.readSlots <- struct{}{}
	defer func() { <-b.readSlots }()
	if ctx.Err() != nil {
		return account, false
	} else if c.config.TrustGateways {
		account, err := c.GetUnverifiedAccount(ctx, address)
		return account, err == nil
	}
	account, err := c.readAccountAfter(ctx, address, minCheckpoint)
	return account, err == nil && account.hasCurrentCheckpoint
}
