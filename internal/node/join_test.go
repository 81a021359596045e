package node

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/trust/trusttest"
)

// KB801. The first join URL is a leaked key's, which denies the change.
func TestStartLearnsALaterChangeFromAnyJoinURL(t *testing.T) {
	network, configuration := trusttest.NewNetwork(5, 0), &config.Config{}
	network.AppendValidChange(trusttest.ListNumbers(1, 5), time.Now())
	configuration.Storage.DataDirectory = t.TempDir()
	for latestNumber := range uint64(2) {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var body any = api.EncodedChange{Change: network.Changes.GetChange(1).Encode()}
			if request.URL.Path == api.PeersPath {
				body = api.PeerList{Configuration: latestNumber}
			}
			_ = json.NewEncoder(writer).Encode(body) // The history shows a failure.
		}))
		defer server.Close()
		configuration.Transport.JoinURLs = append(configuration.Transport.JoinURLs, server.URL)
	}
	history := membership.NewHistory(network.Genesis)
	fetchLaterChanges(t.Context(), configuration, history, slog.New(slog.DiscardHandler))
	require.EqualValues(t, 1, history.GetLatest().Number)
}
