package api

import (
	"net"
	"net/http"
	"slices"

	"voltra.dev/voltra/internal/httplimit/h2server"
)

const maxMonitoringConnections = 64

var (
	// operatorPaths leave the terminals' listener if there is one for monitoring.
	operatorPaths = []string{"/metrics", stopCheckPath}
	// sharedPaths are on both listeners, because SDKs and load balancers need them.
	sharedPaths = []string{"/v1/status", "/livez", "/readyz"}

	errOperatorRoute = newProblem(http.StatusNotFound, "route_not_found", "this validator serves this path only at monitoring.listen_address")
	errTerminalRoute = newProblem(http.StatusNotFound, "route_not_found", "monitoring.listen_address serves only %q", slices.Concat(operatorPaths, sharedPaths))
)

// NewMonitoringServer returns the server for operators, and the limited listener that it must serve.
// It shares no limit with the terminals, so it answers while they are at theirs.
func (s *Server) NewMonitoringServer(listener net.Listener) (*h2server.Server, net.Listener) {
	limiter := s.newLimiter(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; slices.Contains(operatorPaths, path) || slices.Contains(sharedPaths, path) {
			s.mux.ServeHTTP(writer, request)
		} else {
			s.writeProblem(writer, errTerminalRoute)
		}
	})
	return limiter.NewHTTPServer(limiter), limiter.LimitConnections(listener, maxMonitoringConnections)
}
