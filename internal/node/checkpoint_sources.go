package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/receipt"
)

// checkpointSource is the validator of a join URL, with keys that a quorum has certified. The only surviving disk can be that of a
// candidate or of a validator that left long ago, which neither the ledger nor the last two configurations of an erased member name.
type checkpointSource struct {
	membership.Validator
	// lastNumber is the last checkpoint that it has proven to exist.
	lastNumber uint64
}

// verifySource takes only the peer ID from proof on trust. The keys of that ID come from the certified state, or else from a configuration.
func (i *Identity) verifySource(proof *api.PeerProof) (*checkpointSource, error) {
	header, err := ledger.DecodeHeader(proof.Header)
	if err != nil {
		return nil, err
	}
	signers := i.Membership.GetConfiguration(header.Number + 1)
	if err := receipt.VerifyHeader(signers.NetworkID, signers.Parameters.Quorum, keyring.New([32]byte{}, signers.GetPublicKeys()), header, proof.Certificate); err != nil {
		return nil, err
	}
	state, err := ledger.DecodeGovernance(i.Genesis, header, proof.State)
	if err != nil {
		return nil, err
	}
	for peers, number := state.ListPeers(), signers.Number+1; ; number-- {
		if index := slices.IndexFunc(peers, func(peer membership.Validator) bool { return peer.PeerID == proof.PeerID }); index >= 0 {
			return &checkpointSource{Validator: peers[index], lastNumber: header.Number + 1}, nil
		} else if number == 0 {
			return nil, fmt.Errorf("neither checkpoint %d nor a configuration has the peer ID %d", header.Number, proof.PeerID)
		}
		peers = i.Membership.GetChange(number - 1).Configuration.Validators
	}
}

// followSource asks the join URL with the index urlIndex for its proof, every heardWindow while this validator gets no checkpoint.
func (n *node) followSource(ctx context.Context, urlIndex int) {
	url := strings.TrimSuffix(n.options.Config.Transport.JoinURLs[urlIndex], "/")
	for delay := joinInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if delay = joinInterval; n.health.getStatus(time.Now()).CheckpointAgeMillis <= maxCheckpointAge.Milliseconds() {
			continue
		}
		delay = heardWindow
		if source, err := n.fetchSource(ctx, url); err != nil {
			n.logger.Debug("a join URL has not proven its keys", "url", url, "error", err)
		} else {
			n.peers.sources.Store(urlIndex, source)
			n.peers.requestUpdate()
		}
	}
}

func (n *node) fetchSource(ctx context.Context, url string) (*checkpointSource, error) {
	proof := &api.PeerProof{}
	if err := fetchJSON(ctx, url+api.PeerProofPath, proof); err != nil {
		return nil, err
	}
	return n.verifySource(proof)
}

// listSources returns the sources whose last checkpoint this validator lacks, in a stable order, and deletes the others.
func (n *node) listSources() (validators []membership.Validator) {
	appliedNumber := n.health.status.Load().Checkpoint
	for urlIndex := range n.options.Config.Transport.JoinURLs {
		if stored, isStored := n.peers.sources.Load(urlIndex); isStored {
			if source := stored.(*checkpointSource); source.lastNumber > appliedNumber {
				validators = append(validators, source.Validator)
			} else {
				n.peers.sources.CompareAndDelete(urlIndex, stored)
			}
		}
	}
	return validators
}
