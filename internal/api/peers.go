package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

// The paths from which a validator that reaches no peer learns the present ones.
const (
	PeersPath     = "/v1/peers"
	PeerProofPath = "/v1/peers/proof"
	ChangesPath   = "/v1/changes/"
)

// membershipRequestsPerSecond limits the routes whose cost grows with the validator count.
const membershipRequestsPerSecond = 40

func isMembershipPath(path string) bool {
	return path == PeersPath || path == PeerProofPath || strings.HasPrefix(path, ChangesPath) || strings.HasPrefix(path, "/v1/governance/")
}

// Peer is a validator, a candidate, or one that the last change has removed.
type Peer struct {
	PeerID    membership.PeerID `json:"peer_id"`
	PublicKey payment.Hash      `json:"public_key"`
	Address   string            `json:"address" doc:"Empty for the address in the genesis file"`
}

// PeerList holds no proof. A validator takes only hints from it: addresses, and its own peer ID.
type PeerList struct {
	Checkpoint    uint64 `json:"checkpoint" doc:"A checkpoint that has these peers"`
	Configuration uint64 `json:"configuration" doc:"The number of the latest configuration"`
	Peers         []Peer `json:"peers"`
}

// PeerProof lets a validator without checkpoints verify the keys of the one that answers, which need not have a seat.
type PeerProof struct {
	PeerID      membership.PeerID `json:"peer_id" doc:"The validator that answers"`
	Header      []byte            `json:"header" doc:"Its last certified header"`
	Certificate []byte            `json:"certificate"`
	State       []byte            `json:"state,omitempty" doc:"The governance state of that header; see docs/formats/membership.md"`
}

// EncodedChange is a configuration with its proof.
type EncodedChange struct {
	Change []byte `json:"change" doc:"See docs/formats/membership.md"`
}

type changeInput struct {
	Number uint64 `path:"number" doc:"A configuration number from 1 on"`
}

// SetPeers publishes peers, and the size of the largest configuration so far.
func (s *Server) SetPeers(peers *PeerList, maxValidatorCount int) {
	s.peers.Store(peers)
	s.maxValidatorCount.Store(int64(maxValidatorCount))
}

// getAttestorLimit exceeds the validator indexes of every configuration that a terminal can have.
func (s *Server) getAttestorLimit() int {
	return max(s.config.ValidatorCount, int(s.maxValidatorCount.Load()))
}

func (s *Server) registerPeerRoutes() {
	s.peers.Store(&PeerList{})
	registerRoute(s, huma.Operation{OperationID: "list-peers", Method: http.MethodGet, Path: PeersPath, Summary: "List the peers, for a joining validator"},
		func(context.Context, *struct{}) (*bodyOutput[PeerList], *problem) {
			return &bodyOutput[PeerList]{*s.peers.Load()}, nil
		})
	registerRoute(s, huma.Operation{
		OperationID: "get-change", Method: http.MethodGet, Path: ChangesPath + "{number}", Summary: "Get a certified configuration, for a joining validator",
	}, s.getChange)
	registerRoute(s, huma.Operation{
		OperationID: "get-peer-proof", Method: http.MethodGet, Path: PeerProofPath, Summary: "Get the proof of this validator's keys, for a recovering validator",
	}, s.getPeerProof)
}

func (s *Server) getPeerProof(context.Context, *struct{}) (*bodyOutput[PeerProof], *problem) {
	proof := s.config.Governance.ProvePeer()
	if proof == nil {
		return nil, errNotReady
	}
	return &bodyOutput[PeerProof]{*proof}, nil
}

func (s *Server) getChange(_ context.Context, input *changeInput) (*bodyOutput[EncodedChange], *problem) {
	if input.Number == 0 || input.Number > s.config.Membership.GetLatest().Number {
		return nil, errChangeNotFound
	}
	return &bodyOutput[EncodedChange]{EncodedChange{s.config.Membership.GetChange(input.Number).Encode()}}, nil
}
