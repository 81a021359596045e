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

// majorityTimeout limits the wait for a majority once no single gateway can choose the answer. A validator answers within 600 ms.
const majorityTimeout = time.Second

type accountQuery struct {
	address        payment.Address
	ignoresBalance bool // two answers agree if their sequence numbers do, unless only one is empty
	// expectedSequence, unless it is 0, is a next sequence number that waits only queryHedgeDelay for confirmation.
	expectedSequence uint64
	// liarCount is the number of faulty gateways that the others outvote if they answer in time. 0 selects 1.
	liarCount int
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
// With five or more gateways, the answer is the median of those that arrive within a further second.
func (c *Client) GetAccount(ctx context.Context, address payment.Address) (payment.Account, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	var claims []accountClaim
	var failure error
	liarCount := min(c.config.Network.validatorCount/5, (min(len(c.config.Gateways), maxQueryGatewayCount)-1)/2)
	for range maxAccountQueryCount {
		answer, err := c.queryAccount(ctx, accountQuery{address: address, liarCount: liarCount})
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
	fanout := max(2*query.liarCount+1, queryFanout)
	answers := queryWithFanout(ctx, c, fanout, func(gateway string) (accountClaim, error) {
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
	timer, endTime := time.AfterFunc(timeout, cancel), time.Now().Add(timeout)
	defer timer.Stop()
	accounts := []accountClaim{first}
	isConfirmed := false
	for answer := range answers {
		if answer.err != nil {
			continue
		}
		accounts = append(accounts, answer.value)
		agreeingCount := query.countAgreeing(accounts, answer.value.Account)
		if agreeingCount > fanout/2 {
			return accountAnswer{Account: answer.value.Account, isConfirmed: true}, nil
		}
		if !isConfirmed && (agreeingCount > 1 || len(accounts) == queryFanout) {
			isConfirmed = true
			timer.Reset(min(majorityTimeout, time.Until(endTime)))
		}
		if len(accounts) == fanout {
			break
		}
	}
	isOnlyGateway := int(ignoredCount.Load()) == len(c.config.Gateways)-1
	return accountAnswer{computeMedianAccount(accounts), isConfirmed, isOnlyGateway, accounts}, nil
}

func (q accountQuery) countAgreeing(claims []accountClaim, account payment.Account) (count int) {
	for _, other := range claims {
		isEitherEmpty := other.Account == payment.Account{} || account == payment.Account{}
		if other.Account == account || q.ignoresBalance && !isEitherEmpty && other.NextSequence == account.NextSequence {
			count++
		}
	}
	return count
}

// computeMedianAccount takes the median balance separately, because a liar can choose the median sequence number.
func computeMedianAccount(accounts []accountClaim) payment.Account {
	slices.SortFunc(accounts, func(left, right accountClaim) int {
		return cmp.Or(cmp.Compare(left.NextSequence, right.NextSequence), cmp.Compare(left.Balance, right.Balance))
	})
	if len(accounts) < queryFanout {
		return accounts[0].Account
	}
	sequence := accounts[(len(accounts)-1)/2].NextSequence
	slices.SortFunc(accounts, func(left, right accountClaim) int { return cmp.Compare(left.Balance, right.Balance) })
	median := accounts[(len(accounts)-1)/2].Account
	median.NextSequence = sequence
	return median
}
