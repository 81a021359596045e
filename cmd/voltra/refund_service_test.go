package main

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
)

// writeServiceCertificate writes a self-signed certificate and its key to path, and returns the TLS settings that trust only it.
func (f *payerFixture) writeServiceCertificate(path string) *tls.Config {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(f, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"office.invalid"}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, key)
	require.NoError(f, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(f, err)
	content := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	require.NoError(f, os.WriteFile(path, content, 0o600))
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: template.DNSNames[0]}
	require.True(f, config.RootCAs.AppendCertsFromPEM(content))
	return config
}

// KB1533
func checkRefundServiceCertificate(f *payerFixture) {
	path := f.getPath("service.pem")
	require.NoError(f, os.Mkdir(f.getPath("tills"), 0o700))
	require.NoError(f, os.WriteFile(path, make([]byte, 2<<20), 0o600))
	f.requireFailure(cli.ExitFailure, "exceeds its size limit", "refund-service", "run", "--key", f.key, "--tills", f.getPath("tills"), "--listen", "127.0.0.1:0", "--tls-cert", path, "--tls-key", path)

	f.writeServiceCertificate(path)
	service, url := f.startRefundService("--tls-cert", path, "--tls-key", path)
	dialer := tls.Dialer{Config: f.writeServiceCertificate(path)}
	require.NoError(f, service.Process.Signal(syscall.SIGHUP))
	waitUntil(f.T, "the service has the renewed certificate", func() bool {
		connection, err := dialer.DialContext(f.Context(), "tcp", strings.TrimPrefix(url, "https://"))
		return err == nil && connection.Close() == nil
	})
	require.NoError(f, service.Process.Signal(syscall.SIGTERM))
	require.NoError(f, service.Wait())
}
