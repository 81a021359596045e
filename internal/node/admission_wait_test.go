package node

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
)

func serveCheckpointAge(t *testing.T, age time.Duration) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(api.Status{CheckpointAgeMillis: age.Milliseconds()})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// KB2325.
func TestValidatorWithOnlyStalledJoinURLsIsNotObserving(t *testing.T) {
	stalled, current, withoutStatus := serveCheckpointAge(t, time.Hour), serveCheckpointAge(t, time.Second), httptest.NewServer(http.NotFoundHandler())
	defer withoutStatus.Close()
	for _, test := range []struct {
		urls []string
		code string
	}{
		{[]string{stalled}, "joining"}, {[]string{stalled, withoutStatus.URL}, "joining"},
		{[]string{stalled, current}, "observing"}, {[]string{withoutStatus.URL}, "observing"},
	} {
		var h health
		h.recordAdmissionWait(errNotAdmitted)
		h.hasOnlyStalledJoinURLs.Store(areJoinURLsStalled(t.Context(), test.urls))
		require.Equal(t, test.code, h.diagnoseAdmissionWait(*h.admissionWait.Load()).Code, test.urls)
	}
}
