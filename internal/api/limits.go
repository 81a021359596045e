package api

import (
	"context"
	"net/http"
	"strings"

	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/httplimit/h2server"
)

func (s *Server) newLimiter(serveAdmitted http.HandlerFunc) *httplimit.Limiter {
	return httplimit.New(httplimit.Config{
		Limits: s.config.Limits, Logger: s.config.Logger, ReplyTimeout: replyTimeout, SubmissionPaths: []string{submitPath, batchPath}, SharedBodyPath: genesisPath,
		ServeAdmitted: serveAdmitted, RejectRequest: s.rejectForMemory, RejectExcess: s.rejectExcess, IsDeferrableQuery: s.isUnpaidSale,
		RejectHeaders: s.rejectHeaders, OnAbort: func() { s.metrics.countProblem(errMemoryLimit) },
	})
}

// headerRejections holds the answers of rejectHeaders, by status.
var headerRejections = map[int]rejection{
	http.StatusBadRequest:                  newRejection(newProblem(http.StatusBadRequest, codeMalformed, "the request has a connection-specific header, which HTTP/2 forbids")),
	http.StatusRequestHeaderFieldsTooLarge: newRejection(newProblem(http.StatusRequestHeaderFieldsTooLarge, codeMalformed, "the request headers are over %d bytes", httplimit.MaxHeaderBytes)),
}

// rejectHeaders is httplimit.Config.RejectHeaders.
func (s *Server) rejectHeaders(status int) *h2server.Response {
	s.metrics.countProblem(headerRejections[status].problem)
	return headerRejections[status].response
}

// rejectForMemory is httplimit.Config.RejectRequest.
func (s *Server) rejectForMemory(writer http.ResponseWriter, request *http.Request, canSend func(bodyBytes int) bool) {
	s.applyCORS(writer, request)
	clear(request.Header) // The rejection can wait for the client, and needs none of them.
	if canSend(len(errMemoryLimit.body)) {
		s.writeProblem(writer, errMemoryLimit)
		return
	}
	s.metrics.countProblem(errMemoryLimit)
	writer.Header()["Retry-After"] = errMemoryLimit.header["Retry-After"]
	writer.WriteHeader(errMemoryLimit.Status)
}

// limitScrapes bounds the open scrapes of each client, because one that does not read its answer holds it.
func (s *Server) limitScrapes(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		slot := httplimit.AcquireAbortingSlot(request.Context(), s.scrapeQuota.Waiting)
		if slot == nil {
			s.writeProblem(writer, errTooManyWaiting)
			return
		}
		defer slot.ReleaseAmount()
		handler.ServeHTTP(writer, request)
	}
}

// findQuota returns the quota of a request, or nil if it has none.
func (s *Server) findQuota(request *http.Request) *httplimit.Quota {
	switch path := request.URL.Path; {
	case path == "/metrics":
		return s.scrapeQuota
	case !strings.HasPrefix(path, "/v1/"):
		return nil
	case isMembershipPath(path):
		return s.membershipQuota
	case request.Method == http.MethodPost:
		return s.PaymentQuota
	default:
		return s.QueryQuota
	}
}

// paceRejection delays a rejected query once rejections are a flood. A rejection costs most of what an
// answer does, and a client that ignores Retry-After repeats it as fast as it returns. See journal/api-cost.md.
func (s *Server) paceRejection(ctx context.Context) {
	if s.rejectionQuota.AdmitRequest(httplimit.GetClient(ctx)) {
		return
	}
	if slot := httplimit.AcquireWaitingSlot(ctx, s.rejectionQuota.Waiting); slot != nil {
		defer slot.ReleaseAmount()
		httplimit.ReceiveValue[struct{}](ctx, nil, rejectionDelay)
	}
}
