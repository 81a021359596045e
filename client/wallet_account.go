package client

import (
	"context"
	"errors"
	"time"

	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// maxAccountAge is the time after which every gateway reflects a final payment.
const maxAccountAge = time.Second

// readAccount repeats the query if the account seems unfunded, because its first deposit can be that recent.
func (w *Wallet) readAccount(ctx context.Context) walletstate.AccountReadEnded {
	lastStartTime := time.Now().Add(maxAccountAge)
	for {
		isLast := !time.Now().Before(lastStartTime)
		if read := w.collectAccountClaims(ctx); !read.IsUnfunded || isLast {
			return read
		}
		sleepFor(ctx, pollInterval)
	}
}

// collectAccountClaims returns once two gateways agree. Otherwise it returns the highest claim, so that a low one hides nothing.
func (w *Wallet) collectAccountClaims(ctx context.Context) (read walletstate.AccountReadEnded) {
	c := w.config.Client
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	claimCounts, wrongNetworkCount := map[walletstate.AccountReadEnded]int{}, 0
	w.readFailure.clearError()
	for answer := range queryGateways(ctx, c, func(gateway string) (payment.Account, error) {
		return c.fetchAccount(ctx, gateway, w.config.Key.GetAddress())
	}) {
		failure, hasStatus := errors.AsType[*statusError](answer.err)
		read.IsConnected = read.IsConnected || answer.err == nil || hasStatus && failure.showsConnection()
		if errors.Is(answer.err, ErrWrongNetwork) {
			wrongNetworkCount++
		}
		if answer.err != nil {
			w.readFailure.recordError(answer.err)
			continue
		}
		claim := walletstate.AccountReadEnded{IsConnected: true, HasClaim: true, NextSequence: answer.value.NextSequence, IsAgreed: true, IsUnfunded: answer.value == payment.Account{}}
		if claimCounts[claim]++; claimCounts[claim] >= c.countConfirmingGateways() {
			return claim
		}
		if read.HasClaim, read.NextSequence = true, max(read.NextSequence, claim.NextSequence); len(claimCounts) == 1 {
			time.AfterFunc(maxAccountAge/2, cancel)
		}
	}
	read.IsWrongNetwork = wrongNetworkCount == min(len(c.config.Gateways), maxQueryGatewayCount)
	return read
}

// proveAccount returns the newest verified account once it has reached task.MinSequence and task.MinCheckpoint, or when ctx ends.
func (w *Wallet) proveAccount(ctx context.Context, task *walletstate.Task) (proven walletstate.AccountProofEnded) {
	c, expectedCheckpoint := w.config.Client, task.ExpectedCheckpoint
	if task.NeedsHeader {
		headerNumbers := make(chan uint64, 1)
		go func() { headerNumbers <- c.fetchCurrentHeaderNumber(ctx) }()
		defer func() { proven.HeaderNumber = <-headerNumbers }()
	}
	for minCheckpoint := uint64(1); ctx.Err() == nil; sleepFor(ctx, pollInterval) {
		account, err := c.GetCertifiedAccount(ctx, w.config.Key.GetAddress(), minCheckpoint)
		if err != nil || !account.IsVerified && !c.config.TrustGateways {
			continue
		}
		if account.hasCurrentCheckpoint && account.Checkpoint.Number < expectedCheckpoint {
			account, expectedCheckpoint = w.refuteRestore(account, expectedCheckpoint), 0
		}
		proven = walletstate.AccountProofEnded{
			NextSequence: account.NextSequence, Checkpoint: account.Checkpoint.Number, IsCurrent: account.hasCurrentCheckpoint,
			TimeMillis: max(account.Checkpoint.Cutoff.UnixMilli(), 0), HasLaterPayments: account.PendingCheckpoint != 0,
		}
		if proven.NextSequence >= task.MinSequence && proven.Checkpoint >= task.MinCheckpoint {
			break
		}
		minCheckpoint = max(proven.Checkpoint+1, task.MinCheckpoint) // Otherwise one gateway could use up the timeout with older ones.
	}
	return proven
}

// fetchCurrentHeaderNumber returns 0 unless a gateway proves a recent checkpoint.
func (c *Client) fetchCurrentHeaderNumber(ctx context.Context) uint64 {
	if header, err := c.fetchHeader(ctx, nil); err == nil && isRecent(header) {
		return header.Number
	}
	return 0
}

// refuteRestore returns the account in a checkpoint that reaches expectedCheckpoint or is far after earlier, or else earlier.
// To a device with a slow clock, a replayed checkpoint is current, like that of a restored network. The timeout is its own, because a gateway can delay its replay.
func (w *Wallet) refuteRestore(earlier Account, expectedCheckpoint uint64) Account {
	ctx, cancel := context.WithTimeout(w.lifetime, walletstate.QueryTimeout)
	defer cancel()
	for ; ctx.Err() == nil; sleepFor(ctx, pollInterval) {
		later, err := w.config.Client.GetCertifiedAccount(ctx, w.GetAddress(), walletstate.ComputeRefutingCheckpoint(earlier.Checkpoint.Number, expectedCheckpoint))
		if err != nil || !later.IsVerified {
			continue
		} else if !later.hasCurrentCheckpoint || later.Checkpoint.Number >= expectedCheckpoint {
			return later
		}
		earlier = later // It can be another replay.
	}
	earlier.hasCurrentCheckpoint = !errors.Is(ctx.Err(), context.Canceled)
	return earlier
}
