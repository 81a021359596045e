package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/payment"
)

// The paths of the governance.
const (
	GovernanceStatePath = "/v1/governance/state"
	OperationsPath      = "/v1/governance/operations"
)

// Governance is the part of a validator that governance operations need.
type Governance interface {
	// GetGovernance returns the state after the applied checkpoint number, or nil while the accounts are loading.
	GetGovernance() (state *governance.State, number uint64)
	// SubmitOperation queues a valid operation without blocking, and reports whether there was capacity.
	SubmitOperation(encoded []byte) bool
	// ProvePeer returns nil unless the validator has a certified header and its governance state.
	ProvePeer() *PeerProof
}

// EncodedGovernance is a governance state without a proof.
type EncodedGovernance struct {
	NetworkID  payment.NetworkID `json:"network_id"`
	Checkpoint uint64            `json:"checkpoint"`
	State      []byte            `json:"state" doc:"See docs/formats/membership.md"`
}

// EncodedOperation is a signed governance operation.
type EncodedOperation struct {
	Operation []byte `json:"operation" doc:"See docs/formats/membership.md"`
}

// QueuedOperation answers a valid operation.
type QueuedOperation struct {
	NetworkID  payment.NetworkID `json:"network_id"`
	Checkpoint uint64            `json:"checkpoint" doc:"The checkpoint after which the operation was valid"`
}

func (s *Server) registerGovernanceRoutes() {
	registerRoute(s, huma.Operation{OperationID: "get-governance-state", Method: http.MethodGet, Path: GovernanceStatePath, Summary: "Get the governance state"}, s.getGovernanceState)
	registerRoute(s, huma.Operation{
		OperationID: "submit-operation", Method: http.MethodPost, Path: OperationsPath, DefaultStatus: http.StatusAccepted, MaxBodyBytes: 2 * governance.MaxOperationBytes,
		Summary: "Submit a governance operation", Description: "The operation takes effect with a later checkpoint, unless another one makes it invalid first.",
	}, s.submitOperation)
}

func (s *Server) getGovernanceState(context.Context, *struct{}) (*bodyOutput[EncodedGovernance], *problem) {
	state, number := s.config.Governance.GetGovernance()
	if state == nil || !s.config.Backend.IsReady() {
		return nil, errNotReady
	}
	return &bodyOutput[EncodedGovernance]{EncodedGovernance{NetworkID: state.Current.NetworkID, Checkpoint: number, State: state.Encode()}}, nil
}

func (s *Server) submitOperation(_ context.Context, input *struct{ Body EncodedOperation }) (*bodyOutput[QueuedOperation], *problem) {
	state, number := s.config.Governance.GetGovernance()
	if state == nil || !s.config.Backend.IsReady() {
		return nil, errNotReady
	}
	if _, err := state.ApplyOperation(number+1, uint64(time.Now().UnixMilli()), input.Body.Operation); err != nil {
		return nil, newProblem(http.StatusUnprocessableEntity, "invalid_operation", "%v", err)
	}
	if !s.config.Governance.SubmitOperation(input.Body.Operation) {
		return nil, errOverloaded
	}
	return &bodyOutput[QueuedOperation]{QueuedOperation{NetworkID: state.Current.NetworkID, Checkpoint: number}}, nil
}
