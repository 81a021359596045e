package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

func TestNodeStatusBetweenARenewalAndItsReload(t *testing.T) {
	t.Parallel()
	files, pemPath := initializeNode(t), filepath.Join(t.TempDir(), "tls.pem")
	writeCertificate := func(names ...string) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{DNSNames: names}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		key, err := x509.MarshalPKCS8PrivateKey(privateKey)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(pemPath, append(
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	}
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	configuration, err := config.Load(files.ConfigPath)
	require.NoError(t, err)
	configuration.API.TLSCertificatePath, configuration.API.TLSKeyPath = pemPath, pemPath
	encoded, err := configuration.Encode()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.ConfigPath, encoded, 0o644))
	writeCertificate("a.example")
	runNodeUntil(t, files.ConfigPath, "healthy", func() {
		writeCertificate("b.example", "a.example")
		waitUntil(t, "the status is healthy after the renewal", func() bool {
			result := runVoltra(t, "node", "status", "--config", files.ConfigPath)
			require.Contains(t, result.stderr, "SIGHUP")
			return result.exitCode == 0
		})
		writeCertificate("b.example")
		expectFailure(t, runVoltra(t, "node", "status", "--config", files.ConfigPath), 1, "the server's certificate is not")
	})
}
