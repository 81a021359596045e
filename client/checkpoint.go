package client

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

const (
	// maxCheckpointAge is the age by the device's clock up to which a certified checkpoint needs no answer of a further gateway.
	maxCheckpointAge = DefaultTimeout + maxClockOffset
	// maxFallbackWait limits the wait for a newer checkpoint, or for the proof of an account that a gateway denies.
	maxFallbackWait = DefaultTimeout / 2
	// recentFallbackWait replaces maxFallbackWait after a checkpoint that is recent only by its time, so that three more gateways are asked.
	recentFallbackWait = 3 * queryHedgeDelay
	// maxCachedRootCount bounds the memory of certifiedRoots.
	maxCachedRootCount = 1024
)

// These are the ranks of answers for queryPreferred. An old checkpoint has oldCheckpointRank plus its number.
const (
	missingAccountRank uint64 = iota
	pendingAccountRank
	oldCheckpointRank
	conclusiveRank uint64 = math.MaxUint64
)

// certifiedRoots holds the snapshot roots whose certificates a client has verified or is fetching. The zero value is ready.
type certifiedRoots struct {
	mutex  sync.Mutex
	roots  map[payment.Hash]*certifiedRoot
	newest chainPosition
}

// chainPosition orders checkpoints. A recent one with a lower number and a later time follows a restore of the network, after which the time floor lags.
type chainPosition struct{ number, timeMillis uint64 }

func (p chainPosition) isAfter(header *ledger.Header) bool {
	return p.number > header.Number && (p.timeMillis >= header.TimeMillis || !isRecent(header))
}

type certifiedRoot struct {
	// fetchLocks maps the base URL of a gateway to a channel of capacity 1. A gateway that stalls holds up no download from another.
	fetchLocks sync.Map
	isVerified atomic.Bool
}

func (r *certifiedRoots) getRoot(hash payment.Hash) *certifiedRoot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.roots[hash] == nil {
		if r.roots == nil || len(r.roots) == maxCachedRootCount {
			r.roots = map[payment.Hash]*certifiedRoot{}
		}
		r.roots[hash] = &certifiedRoot{}
	}
	return r.roots[hash]
}

func (r *certifiedRoots) getNewest() chainPosition {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.newest
}

// GetLatestCheckpoint returns the newest certified checkpoint, verified. The open epoch is at least its number plus 3.
// If it is over 13 s away from the device's clock, no gateway has proven a newer one within half of the timeout.
func (c *Client) GetLatestCheckpoint(ctx context.Context) (payment.Checkpoint, error) {
	header, err := c.fetchHeader(ctx, nil)
	if err != nil {
		return payment.Checkpoint{}, err
	}
	return receipt.DescribeCheckpoint(header), nil
}

// fetchHeader returns the verified header of a checkpoint. A nil number selects the newest certified one.
func (c *Client) fetchHeader(ctx context.Context, number *uint64) (*ledger.Header, error) {
	return c.fetchHeaderUntil(ctx, number, func() bool { return false })
}

// confirmValidators returns at the first verified checkpoint with which the client accepts attestations again, or at the timeout.
func (c *Client) confirmValidators(ctx context.Context) {
	// The state has the result, also that of a concurrent call.
	_, _ = c.fetchHeaderUntil(ctx, nil, func() bool { return c.config.Network.state.Load().AcceptsAttestations(time.Now()) })
}

// fetchHeaderUntil is fetchHeader, but asks no further gateway for a newer checkpoint once isSufficient holds.
func (c *Client) fetchHeaderUntil(ctx context.Context, number *uint64, isSufficient func() bool) (*ledger.Header, error) {
	name, fetchProof := "latest", awaitCertified[payment.CheckpointProof]
	if number != nil {
		name, fetchProof = strconv.FormatUint(*number, 10), fetchJSON[payment.CheckpointProof]
	}
	getMaxWait := func(header *ledger.Header) time.Duration { return selectFallbackWait(isRecent(header)) }
	return queryPreferred(ctx, c, getMaxWait, func(ctx context.Context, gateway string) (*ledger.Header, uint64, error) {
		for ; ; sleepFor(ctx, pollInterval) {
			minNumber := c.config.Network.getFirstHeaderNumber()
			response, err := fetchProof(ctx, c, gateway+"/v1/checkpoints/"+name+"/proof?header_only=true")
			if err != nil {
				return nil, 0, err
			}
			switch header, err := c.decodeHeader(response.Header); {
			case err != nil:
				return nil, 0, err
			case number == nil && header.Number < minNumber: // The next certificate is the first of the new validators.
			case number == nil:
				rank, err := rankHeader(header), c.certifyHeader(ctx, gateway, header)
				if isSufficient() {
					rank = conclusiveRank
				}
				return header, rank, err
			case header.Number != *number:
				return nil, 0, fmt.Errorf("%w: header has number %d, expected %d", ErrUnproven, header.Number, *number)
			default:
				return header, conclusiveRank, c.certifyHeader(ctx, gateway, header)
			}
		}
	})
}

func measureAge(unixMillis uint64) time.Duration {
	return time.Since(time.UnixMilli(int64(unixMillis)))
}

// isRecent reports whether header counts as current if no gateway proves a later one. The time floor lags after an outage.
func isRecent(header *ledger.Header) bool {
	return rankHeader(header) == conclusiveRank || measureAge(header.TimeMillis).Abs() <= maxCheckpointAge
}

func selectFallbackWait(hasRecentProof bool) time.Duration {
	if hasRecentProof {
		return recentFallbackWait
	}
	return maxFallbackWait
}

// rankHeader uses the time floor, because an old checkpoint whose clocks were ahead can have any time (R11).
func rankHeader(header *ledger.Header) uint64 {
	if measureAge(header.GetTimeFloorMillis(1)).Abs() <= maxCheckpointAge {
		return conclusiveRank
	}
	return oldCheckpointRank + header.Number
}

// decodeHeader returns a header of Config.Network, which is not verified yet.
func (c *Client) decodeHeader(encoded []byte) (*ledger.Header, error) {
	header, err := ledger.DecodeHeader(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: decode header: %w", ErrUnproven, err)
	}
	return header, c.checkNetworkID(header.NetworkID)
}

// certifyHeader verifies the certificate of header, which it fetches from gateway unless the client has verified it before.
// ctx must have a deadline.
func (c *Client) certifyHeader(ctx context.Context, gateway string, header *ledger.Header) error {
	root := c.certified.getRoot(header.ComputeRoot())
	if root.isVerified.Load() {
		return nil
	}
	stored, _ := root.fetchLocks.LoadOrStore(gateway, make(chan struct{}, 1))
	lock := stored.(chan struct{})
	if !c.allowsConcurrentProofs() { // Other gateways can name other checkpoints.
		lock = c.downloadLock
	}
	defer c.awaitDownloadTurn(ctx, lock)()
	if root.isVerified.Load() {
		return nil
	}
	proof, err := fetchJSON[payment.CheckpointProof](ctx, c, fmt.Sprintf("%s/v1/checkpoints/%d/proof", gateway, header.Number))
	if err != nil {
		return err
	}
	network := c.config.Network
	if err = network.state.Load().VerifyHeader(header, proof.Certificate); err == nil {
		err = network.recordHeader(header)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	root.isVerified.Store(true)
	c.certified.mutex.Lock()
	defer c.certified.mutex.Unlock()
	if newest := &c.certified.newest; !newest.isAfter(header) {
		*newest = chainPosition{header.Number, header.TimeMillis}
	}
	return nil
}

// queryPreferred asks one gateway after another, and returns the first answer with conclusiveRank. After an answer with a
// lower rank, the other gateways get half of the remaining time, up to getMaxWait of it, and the answer with the highest rank is the result.
func queryPreferred[T any](ctx context.Context, c *Client, getMaxWait func(T) time.Duration, fetch func(ctx context.Context, gateway string) (value T, rank uint64, err error)) (T, error) {
	type rankedValue struct {
		value T
		rank  uint64
	}
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	var best *rankedValue
	var failure error
	for answer := range queryWithFanout(ctx, c, 1, func(gateway string) (*rankedValue, error) {
		value, rank, err := fetch(ctx, gateway)
		if err != nil {
			return nil, err
		} else if rank != conclusiveRank {
			err = ErrUnproven // An error starts the next gateway at once.
		}
		return &rankedValue{value, rank}, err
	}) {
		switch {
		case answer.err == nil:
			return answer.value.value, nil
		case answer.value == nil:
			failure = chooseCause(failure, answer.err)
		case best == nil || answer.value.rank > best.rank:
			deadline, _ := ctx.Deadline()
			time.AfterFunc(min(time.Until(deadline)/2, getMaxWait(answer.value.value)), cancel)
			best = answer.value
		}
	}
	if best == nil {
		var zero T
		return zero, failure
	}
	return best.value, nil
}
