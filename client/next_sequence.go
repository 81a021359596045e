package client

import (
	"context"

	"voltra.dev/voltra/payment"
)

// GetNextSequence makes the account query with which a newly opened Wallet precedes its first payment.
// The answer has no proof, and can be that of a single gateway.
func (c *Client) GetNextSequence(ctx context.Context, address payment.Address) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, accountTimeout)
	defer cancel()
	answer, err := c.queryAccount(ctx, accountQuery{address: address, ignoresBalance: true})
	return answer.NextSequence, err
}
