package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/payment"
)

// maxAccountQueryCount bounds the queries of a GetAccount whose two gateways disagree, as they do while the account changes.
const maxAccountQueryCount = 5

type accountQuery struct {
	address        payment.Address
	ignoresBalance bool // two answers agree if their sequence numbers do, unless only one is empty
	// expectedSequence, unless it is 0, is a next sequence number that waits only queryHedgeDelay for confirmation.
	expectedSequence uint64
}

type accountClaim struct {
	payment.Account
	gateway string
}

type accountAnswer struct {
	payment.Account
	// isConfirmed is false if one of several untrusted gateways can have chosen the answer.
	isConfirmed   bool
	isOnlyGateway bool           // all other gateways serve another network
	claims        []accountClaim // of an unconfirmed answer
}

// GetAccount returns the balance and the next sequence number of an account. The answer has no proof, but one of
// several gateways cannot forge it: each value equals another gateway's, or is between two such answers.
// Otherwise the error is an *UnconfirmedAccountError. Gateways of another network are ignored.
func (c *Client) GetAccount(ctx context.Context, address payment.Address) (payment.Account, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	var claims []accountClaim
	var failure error
	for range maxAccountQueryCount {
		answer, err := c.queryAccount(ctx, accountQuery{address: address})
		if err != nil {
			return payment.Account{}, cmp.Or(failure, err)
		} else if answer.isConfirmed || answer.isOnlyGateway {
			return answer.Account, nil
		}
		claims, failure = append(claims, answer.claims...), &UnconfirmedAccountError{answer.Account}
		if index := slices.IndexFunc(claims, func(claim accountClaim) bool { return claim.isBoundedBy(claims) }); index >= 0 {
			return claims[index].Account, nil
		} else if len(answer.claims) == 1 {
			break
		}
	}
	return payment.Account{}, failure
}

// isBoundedBy reports whether both values of c are within the range of other gateways' claims.
func (c accountClaim) isBoundedBy(claims []accountClaim) bool {
	var balances, sequences []uint64
	for _, other := range claims {
		if other.gateway != c.gateway {
			balances, sequences = append(balances, other.Balance), append(sequences, other.NextSequence)
		}
	}
	isInRange := func(value uint64, values []uint64) bool {
		return len(values) > 0 && slices.Min(values) <= value && value <= slices.Max(values)
	}
	return isInRange(c.Balance, balances) && isInRange(c.NextSequence, sequences)
}

func (c *Client) queryAccount(ctx context.Context, query accountQuery) (accountAnswer, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	var ignoredCount atomic.Int32
	answers := queryGateways(ctx, c, func(gateway string) (accountClaim, error) {
		account, err := c.fetchAccount(ctx, gateway, query.address)
		if errors.Is(err, ErrWrongNetwork) {
			ignoredCount.Add(1)
		}
		return accountClaim{account, gateway}, err
	})
	first, err := awaitFirstValue(answers)
	if err != nil || c.config.TrustGateways || len(c.config.Gateways) == 1 {
		return accountAnswer{Account: first.Account, isConfirmed: err == nil}, err
	}
	deadline, _ := ctx.Deadline()
	timeout := time.Until(deadline) / 2 // The caller needs the rest.
	if query.expectedSequence != 0 && first.NextSequence == query.expectedSequence {
		timeout = min(timeout, queryHedgeDelay)
	}
	defer time.AfterFunc(timeout, cancel).Stop()
	accounts := []accountClaim{first}
	for answer := range answers {
		if answer.err != nil {
			continue
		}
		if slices.ContainsFunc(accounts, func(other accountClaim) bool {
			isEitherEmpty := other.Account == payment.Account{} || answer.value.Account == payment.Account{}
			return other.Account == answer.value.Account || query.ignoresBalance && !isEitherEmpty && other.NextSequence == answer.value.NextSequence
		}) {
			return accountAnswer{Account: answer.value.Account, isConfirmed: true}, nil
		}
		if accounts = append(accounts, answer.value); len(accounts) == queryFanout {
			break
		}
	}
	isOnlyGateway := int(ignoredCount.Load()) == len(c.config.Gateways)-1
	return accountAnswer{computeMedianAccount(accounts), len(accounts) == queryFanout, isOnlyGateway, accounts}, nil
}

// computeMedianAccount takes the median balance separately, because a liar can choose the median sequence number.
func computeMedianAccount(accounts []accountClaim) payment.Account {
	slices.SortFunc(accounts, func(left, right accountClaim) int {
		return cmp.Or(cmp.Compare(left.NextSequence, right.NextSequence), cmp.Compare(left.Balance, right.Balance))
	})
	if len(accounts) < queryFanout {
		return accounts[0].Account
	}
	sequence := accounts[queryFanout/2].NextSequence
	slices.SortFunc(accounts, func(left, right accountClaim) int { return cmp.Compare(left.Balance, right.Balance) })
	median := accounts[queryFanout/2].Account
	median.NextSequence = sequence
	return median
}
