package api

import (
	"context"
	"net/http"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

const genesisPath = "/v1/genesis"

type checkpointInput struct {
	Number string `path:"number" doc:"A checkpoint number, or latest"`
}

type checkpointProofInput struct {
	Number       string `path:"number" doc:"A checkpoint number, or latest"`
	IsHeaderOnly bool   `query:"header_only" doc:"Leave out the certificate"`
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
	errChangeNotFound     = newProblem(http.StatusNotFound, "change_not_found", "this validator has no change with that number")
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
		OperationID: "get-account-proof", Method: http.MethodGet, Path: "/v1/accounts/{address}/proof",
		Summary: "Get the proof of an account in the newest certified checkpoint",
	}, s.getAccountProof)
	registerRoute(s, huma.Operation{
		OperationID: "get-checkpoint-proof", Method: http.MethodGet, Path: "/v1/checkpoints/{number}/proof",
		Summary: "Get the header of a checkpoint and its certificate",
	}, s.getCheckpointProof)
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
	s.registerPeerRoutes()
	s.registerGovernanceRoutes()
}

func (s *Server) getCheckpoint(ctx context.Context, input *checkpointInput) (*bodyOutput[payment.Checkpoint], *problem) {
	header, _, failure := s.findCertifiedHeader(ctx, input.Number)
	if failure != nil {
		return nil, failure
	}
	return &bodyOutput[payment.Checkpoint]{receipt.DescribeCheckpoint(header)}, nil
}

func (s *Server) getCheckpointProof(ctx context.Context, input *checkpointProofInput) (*bodyOutput[payment.CheckpointProof], *problem) {
	header, certificate, failure := s.findCertifiedHeader(ctx, input.Number)
	if failure != nil {
		return nil, failure
	}
	if input.IsHeaderOnly {
		certificate = nil
	}
	return &bodyOutput[payment.CheckpointProof]{payment.CheckpointProof{Number: header.Number, Header: header.Encode(), Certificate: certificate}}, nil
}

// checkCheckpointCurrent must precede each answer that presents the latest checkpoint of this validator as that of the network (R13).
func (s *Server) checkCheckpointCurrent(ctx context.Context) *problem {
	_, failure := s.runQuery(ctx, AccountQuery{IsForCheckpoint: true})
	return failure
}

// findCertifiedHeader takes a checkpoint number or "latest" as name.
func (s *Server) findCertifiedHeader(ctx context.Context, name string) (header *ledger.Header, certificate []byte, failure *problem) {
	number, err := strconv.ParseUint(name, 10, 64)
	if err != nil && name != "latest" {
		return nil, nil, newProblem(http.StatusBadRequest, codeMalformed, "number is %.32q, expected an unsigned integer or latest", name)
	}
	if !s.config.Backend.IsReady() {
		return nil, nil, errNotReady
	}
	if err != nil {
		if failure := s.checkCheckpointCurrent(ctx); failure != nil {
			return nil, nil, failure
		}
		var isCertified bool
		if number, isCertified = s.config.Backend.GetLatestCertifiedNumber(); !isCertified {
			return nil, nil, errCheckpointNotFound
		}
	}
	header, certificate, isKnown := s.config.Backend.GetCertifiedHeader(number)
	if !isKnown {
		return nil, nil, errCheckpointNotFound
	}
	return header, certificate, nil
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
	sequence := s.config.Backend.FindLeafSequence(id)
	_, index, path, isKnown := s.config.Backend.GetPaymentPath(id)
	if !isKnown {
		return nil, errReceiptNotFound
	}
	built := receipt.Build(id, header, certificate, index, path)
	built.Sequence = sequence
	return &bodyOutput[payment.Receipt]{built}, nil
}

func (s *Server) getGenesis(context.Context, *struct{}) (*genesisOutput, *problem) {
	return &genesisOutput{ContentType: jsonContentType, Body: s.config.GenesisFile}, nil
}
