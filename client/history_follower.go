package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

// lastingFailureCount is the number of consecutive lasting failures after which a follower expects nothing more from a gateway.
const lastingFailureCount = 2

// ErrHistoryReplaced means that the validators have certified another snapshot with the number of one that a follower has reported,
// as after a restore from a backup. Reported payments can be lost, and others can have taken their checkpoints.
var ErrHistoryReplaced = errors.New("the network has replaced checkpoints that were already reported; compare the stored payments with a new statement before following again")

// FollowPayments passes handleHistory the payments after checkpoint afterNumber, oldest first and each once, a few seconds after they are final.
// Store Closing.Checkpoint and Closing.SnapshotRoot together with their effects, and pass them to ResumePayments after a restart. An idle account gets an empty History every 10 s.
// Opening.SnapshotRoot always equals the previous Closing.SnapshotRoot.
//
// It uses the gateways in archive mode in turn, and outlasts their outages. It returns the error of ctx or of handleHistory, ErrHistoryReplaced,
// or the failures of all gateways. That is if each has refused the request or sent a false proof twice in a row,
// or if an archive has denied the access twice in a row and no gateway has accepted it since.
// The denial of an archive that is behind the follower's checkpoint counts as an outage.
func (c *Client) FollowPayments(ctx context.Context, access ReadAccess, afterNumber uint64, handleHistory func(*History) error) error {
	return c.ResumePayments(ctx, access, afterNumber, payment.Hash{}, handleHistory)
}

// ResumePayments is FollowPayments that also returns ErrHistoryReplaced if checkpoint afterNumber does not have closingRoot, unless that is zero.
func (c *Client) ResumePayments(ctx context.Context, access ReadAccess, afterNumber uint64, closingRoot payment.Hash, handleHistory func(*History) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(nil) })()
	failures := make(archiveFailures, len(c.config.Gateways))
	checkOpening := func(root payment.Hash) error {
		if closingRoot != (payment.Hash{}) && root != closingRoot {
			cancel(fmt.Errorf("%w: checkpoint %d has the snapshot root %s, expected %s", ErrHistoryReplaced, afterNumber, root, closingRoot))
		}
		return context.Cause(ctx)
	}
	reportHistory := func(history *History) error {
		if err := checkOpening(history.Opening.SnapshotRoot); err != nil {
			return err
		}
		if err := c.recordHistory(history); err != nil {
			return markUnproven(err)
		}
		afterNumber, closingRoot = history.Closing.Checkpoint, history.Closing.SnapshotRoot
		return handleHistory(history)
	}
	for ctx.Err() == nil {
		startNumber := afterNumber
		for index, gateway := range c.config.Gateways {
			archive, coverage, err := c.openArchive(ctx, gateway, access)
			if err == nil {
				err = archive.Follow(ctx, c.getChain, access.address, afterNumber, func(history *History) error {
					failures.recordSuccess(index)
					if err := reportHistory(history); err != nil {
						cancel(err)
					}
					return context.Cause(ctx)
				}, checkOpening)
				err = discountStaleDenial(err, coverage, afterNumber)
			}
			if ctx.Err() != nil {
				return context.Cause(ctx)
			} else if err != nil {
				err = fmt.Errorf("%s: %w", gateway, markUnproven(err))
			}
			failures[index].recordFailure(err, c.config.Network.GetConfigurationNumber())
		}
		if afterNumber > startNumber {
			continue
		}
		if err := failures.joinErrors(); failures.isPermanent() {
			return err
		} else if err != nil && c.config.OnFollowFailure != nil {
			c.config.OnFollowFailure(err)
		}
		sleepFor(ctx, 4*pollInterval)
	}
	return context.Cause(ctx)
}

// archiveFailure describes the attempts of a follower at one gateway.
type archiveFailure struct {
	// err is the result of the last attempt, after which the client had the validators of configurationNumber.
	err                 error
	configurationNumber uint64
	// lastingCount is the number of consecutive lasting failures since the last History of any gateway.
	lastingCount int
	// isDenialRefuted is true if another gateway has accepted the access that this one denies.
	isDenialRefuted bool
}

// recordFailure restarts the count after a change of the validators, which fails a verification until the next request has fetched it.
func (f *archiveFailure) recordFailure(err error, configurationNumber uint64) {
	problem := findProblem(err)
	// not_covered is not lasting, because an archive can be behind or fill a gap.
	isLasting := isAccessDenied(err) || problem.Code == "archive_disabled" || problem.Code == "route_not_found" || errors.Is(err, ErrUnproven)
	if !isLasting || configurationNumber != f.configurationNumber {
		f.lastingCount = 0
	}
	if f.err, f.configurationNumber = err, configurationNumber; isLasting {
		f.lastingCount++
	}
}

// archiveFailures is indexed like Config.Gateways.
type archiveFailures []archiveFailure

func (f archiveFailures) recordSuccess(successIndex int) {
	for index, failure := range f {
		f[index] = archiveFailure{isDenialRefuted: index != successIndex && (failure.isDenialRefuted || isAccessDenied(failure.err))}
	}
}

func (f archiveFailures) isPermanent() bool {
	return !slices.ContainsFunc(f, func(failure archiveFailure) bool { return failure.lastingCount < lastingFailureCount }) ||
		slices.ContainsFunc(f, func(failure archiveFailure) bool {
			return failure.lastingCount >= lastingFailureCount && isAccessDenied(failure.err) && !failure.isDenialRefuted
		})
}

func (f archiveFailures) joinErrors() error {
	var errs []error
	for _, failure := range f {
		errs = append(errs, failure.err)
	}
	return errors.Join(errs...)
}

// discountStaleDenial turns the denial of an archive that has not reached afterNumber into a temporary failure.
func discountStaleDenial(err error, coverage *statement.Coverage, afterNumber uint64) error {
	var newestNumber uint64
	for _, covered := range coverage.Ranges {
		newestNumber = max(newestNumber, covered.LastCheckpoint)
	}
	if !isAccessDenied(err) || newestNumber >= afterNumber {
		return err
	}
	return fmt.Errorf("the archive is behind checkpoint %d, and can lack a replacement of the key: %s", afterNumber, err.Error())
}

func isAccessDenied(err error) bool { return findProblem(err).Status == http.StatusUnauthorized }

func findProblem(err error) (problem payment.Problem) {
	if failure, isFound := errors.AsType[*statusError](err); isFound {
		return failure.Problem
	} else if failure, isFound := errors.AsType[*statement.ResponseError](err); isFound {
		return failure.Problem
	}
	return problem
}
