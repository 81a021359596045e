//go:build etcd

package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"voltra.dev/voltra/internal/config"
)

// initializeFencedNode returns two configurations of the only validator of a network, without and with a register.
func initializeFencedNode(t *testing.T, settings config.Fencing) (plainPath, fencedPath string) {
	files := initializeNode(t)
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	return files.ConfigPath, copyConfig(t, files.ConfigPath, func(configuration *config.Config) { configuration.Fencing = settings })
}

func connectToEtcd(t *testing.T, cluster *etcdCluster, tlsConfig *tls.Config) *clientv3.Client {
	etcdClient, err := clientv3.New(clientv3.Config{Endpoints: cluster.endpoints, TLS: tlsConfig})
	require.NoError(t, err)
	t.Cleanup(func() { _ = etcdClient.Close() })
	return etcdClient
}

func TestEtcdRegisterFaultsNeedAnExplicitCommand(t *testing.T) {
	t.Parallel()
	cluster := startEtcd(t, 1, "http", http.DefaultClient)
	etcdClient := connectToEtcd(t, cluster, nil)
	plainPath, fencedPath := initializeFencedNode(t, config.Fencing{Endpoints: cluster.endpoints, KeyPrefix: "/test/"})
	standbyPath := copyConfig(t, fencedPath, func(configuration *config.Config) { configuration.Storage.DataDirectory = t.TempDir() })
	runNodeUntil(t, plainPath, "healthy", func() {})
	runNodeCommand(t, fencedPath, "run", "voltra node register init")
	runNodeCommand(t, plainPath, "register init", "fencing.endpoints is empty")
	runNodeCommand(t, fencedPath, "register init", "")
	runNodeCommand(t, standbyPath, "register init", "needs no command")
	runNodeCommand(t, standbyPath, "run", "initialized for another data directory")
	backup, err := etcdClient.Get(t.Context(), "/test/", clientv3.WithPrefix())
	require.NoError(t, err)
	key := string(backup.Kvs[0].Key)
	runNodeUntil(t, fencedPath, "healthy", func() {
		runNodeCommand(t, fencedPath, "register reset --discard-registered-votes", "stop the validator first")
	})
	for _, fault := range []struct {
		operation     clientv3.Op
		expectedError string
	}{
		{clientv3.OpPut(key, string(backup.Kvs[0].Value)), "was rolled back"},
		{clientv3.OpDelete(key), "has no key"},
		{clientv3.OpPut(key, "text"), "invalid value"},
	} {
		_, err := etcdClient.Do(t.Context(), fault.operation)
		require.NoError(t, err)
		runNodeCommand(t, fencedPath, "run", fault.expectedError)
		runNodeCommand(t, fencedPath, "register init", "already has a fencing register")
		runNodeCommand(t, fencedPath, "register reset", "--discard-registered-votes is required")
		runNodeCommand(t, fencedPath, "register reset --discard-registered-votes", "")
		runNodeUntil(t, fencedPath, "healthy", func() {})
	}
	runNodeCommand(t, plainPath, "run", "voltra node register remove")
	runNodeCommand(t, fencedPath, "register remove --no-other-process", "")
	runNodeCommand(t, standbyPath, "run", "has no key")
	runNodeUntil(t, plainPath, "healthy", func() {})
}

// writeLoopbackKeyPair writes a self-signed certificate, which serves as the authority, the server and the client.
func writeLoopbackKeyPair(t *testing.T) (certificatePath, keyPath string, tlsConfig *tls.Config) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, IsCA: true, BasicConstraintsValid: true}
	template.Subject.Organization = []string{"test"}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	certificatePath, keyPath = filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.NoError(t, os.WriteFile(certificatePath, certificatePEM, 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}}
	tlsConfig.RootCAs.AppendCertsFromPEM(certificatePEM)
	return certificatePath, keyPath, tlsConfig
}

func TestEtcdWithTLSAndPassword(t *testing.T) {
	t.Parallel()
	certificatePath, keyPath, tlsConfig := writeLoopbackKeyPair(t)
	cluster := startEtcd(t, 1, "https", &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}},
		"--cert-file", certificatePath, "--key-file", keyPath, "--trusted-ca-file", certificatePath, "--client-cert-auth")
	etcdClient, password := connectToEtcd(t, cluster, tlsConfig), rand.Text()
	_, err := etcdClient.UserAdd(t.Context(), "root", password)
	require.NoError(t, err)
	_, err = etcdClient.UserGrantRole(t.Context(), "root", "root")
	require.NoError(t, err)
	_, err = etcdClient.AuthEnable(t.Context())
	require.NoError(t, err)
	passwordPath := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(passwordPath, []byte("incorrect"), 0o600))
	_, configPath := initializeFencedNode(t, config.Fencing{
		Endpoints: cluster.endpoints, TLSAuthorityPath: certificatePath, TLSCertificatePath: certificatePath, TLSKeyPath: keyPath, Username: "root", PasswordPath: passwordPath,
	})
	runNodeCommand(t, configPath, "register init", "authentication failed")
	require.NoError(t, os.WriteFile(passwordPath, fmt.Appendf(nil, "%s\r\n", password), 0o600))
	runNodeCommand(t, copyConfig(t, configPath, func(configuration *config.Config) { configuration.Fencing.TLSAuthorityPath = "" }), "register init", "unknown authority")
	runNodeCommand(t, configPath, "register init", "")

	// A restart of etcd invalidates the token of the validator.
	configuration, err := config.Load(configPath)
	require.NoError(t, err)
	runNodeUntil(t, configPath, "healthy", func() {
		require.NoError(t, os.Remove(passwordPath)) // KB1814: the loaded password stays in use.
		killProcess(cluster.members[0])
		waitForDiagnosisCode(t, configuration.API.GetLocalURL(), "register_unreachable")
		startTestProcess(t, cluster.commands[0])
		waitForDiagnosisCode(t, configuration.API.GetLocalURL(), "healthy")

		// KB1433: a changed password needs no restart.
		nextPassword := rand.Text()
		rootClient, err := clientv3.New(clientv3.Config{Endpoints: cluster.endpoints, TLS: tlsConfig, Username: "root", Password: password})
		require.NoError(t, err)
		defer func() { _ = rootClient.Close() }()
		_, err = rootClient.UserChangePassword(t.Context(), "root", nextPassword)
		require.NoError(t, err)
		waitForDiagnosisCode(t, configuration.API.GetLocalURL(), "register_unreachable")
		require.NoError(t, os.WriteFile(passwordPath, []byte(nextPassword), 0o600))
		waitForDiagnosisCode(t, configuration.API.GetLocalURL(), "healthy")
	})
}

// KB1417: the newcomer's first start needs the register, and only that start learns of its admission.
func TestEtcdNewcomerCreatesItsRegisterBeforeItsFirstStart(t *testing.T) {
	t.Parallel()
	cluster, files := startEtcd(t, 1, "http", http.DefaultClient), initializeNode(t)
	saveTestGenesis(t, files.GenesisPath, 1, initializeNode(t).Descriptor)
	editConfigFile(t, files.ConfigPath, func(edited *config.Config) {
		edited.Fencing = config.Fencing{Endpoints: cluster.endpoints, KeyPrefix: "/test/"}
	})
	runNodeCommand(t, files.ConfigPath, "register init", "wrong genesis or key")
	editConfigFile(t, files.ConfigPath, func(edited *config.Config) { edited.Transport.JoinURLs = []string{edited.API.GetLocalURL()} })
	runNodeCommand(t, files.ConfigPath, "register init", "")
}
