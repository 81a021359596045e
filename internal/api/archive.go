package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

// maxConcurrentPages bounds the CPU and the memory of the pages of payments that are being read.
const maxConcurrentPages = 4

const binaryContentType = "application/octet-stream"

// archiveHandle holds the archive, which is nil unless the validator runs in archive mode.
type archiveHandle struct {
	mutex         sync.RWMutex
	archive       *archive.Archive
	operatorToken string
	proofs        proofQueue
	// proofClients precedes proofs, because accounts cost a client nothing.
	proofClients, pages *httplimit.ClientQueue
}

func (h *archiveHandle) acquireProofPermit(ctx context.Context, account payment.Address) (release func(), isAcquired bool) {
	releaseClient, isAcquired := h.proofClients.AcquirePermit(ctx)
	if !isAcquired {
		return nil, false
	}
	releaseAccount, isAcquired := h.proofs.AcquirePermit(ctx, account)
	if !isAcquired {
		releaseClient()
		return nil, false
	}
	return func() { releaseAccount(); releaseClient() }, true
}

// ArchivePageInput selects a page of an account's payments.
type ArchivePageInput struct {
	ArchiveAccountInput
	From   uint64 `query:"from" doc:"First checkpoint; by default 1"`
	To     uint64 `query:"to" doc:"Last checkpoint; by default the end of the archive"`
	Cursor string `query:"cursor" doc:"next_cursor of the previous page"`
}

type archivePaymentsInput struct {
	ArchivePageInput
	HasVoids  bool   `query:"voids" doc:"Also list the voids, which have amount 0 and consume a sequence number"`
	HasProofs bool   `query:"proofs" doc:"Add the proof of each payment. Such a page can end before limit"`
	Reference string `query:"reference" doc:"32 hex digits; selects the payments with this reference"`
	Order     string `query:"order" enum:"asc,desc" default:"asc" doc:"desc lists the newest first, and excludes proofs"`
	Limit     int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`
}

type binaryPageOutput struct {
	ContentType string `header:"Content-Type" hidden:"true"`
	Body        []byte
}

type archiveBalanceInput struct {
	ArchiveAccountInput
	Number uint64 `path:"number" doc:"Checkpoint number"`
}

type archiveTimeInput struct {
	Time time.Time `query:"time" required:"true" doc:"RFC 3339"`
}

var errArchiveDisabled = newProblem(http.StatusNotFound, "archive_disabled", "this validator does not run in archive mode")

// getNoArchiveProblem returns the answer of the archive's routes before SetArchive. A follower outlasts a start, but not errArchiveDisabled.
func (s *Server) getNoArchiveProblem() *problem {
	if s.config.HasArchive {
		return newArchiveUnavailableProblem(archive.ErrLoading)
	}
	return errArchiveDisabled
}

// SetArchive selects the archive that the routes under /v1/archive serve, or none. It returns once no request uses the previous one.
func (s *Server) SetArchive(served *archive.Archive, operatorToken string) {
	s.archive.mutex.Lock()
	defer s.archive.mutex.Unlock()
	s.archive.archive, s.archive.operatorToken = served, operatorToken
}

// The archive holds certified checkpoints only, so its routes also answer while the validator is not ready (R13).
func (s *Server) registerArchiveRoutes() {
	registerRoute(s, huma.Operation{
		OperationID: "get-archive", Method: http.MethodGet, Path: "/v1/archive",
		Summary: "Get the checkpoints that this validator's archive covers",
	}, s.getArchiveCoverage)
	registerRoute(s, huma.Operation{
		OperationID: "list-archived-payments", Method: http.MethodGet, Path: "/v1/archive/accounts/{address}/payments",
		Summary: "List an account's payments by checkpoint range and reference",
	}, s.listArchivedPayments)
	registerRoute(s, huma.Operation{
		OperationID: "get-statement-page", Method: http.MethodGet, Path: "/v1/archive/accounts/{address}/statement",
		Summary:   "List an account's payments and voids with their proofs, in a binary form",
		Responses: map[string]*huma.Response{"200": {Description: "A statement page, as in docs/formats/storage.md", Content: map[string]*huma.MediaType{binaryContentType: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}}},
	}, s.getStatementPage)
	registerRoute(s, huma.Operation{
		OperationID: "get-archived-balance", Method: http.MethodGet, Path: "/v1/archive/accounts/{address}/balances/{number}",
		Summary: "Get an account in a certified snapshot, with its proof",
	}, s.getArchivedBalance)
	registerRoute(s, huma.Operation{
		OperationID: "find-archived-checkpoint", Method: http.MethodGet, Path: "/v1/archive/checkpoints",
		Summary: "Find the first archived checkpoint at or after a time",
	}, s.findArchivedCheckpoint)
	s.registerArchiveStream()
}

func newArchiveUnavailableProblem(err error) *problem {
	if errors.Is(err, archive.ErrFailed) {
		return newProblem(http.StatusServiceUnavailable, "archive_failed", "%v; the validator's log has the cause", archive.ErrFailed)
	}
	return newProblem(http.StatusServiceUnavailable, errNotReady.Code, "%v", err)
}

// queryArchive runs query and converts its error to a problem.
func queryArchive[T any](s *Server, query func(*archive.Archive) (T, error)) (*bodyOutput[T], *problem) {
	s.archive.mutex.RLock()
	defer s.archive.mutex.RUnlock()
	if s.archive.archive == nil {
		return nil, s.getNoArchiveProblem()
	}
	var result T
	err := s.archive.archive.CheckAvailable()
	if err == nil {
		result, err = query(s.archive.archive)
	}
	switch {
	case err == nil:
		return &bodyOutput[T]{result}, nil
	case errors.Is(err, statement.ErrNotCovered):
		return nil, newProblem(http.StatusNotFound, statement.CodeNotCovered, "%v", err)
	case errors.Is(err, archive.ErrCursor):
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
	case errors.Is(err, archive.ErrLoading), errors.Is(err, archive.ErrUncompared), errors.Is(err, archive.ErrFailed):
		return nil, newArchiveUnavailableProblem(err)
	}
	s.config.Logger.Error("an archive query failed", "error", err)
	return nil, newProblem(http.StatusInternalServerError, "archive_failed", "the archive cannot read its database; the validator's log has the cause")
}

func (s *Server) getArchiveCoverage(context.Context, *struct{}) (*bodyOutput[statement.Coverage], *problem) {
	return queryArchive(s, func(served *archive.Archive) (statement.Coverage, error) { return served.GetCoverage(), nil })
}

func (s *Server) listArchivedPayments(ctx context.Context, input *archivePaymentsInput) (*bodyOutput[*statement.Page], *problem) {
	address, failure := s.authorizeAccount(&input.ArchiveAccountInput)
	if failure != nil {
		return nil, failure
	}
	query := archive.Query{
		Address: address, Period: statement.Range{FirstCheckpoint: input.From, LastCheckpoint: input.To},
		HasVoids: input.HasVoids, HasProofs: input.HasProofs, IsDescending: input.Order == "desc", Cursor: input.Cursor, Limit: input.Limit,
	}
	if query.IsDescending && query.HasProofs {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "order=desc excludes proofs=true")
	}
	if input.Reference != "" {
		query.Reference = new(payment.Reference)
		if err := query.Reference.UnmarshalText([]byte(input.Reference)); err != nil {
			return nil, newProblem(http.StatusBadRequest, codeMalformed, "%v", err)
		}
	}
	if input.To != 0 && input.From > input.To {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "from is %d, expected at most to, which is %d", input.From, input.To)
	}
	page, failure := s.readPage(ctx, query)
	return page, cmp.Or(failure, s.checkAccess(address, input.Authorization))
}

func (s *Server) readPage(ctx context.Context, query archive.Query) (*bodyOutput[*statement.Page], *problem) {
	release, isAcquired := s.archive.pages.AcquirePermit(ctx)
	if !isAcquired {
		return nil, errTooManyWaiting
	}
	defer release()
	return queryArchive(s, func(served *archive.Archive) (*statement.Page, error) { return served.ListPayments(query) })
}

func (s *Server) getStatementPage(ctx context.Context, input *ArchivePageInput) (*binaryPageOutput, *problem) {
	page, failure := s.listArchivedPayments(ctx, &archivePaymentsInput{ArchivePageInput: *input, HasVoids: true, HasProofs: true, Limit: statement.MaxBinaryPageSize})
	if failure != nil {
		return nil, failure
	}
	body, err := statement.EncryptBytes(input.Authorization, page.Body.EncodeBinary()) // huma passes no binary body to encryptHistory.
	if err != nil {
		return nil, newProblem(http.StatusBadRequest, codeMalformed, "the response key: %v", err)
	}
	return &binaryPageOutput{ContentType: binaryContentType, Body: body}, nil
}

func (s *Server) getArchivedBalance(ctx context.Context, input *archiveBalanceInput) (*bodyOutput[*statement.BalanceProof], *problem) {
	address, failure := s.authorizeAccount(&input.ArchiveAccountInput)
	if failure != nil {
		return nil, failure
	}
	proof, failure := s.proveBalance(ctx, address, input.Number)
	return proof, cmp.Or(failure, s.checkAccess(address, input.Authorization))
}

func (s *Server) proveBalance(ctx context.Context, address payment.Address, number uint64) (*bodyOutput[*statement.BalanceProof], *problem) {
	release, isAcquired := s.archive.acquireProofPermit(ctx, address)
	if !isAcquired {
		return nil, errOverloaded
	}
	defer release()
	return queryArchive(s, func(served *archive.Archive) (*statement.BalanceProof, error) {
		return served.ProveBalance(address, number)
	})
}

func (s *Server) findArchivedCheckpoint(_ context.Context, input *archiveTimeInput) (*bodyOutput[statement.CheckpointNumber], *problem) {
	return queryArchive(s, func(served *archive.Archive) (statement.CheckpointNumber, error) {
		number, err := served.FindCheckpoint(input.Time)
		return statement.CheckpointNumber{Number: number}, err
	})
}
