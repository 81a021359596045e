package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/fencing"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/transport"
)

// operationQueueLength holds the governance operations of one tick.
const operationQueueLength = 256

// ledgerPeers is the governance state of one checkpoint. state is nil until the store is open.
type ledgerPeers struct {
	state      *governance.State
	checkpoint uint64
}

// peerUpdates passes the changes of the membership from the event loop to followPeers.
type peerUpdates struct {
	applied atomic.Pointer[ledgerPeers]
	// hints is the latest list from transport.join_urls or the data directory. It is not verified, so it overrides nothing and is not served.
	hints  atomic.Pointer[api.PeerList]
	wakeUp chan struct{}
	// sources maps the index of a join URL to its last *checkpointSource.
	sources sync.Map
	// needsAlternates is the last result of the function of that name.
	needsAlternates atomic.Bool
	// latest is the last configuration that the event loop has seen.
	latest *membership.Configuration
}

func (u *peerUpdates) requestUpdate() {
	select {
	case u.wakeUp <- struct{}{}:
	default:
	}
}

// GetGovernance returns the governance state and the number of the applied checkpoint. The state is nil while the store is closed.
func (n *node) GetGovernance() (state *governance.State, number uint64) {
	n.readStore(func(*storage.Store) {
		if n.storeKeys != nil {
			number, state = n.storeKeys.GetHeader().Number, n.storeKeys.GetGovernance()
		}
	})
	return state, number
}

// SubmitOperation queues an operation that governance.State.ApplyOperation has accepted, and reports whether there was capacity.
func (n *node) SubmitOperation(encoded []byte) bool {
	select {
	case n.operations <- encoded:
		return true
	default:
		return false
	}
}

// tickMembership runs on the event loop.
func (s *session) tickMembership(status *replica.Status) {
	n, updates := s.node, &s.node.peers
	drainChannel(n.operations, operationQueueLength, s.machine.AddOperation)
	state, number, latest := s.state.GetGovernance(), s.state.GetHeader().Number, n.Membership.GetLatest()
	n.health.governance.Store(state)
	// A boundary only removes peers that were retired before. That can wait, whereas the first messages of the new Replica cannot.
	isDeferred := !status.IsObserver && number+1 == latest.FirstEpoch && updates.applied.Load().state != nil
	if state != updates.applied.Load().state && !isDeferred {
		updates.applied.Store(&ledgerPeers{state, number})
		updates.requestUpdate()
	}
	if latest != updates.latest {
		updates.latest = latest
		updates.requestUpdate()
	}
}

// listCertifiedPeers returns the peers of the applied checkpoint, or the members of the latest configuration if that is later.
func (n *node) listCertifiedPeers() (validators []membership.Validator, checkpoint uint64) {
	applied, latest := n.peers.applied.Load(), n.Membership.GetLatest()
	if validators = slices.Clone(latest.Validators); applied.state != nil && applied.state.GetConfiguration(math.MaxUint64).Number >= latest.Number {
		validators = applied.state.ListPeers()
	}
	return validators, max(applied.checkpoint+1, latest.FirstEpoch) - 1
}

// withSelf returns validators with exactly one entry of this validator's key, which has its peer ID.
func (n *node) withSelf(validators []membership.Validator) []membership.Validator {
	self := membership.Validator{Validator: NewDescriptor("", n.Address, n.Seed), PeerID: n.Self}
	validators = slices.DeleteFunc(slices.Clone(validators), func(validator membership.Validator) bool {
		return (validator.PeerID == self.PeerID) != (validator.PublicKey == self.PublicKey)
	})
	if !slices.ContainsFunc(validators, func(validator membership.Validator) bool { return validator.PeerID == n.Self }) {
		validators = append(validators, self)
	}
	return validators
}

// buildTransportPeers adds the sources and the members of the previous configuration to certified, because only they can hold a checkpoint.
func (n *node) buildTransportPeers(certified []membership.Validator) (peers []transport.Peer) {
	previous := slices.DeleteFunc(slices.Concat(n.listSources(), n.Membership.GetPrevious().Validators), func(validator membership.Validator) bool { return validator.PeerID == n.Self })
	for _, validator := range slices.Concat(previous, n.withSelf(certified)) { // A later entry replaces one with its peer ID.
		if validator.Address == "" {
			validator.Address = n.Genesis.Validators[validator.PeerID].Address
		}
		peers = append(peers, make([]transport.Peer, max(0, int(validator.PeerID)+1-len(peers)))...)
		peers[validator.PeerID] = transport.Peer{Address: validator.Address, PublicKey: validator.TransportKey}
	}
	return peers
}

// followPeers applies each change of the membership to the parts of the node outside the event loop, until ctx ends or it calls stop.
func (n *node) followPeers(ctx context.Context, stop context.CancelCauseFunc) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.peers.wakeUp:
		case <-time.After(joinInterval): // A peer can answer at another address meanwhile.
		}
		if err := n.updatePeers(ctx); errors.Is(err, errPeerIDChanged) {
			stop(err)
			return
		} else if err != nil {
			n.reportResult(fmt.Errorf("update the peers: %w", err))
		}
	}
}

func (n *node) updatePeers(ctx context.Context) error {
	validators, checkpoint := n.listCertifiedPeers()
	latest := n.Membership.GetLatest()
	if err := n.checkPeerID(); err != nil {
		return err
	}
	if err := n.transport.SetPeers(n.buildTransportPeers(validators), chooseWakeUps(latest.Parameters).readInterval); err != nil {
		return err
	}
	if latest != n.health.view.Load().members {
		n.logger.Info("configuration changed", "number", latest.Number, "first_epoch", latest.FirstEpoch,
			"validator_count", len(latest.Validators), "validator_index", latest.FindIndex(n.Self))
		n.startView(ctx, latest)
	}
	status := n.health.getStatus(time.Now())
	n.peers.needsAlternates.Store(time.Since(n.health.startTime) >= startDuration && needsAlternates(&status, latest.Parameters.Quorum))
	paths := n.transport.GetReport().Paths
	n.server.SetPeers(&api.PeerList{Checkpoint: checkpoint, Configuration: latest.Number, Peers: describeAddresses(validators, paths)}, n.Membership.GetMaxValidatorCount())
	peers := describeAddresses(n.withSelf(validators), paths)
	isFromGenesis := !slices.ContainsFunc(peers, func(peer api.Peer) bool { return peer.Address != "" })
	if isFromGenesis || n.peers.applied.Load().state == nil || slices.Equal(peers, n.savedPeers) {
		return nil
	}
	n.savedPeers = peers
	return savePeerList(n.options.Config, &api.PeerList{Checkpoint: checkpoint, Configuration: latest.Number, Peers: peers})
}

// needsAlternates reports whether the silent peers can keep the network from certifying a "set-address". Only then may a process at
// an uncertified address take the place of one, because it can be an old host that votes while the present one restarts.
func needsAlternates(status *api.Status, quorum int) bool {
	silentCount := status.Connectivity.Missing.Count + status.Connectivity.InboundOnly.Count
	return status.ValidatorCount-silentCount < quorum || status.CheckpointAgeMillis > maxCheckpointAge.Milliseconds()
}

// describeAddresses gives each validator its certified address, unless it has proven to this one that it answers only at another.
func describeAddresses(validators []membership.Validator, paths []transport.PathReport) (peers []api.Peer) {
	for _, validator := range validators {
		if int(validator.PeerID) < len(paths) {
			validator.Address = cmp.Or(paths[validator.PeerID].AlternateAddress, validator.Address)
		}
		peers = append(peers, api.Peer{PeerID: validator.PeerID, PublicKey: validator.PublicKey, Address: validator.Address})
	}
	return peers
}

// checkPeerID returns errPeerIDChanged once the data directory has this key's new peer ID.
func (n *node) checkPeerID() error {
	view, answeringCount := n.health.view.Load(), 0
	for _, path := range view.orderPaths(n.transport.GetReport()).Paths {
		if path.IsAnswering {
			answeringCount++
		}
	}
	isIsolated := answeringCount <= view.members.Parameters.FaultyCount && time.Since(n.health.startTime) >= startDuration
	peerID, hasChanged := n.findNewPeerID(n.peers.applied.Load().state, n.peers.hints.Load(), isIsolated)
	if !hasChanged || errors.Is(n.health.getRegisterFailure(), fencing.ErrFenced) { // A restart would reopen the transport.
		return nil
	}
	n.logger.Warn("the peers know this validator's key by another peer ID, so it restarts", "peer_id", peerID)
	self := api.Peer{PeerID: peerID, PublicKey: keyring.DerivePublicKey(n.Seed), Address: n.Address}
	return cmp.Or(savePeerList(n.options.Config, &api.PeerList{Peers: []api.Peer{self}}), errPeerIDChanged)
}

// getKeyring implements replica.SupervisorConfig.GetKeyring. It keeps the keyrings of the last few configurations that were used.
func (n *node) getKeyring(members *membership.Configuration) protocol.Keyring {
	const maxKeyringCount = 4
	n.keyringMutex.Lock()
	defer n.keyringMutex.Unlock()
	if n.keyrings[members.Number] == nil {
		if len(n.keyrings) == maxKeyringCount {
			clear(n.keyrings)
		}
		n.keyrings[members.Number] = keyring.New(n.Seed, members.GetPublicKeys())
	}
	return n.keyrings[members.Number]
}
