package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

func writeKeyPair(t *testing.T, pemPath string, lifetime time.Duration, names ...string) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: names, NotAfter: time.Now().Add(lifetime)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(pemPath, append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
}

func editConfigFile(t *testing.T, path string, edit func(*config.Config)) {
	configuration, err := config.Load(path)
	require.NoError(t, err)
	edit(configuration)
	encoded, err := configuration.Encode()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, encoded, 0o644))
}

// KB195
func TestNodeReadsFilesWithAByteOrderMarkAndReportsAnExpiredCertificate(t *testing.T) {
	t.Parallel()
	files, pemPath := initializeNode(t), filepath.Join(t.TempDir(), "tls.pem")
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	writeKeyPair(t, pemPath, -time.Hour, "a.example")
	require.NoError(t, os.Symlink(pemPath, pemPath+".key"))
	editConfigFile(t, files.ConfigPath, func(edited *config.Config) {
		edited.API.TLSCertificatePath, edited.API.TLSKeyPath = pemPath, pemPath+".key"
	})
	for _, path := range []string{files.ConfigPath, files.GenesisPath, files.KeyPath, pemPath} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), content...), 0o600))
	}
	runNodeUntil(t, files.ConfigPath, "certificate_expired", func() {
		require.NoError(t, os.Remove(pemPath+".key")) // A monitoring user cannot read it.
		waitUntil(t, "the status needs no TLS key", func() bool {
			return strings.Contains(runVoltra(t, "node", "status", "--config", files.ConfigPath).stdout, "certificate_expired")
		})
	})
}

func TestNodeStatusBetweenARenewalAndItsReload(t *testing.T) {
	t.Parallel()
	files, pemPath := initializeNode(t), filepath.Join(t.TempDir(), "tls.pem")
	writeCertificate := func(names ...string) { writeKeyPair(t, pemPath, time.Hour, names...) }
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	editConfigFile(t, files.ConfigPath, func(edited *config.Config) { edited.API.TLSCertificatePath, edited.API.TLSKeyPath = pemPath, pemPath })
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
