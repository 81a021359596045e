package node

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

func writeCertificate(t *testing.T, path string, serialNumber int64) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	encoded := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
}

func TestHangupReloadsOnlyAValidCertificate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "api.pem")
	store := &certificateStore{settings: &config.API{TLSCertificatePath: path, TLSKeyPath: path}, logger: slog.New(slog.DiscardHandler)}
	getSerialNumber := func() int64 {
		certificate, _ := store.getCertificate(nil)
		return certificate.Leaf.SerialNumber.Int64()
	}
	writeCertificate(t, path, 1)
	require.NoError(t, store.loadCertificate())
	require.NoError(t, os.WriteFile(path, []byte("truncated"), 0o600))
	store.reloadCertificate()
	require.EqualValues(t, 1, getSerialNumber())

	defer store.reloadOnHangup()()
	writeCertificate(t, path, 2)
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	require.Eventually(t, func() bool { return getSerialNumber() == 2 }, time.Minute, time.Millisecond)
}
