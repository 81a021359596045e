package client

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"voltra.dev/voltra/internal/limitedjson"
)

// These limits bound the memory and the processor time that a faulty gateway can use. The TypeScript SDK has the first three too.
const (
	// maxElementCount exceeds the 225 elements of a full sale response.
	maxElementCount = 1024
	// unthrottledBytes exceeds an outcome with the longest attestations of all named attestors.
	unthrottledBytes = 128 << 10
	// throttledBytesPerSecond applies to the further bytes of all responses of one gateway.
	throttledBytesPerSecond = 8 << 20
	maxHeaderBytes          = 64 << 10
	// maxArchiveResponseBytes exceeds an encrypted page of statement.MaxPageSize payments without proofs.
	maxArchiveResponseBytes = 1 << 20
)

func decodeJSON(content []byte, value any) error {
	return limitedjson.Unmarshal(content, value, maxElementCount)
}

// throttledBody is the body of the response to target, limited to throttledBytesPerSecond.
type throttledBody struct {
	io.ReadCloser
	ctx       context.Context
	client    *Client
	target    string
	byteCount int
}

func (b *throttledBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), unthrottledBytes)])
	if b.byteCount += count; b.byteCount <= unthrottledBytes || count == 0 {
		return count, err
	}
	limiter, _ := b.client.byteLimiters.LoadOrStore(getBaseURL(b.target), rate.NewLimiter(throttledBytesPerSecond, maxResponseBytes))
	sleepFor(b.ctx, limiter.(*rate.Limiter).ReserveN(time.Now(), min(count, b.byteCount-unthrottledBytes)).Delay())
	return count, cmp.Or(err, context.Cause(b.ctx))
}

// archiveTransport applies the limits of a Client to the responses of an archive.
type archiveTransport struct{ client *Client }

func (t archiveTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := t.client.httpClient.Transport
	if transport == nil {
		transport = http.DefaultTransport
	}
	response, err := transport.RoundTrip(request)
	if err == nil && response.Body != nil {
		body := http.MaxBytesReader(nil, response.Body, maxArchiveResponseBytes)
		response.Body = &throttledBody{ReadCloser: body, ctx: request.Context(), client: t.client, target: request.URL.String()}
	}
	return response, err
}
