package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

// maxPendingDistance bounds how far the open epoch is ahead of the newest certified checkpoint that a validator has stored.
const maxPendingDistance = 4

// Account is the result of an account read.
type Account struct {
	payment.Account
	// IsVerified means that the values are proven to be those of Checkpoint. Otherwise they are a gateway's claim.
	// The zero values of an address without an account are never verified, because absence has no proof.
	IsVerified bool               `json:"verified"`
	Checkpoint payment.Checkpoint `json:"checkpoint,omitzero"`
	// IsOutdated means that the gateway claims later payments, or that the checkpoint is over 13 s away from the device's clock.
	IsOutdated bool `json:"outdated"`
	// PendingCheckpoint, unless it is 0, will hold those later payments. It is the gateway's claim.
	PendingCheckpoint uint64 `json:"pending_checkpoint,omitempty"`
	Gateway           string `json:"gateway"`

	hasCurrentCheckpoint bool   // by isRecent, after queryPreferred has asked for a later one
	index                uint32 // only if IsVerified
}

// GetAccount returns the proven balance and next sequence number of an account. One gateway suffices. If that claims
// payments that no certified checkpoint holds yet, GetAccount waits for their checkpoint, which takes up to about 6 s.
// With Config.TrustGateways it is GetUnverifiedAccount.
func (c *Client) GetAccount(ctx context.Context, address payment.Address) (Account, error) {
	if c.config.TrustGateways {
		return c.GetUnverifiedAccount(ctx, address)
	}
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	account, err := c.GetCertifiedAccount(ctx, address, 0)
	if err != nil || account.PendingCheckpoint == 0 {
		return account, err
	}
	if later, err := c.queryAccountProof(ctx, address, 0, account); err == nil && (later.IsVerified || !account.IsVerified) {
		account = later
	}
	return account, nil
}

// GetCertifiedAccount returns an account in the newest certified checkpoint, which is about 4 to 6 s old. It waits until that is
// at least minCheckpoint. So with the Epoch of a Result, no gateway can return a verified account that lacks that payment.
func (c *Client) GetCertifiedAccount(ctx context.Context, address payment.Address, minCheckpoint uint64) (Account, error) {
	return c.queryAccountProof(ctx, address, minCheckpoint, Account{})
}

// GetUnverifiedAccount returns the first gateway's claim of the current account. An honest one counts every payment that was final 1 s earlier.
func (c *Client) GetUnverifiedAccount(ctx context.Context, address payment.Address) (Account, error) {
	return queryPreferred(ctx, c, getAccountFallbackWait, func(ctx context.Context, gateway string) (Account, uint64, error) {
		claim, err := c.fetchAccount(ctx, gateway, address)
		return Account{Account: claim, Gateway: gateway}, conclusiveRank, err
	})
}

func getAccountFallbackWait(account Account) time.Duration {
	return selectFallbackWait(account.IsVerified && !account.IsOutdated)
}

// queryAccountProof also waits for earlier.PendingCheckpoint, unless the gateway that has claimed it withdraws the claim.
func (c *Client) queryAccountProof(ctx context.Context, address payment.Address, minCheckpoint uint64, earlier Account) (Account, error) {
	minCheckpoint, awaitedCheckpoint := max(minCheckpoint, c.config.Network.getFirstHeaderNumber()), earlier.PendingCheckpoint
	newest := c.certified.getNewest()
	return queryPreferred(ctx, c, getAccountFallbackWait, func(ctx context.Context, gateway string) (Account, uint64, error) {
		number := minCheckpoint
		if gateway != earlier.Gateway {
			number = max(number, awaitedCheckpoint)
		}
		for ; ; sleepFor(ctx, pollInterval) {
			response, err := c.awaitAccountProof(ctx, gateway, address, number)
			if err != nil {
				return Account{}, 0, err
			}
			if header, err := c.decodeHeader(response.Header); err == nil && number < newest.number && newest.isAfter(header) {
				number = newest.number
				continue
			}
			if response.PendingCheckpoint != 0 && response.Checkpoint < awaitedCheckpoint {
				number = max(number, response.Checkpoint+1)
				continue
			}
			if awaitedCheckpoint != 0 { // Further payments have followed the start of the call.
				response.PendingCheckpoint = 0
			}
			return c.verifyAccountProof(ctx, gateway, address, number, &response)
		}
	})
}

func (c *Client) awaitAccountProof(ctx context.Context, gateway string, address payment.Address, minCheckpoint uint64) (payment.AccountProof, error) {
	return awaitCertified[payment.AccountProof](ctx, c, fmt.Sprintf("%s/v1/accounts/%s/proof?min_checkpoint=%d", gateway, address, minCheckpoint))
}

// verifyAccountProof also returns the rank of the account for queryPreferred.
func (c *Client) verifyAccountProof(ctx context.Context, gateway string, address payment.Address, minCheckpoint uint64, response *payment.AccountProof) (Account, uint64, error) {
	header, err := c.decodeHeader(response.Header)
	if err != nil {
		return Account{}, 0, err
	}
	if header.Number != response.Checkpoint || header.Number < minCheckpoint {
		return Account{}, 0, fmt.Errorf("%w: header has number %d, expected %d", ErrUnproven, header.Number, max(response.Checkpoint, minCheckpoint))
	}
	rank, isPending := rankHeader(header), response.PendingCheckpoint != 0
	account := Account{
		IsOutdated: isPending || !isRecent(header), PendingCheckpoint: min(response.PendingCheckpoint, header.Number+maxPendingDistance), Gateway: gateway,
	}
	if len(response.Proof) == 0 && isPending {
		return account, pendingAccountRank, nil
	} else if len(response.Proof) == 0 {
		return account, missingAccountRank, nil
	}
	proven, index, err := ledger.VerifyAccountProof(header, &address, response.Proof)
	if err != nil {
		return Account{}, 0, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	account.Account, account.IsVerified, account.Checkpoint = payment.Account(proven), true, receipt.DescribeCheckpoint(header)
	account.hasCurrentCheckpoint, account.index = isRecent(header), index
	return account, rank, c.certifyHeader(ctx, gateway, header)
}

// awaitCertified polls target while its checkpoint is not certified yet.
func awaitCertified[T any](ctx context.Context, c *Client, target string) (T, error) {
	for {
		value, err := fetchJSON[T](ctx, c, target)
		if failure, hasStatus := errors.AsType[*statusError](err); !hasStatus || failure.Code != "checkpoint_not_found" {
			return value, err
		}
		if sleepFor(ctx, pollInterval); ctx.Err() != nil {
			return value, err
		}
	}
}
