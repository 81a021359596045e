package node

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"regexp"
	"sync/atomic"
	"syscall"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/inputfile"
)

const maxPEMFileBytes = 1 << 20

// certificateStartPattern also finds the malformed blocks that tls.X509KeyPair skips.
var certificateStartPattern = regexp.MustCompile(`(?m)^[ \t]*-+BEGIN (TRUSTED )?CERTIFICATE-`)

// chainContentPattern matches the PEM blocks that a chain can have, so that group 1 matches only outside them.
var chainContentPattern = regexp.MustCompile(`(?m)` +
	`^[ \t]*-----BEGIN (?:CERTIFICATE|[A-Z0-9. ]*(?:KEY|PARAMETERS|REQUEST|CRL))-----(?:-?[^-])*-----END ` +
	`|^[ \t]*[#;][#; \t]*-----BEGIN [^-]*-----(?:-?[^-])*-----END ` + // A block that is commented out.
	`|^[ \t]*[#;][#; \t]*-----(?:BEGIN|END).*` + // A boundary that is only a comment.
	// The boundary of another block, also with an escaped line break; base64 of DER or of PEM; DER, UTF-16 and zeroed data.
	`|(----(?:BEGIN|END)[A-Z0-9 #]*-*(?:[ \t\r]*$|\\[rn]MI)|^MI[A-Za-z0-9+/]{62}|^LS0tLS1CRUdJTiBDRVJU|[\x01-\x08]|\x00[!-~]|\x00{8})`)

// certificateStore holds the TLS certificate of the API.
type certificateStore struct {
	settings *config.API
	logger   *slog.Logger
	current  atomic.Pointer[tls.Certificate]
}

// loadCertificate keeps the current certificate if it fails.
func (s *certificateStore) loadCertificate() error {
	certificate, err := ReadKeyPair(s.settings.TLSCertificatePath, s.settings.TLSKeyPath)
	if err != nil {
		return fmt.Errorf("api.tls_certificate_path and api.tls_key_path: %w", err)
	}
	s.current.Store(&certificate)
	return nil
}

// ReadKeyPair reads a certificate chain and its key from PEM files of a limited size.
func ReadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	chain, err := readPEMFile(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := readPEMFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return tls.Certificate{}, err
	}
	if blockCount := len(certificateStartPattern.FindAllIndex(chain, -1)); blockCount > len(certificate.Certificate) {
		return tls.Certificate{}, fmt.Errorf("%s has %d certificates, of which only %d are valid PEM blocks of type CERTIFICATE; is one truncated or indented?",
			certificatePath, blockCount, len(certificate.Certificate))
	}
	for index, encoded := range certificate.Certificate {
		if _, err := x509.ParseCertificate(encoded); err != nil {
			return tls.Certificate{}, fmt.Errorf("certificate %d of %s: %w", index+1, certificatePath, err)
		}
	}
	for _, match := range chainContentPattern.FindAllSubmatchIndex(chain, -1) {
		if offset := match[2]; offset >= 0 {
			return tls.Certificate{}, fmt.Errorf("line %d of %s has data that is not a PEM block of type CERTIFICATE, such as DER, PKCS #7, UTF-16 or a part of a block; convert or remove it",
				bytes.Count(chain[:offset], []byte("\n"))+1, certificatePath)
		}
	}
	return certificate, nil
}

// readPEMFile removes every byte order mark, because each of several concatenated files can have one.
func readPEMFile(path string) ([]byte, error) {
	content, err := inputfile.ReadText(path, maxPEMFileBytes)
	return bytes.ReplaceAll(content, []byte("\ufeff"), nil), err
}

// ReadLeafCertificate returns the first certificate in the PEM file at path.
func ReadLeafCertificate(path string) (*x509.Certificate, error) {
	encoded, err := readPEMFile(path)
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

// diagnoseExpiry replaces the diagnosis of a healthy validator whose certificate is outside its validity period.
func (s *certificateStore) diagnoseExpiry(now time.Time, diagnosis api.Diagnosis) api.Diagnosis {
	certificate := s.current.Load()
	if diagnosis.Fault != api.FaultNone || certificate == nil {
		return diagnosis
	}
	name, invalid := "its TLS certificate", certificate.Leaf
	if isValidAt(invalid, now) {
		if invalid = findInvalidIssuer(certificate, now); invalid == nil {
			return diagnosis
		}
		name = fmt.Sprintf("the intermediate TLS certificate %q", invalid.Subject)
	}
	cause := "expired at " + invalid.NotAfter.Format(time.RFC3339) + ";"
	if now.Before(invalid.NotBefore) {
		cause = "is not valid before " + invalid.NotBefore.Format(time.RFC3339) + "; check the clock, or"
	}
	return api.Diagnosis{Fault: api.FaultValidator, Code: "certificate_expired", Message: fmt.Sprintf(
		"this validator votes, but %s %s renew the file of api.tls_certificate_path, and send SIGHUP", name, cause)}
}

// findExpiryTime returns the time after which diagnoseExpiry reports chain as expired.
func findExpiryTime(chain *tls.Certificate) time.Time {
	if issuer := findInvalidIssuer(chain, chain.Leaf.NotAfter); issuer != nil && issuer.NotAfter.Before(chain.Leaf.NotAfter) {
		return issuer.NotAfter
	}
	return chain.Leaf.NotAfter
}

func isValidAt(certificate *x509.Certificate, now time.Time) bool {
	return !now.Before(certificate.NotBefore) && !now.After(certificate.NotAfter)
}

// findInvalidIssuer returns the intermediate certificate that has issued the leaf, unless chain has a version of it that is valid at now.
// It ignores roots and higher certificates, such as an expired cross-signature, because clients can have valid ones.
func findInvalidIssuer(chain *tls.Certificate, now time.Time) (invalid *x509.Certificate) {
	for _, encoded := range chain.Certificate[1:] {
		issuer, err := x509.ParseCertificate(encoded)
		switch {
		case err != nil || !bytes.Equal(issuer.RawSubject, chain.Leaf.RawIssuer):
		case isValidAt(issuer, now):
			return nil
		case !bytes.Equal(issuer.RawSubject, issuer.RawIssuer) && (invalid == nil || issuer.NotAfter.After(invalid.NotAfter)):
			invalid = issuer
		}
	}
	return invalid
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
