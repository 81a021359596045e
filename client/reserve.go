package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"voltra.dev/voltra/internal/failover"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// reservePaymentLifetime is short, because no void can refuse a payment of a reserve: its refusal waits for its last epoch.
const reservePaymentLifetime = 2 * time.Second

// forgottenOutcomeTimeout limits a query for an outcome that the validators can have forgotten. Config.Timeout can be that of a whole command.
const forgottenOutcomeTimeout = DefaultTimeout

// checkpointTimeMargin separates the time of a checkpoint from an expiry that it certainly precedes or follows.
const checkpointTimeMargin = time.Minute

// These errors describe the state of a reserve.
var (
	ErrReserveLocked    = errors.New("the deadline of the reserve has not passed")
	ErrReserveNotLocked = errors.New("the reserve has no deadline in the future")
	ErrReserveEmpty     = errors.New("the reserve holds no money")
)

// ReserveAccount is the state of a reserve in the ledger.
type ReserveAccount struct {
	Account
	// Deadline is in Unix seconds, and 0 before the first lock. It is read before the balance.
	Deadline uint64
}

// readAccountAfter returns an account with its recent payments, in a checkpoint of at least minCheckpoint.
// It is one step of a longer call, so it waits while the gateways are not ready or limit its rate.
func (c *Client) readAccountAfter(ctx context.Context, address payment.Address, minCheckpoint uint64) (Account, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	for {
		account, err := c.GetCertifiedAccount(ctx, address, minCheckpoint)
		if err == nil && account.PendingCheckpoint != 0 {
			account, err = c.queryAccountProof(ctx, address, minCheckpoint, account)
		}
		failure, hasStatus := errors.AsType[*statusError](err)
		if !hasStatus || failure.Status != http.StatusServiceUnavailable && failure.Status != http.StatusTooManyRequests {
			return account, err
		}
		if sleepFor(ctx, max(failure.retryAfter, pollInterval)); ctx.Err() != nil {
			return account, err
		}
	}
}

// readExistingAccount is readAccountAfter for an account that checkpoint minCheckpoint must hold. It ignores each claim of its absence.
func (c *Client) readExistingAccount(ctx context.Context, address payment.Address, minCheckpoint uint64) (Account, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	for ; ctx.Err() == nil; sleepFor(ctx, pollInterval) {
		if account, err := c.readAccountAfter(ctx, address, minCheckpoint); err != nil || account.IsVerified {
			return account, err
		}
	}
	return Account{}, fmt.Errorf("%w: no gateway proves account %s in a checkpoint from %d on: %w", ErrUnproven, address, minCheckpoint, ctx.Err())
}

// countAbsenceReports returns how many gateways include an honest one: all, or more than the faulty validators.
func (c *Client) countAbsenceReports() int {
	return min(len(c.config.Gateways), c.config.Network.state.Load().GetLatest().Parameters.FaultyCount+1)
}

// readAccountOrAbsence is readAccountAfter for a caller that acts on an absent account, which has no proof. An honest gateway must then
// be among those that report it.
func (c *Client) readAccountOrAbsence(ctx context.Context, address payment.Address, minCheckpoint uint64) (Account, error) {
	if account, err := c.readAccountAfter(ctx, address, minCheckpoint); err != nil || account.IsVerified {
		return account, err
	}
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	requiredCount := c.countAbsenceReports()
	reportCount, cause := 0, error(nil)
	for answer := range queryWithFanout(ctx, c, requiredCount, func(gateway string) (Account, error) {
		response, err := c.awaitAccountProof(ctx, gateway, address, minCheckpoint)
		if err != nil {
			return Account{}, err
		}
		account, _, err := c.verifyAccountProof(ctx, gateway, address, minCheckpoint, &response)
		return account, err
	}) {
		if answer.err != nil {
			cause = chooseCause(cause, answer.err)
		} else if reportCount++; answer.value.IsVerified || reportCount == requiredCount {
			return answer.value, nil
		}
	}
	return Account{}, errors.Join(fmt.Errorf("%w: %d gateways report that account %s does not exist, expected %d", ErrUnproven, reportCount, address, requiredCount), cause)
}

// readCaptureGrace returns the grace in a checkpoint of at least minCheckpoint, which is verified and has a locked reserve.
// Its register exists from wire version 10 on. Before that, it is still read, because a copy of the genesis can omit wire_version.
func (c *Client) readCaptureGrace(ctx context.Context, minCheckpoint uint64) (payment.CaptureGrace, error) {
	readRegister := c.readAccountAfter
	if c.config.Network.getWireVersion() >= wire.Version10 {
		readRegister = c.readExistingAccount
	}
	register, err := readRegister(ctx, payment.GetCaptureGraceAddress(), minCheckpoint)
	return payment.DecodeCaptureGrace(register.NextSequence), err
}

// GetReserve returns the proven balance and deadline of a reserve, in a checkpoint of at least minCheckpoint. Zero values have no proof.
func (c *Client) GetReserve(ctx context.Context, reserve payment.Reserve, minCheckpoint uint64) (ReserveAccount, error) {
	address := reserve.ComputeAddress()
	register, err := c.readAccountAfter(ctx, payment.ComputeRegisterAddress(address, payment.DeadlineRegister), minCheckpoint)
	if err != nil {
		return ReserveAccount{}, err
	}
	account, err := c.readAccountAfter(ctx, address, max(minCheckpoint, register.Checkpoint.Number))
	return ReserveAccount{Account: account, Deadline: register.NextSequence}, err
}

// EndorseReserve signs with key what certified checkpoints prove about a reserve. The readers of the operator must trust that key.
func (c *Client) EndorseReserve(ctx context.Context, key *payment.Key, reserve payment.Reserve) (payment.Endorsement, error) {
	switch account, err := c.GetReserve(ctx, reserve, 0); {
	case err != nil:
		return payment.Endorsement{}, err
	case account.Deadline <= uint64(time.Now().Unix()):
		return payment.Endorsement{}, ErrReserveNotLocked
	case account.Balance == 0:
		return payment.Endorsement{}, ErrReserveEmpty
	case !account.hasCurrentCheckpoint:
		return payment.Endorsement{}, fmt.Errorf("%w: the newest checkpoint with the reserve is that of %s%s",
			ErrUnproven, account.Checkpoint.Cutoff.Format(time.RFC3339), c.checks.describeClock())
	default:
		return key.SignEndorsement(c.config.Network.GetID(), reserve, account.Balance, account.Deadline), nil
	}
}

// ReleaseReserve pays the balance of a reserve back to its owner, whose key is key. It returns like Submit, or ErrReserveEmpty
// or ErrReserveLocked. After an *OutcomeUnknownError, repeat the call.
func (c *Client) ReleaseReserve(ctx context.Context, key *payment.Key, reserve payment.Reserve) (payment.Signed, Result, error) {
	account, err := c.GetReserve(ctx, reserve, 0)
	if err == nil && !account.IsVerified {
		err = fmt.Errorf("%w: no gateway proves an account for reserve %s; check its operator and its voucher key", ErrUnproven, reserve.ComputeAddress())
	} else if err == nil && account.Balance == 0 {
		err = ErrReserveEmpty
	} else if err == nil && account.Deadline > uint64(time.Now().Unix()) {
		err = fmt.Errorf("%w: it is %s", ErrReserveLocked, payment.FormatTime(account.Deadline))
	}
	if err != nil {
		return payment.Signed{}, Result{}, err
	}
	return c.submitUntilPaid(ctx, func(lastEpoch uint64) payment.Signed {
		return key.SignRelease(c.config.Network.GetID(), reserve, account.Balance, account.Deadline, uint64(time.Now().Add(DefaultLifetime).Unix()), lastEpoch)
	})
}

// submitUntilPaid signs a release again if it has only missed its last epoch.
func (c *Client) submitUntilPaid(ctx context.Context, sign func(lastEpoch uint64) payment.Signed) (payment.Signed, Result, error) {
	for {
		lastEpoch, err := c.ComputeLastEpoch(ctx, reservePaymentLifetime)
		if err != nil {
			return payment.Signed{}, Result{}, err
		}
		signed := sign(lastEpoch)
		result, err := c.Submit(ctx, &signed, ExpectAnySale())
		if refusal, isRefused := errors.AsType[*RefusedError](err); !isRefused || refusal.Code != "" && refusal.Code != "expired" {
			return signed, result, err
		}
	}
}

// postReservePayment follows a decline with a wait for the outcome, where an ordinary payment gets a void.
func (s *submission) postReservePayment(ctx context.Context, request failover.Request) reply {
	waitEnd := time.Now().Add(request.Wait)
	result := s.postBody(ctx, request, "/v1/payments?", s.signed.AppendJSON(nil))
	if !s.recordDecline(ctx, request.Gateway, result.err) {
		return result
	}
	request.Wait = max(time.Until(waitEnd), 0)
	return s.postBody(ctx, request, "/v1/outcomes?subject="+subjectPayment+"&", (&payment.Signed{Payment: s.signed.Payment}).AppendJSON(nil))
}
