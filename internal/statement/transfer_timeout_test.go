package statement

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

// slowLink is an http.RoundTripper that delivers each body at bytesPerSecond.
type slowLink struct {
	bytesPerSecond int
	getBody        func(path string) string
}

func (l slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		body := strings.NewReader(l.getBody(request.URL.Path))
		for {
			select {
			case <-request.Context().Done():
				_ = writer.CloseWithError(context.Cause(request.Context()))
				return
			case <-time.After(time.Second):
			}
			if _, err := io.CopyN(writer, body, int64(l.bytesPerSecond)); err != nil {
				_ = writer.CloseWithError(err)
				return
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

// KB1752.
func TestOnlyATransferWithoutProgressTimesOut(t *testing.T) {
	padding := strings.Repeat(" ", 1<<20)
	for bytesPerSecond, expectedTimeout := range map[int]time.Duration{32_000: 0, 4000: 0, 3000: StreamLifetime, 1000: requestTimeout} {
		synctest.Test(t, func(t *testing.T) {
			source := NewClient("http://archive", nil)
			source.SetHTTPClient(&http.Client{Transport: slowLink{bytesPerSecond, func(path string) string {
				if strings.HasSuffix(path, "/events") {
					return `data: {"last_checkpoint":0}` + padding + "\n\n"
				} else if path == archivePath {
					return "{}" + padding
				}
				return "{}"
			}}})
			startTime := time.Now()
			_, responseError := source.GetCoverage(t.Context())
			duration := time.Since(startTime)
			streamError := source.Follow(t.Context(), nil, payment.Address{}, 0, nil, nil)
			if expectedTimeout == 0 {
				require.NoError(t, responseError)
				require.ErrorContains(t, streamError, "starts no range", "the event has arrived")
			} else {
				require.ErrorIs(t, responseError, errTransferTimeout)
				require.ErrorIs(t, streamError, errTransferTimeout)
				require.Equal(t, expectedTimeout, duration)
			}
			synctest.Wait()
		})
	}
}
