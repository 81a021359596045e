package httplimit

import (
	"net"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"voltra.dev/voltra/internal/httplimit/h2server"
)

// http2Limits implements h2server.Limits.
type http2Limits struct {
	*bufferedConnection
	*headerMemory
	limiter *Limiter
	client  ClientIndex
}

// newHTTP2Limits requires a connection from LimitConnections.
func (l *Limiter) newHTTP2Limits(connection net.Conn) h2server.Limits {
	buffered := findBufferedConnection(connection)
	buffered.isHTTP2.Store(true)
	buffered.headers.stopCounting()
	return http2Limits{bufferedConnection: buffered, headerMemory: &buffered.headers, limiter: l, client: hashClient(connection.RemoteAddr())}
}

// ReserveBuffers implements h2server.Limits.
func (h http2Limits) ReserveBuffers(byteCount int) error {
	return h.bufferedConnection.memory.raiseEstimate(layerHTTP, byteCount)
}

// SetAwaitingWindow implements h2server.Limits.
func (h http2Limits) SetAwaitingWindow(isAwaiting bool) { h.isAwaitingWindow = isAwaiting }

// RejectHeaders implements h2server.Limits.
func (h http2Limits) RejectHeaders(status int) *h2server.Response {
	return h.limiter.config.RejectHeaders(status)
}

// InterceptRequest implements h2server.Limits. It rejects the excess submissions and the deferrable queries of an overload.
func (h http2Limits) InterceptRequest(request *http2.MetaHeadersFrame) *h2server.Response {
	l := h.limiter
	path, query, _ := strings.Cut(request.PseudoValue("path"), "?")
	switch method := request.PseudoValue("method"); {
	case slices.ContainsFunc(request.RegularFields(), func(field hpack.HeaderField) bool { return field.Name == "origin" }): // The answer needs CORS headers.
	case method == http.MethodGet && h.isShedding(&l.saturation) && l.config.IsDeferrableQuery(path):
		return l.config.RejectExcess(l.QueryQuota.AdmitRequest(h.client))
	case method == http.MethodPost && slices.Contains(l.config.SubmissionPaths, path) && h.rejectSubmission(&l.saturation, query):
		return l.config.RejectExcess(l.PaymentQuota.AdmitRequest(h.client))
	}
	return nil
}

// NewResponse returns a result for Config.RejectExcess and Config.RejectHeaders. It adds the headers of every response to header.
func NewResponse(status int, header http.Header, body []byte) *h2server.Response {
	header["Cache-Control"] = cacheControl
	return h2server.NewResponse(status, header, body)
}
