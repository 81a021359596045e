package node

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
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

// KB195
func TestDiagnosisCoversTheValidityOfTheCertificateAndItsIssuer(t *testing.T) {
	const expired, valid, future = -3 * time.Hour, -time.Hour, time.Hour
	now, key := time.Unix(1_800_000_000, 0), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	createCertificate := func(subject, issuer string, startOffset time.Duration) []byte {
		template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject}, NotBefore: now.Add(startOffset), NotAfter: now.Add(startOffset + 2*time.Hour)}
		encoded, err := x509.CreateCertificate(nil, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), key)
		require.NoError(t, err)
		return encoded
	}
	leaf, validIssuer, expiredIssuer := createCertificate("leaf", "ca", valid), createCertificate("ca", "root", valid), createCertificate("ca", "root", expired)
	for name, test := range map[string]struct {
		chain           [][]byte
		expectedMessage string
	}{
		"valid":                   {[][]byte{leaf, validIssuer}, ""},
		"expired leaf":            {[][]byte{createCertificate("leaf", "ca", expired), validIssuer}, "its TLS certificate expired at 2027-01-15T07:00:00Z"},
		"future leaf":             {[][]byte{createCertificate("leaf", "ca", future), validIssuer}, "its TLS certificate is not valid before 2027-01-15T09:00:00Z"},
		"expired issuer":          {[][]byte{leaf, expiredIssuer}, `intermediate TLS certificate "CN=ca" expired at`},
		"future issuer":           {[][]byte{leaf, createCertificate("ca", "root", future)}, `"CN=ca" is not valid before`},
		"renewed issuer":          {[][]byte{leaf, expiredIssuer, validIssuer}, ""},
		"expired cross-signature": {[][]byte{leaf, validIssuer, createCertificate("root", "old root", expired)}, ""},
		"old copy of the root":    {[][]byte{leaf, createCertificate("ca", "ca", expired)}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			parsed, err := x509.ParseCertificate(test.chain[0])
			require.NoError(t, err)
			var store certificateStore
			store.current.Store(&tls.Certificate{Certificate: test.chain, Leaf: parsed})
			diagnosis := store.diagnoseExpiry(now, api.Diagnosis{Fault: api.FaultNone})
			require.Equal(t, test.expectedMessage != "", diagnosis.Code == "certificate_expired")
			require.Contains(t, diagnosis.Message, test.expectedMessage)
			require.Equal(t, strings.Contains(test.expectedMessage, "expired at"), findExpiryTime(store.current.Load()).Before(now))
		})
	}
}

// KB222
func TestChainIsLoadedWholeOrNotAtAll(t *testing.T) {
	keyPath, chainPath := filepath.Join(t.TempDir(), "key.pem"), filepath.Join(t.TempDir(), "chain.pem")
	writeCertificate(t, keyPath, 1)
	encoded, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	decoded, _ := pem.Decode(encoded)
	block := string(pem.EncodeToMemory(decoded))
	store := &certificateStore{settings: &config.API{TLSCertificatePath: chainPath, TLSKeyPath: keyPath}}
	loadChain := func(content string) error {
		require.NoError(t, os.WriteFile(chainPath, []byte(content), 0o600))
		return store.loadCertificate()
	}
	require.NoError(t, loadChain("\ufeff"+block+"\ufeff"+block+"# "+block))
	require.Len(t, store.current.Load().Certificate, 2)
	for _, malformed := range []string{block[:len(block)-30], block[1:], strings.ReplaceAll(block, "CERTIFICATE", "TRUSTED CERTIFICATE")} {
		require.ErrorContains(t, loadChain(block+malformed), "has 2 certificates, of which only 1")
	}
	decoded.Bytes = decoded.Bytes[48:]
	require.ErrorContains(t, loadChain(block+string(pem.EncodeToMemory(decoded))), "certificate 2 of")
	require.Len(t, store.current.Load().Certificate, 2)

	require.NoError(t, loadChain("comment\n\ufeff"+block))
	_, err = ReadLeafCertificate(chainPath)
	require.NoError(t, err)
}

// KB271
func TestChainWithASkippedCertificateIsRefused(t *testing.T) {
	keyPath, chainPath := filepath.Join(t.TempDir(), "key.pem"), filepath.Join(t.TempDir(), "chain.pem")
	writeCertificate(t, keyPath, 1)
	encoded, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	decoded, key := pem.Decode(encoded)
	block := string(pem.EncodeToMemory(decoded))
	relabelBlock := func(label string) string { return strings.ReplaceAll(block, "CERTIFICATE", label) }
	lines := strings.SplitAfter(strings.TrimSpace(block), "\n")
	store := &certificateStore{settings: &config.API{TLSCertificatePath: chainPath, TLSKeyPath: keyPath}}
	loadChain := func(content string) error {
		require.NoError(t, os.WriteFile(chainPath, []byte(content), 0o600))
		return store.loadCertificate()
	}
	for name, suffix := range map[string]string{
		"DER":              string(decoded.Bytes),
		"PKCS #7":          relabelBlock("PKCS7"),
		"legacy label":     relabelBlock("X509 CERTIFICATE"),
		"UTF-16":           "\xff\xfe" + strings.Join(strings.Split(block, ""), "\x00") + "\x00",
		"after Ctrl-Z":     "\x1a" + block,
		"after NUL":        "\x00" + block,
		"after a comment":  "# intermediate" + block,
		"escaped":          strconv.Quote(block),
		"base64 of PEM":    base64.StdEncoding.EncodeToString([]byte(block)),
		"zeroed":           strings.Repeat("\x00", len(block)),
		"truncated label":  block[:20],
		"no BEGIN line":    strings.Join(lines[1:], ""),
		"no boundary line": strings.Join(lines[1:len(lines)-1], ""),
	} {
		assert.ErrorContains(t, loadChain(block+suffix), fmt.Sprintf("line %d of %s", len(lines)+1, chainPath), name)
	}
	for name, content := range map[string]string{
		"CRLF":            strings.ReplaceAll(block+block, "\n", "\r\n"),
		"terminators":     block + "\x00\n" + block + "\x00\x00\x1a",
		"key, parameters": string(key) + relabelBlock("EC PARAMETERS") + block + block + relabelBlock("CERTIFICATE REQUEST"),
		"text":            "Bag Attributes\n\tfriendlyName: Zürich\n" + block + "------\n# Paste from -----BEGIN CERTIFICATE----- on\n" + block,
		"hyphens in text": "Subject: CN=PAY-FRONT-END\n" + block + "# ---BEGIN CHAIN---\n" + block,
		"other blocks":    block + block + relabelBlock("X9.42 DH PARAMETERS") + "  " + strings.ReplaceAll(string(key), "\n", "\n  "),
		"banner":          block + "# -----BEGIN CHAIN-----\n" + block + "# -----END CHAIN-----\n",
		"commented block": block + "#" + strings.Join(lines, "#") + "\n" + block,
	} {
		if assert.NoError(t, loadChain(content), name) {
			assert.Len(t, store.current.Load().Certificate, 2, name)
		}
	}
}
