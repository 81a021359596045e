package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/inputfile"
)

const maxPEMFileBytes = 1 << 20

// certificateStore holds the TLS certificate of the API.
type certificateStore struct {
	settings *config.API
	logger   *slog.Logger
	current  atomic.Pointer[tls.Certificate]
}

// loadCertificate keeps the current certificate if it fails.
func (s *certificateStore) loadCertificate() error {
	certificate, err := s.readKeyPair()
	if err != nil {
		return fmt.Errorf("api.tls_certificate_path and api.tls_key_path: %w", err)
	}
	s.current.Store(&certificate)
	return nil
}

func (s *certificateStore) readKeyPair() (tls.Certificate, error) {
	chain, err := inputfile.ReadFile(s.settings.TLSCertificatePath, maxPEMFileBytes)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := inputfile.ReadFile(s.settings.TLSKeyPath, maxPEMFileBytes)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}

func (s *certificateStore) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.current.Load(), nil
}

// reloadOnHangup handles SIGHUP until stop is called, so that the signal never ends the validator.
func (s *certificateStore) reloadOnHangup() (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for range signals {
			s.reloadCertificate()
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}

func (s *certificateStore) reloadCertificate() {
	if s.settings.TLSCertificatePath == "" {
		s.logger.Info("SIGHUP is ignored, because api.tls_certificate_path is not set")
	} else if err := s.loadCertificate(); err != nil {
		s.logger.Error("TLS certificate reload failed; the previous certificate stays in use", "error", err)
	} else {
		s.logger.Info("TLS certificate reloaded")
	}
}
