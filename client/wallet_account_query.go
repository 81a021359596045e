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
