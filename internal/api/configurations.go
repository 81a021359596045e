package api

import (
	"context"
	"net/http"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"voltra.dev/voltra/internal/trust"
)

type updateInput struct {
	After uint64 `query:"after" doc:"The number of the latest configuration that the terminal has verified; 0 for the genesis"`
}

func (s *Server) registerConfigurationRoute() {
	var publisher trust.Publisher
	registerRoute(s, huma.Operation{
		OperationID: "get-configurations", Method: http.MethodGet, Path: trust.UpdatePath, Summary: "Get the certified changes of the validators, for a terminal",
		Description: "After the first change, every response has the number of the latest configuration in the header " + trust.ConfigurationHeader + ". Repeat the request until you have that one.",
	}, func(_ context.Context, input *updateInput) (*bodyOutput[trust.UpdateResponse], *problem) {
		update := publisher.BuildUpdate(s.config.Membership, input.After)
		return &bodyOutput[trust.UpdateResponse]{trust.UpdateResponse{NetworkID: s.config.NetworkID, Update: update}}, nil
	})
}

func (s *Server) setConfigurationHeader(writer http.ResponseWriter) {
	if number := s.config.Membership.GetLatest().Number; number > 0 {
		writer.Header()[trust.ConfigurationHeader] = []string{strconv.FormatUint(number, 10)}
	}
}
