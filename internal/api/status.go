package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// GetWireVersions returns the supported range. A validator up to wire version 8 has one version, and omits MinWireVersion.
func (s *Status) GetWireVersions() wire.VersionRange {
	return wire.VersionRange{Min: uint8(cmp.Or(s.MinWireVersion, s.WireVersion)), Max: uint8(s.WireVersion)}
}

// Status is the body of GET /v1/status.
type Status struct {
	payment.ValidatorStatus
	ValidatorIndex         int          `json:"validator_index"`
	ValidatorCount         int          `json:"validator_count"`
	WireVersion            int          `json:"wire_version" doc:"The highest version of the messages between validators that this binary supports"`
	MinWireVersion         int          `json:"min_wire_version" doc:"The lowest one. Validators connect only if they have a version in common"`
	ActiveWireVersion      int          `json:"active_wire_version" doc:"The version of the current configuration"`
	IsReady                bool         `json:"ready" doc:"The validator answers terminals"`
	IsStale                bool         `json:"stale" doc:"The disk was behind the network at start, so it cannot be trusted to hold all earlier votes"`
	Detail                 string       `json:"detail,omitempty" doc:"Why the validator is not voting"`
	HighestCertificate     uint64       `json:"highest_certificate" doc:"The highest checkpoint that is known to be agreed"`
	CheckpointAgeMillis    int64        `json:"checkpoint_age_ms" doc:"Time since this process applied a checkpoint, or else since it started"`
	View                   uint32       `json:"view" doc:"Count of leader changes in the checkpoint that is being formed"`
	HeardPeerCount         int          `json:"heard_peer_count" doc:"Other validators from which a message arrived in the last 10 s"`
	SampleResponseRate     float64      `json:"sample_response_rate" doc:"Fraction of the sample that answers"`
	PendingEntryCount      int          `json:"pending_entry_count"`
	OldestPendingAgeMillis int64        `json:"oldest_pending_age_ms"`
	OpenConflictCount      int          `json:"open_conflict_count"`
	ClockOffsetMillis      int64        `json:"clock_offset_ms" doc:"The clock in the last own report minus the time of that checkpoint"`
	FsyncMillis            float64      `json:"fsync_ms" doc:"Duration of the last fsync of the write-ahead log"`
	Connectivity           Connectivity `json:"connectivity"`
	Diagnosis              Diagnosis    `json:"diagnosis"`
}

// Fault says where the cause of a problem lies.
type Fault string

// The values of Fault.
const (
	FaultNone      Fault = "none"
	FaultValidator Fault = "validator"
	FaultNetwork   Fault = "network"
)

// Diagnosis is a validator's assessment of its health.
type Diagnosis struct {
	Fault   Fault  `json:"fault" enum:"none,validator,network"`
	Code    string `json:"code" doc:"Stable identifier of the finding"`
	Message string `json:"message"`
}

// Probe is the body of a successful probe.
type Probe struct {
	Status string `json:"status" enum:"ok"`
}

func (s *Server) registerStatusRoutes() {
	success := &bodyOutput[Probe]{Probe{Status: "ok"}}
	registerRoute(s, huma.Operation{
		OperationID: "get-status", Method: http.MethodGet, Path: "/v1/status",
		Summary: "Get the state and health of the validator",
	}, func(context.Context, *struct{}) (*bodyOutput[Status], *problem) {
		return &bodyOutput[Status]{s.GetDiagnosedStatus()}, nil
	})
	registerRoute(s, huma.Operation{
		OperationID: "probe-liveness", Method: http.MethodGet, Path: "/livez",
		Summary: "Succeed while the process serves HTTP",
	}, func(context.Context, *struct{}) (*bodyOutput[Probe], *problem) { return success, nil })
	registerRoute(s, huma.Operation{
		OperationID: "probe-readiness", Method: http.MethodGet, Path: "/readyz",
		Summary: "Succeed while the validator may answer terminals",
	}, func(context.Context, *struct{}) (*bodyOutput[Probe], *problem) {
		if !s.config.Backend.IsReady() {
			return nil, errNotReady
		}
		return success, nil
	})
}

// FetchStatus requests the status of the validator whose API is at apiURL.
func FetchStatus(ctx context.Context, httpClient *http.Client, apiURL string) (*Status, error) {
	return fetchJSON(ctx, httpClient, apiURL, "/v1/status", Status{WireVersion: 1}) // Validators of wire version 1 omit the field.
}

// fetchJSON decodes the response into body, which holds the defaults of omitted fields.
func fetchJSON[T any](ctx context.Context, httpClient *http.Client, apiURL, path string, body T) (*T, error) {
	const maxBodyBytes = 64 << 10
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(apiURL, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status is %s, expected 200", request.URL, response.Status)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxBodyBytes)).Decode(&body); err != nil {
		return nil, fmt.Errorf("GET %s: %w", request.URL, err)
	}
	return &body, nil
}
