package node

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/trust/trusttest"
)

// learnChange starts with two join URLs. The first is a leaked key's, which denies the change. The second fails failureCount requests.
func learnChange(t *testing.T, failureCount int64) *membership.History {
	network, configuration := trusttest.NewNetwork(5, 0), &config.Config{}
	network.AppendValidChange(trusttest.ListNumbers(1, 5), time.Now())
	configuration.Storage.DataDirectory = t.TempDir()
	for latestNumber := range uint64(2) {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if latestNumber == 1 && requestCount.Add(1) <= failureCount {
				writer.WriteHeader(http.StatusBadGateway)
				return
			}
			var body any = api.EncodedChange{Change: network.Changes.GetChange(1).Encode()}
			if request.URL.Path == api.PeersPath {
				body = api.PeerList{Configuration: latestNumber}
			}
			_ = json.NewEncoder(writer).Encode(body) // The history shows a failure.
		}))
		t.Cleanup(server.Close)
		configuration.Transport.JoinURLs = append(configuration.Transport.JoinURLs, server.URL)
	}
	history := membership.NewHistory(network.Genesis)
	fetchLaterChanges(t.Context(), configuration, history, slog.New(slog.DiscardHandler))
	return history
}

// KB801
func TestStartLearnsALaterChangeFromAnyJoinURL(t *testing.T) {
	require.EqualValues(t, 1, learnChange(t, 0).GetLatest().Number)
}

// KB801
func TestJoinURLThatFailsAtTheStartIsAskedAgain(t *testing.T) {
	t.Parallel()
	history := learnChange(t, 1)
	require.Eventually(t, func() bool { return history.GetLatest().Number == 1 }, time.Minute, 10*time.Millisecond)
}

// KB2245. The start fetches changes before it opens the store.
func TestStartInTheDirectoryOfAnotherNetworkIsRefusedBeforeAnyWrite(t *testing.T) {
	other, directory := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 2, WalletCount: 1}, 0), t.TempDir()
	options := other.GetOptions(nil)
	options.Directory = filepath.Join(directory, "data")
	storagetest.OpenStore(t, options)

	seed := [32]byte{7}
	network, err := genesis.NewWithTestWallets(genesis.Options{Validators: []genesis.Validator{NewDescriptor("north", "127.0.0.1:1", seed)}, TimeMillis: 1}, 1)
	require.NoError(t, err)
	configuration := &config.Config{KeyPath: filepath.Join(directory, "validator.key"), GenesisPath: filepath.Join(directory, "genesis.json")}
	configuration.Storage.DataDirectory = options.Directory
	require.NoError(t, errors.Join(keyfile.Write(configuration.KeyPath, seed), network.Save(configuration.GenesisPath)))
	_, _, err = loadStoredIdentity(configuration, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, storage.ErrWrongIdentity)
}
