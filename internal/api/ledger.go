package api

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

const (
	genesisPath = "/v1/genesis"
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
	// Result has capacity 1. It receives the account once the state behind it is durable (R4),
	// or nil if the replica is not ready or cannot tell that the account is current.
	Result chan *Account
}

type accountInput struct {
	Address string `path:"address" doc:"bech32m with the prefix vlt"`
}

type checkpointInput struct {
	Number string `path:"number" doc:"A checkpoint number, or latest"`
}

type receiptInput struct {
	PaymentID string `path:"payment_id" doc:"64 hex digits"`
}

type genesisOutput struct {
	ContentType string `header:"Content-Type" hidden:"true"`
	Body        []byte
}

var (
	errCheckpointNotFound = newProblem(http.StatusNotFound, "checkpoint_not_found", "the checkpoint is not certified yet, or this validator has pruned it")
	errReceiptNotFound    = newProblem(http.StatusNotFound, "receipt_not_found", "this validator holds no certified checkpoint with the payment; a receipt exists a few seconds after finality")
)

func (s *Server) registerLedgerRoutes() {
	registerRoute(s, huma.Operation{
		OperationID: "get-receipt", Method: http.MethodGet, Path: "/v1/payments/{payment_id}/receipt",
		Summary: "Get the proof that a certified checkpoint applied a payment",
	}, s.getReceipt)
	registerRoute(s, huma.Operation{
		OperationID: "get-account", Method: http.MethodGet, Path: "/v1/accounts/{address}",
		Summary: "Get an account, from final payments only",
	}, s.getAccount)
	registerRoute(s, huma.Operation{
		OperationID: "get-checkpoint", Method: http.MethodGet, Path: "/v1/checkpoints/{number}",
		Summary: "Get a certified checkpoint",
	}, s.getCheckpoint)
	registerRoute(s, huma.Operation{
		OperationID: "get-genesis", Method: http.MethodGet, Path: genesisPath,
		Summary:     "Get the genesis file",
		Description: "A terminal must check its network ID against one from a source that it trusts.",
		Responses: map[string]*huma.Response{"200": {
			Content: map[string]*huma.MediaType{jsonContentType: {Schema: &huma.Schema{Type: huma.TypeObject}}},
		}},
	}, s.getGenesis)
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

func (s *Server) getCheckpoint(ctx context.Context, input *checkpointInput) (*bodyOutput[payment.Checkpoint], *problem) {
	number, err := strconv.ParseUint(input.Number, 10, 64)
	if err != nil && input.Number != "latest" {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "number is %.32q, expected an unsigned integer or latest", input.Number)
	}
	if !s.config.Backend.IsReady() {
		return nil, errNotReady
	}
	if err != nil {
		if _, failure := s.runQuery(ctx, AccountQuery{IsForCheckpoint: true}); failure != nil {
			return nil, failure
		}
		var isCertified bool
		if number, isCertified = s.config.Backend.GetLatestCertifiedNumber(); !isCertified {
			return nil, errCheckpointNotFound
		}
	}
	header, _, isKnown := s.config.Backend.GetCertifiedHeader(number)
	if !isKnown {
		return nil, errCheckpointNotFound
	}
	return &bodyOutput[payment.Checkpoint]{payment.Checkpoint{
		Number: header.Number,
		// R11: the cutoff is the forming of the previous certificate, shown as that checkpoint's time.
		Cutoff:       time.UnixMilli(int64(header.PreviousTimeMillis)).UTC(),
		SnapshotRoot: header.ComputeRoot(),
		TotalSupply:  header.TotalSupply,
	}}, nil
}

func (s *Server) getReceipt(ctx context.Context, input *receiptInput) (*bodyOutput[payment.Receipt], *problem) {
	id, err := payment.ParseID(input.PaymentID)
	if err != nil {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
	}
	if !s.config.Backend.IsReady() {
		return nil, errNotReady
	}
	// A path can cost a read of the whole checkpoint, so the cheap checks come first.
	epoch, isApplied := s.config.Backend.FindPayment(id)
	if !isApplied {
		return nil, errReceiptNotFound
	}
	header, certificate, isCertified := s.config.Backend.GetCertifiedHeader(epoch)
	if !isCertified {
		return nil, errReceiptNotFound
	}
	release, isAcquired := s.receipts.AcquirePermit(ctx)
	if !isAcquired {
		return nil, errTooManyWaiting
	}
	defer release()
	_, index, path, isKnown := s.config.Backend.GetPaymentPath(id)
	if !isKnown {
		return nil, errReceiptNotFound
	}
	return &bodyOutput[payment.Receipt]{receipt.Build(id, header, certificate, index, path)}, nil
}

func (s *Server) getGenesis(context.Context, *struct{}) (*genesisOutput, *problem) {
	return &genesisOutput{ContentType: jsonContentType, Body: s.config.GenesisFile}, nil
}
