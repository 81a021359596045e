package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// History holds every payment from and to one account in the checkpoints after Opening.Checkpoint, up to Closing.Checkpoint.
// Each is proven, and so is that none is missing. Closing.Time shows how recent it is, which the archive chooses.
type History = statement.Segment

// HistoryEntry is one payment of a History.
type HistoryEntry = statement.Entry

// MaxHistoryCount is the largest count of Client.ListPayments.
const MaxHistoryCount = statement.MaxPageSize

// ReadAccess is the right to read the history of one account from archives.
type ReadAccess struct {
	address    payment.Address
	credential statement.Credential
}

// GetAddress returns the account.
func (a ReadAccess) GetAddress() payment.Address { return a.address }

// NewReadAccess returns the access of an account's present signing key.
func (n *Network) NewReadAccess(key *payment.Key) ReadAccess {
	return ReadAccess{key.GetAddress(), statement.NewAccountCredential(n.GetID(), key.GetAddress(), key.GetSeed())}
}

// CreateReadGrant returns a secret for ParseReadGrant that cannot spend. Only its expiry or a replacement of the account's key ends it.
func (n *Network) CreateReadGrant(key *payment.Key, expiresAt time.Time) string {
	return statement.NewGrant(n.GetID(), key.GetAddress(), key.GetSeed(), expiresAt).Encode()
}

// ParseReadGrant returns the access that a result of CreateReadGrant of either SDK gives.
func (n *Network) ParseReadGrant(text string) (ReadAccess, error) {
	grant, err := statement.ParseGrant(n.GetID(), text)
	if err != nil {
		return ReadAccess{}, err
	}
	return ReadAccess{grant.Address, grant.NewCredential()}, nil
}

// openArchive returns the client of gateway, once Config.Network has the validators that the gateway names.
func (c *Client) openArchive(ctx context.Context, gateway string, access ReadAccess) (*statement.Client, error) {
	if err := c.config.Network.state.Load().CheckExpiry(time.Now()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	_, err := c.sendRequest(ctx, gateway+"/v1/archive", nil)
	archive := statement.NewClient(gateway, access.credential)
	archive.SetHTTPClient(&c.httpClient)
	return archive, err
}

func (c *Client) getChain() *trust.Chain { return c.config.Network.state.Load().Chain }

func describeArchiveFailure(gateway string, err error) error {
	if errors.Is(err, statement.ErrVerification) {
		err = fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	return fmt.Errorf("%s: %w", gateway, err)
}

// ListPayments returns about count of the newest payments up to checkpoint lastNumber, the newest first, from a gateway in archive mode.
// A lastNumber of 0 means now. It returns whole checkpoints, so pass Opening.Checkpoint for the next page, until that is 0.
func (c *Client) ListPayments(ctx context.Context, access ReadAccess, lastNumber uint64, count int) (*History, error) {
	if count < 1 || count > MaxHistoryCount {
		return nil, fmt.Errorf("count is %d, expected 1 to %d", count, MaxHistoryCount)
	}
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	return awaitFirstValue(queryWithFanout(ctx, c, 1, func(gateway string) (history *History, err error) {
		archive, err := c.openArchive(ctx, gateway, access)
		if err == nil {
			history, err = archive.ListNewest(ctx, c.getChain, access.address, lastNumber, count)
		}
		if errors.Is(err, statement.ErrVerification) {
			err = fmt.Errorf("%w: %w", ErrUnproven, err)
		}
		return history, err
	}))
}

// FollowPayments passes handleHistory the payments after checkpoint afterNumber, oldest first and each once, a few seconds after they are final.
// Store Closing.Checkpoint together with their effects, and pass it as afterNumber after a restart. An idle account gets an empty History every 10 s.
//
// It uses the gateways in archive mode in turn, and outlasts their outages. It returns the error of ctx or of handleHistory,
// or the failures of all gateways if each has refused the request or sent a false proof twice in a row.
func (c *Client) FollowPayments(ctx context.Context, access ReadAccess, afterNumber uint64, handleHistory func(*History) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(nil) })()
	gateways := c.config.Gateways
	var failures []error
	for index := 0; ctx.Err() == nil; index = (index + 1) % len(gateways) {
		startNumber := afterNumber
		archive, err := c.openArchive(ctx, gateways[index], access)
		if err == nil {
			err = archive.Follow(ctx, c.getChain(), access.address, afterNumber, func(history *History) error {
				if err := handleHistory(history); err != nil {
					cancel(err)
					return err
				}
				afterNumber = history.Closing.Checkpoint
				return nil
			})
		}
		// A change of the validators fails one verification, and the next request then fetches it.
		if afterNumber > startNumber || !isLastingArchiveFailure(err) {
			failures = nil
		} else if failures = append(failures, describeArchiveFailure(gateways[index], err)); len(failures) == 2*len(gateways) {
			return errors.Join(failures[len(gateways):]...)
		}
		if afterNumber == startNumber && index == len(gateways)-1 {
			sleepFor(ctx, 4*pollInterval)
		}
	}
	return context.Cause(ctx)
}

// isLastingArchiveFailure is false for not_covered, because an archive can be behind or fill a gap.
func isLastingArchiveFailure(err error) bool {
	var problem payment.Problem
	if failure, isFound := errors.AsType[*statusError](err); isFound {
		problem = failure.Problem
	} else if failure, isFound := errors.AsType[*statement.ResponseError](err); isFound {
		problem = failure.Problem
	}
	return problem.Status == http.StatusUnauthorized || problem.Code == "archive_disabled" || problem.Code == "route_not_found" ||
		errors.Is(err, statement.ErrVerification) || errors.Is(err, ErrUnproven)
}
