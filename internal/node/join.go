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
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/changefile"
)

const (
	peerListName = "peers.json"
	// joinInterval is the time between two rounds of requests to transport.join_urls, and joinTimeout limits one request.
	joinInterval, joinTimeout = 2 * time.Second, heardWindow
	maxJoinResponseBytes      = 32 << 20
	maxHintLookupCount        = 16
	// startupJoinTimeout limits the delay of a start, because no join URL need be running after an outage.
	startupJoinTimeout = 2 * time.Second
	// maxJoinRetryInterval limits the time between two requests to a join URL that has not answered since the start.
	maxJoinRetryInterval = 30 * time.Second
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
	urls := configuration.Transport.JoinURLs
	return fetchMembershipFrom(ctx, urls[rand.IntN(len(urls))], configuration, history)
}

// fetchLaterChanges asks all of transport.join_urls before the first session. A validator with a later change signs nothing
// of the earlier configuration, whose leaked keys can be the only peers that it hears.
// It returns after startupJoinTimeout at the latest. Each URL that has not answered is then asked again until it does, or ctx ends.
func fetchLaterChanges(ctx context.Context, configuration *config.Config, history *membership.History, logger *slog.Logger) {
	urls := configuration.Transport.JoinURLs
	firstResults := make(chan struct{}, len(urls))
	for _, url := range urls {
		go func() {
			_, err := fetchMembershipFrom(ctx, url, configuration, history)
			if firstResults <- struct{}{}; err != nil {
				logger.Info("starting without an answer from one of transport.join_urls", "url", url, "cause", err)
			}
			for delay := joinInterval; err != nil; delay = min(2*delay, maxJoinRetryInterval) {
				select {
				case <-ctx.Done():
					return
				case <-time.After(delay):
				}
				_, err = fetchMembershipFrom(ctx, url, configuration, history)
			}
		}()
	}
	timeout := time.After(startupJoinTimeout)
	for range urls {
		select {
		case <-firstResults:
		case <-timeout:
			return
		}
	}
}

func fetchMembershipFrom(ctx context.Context, url string, configuration *config.Config, history *membership.History) (*api.PeerList, error) {
	url, list := strings.TrimSuffix(url, "/"), &api.PeerList{}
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
	identity, needsAdmission, err := loadStoredIdentity(configuration, logger)
	if needsAdmission {
		err = identity.pollAdmission(ctx, configuration, logger, func(error) {})
	}
	return identity, err
}

// loadStoredIdentity is LoadIdentity with the archive. needsAdmission means that only transport.join_urls can complete the identity.
func loadStoredIdentity(configuration *config.Config, logger *slog.Logger) (identity *Identity, needsAdmission bool, err error) {
	if identity, err = LoadIdentity(configuration); identity != nil { // Changes are stored before the store opens.
		if err := storage.CheckNetwork(configuration.Storage.DataDirectory, identity.Genesis.NetworkID); err != nil {
			return nil, false, err
		}
	}
	// After the loss of all data directories, no peer knows of the admission.
	if directory := configuration.Storage.ArchiveDirectory; errors.Is(err, errNotAdmitted) && directory != "" && identity.findSelfInArchive(directory, logger) {
		err = nil
	}
	return identity, errors.Is(err, errNotAdmitted) && len(configuration.Transport.JoinURLs) > 0, err
}

// pollAdmission asks transport.join_urls until one names this key, or ctx ends. reportCause receives each new reason to go on.
func (i *Identity) pollAdmission(ctx context.Context, configuration *config.Config, logger *slog.Logger, reportCause func(error)) (err error) {
	for loggedCause := ""; ; {
		if i.peerList, err = fetchMembership(ctx, configuration, i.Membership); err == nil {
			if err = i.findSelf(); err == nil {
				return nil
			}
		}
		if err.Error() != loggedCause {
			loggedCause = err.Error()
			logger.Info("waiting for the admission of this validator", "cause", err)
			reportCause(err)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(joinInterval):
		}
	}
}

// mayLackChanges reports whether the known peers may be unable to supply the changes of the membership: they can have left
// or moved, or have lost their data directories too. Only a validator with an unknown key may then have the checkpoints.
func mayLackChanges(status *api.Status, faultyCount int) bool {
	return status.HeardPeerCount <= faultyCount || status.IsStale && status.CheckpointAgeMillis > maxCheckpointAge.Milliseconds()
}

// mayLackAddresses reports whether the peers that do not answer leave this validator at most a bare quorum, or can keep the network from a checkpoint.
func mayLackAddresses(status *api.Status) bool {
	return status.Connectivity.Missing.Count > 0 && (status.Connectivity.FaultMargin <= 0 || status.CheckpointAgeMillis > maxCheckpointAge.Milliseconds())
}

// followJoinURLs asks transport.join_urls every heardWindow while this validator may lack changes or addresses, and keeps the hints in the transport.
func (n *node) followJoinURLs(ctx context.Context) {
	var followers sync.WaitGroup
	defer followers.Wait()
	for urlIndex := range n.options.Config.Transport.JoinURLs {
		followers.Go(func() { n.followSource(ctx, urlIndex) })
	}
	for fetchedAt := (time.Time{}); ; {
		n.suggestAddresses(ctx)
		if len(n.options.Config.Transport.JoinURLs) > 0 && time.Since(fetchedAt) >= heardWindow {
			fetchedAt = time.Now()
			n.fetchHints(ctx)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(joinInterval):
		}
	}
}

func (n *node) fetchHints(ctx context.Context) {
	if status := new(n.health.getStatus(time.Now())); !mayLackChanges(status, n.Membership.GetLatest().Parameters.FaultyCount) && !mayLackAddresses(status) {
		return
	}
	if list, err := fetchMembership(ctx, n.options.Config, n.Membership); err == nil {
		n.peers.hints.Store(list)
		n.peers.requestUpdate()
		n.suggestAddresses(ctx)
	} else if ctx.Err() == nil {
		n.logger.Warn("a request to transport.join_urls has failed", "error", err)
	}
}

// chooseHints returns at most one other address than the certified one for each of validators, by public key.
// Operators can edit the genesis file when every host has moved, and no peer can list a verified address.
func (n *node) chooseHints(validators []membership.Validator) map[[32]byte]string {
	listed, inGenesis, hints := map[[32]byte]string{}, map[[32]byte]string{}, map[[32]byte]string{}
	list, isOutage := n.peers.hints.Load(), n.peers.needsAlternates.Load()
	if isOutage || list.Checkpoint >= n.peers.applied.Load().checkpoint { // An earlier list can name the old host of a moved validator.
		for _, peer := range list.Peers {
			listed[peer.PublicKey] = peer.Address
		}
	}
	if isOutage {
		for _, validator := range n.Genesis.Validators {
			inGenesis[validator.PublicKey] = validator.Address
		}
	}
	for _, validator := range validators {
		for _, address := range []string{inGenesis[validator.PublicKey], listed[validator.PublicKey]} { // The last one has priority.
			if address != validator.Address && governance.CheckAddress(address) == nil {
				hints[validator.PublicKey] = address
			}
		}
	}
	return hints
}

// suggestAddresses passes the hints to the transport, which uses one only if the certified address does not answer.
func (n *node) suggestAddresses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	var lookups errgroup.Group
	lookups.SetLimit(maxHintLookupCount)
	validators, _ := n.listCertifiedPeers()
	paths, hints := n.transport.GetReport().Paths, n.chooseHints(validators)
	for _, validator := range validators {
		isAnswering := int(validator.PeerID) < len(paths) && paths[validator.PeerID].IsAnswering
		if address, hasHint := hints[validator.PublicKey]; hasHint && !isAnswering {
			lookups.Go(func() error { return n.transport.SuggestAddress(ctx, validator.PeerID, address) })
		}
	}
	if err := lookups.Wait(); err != nil {
		n.logger.Debug("the lookup of a suggested address has failed", "error", err)
	}
}
