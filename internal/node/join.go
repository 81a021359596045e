package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/storage/changefile"
)

const (
	peerListName = "peers.json"
	// joinInterval is the time between two rounds of requests to transport.join_urls, and joinTimeout limits one request.
	joinInterval, joinTimeout = 2 * time.Second, heardWindow
	maxJoinResponseBytes      = 32 << 20
)

func savePeerList(configuration *config.Config, list *api.PeerList) error {
	encoded, err := json.Marshal(list)
	if err != nil {
		return err
	}
	return changefile.WriteFile(configuration.Storage.DataDirectory, peerListName, encoded)
}

// loadPeerList returns an empty list if the file is missing or damaged.
func loadPeerList(configuration *config.Config) *api.PeerList {
	list := &api.PeerList{}
	encoded, err := os.ReadFile(filepath.Join(configuration.Storage.DataDirectory, changefile.DirectoryName, peerListName))
	if err != nil || json.Unmarshal(encoded, list) != nil {
		return &api.PeerList{}
	}
	return list
}

func newChangeSaver(configuration *config.Config) func(*membership.Change) error {
	return func(change *membership.Change) error {
		return changefile.SaveChange(configuration.Storage.DataDirectory, change)
	}
}

func fetchJSON(ctx context.Context, url string, result any) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s has the status %s", url, response.Status)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxJoinResponseBytes)).Decode(result)
}

// fetchMembership extends history by the verified changes of a random one of transport.join_urls, and returns that one's peers.
func fetchMembership(ctx context.Context, configuration *config.Config, history *membership.History) (*api.PeerList, error) {
	urls, list := configuration.Transport.JoinURLs, &api.PeerList{}
	url := strings.TrimSuffix(urls[rand.IntN(len(urls))], "/")
	if err := fetchJSON(ctx, url+api.PeersPath, list); err != nil {
		return nil, err
	}
	for previous := history.GetLatest(); previous.Number < list.Configuration; previous = history.GetLatest() {
		var encoded api.EncodedChange
		if err := fetchJSON(ctx, fmt.Sprintf("%s%s%d", url, api.ChangesPath, previous.Number+1), &encoded); err != nil {
			return nil, err
		}
		change, err := membership.DecodeChange(previous.NetworkID, encoded.Change)
		if err == nil {
			err = receipt.VerifyChange(previous, keyring.New([32]byte{}, previous.GetPublicKeys()), change)
		}
		if err == nil {
			err = history.AppendChange(change, newChangeSaver(configuration))
		}
		if err != nil {
			return nil, fmt.Errorf("change %d from %s: %w", previous.Number+1, url, err)
		}
	}
	return list, nil
}

// WaitUntilAdmitted returns the Identity of a validator. If its data directory lacks that, it reads the changes in its archive,
// and then asks transport.join_urls until ctx ends.
func WaitUntilAdmitted(ctx context.Context, configuration *config.Config, logger *slog.Logger) (*Identity, error) {
	identity, err := LoadIdentity(configuration)
	if errors.Is(err, errNotAdmitted) && configuration.Storage.ArchiveDirectory != "" {
		// After the loss of all data directories, no peer knows of the admission.
		importArchivedChanges(configuration, identity.Membership, logger)
		identity, err = LoadIdentity(configuration)
	}
	if !errors.Is(err, errNotAdmitted) || len(configuration.Transport.JoinURLs) == 0 {
		return identity, err
	}
	for loggedCause := ""; ; {
		if identity.peerList, err = fetchMembership(ctx, configuration, identity.Membership); err == nil {
			if err = identity.findSelf(); err == nil {
				return identity, nil
			}
		}
		if err.Error() != loggedCause {
			loggedCause = err.Error()
			logger.Info("waiting for the admission of this validator", "cause", err)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(joinInterval):
		}
	}
}

// mayLackChanges reports whether the known peers may be unable to supply the changes of the membership: they can have left
// or moved, or have lost their data directories too. Only a validator with an unknown key may then have the checkpoints.
func mayLackChanges(status *api.Status, faultyCount int) bool {
	return status.HeardPeerCount <= faultyCount || status.IsStale && status.CheckpointAgeMillis > maxCheckpointAge.Milliseconds()
}

// followJoinURLs asks transport.join_urls whenever mayLackChanges holds.
func (n *node) followJoinURLs(ctx context.Context) {
	for len(n.options.Config.Transport.JoinURLs) > 0 {
		if mayLackChanges(new(n.health.getStatus(time.Now())), n.Membership.GetLatest().Parameters.FaultyCount) {
			if list, err := fetchMembership(ctx, n.options.Config, n.Membership); err == nil {
				n.peers.joined.Store(list)
				n.peers.requestUpdate()
			} else if ctx.Err() == nil {
				n.logger.Warn("a request to transport.join_urls has failed", "error", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(heardWindow):
		}
	}
}
