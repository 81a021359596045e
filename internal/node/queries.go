package node

import (
	"slices"
	"time"

	"voltra.dev/voltra/internal/api"
)

// A query for an account that is not current waits for up to maxQueryWait, with at most maxWaitingQueries others.
const (
	maxQueryWait      = 600 * time.Millisecond
	maxWaitingQueries = 8192
)

type accountAnswer struct {
	result  chan<- *api.Account
	account *api.Account
}

// handleQuery answers a query, or keeps it for the next tick.
func (l *eventLoop) handleQuery(query api.AccountQuery) {
	if !l.answerQuery(query, len(l.waitingQueries) < maxWaitingQueries) {
		l.waitingQueries = append(l.waitingQueries, query)
	}
}

func (l *eventLoop) answerWaitingQueries(now time.Time) {
	l.waitingQueries = slices.DeleteFunc(l.waitingQueries, func(query api.AccountQuery) bool {
		return l.answerQuery(query, now.Sub(query.RequestedAt) < maxQueryWait)
	})
}

// answerQuery returns false if the account is not current yet and the query can wait.
func (l *eventLoop) answerQuery(query api.AccountQuery, canWait bool) (isAnswered bool) {
	switch {
	case l.isReady && query.IsForProof:
		query.Result <- l.readAccount(query)
	case l.isReady && query.IsForCheckpoint && l.machine.IsCheckpointCurrent(query.RequestedAt): // R13
		if l.wal.hasRegister() { // R19: this validator is among those that confirm the checkpoint.
			l.accounts = append(l.accounts, accountAnswer{result: query.Result, account: &api.Account{}})
		} else {
			query.Result <- &api.Account{}
		}
	case l.isReady && !query.IsForCheckpoint && l.machine.IsAccountCurrent(query.RequestedAt, query.Address): // R13
		l.accounts = append(l.accounts, accountAnswer{result: query.Result, account: l.readAccount(query)})
	case l.isReady && canWait:
		return false
	default:
		query.Result <- nil
	}
	return true
}

func (l *eventLoop) readAccount(query api.AccountQuery) *api.Account {
	state, exists := l.machine.GetAccount(query.Address)
	account := &api.Account{Exists: exists}
	account.Balance, account.NextSequence = state.Balance, state.NextSequence
	return account
}
