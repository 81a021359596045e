package api

import (
	"context"
	"net/http"
	"time"

	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

const (
	// maxWaitingAccounts is what the event loop holds of account queries, beyond which it would fail those of every client.
	maxWaitingAccounts = 8192
	// queryTimeout gives a read its 503 within 1 s, also if the event loop or the sync of the log is stalled.
	queryTimeout = 900 * time.Millisecond
)

// Account is the body of GET /v1/accounts/{address}.
type Account struct {
	payment.Account
	Exists bool `json:"exists" doc:"False until the account's first credit is final"`
}

// AccountQuery asks the event loop for an account.
type AccountQuery struct {
	Address     payment.Address
	RequestedAt time.Time
	// IsForCheckpoint asks only whether the latest checkpoint is current. Result then receives an empty account, or nil.
	IsForCheckpoint bool
	// IsForProof asks for the account at once, although it can be neither current nor durable. It causes no read poll.
	IsForProof bool
	// Result has capacity 1. It receives the account once the state behind it is durable (R4),
	// or nil if the replica is not ready or cannot tell that the account is current.
	Result chan *Account
}

type accountInput struct {
	Address string `path:"address" doc:"bech32m with the prefix vlt"`
}

type accountProofInput struct {
	Address       string `path:"address" doc:"bech32m with the prefix vlt"`
	MinCheckpoint uint64 `query:"min_checkpoint" doc:"Answer 404 until this checkpoint is certified"`
}

func (s *Server) getAccount(ctx context.Context, input *accountInput) (*bodyOutput[*Account], *problem) {
	address, err := payment.ParseAddress(input.Address)
	if err != nil {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
	}
	account, failure := s.runQuery(ctx, AccountQuery{Address: address})
	if failure != nil {
		return nil, failure
	}
	return &bodyOutput[*Account]{account}, nil
}

// runQuery sets the time and the result channel of query, and waits for the event loop.
func (s *Server) runQuery(ctx context.Context, query AccountQuery) (*Account, *problem) {
	if !s.config.Backend.IsReady() {
		return nil, errNotReady
	}
	slot := httplimit.AcquireWaitingSlot(ctx, s.accountSlots)
	if slot == nil {
		return nil, errTooManyWaiting
	}
	query.RequestedAt, query.Result = time.Now(), make(chan *Account, 1)
	defer httplimit.RetainSlot(ctx, slot)
	if !s.config.Backend.QueryAccount(query) {
		return nil, errOverloaded
	}
	account, _ := httplimit.ReceiveValue(ctx, query.Result, queryTimeout)
	if account == nil && httplimit.IsWaitPreempted(ctx) {
		return nil, errTooManyWaiting
	} else if account == nil {
		return nil, errNotReady
	}
	return account, nil
}

func (s *Server) getAccountProof(ctx context.Context, input *accountProofInput) (*bodyOutput[payment.AccountProof], *problem) {
	address, err := payment.ParseAddress(input.Address)
	if err != nil {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
	}
	if failure := s.checkCheckpointCurrent(ctx); failure != nil {
		return nil, failure
	}
	number, isCertified := s.config.Backend.GetLatestCertifiedNumber()
	if !isCertified || number < input.MinCheckpoint {
		return nil, errCheckpointNotFound
	}
	header, proof, appliedNumber := s.config.Backend.ProveAccount(address, number)
	if header == nil {
		return nil, errCheckpointNotFound
	}
	latest, failure := s.runQuery(ctx, AccountQuery{Address: address, IsForProof: true})
	if failure != nil {
		return nil, failure
	}
	body := payment.AccountProof{Checkpoint: number, Header: header.Encode(), Proof: proof}
	if latest.Exists && (proof == nil || ledger.GetProvenAccount(proof) != ledger.Account(latest.Account)) {
		body.PendingCheckpoint = max(appliedNumber, number+1) + 2 // the open epoch
	}
	return &bodyOutput[payment.AccountProof]{body}, nil
}
