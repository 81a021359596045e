package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/payment"
)

const (
	eventContentType = "text/event-stream"
	// maxEventPayments lets a link of 64 kbit/s carry an event within the timeout of its write, and within that of a client of any release.
	maxEventPayments = 100
)

type archiveEventsInput struct {
	ArchiveAccountInput
	From        uint64 `query:"from" doc:"First checkpoint; by default 1"`
	LastEventID uint64 `header:"Last-Event-ID" doc:"Replaces from: the stream continues after this checkpoint"`
}

func (s *Server) registerArchiveStream() {
	schema := s.routes.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[statement.Event](), true, "")
	registerRoute(s, huma.Operation{
		OperationID: "follow-archived-payments", Method: http.MethodGet, Path: "/v1/archive/accounts/{address}/events",
		Summary:   "Follow an account's payments and voids with their proofs, as server-sent events",
		Responses: map[string]*huma.Response{"200": {Description: "The data of each event", Content: map[string]*huma.MediaType{eventContentType: {Schema: schema}}}},
	}, s.followArchivedPayments)
}

// accountStream is the state of one response of followArchivedPayments.
type accountStream struct {
	*Server
	address       payment.Address
	authorization string
	// nextNumber is the first checkpoint that no event has covered.
	nextNumber uint64
	sentAt     time.Time
}

func (s *Server) followArchivedPayments(ctx context.Context, input *archiveEventsInput) (*huma.StreamResponse, *problem) {
	address, failure := s.authorizeAccount(&input.ArchiveAccountInput)
	if failure != nil {
		return nil, failure
	}
	stream := &accountStream{Server: s, address: address, authorization: input.Authorization, nextNumber: max(input.From, 1)}
	if input.LastEventID != 0 {
		stream.nextNumber = input.LastEventID + 1
	}
	if _, failure := stream.readProgress(); failure != nil {
		return nil, failure
	}
	slot := httplimit.AcquireAbortingSlot(ctx, s.QueryQuota.Waiting)
	if slot == nil {
		return nil, errTooManyWaiting
	}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		defer slot.ReleaseAmount()
		response.SetHeader("Content-Type", eventContentType)
		response.SetHeader("Cache-Control", "no-store")
		response.SetHeader("X-Accel-Buffering", "no") // nginx buffers a response by default.
		stream.sendEvents(ctx)
	}}, nil
}

// archiveProgress holds the end of the covered range that a stream is in, and a channel that the archive's next commit closes.
type archiveProgress struct {
	lastNumber uint64
	committed  <-chan struct{}
}

func (s *accountStream) readProgress() (*bodyOutput[archiveProgress], *problem) {
	return queryArchive(s.Server, func(served *archive.Archive) (archiveProgress, error) {
		progress, coverage := archiveProgress{committed: served.WatchCommit()}, served.GetCoverage()
		for _, covered := range coverage.Ranges {
			if covered.FirstCheckpoint <= s.nextNumber {
				progress.lastNumber = covered.LastCheckpoint
			} else if progress.lastNumber < s.nextNumber {
				return progress, fmt.Errorf("%w: from=%d; %s", statement.ErrNotCovered, s.nextNumber, coverage)
			}
		}
		return progress, nil
	})
}

// sendEvents ends the stream at any failure. The client's next request gets the cause.
func (s *accountStream) sendEvents(ctx context.Context) {
	if httplimit.WriteEvent(ctx, []byte(": open\n\n")) != nil {
		return
	}
	for end := time.Now().Add(statement.StreamLifetime); ctx.Err() == nil && time.Now().Before(end); {
		progress, failure := s.readProgress()
		if failure != nil {
			return
		}
		if period := (statement.Range{FirstCheckpoint: s.nextNumber, LastCheckpoint: progress.Body.lastNumber}); period.FirstCheckpoint <= period.LastCheckpoint {
			if !s.sendRange(ctx, period) {
				return
			} else if s.nextNumber > period.FirstCheckpoint {
				continue
			}
		}
		httplimit.ReceiveValue(ctx, progress.Body.committed, statement.IdleEventInterval)
	}
}

// sendRange sends the first checkpoints of period that fill about one page. It sends an empty range only after IdleEventInterval.
func (s *accountStream) sendRange(ctx context.Context, period statement.Range) (isOpen bool) {
	query := archive.Query{Address: s.address, Period: period, HasVoids: true, Limit: statement.MaxPageSize}
	preview, failure := s.readPage(ctx, query)
	if failure != nil {
		return false
	}
	if rows := preview.Body.Payments; preview.Body.NextCursor != "" {
		query.Period.LastCheckpoint = rows[len(rows)-1].Checkpoint
	} else if len(rows) == 0 && time.Since(s.sentAt) < statement.IdleEventInterval {
		return true
	}
	closing, failure := s.proveBalance(ctx, s.address, query.Period.LastCheckpoint)
	if failure != nil {
		return false
	}
	query.HasProofs, query.Limit = true, maxEventPayments
	for event := (statement.Event{Closing: closing.Body}); ; event.Closing = nil {
		page, failure := s.readPage(ctx, query)
		if failure != nil {
			return false
		}
		if event.Page, query.Cursor = *page.Body, page.Body.NextCursor; !s.writeEvent(ctx, &event) {
			return false
		} else if query.Cursor == "" {
			s.nextNumber, s.sentAt = query.Period.LastCheckpoint+1, time.Now()
			return true
		}
	}
}

// writeEvent gives only the last event of a range an ID, so that a client resumes at the start of a range.
func (s *accountStream) writeEvent(ctx context.Context, event *statement.Event) (isOpen bool) {
	if s.checkAccess(s.address, s.authorization) != nil {
		return false
	}
	body, encryptionErr := statement.EncryptResponse(s.authorization, event)
	data, encodingErr := json.Marshal(body)
	idLine := ""
	if event.NextCursor == "" {
		idLine = fmt.Sprintf("id: %d\n", event.LastCheckpoint)
	}
	return cmp.Or(encryptionErr, encodingErr) == nil && httplimit.WriteEvent(ctx, fmt.Appendf(nil, "%sdata: %s\n\n", idLine, data)) == nil
}
