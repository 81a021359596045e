package client

import (
	"context"
	"errors"
	"fmt"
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

// openArchive returns the client and the coverage of gateway, once Config.Network has the validators that the gateway names.
func (c *Client) openArchive(ctx context.Context, gateway string, access ReadAccess) (*statement.Client, *statement.Coverage, error) {
	if err := c.config.Network.state.Load().CheckExpiry(time.Now()); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	coverage, err := fetchJSON[statement.Coverage](ctx, c, gateway+"/v1/archive")
	archive := statement.NewClient(gateway, access.credential)
	archive.SetHTTPClient(&c.httpClient)
	return archive, &coverage, err
}

func (c *Client) getChain() *trust.Chain { return c.config.Network.state.Load().Chain }

// recordHistory renews the trust periods by a verified history.
func (c *Client) recordHistory(history *History) error {
	return c.config.Network.recordHeader(statement.GetClosingHeader(&history.Summary))
}

// markUnproven makes false evidence of an archive, and the end of the trust period, match ErrUnproven.
func markUnproven(err error) error {
	if !errors.Is(err, ErrUnproven) && (errors.Is(err, statement.ErrVerification) || errors.Is(err, ErrTrustExpired)) {
		return fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	return err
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
		archive, coverage, err := c.openArchive(ctx, gateway, access)
		if err == nil {
			history, err = archive.ListNewest(ctx, c.getChain(), coverage, access.address, lastNumber, count)
		}
		if err == nil {
			err = c.recordHistory(history)
		}
		return history, markUnproven(err)
	}))
}
