package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"voltra.dev/voltra/internal/api"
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
	// joined is the latest list from transport.join_urls or the data directory.
	joined atomic.Pointer[api.PeerList]
	wakeUp chan struct{}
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

// listPeers returns the peers of the transport. Their keys are certified. Only their addresses can come from an unverified list.
func (n *node) listPeers() (validators []membership.Validator, checkpoint uint64) {
	applied, joined, latest := n.peers.applied.Load(), n.peers.joined.Load(), n.Membership.GetLatest()
	if validators = slices.Clone(latest.Validators); applied.state != nil && applied.state.GetConfiguration(math.MaxUint64).Number >= latest.Number {
		validators = applied.state.ListPeers()
	}
	if !slices.ContainsFunc(validators, func(validator membership.Validator) bool { return validator.PeerID == n.Self }) {
		validators = append(validators, membership.Validator{Validator: NewDescriptor("", n.Address, n.Seed), PeerID: n.Self})
	}
	if checkpoint = max(applied.checkpoint+1, latest.FirstEpoch) - 1; joined.Checkpoint <= checkpoint {
		return validators, checkpoint
	}
	addresses := map[[32]byte]string{}
	for _, peer := range joined.Peers {
		if governance.CheckAddress(peer.Address) == nil {
			addresses[peer.PublicKey] = peer.Address
		}
	}
	for index := range validators {
		validators[index].Address = cmp.Or(addresses[validators[index].PublicKey], validators[index].Address)
	}
	return validators, joined.Checkpoint
}

func (n *node) buildTransportPeers(validators []membership.Validator) (peers []transport.Peer) {
	for _, validator := range validators {
		if validator.Address == "" {
			validator.Address = n.Genesis.Validators[validator.PeerID].Address
		}
		peers = append(peers, make([]transport.Peer, max(0, int(validator.PeerID)+1-len(peers)))...)
		peers[validator.PeerID] = transport.Peer{Address: validator.Address, PublicKey: validator.TransportKey}
	}
	return peers
}

// followPeers applies each change of the membership to the parts of the node outside the event loop, until ctx ends.
func (n *node) followPeers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.peers.wakeUp:
		}
		if err := n.updatePeers(ctx); err != nil {
			n.reportResult(fmt.Errorf("update the peers: %w", err))
		}
	}
}

func (n *node) updatePeers(ctx context.Context) error {
	validators, checkpoint := n.listPeers()
	latest := n.Membership.GetLatest()
	if err := n.transport.SetPeers(n.buildTransportPeers(validators), chooseWakeUps(latest.Parameters).readInterval); err != nil {
		return err
	}
	if latest != n.health.view.Load().members {
		n.logger.Info("configuration changed", "number", latest.Number, "first_epoch", latest.FirstEpoch,
			"validator_count", len(latest.Validators), "validator_index", latest.FindIndex(n.Self))
		n.startView(ctx, latest)
	}
	list := &api.PeerList{Checkpoint: checkpoint, Configuration: latest.Number}
	for _, validator := range validators {
		list.Peers = append(list.Peers, api.Peer{PeerID: validator.PeerID, PublicKey: validator.PublicKey, Address: validator.Address})
	}
	n.server.SetPeers(list, n.Membership.GetMaxValidatorCount())
	isFromGenesis := !slices.ContainsFunc(list.Peers, func(peer api.Peer) bool { return peer.Address != "" })
	if isFromGenesis || n.peers.applied.Load().state == nil || slices.Equal(list.Peers, n.savedPeers) {
		return nil
	}
	n.savedPeers = list.Peers
	return savePeerList(n.options.Config, list)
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
