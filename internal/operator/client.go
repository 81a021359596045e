package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
)

// retryInterval follows a round in which no gateway has proven a state.
const retryInterval = 500 * time.Millisecond

// ErrOutcomeUnknown means that an operation was submitted, and that no certified state has shown its effect.
var ErrOutcomeUnknown = errors.New("the outcome of the operation is unknown")

// Client reads and changes the governance of one network through its gateways.
type Client struct {
	SDK     *client.Client
	Genesis *genesis.Genesis
}

// FetchSnapshot returns a certified state of minCheckpoint or later. It retries until ctx ends, unless the gateways serve another network.
func (c Client) FetchSnapshot(ctx context.Context, minCheckpoint uint64) (*Snapshot, error) {
	for cause := error(nil); ; {
		source, err := c.SDK.GetGovernance(ctx, minCheckpoint)
		if err == nil {
			return DecodeSnapshot(c.Genesis, source)
		} else if errors.Is(err, client.ErrWrongNetwork) {
			return nil, err
		} else if ctx.Err() == nil || cause == nil {
			cause = err
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("fetch the governance state: %w", cause)
		case <-time.After(retryInterval):
		}
	}
}

// Submit returns the first certified state after snapshot in which it sees the effect of the operation.
// Its error is a *RejectedError, which includes a replay, or else matches ErrOutcomeUnknown.
func (c Client) Submit(ctx context.Context, snapshot *Snapshot, encoded []byte) (*Snapshot, error) {
	operation, err := governance.DecodeOperation(encoded)
	if err != nil {
		return nil, snapshot.newRejection("%w", err)
	}
	digest := operation.ComputeDigest(c.Genesis.NetworkID)
	if progress := snapshot.findProgress(operation.SeatID); progress != nil && progress.LastOperation == digest {
		return nil, snapshot.newRejection("it has already been applied")
	}
	for {
		if err := snapshot.checkOperation(encoded); err != nil {
			return nil, err
		}
		postError := c.SDK.PostOperation(ctx, encoded)
		if snapshot, err = c.FetchSnapshot(ctx, snapshot.Source.Checkpoint+1); err != nil {
			return nil, fmt.Errorf("%w; it stays valid %s, or until the next one of its author: %w", ErrOutcomeUnknown, DescribeValidity(operation), cmp.Or(postError, err))
		}
		switch progress := snapshot.findProgress(operation.SeatID); {
		case progress == nil && operation.Kind == governance.KindLeave, progress != nil && progress.LastOperation == digest:
			return snapshot, nil
		case progress == nil || progress.Counter > operation.Counter+1:
			return nil, fmt.Errorf("%w: by checkpoint %d, its author has left or has made later operations", ErrOutcomeUnknown, snapshot.Source.Checkpoint)
		}
	}
}
