package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/httplimit"
	"voltra.dev/voltra/internal/linksurvey"
)

const (
	stopCheckPath     = "/v1/safe-to-stop"
	maxOpenStopChecks = 32
)

// StopCheck is the body of GET /v1/safe-to-stop.
type StopCheck struct {
	IsSafe         bool    `json:"safe" doc:"connected_count is at least required_count"`
	ConnectedCount int     `json:"connected_count" doc:"Other validators that vote and all reach each other"`
	RequiredCount  int     `json:"required_count"`
	Silent         PeerSet `json:"silent" doc:"Peers that have not replied"`
	NotVoting      PeerSet `json:"not_voting" doc:"Peers that do not vote, or are not ready"`
	Disconnected   PeerSet `json:"disconnected" doc:"Voting peers that are not counted: at least one end of each cut link"`
	Message        string  `json:"message"`
}

func (s *Server) registerStopCheckRoute() {
	slots := httplimit.NewPreemptiveLimit(maxOpenStopChecks, s.config.Limits.ClientSharePercent)
	registerRoute(s, huma.Operation{
		OperationID: "check-safe-to-stop", Method: http.MethodGet, Path: stopCheckPath,
		Summary:     "Check whether the network tolerates a stop of this validator",
		Description: "The validator asks all others after the request has arrived, which can take up to 30 s.",
	}, func(ctx context.Context, _ *struct{}) (*bodyOutput[StopCheck], *problem) {
		slot := httplimit.AcquireWaitingSlot(ctx, slots)
		if slot == nil {
			return nil, errTooManyWaiting
		}
		defer httplimit.RetainSlot(ctx, slot)
		done, getResult := s.config.Backend.StartStopCheck()
		if _, isDone := httplimit.ReceiveValue(ctx, done, linksurvey.MaxWait); !isDone {
			return nil, errTooManyWaiting
		}
		return &bodyOutput[StopCheck]{getResult()}, nil
	})
}

// FetchStopCheck asks the validator whose API is at apiURL whether it can stop. That can take linksurvey.MaxWait.
func FetchStopCheck(ctx context.Context, httpClient *http.Client, apiURL string) (*StopCheck, error) {
	return fetchJSON(ctx, httpClient, apiURL, stopCheckPath, StopCheck{})
}
