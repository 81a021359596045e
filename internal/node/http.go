package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/transport"
)

const (
	// shutdownTimeout is how long a stopping validator lets HTTP responses drain.
	shutdownTimeout = 250 * time.Millisecond
	// reservedFileCount descriptors, and those of the transport, are kept from terminals.
	reservedFileCount  = 512
	minConnectionLimit = 64
	pprofHeaderTimeout = 10 * time.Second
)

var errServerFailed = errors.New("HTTP server failed")

// httpServer has the methods of http.Server that serveHTTP calls.
type httpServer interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
	Close() error
}

// startServers starts the API and, if they are configured, the monitoring listener and pprof. A later failure of one is passed to fail.
func (n *node) startServers(fail context.CancelCauseFunc) (stop func(), err error) {
	var handler http.Handler = n.server
	if n.options.WrapHandler != nil {
		handler = n.options.WrapHandler(handler)
	}
	certificates := &certificateStore{settings: &n.options.Config.API, logger: n.logger}
	listener, err := n.listenForTerminals(certificates)
	if err != nil {
		return nil, err
	}
	n.health.certificates.Store(certificates)
	stopReloading := certificates.reloadOnHangup()
	stopServing := serveHTTP(n.server.NewHTTPServer(handler), listener, fail)
	runningServer.Store(n.server)
	stop = func() { stopServing(); stopReloading(); runningServer.Store(nil) }
	for _, optional := range []struct {
		key, address string
		newServer    func(net.Listener) (httpServer, net.Listener)
	}{
		{"monitoring.listen_address", n.options.Config.Monitoring.ListenAddress, func(listener net.Listener) (httpServer, net.Listener) {
			return n.server.NewMonitoringServer(listener)
		}},
		{"runtime.pprof_address", n.options.Config.Runtime.PprofAddress, newPprofServer},
	} {
		if optional.address == "" {
			continue
		}
		if listener, err = net.Listen("tcp", optional.address); err != nil {
			stop()
			return nil, explainListenError(optional.key, err)
		}
		server, limited := optional.newServer(listener)
		stopEarlier, stopServer := stop, serveHTTP(server, limited, fail)
		stop = func() { stopEarlier(); stopServer() }
	}
	return stop, nil
}

func newPprofServer(listener net.Listener) (httpServer, net.Listener) {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return &http.Server{Handler: mux, ReadHeaderTimeout: pprofHeaderTimeout}, listener
}

func (n *node) listenForTerminals(certificates *certificateStore) (net.Listener, error) {
	settings := &n.options.Config.API
	var tlsConfig *tls.Config
	if settings.TLSCertificatePath != "" {
		if err := certificates.loadCertificate(); err != nil {
			return nil, err
		}
		tlsConfig = &tls.Config{GetCertificate: certificates.getCertificate, NextProtos: []string{"h2", "http/1.1"}}
	}
	listener, err := net.Listen("tcp", settings.ListenAddress)
	if err != nil {
		return nil, explainListenError("api.listen_address", err)
	}
	listener = n.server.LimitConnections(listener, n.computeConnectionLimit())
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
}

// computeConnectionLimit keeps terminals from taking the descriptors that the store needs,
// because a failure to open a log file is fatal.
func (n *node) computeConnectionLimit() int {
	limit := n.options.Config.API.MaxConnections
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return limit
	}
	available := max(int(min(files.Cur, 1<<30))-reservedFileCount-transport.CountMaxStreams(len(n.Membership.GetLatest().Validators)), minConnectionLimit)
	if available < limit {
		n.logger.Info("the open file limit reduces api.max_connections", "open_file_limit", files.Cur, "max_connections", available)
	}
	return min(limit, available)
}

func serveHTTP(server httpServer, listener net.Listener, fail context.CancelCauseFunc) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			fail(fmt.Errorf("%w on %s: %w", errServerFailed, listener.Addr(), err))
		}
	}()
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close() // Shutdown has closed the listener, which is all that Close can fail on.
		}
		<-stopped
	}
}
