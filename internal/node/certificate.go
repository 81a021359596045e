package node

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/api"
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
	chain, err := inputfile.ReadText(s.settings.TLSCertificatePath, maxPEMFileBytes)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := inputfile.ReadText(s.settings.TLSKeyPath, maxPEMFileBytes)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}

// ReadLeafCertificate returns the first certificate in the PEM file at path.
func ReadLeafCertificate(path string) (*x509.Certificate, error) {
	encoded, err := inputfile.ReadText(path, maxPEMFileBytes)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return x509.ParseCertificate(block.Bytes)
		}
	}
	return nil, fmt.Errorf("%s has no PEM block of type CERTIFICATE", path)
}

// diagnoseExpiry replaces the diagnosis of a healthy validator whose certificate has expired.
func (s *certificateStore) diagnoseExpiry(now time.Time, diagnosis api.Diagnosis) api.Diagnosis {
	certificate := s.current.Load()
	if diagnosis.Fault != api.FaultNone || certificate == nil || !now.After(certificate.Leaf.NotAfter) {
		return diagnosis
	}
	return api.Diagnosis{Fault: api.FaultValidator, Code: "certificate_expired", Message: fmt.Sprintf(
		"this validator votes, but its TLS certificate expired at %s; renew the file of api.tls_certificate_path, and send SIGHUP", certificate.Leaf.NotAfter.Format(time.RFC3339))}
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
