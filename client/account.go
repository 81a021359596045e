package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

type accountQuery struct {
	address        payment.Address
	ignoresBalance bool // two answers agree if their sequence numbers do, unless only one is empty
	// expectedSequence, unless it is 0, is a next sequence number that waits only queryHedgeDelay for confirmation.
	expectedSequence uint64
}

type accountAnswer struct {
	payment.Account
	// isConfirmed is false if one of several untrusted gateways can have chosen the answer.
	isConfirmed bool
}

// GetAccount returns the balance and the next sequence number of an account. The answer has no proof:
// it is one on which two gateways agree, or else the medians of three. If fewer answer within half of
// the timeout, it is the lower answer, which one gateway can forge. Gateways of another network are ignored.
func (c *Client) GetAccount(ctx context.Context, address payment.Address) (payment.Account, error) {
	answer, err := c.queryAccount(ctx, accountQuery{address: address})
	return answer.Account, err
}

func (c *Client) queryAccount(ctx context.Context, query accountQuery) (accountAnswer, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	answers := queryGateways(ctx, c, func(gateway string) (payment.Account, error) {
		return c.fetchAccount(ctx, gateway, query.address)
	})
	first, err := awaitFirstValue(answers)
	if err != nil || c.config.TrustGateways || len(c.config.Gateways) == 1 {
		return accountAnswer{first, err == nil}, err
	}
	deadline, _ := ctx.Deadline()
	timeout := time.Until(deadline) / 2 // The caller needs the rest.
	if query.expectedSequence != 0 && first.NextSequence == query.expectedSequence {
		timeout = min(timeout, queryHedgeDelay)
	}
	defer time.AfterFunc(timeout, cancel).Stop()
	accounts := []payment.Account{first}
	for answer := range answers {
		if answer.err != nil {
			continue
		}
		if slices.ContainsFunc(accounts, func(other payment.Account) bool {
			isEitherEmpty := other == payment.Account{} || answer.value == payment.Account{}
			return other == answer.value || query.ignoresBalance && !isEitherEmpty && other.NextSequence == answer.value.NextSequence
		}) {
			return accountAnswer{answer.value, true}, nil
		}
		if accounts = append(accounts, answer.value); len(accounts) == queryFanout {
			break
		}
	}
	return accountAnswer{computeMedianAccount(accounts), len(accounts) == queryFanout}, nil
}

// computeMedianAccount takes the median balance separately, because a liar can choose the median sequence number.
func computeMedianAccount(accounts []payment.Account) payment.Account {
	slices.SortFunc(accounts, func(left, right payment.Account) int {
		return cmp.Or(cmp.Compare(left.NextSequence, right.NextSequence), cmp.Compare(left.Balance, right.Balance))
	})
	if len(accounts) < queryFanout {
		return accounts[0]
	}
	sequence := accounts[queryFanout/2].NextSequence
	slices.SortFunc(accounts, func(left, right payment.Account) int { return cmp.Compare(left.Balance, right.Balance) })
	median := accounts[queryFanout/2]
	median.NextSequence = sequence
	return median
}
