package client

import (
	"context"
	"time"

	"voltra.dev/voltra/payment"
)

// ComputeLastEpoch returns the LastEpoch for a request that a shop makes now and that expires after lifetime. With it, the ledger
// settles the request once for each payer. It is 0 after an error, and for a lifetime over payment.MaxRangedLifetime.
func (c *Client) ComputeLastEpoch(ctx context.Context, lifetime time.Duration) (uint64, error) {
	if lifetime > payment.MaxRangedLifetime {
		return 0, nil
	}
	checkpoint, err := c.GetLatestCheckpoint(ctx)
	if err != nil {
		return 0, err
	}
	return payment.ComputeLastEpoch(checkpoint.Number, lifetime), nil
}
