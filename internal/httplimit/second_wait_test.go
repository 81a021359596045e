package httplimit

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

func TestSecondWaitOfARequestReleasesNoFurtherMemory(t *testing.T) {
	var limiter *Limiter
	limiter = New(Config{Limits: config.GetDefault().API, Logger: slog.New(slog.DiscardHandler), ServeAdmitted: func(_ http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		for range 2 {
			slot := AcquireWaitingSlot(ctx, limiter.QueryQuota.Waiting)
			BeginWait(ctx)
			require.Zero(t, limiter.queryMemory.GetTotal())
			EndWait(ctx)
			RetainSlot(ctx, slot)
		}
	}})
	limiter.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil))
	require.Zero(t, limiter.queryMemory.GetTotal()+limiter.QueryQuota.Waiting.GetTotal())
}
