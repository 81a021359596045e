package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/wire"
)

var metricNamePattern = regexp.MustCompile(`\b(voltra|process|go)_\w+`)

func fetchText(t *testing.T, httpClient *http.Client, url string) string {
	t.Helper()
	response, err := httpClient.Get(url)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestMonitoringListenerServesEveryMetricOfTheAlertsAndTheDashboard(t *testing.T) {
	t.Parallel()
	var ports devnet.PortReservation
	t.Cleanup(ports.Release)
	addresses, err := ports.ChooseAddresses(1)
	require.NoError(t, err)
	files, pemPath := initializeNode(t), filepath.Join(t.TempDir(), "tls.pem")
	saveTestGenesis(t, files.GenesisPath, 1, files.Descriptor)
	writeKeyPair(t, pemPath, time.Hour, "a.example")
	certificate, err := node.ReadLeafCertificate(pemPath)
	require.NoError(t, err)
	authorities := x509.NewCertPool()
	authorities.AddCert(certificate)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities, ServerName: "a.example"}}}
	monitoringURL, terminalURL := "http://"+addresses[0], ""
	editConfigFile(t, files.ConfigPath, func(edited *config.Config) {
		edited.API.TLSCertificatePath, edited.API.TLSKeyPath, edited.API.QueriesPerSecond = pemPath, pemPath, 1
		edited.Monitoring.ListenAddress, edited.Storage.ArchiveDirectory = addresses[0], t.TempDir()
		terminalURL = edited.API.GetLocalURL()
	})
	runNodeUntil(t, files.ConfigPath, "healthy", func() {
		for _, url := range []string{terminalURL + "/metrics", terminalURL + "/v1/safe-to-stop", monitoringURL + "/v1/genesis"} {
			assert.Contains(t, fetchText(t, httpClient, url), "route_not_found", url)
		}
		assert.Contains(t, fetchText(t, httpClient, terminalURL+"/v1/status"), "network_id")
		expectFailure(t, runVoltra(t, "node", "status", "--config", files.ConfigPath, "--safe-to-stop"), 1, "tolerates no faulty validator")

		var metrics string
		waitUntil(t, "the metrics show that the terminals are at their rate limit", func() bool {
			fetchText(t, httpClient, terminalURL+"/v1/status")
			assert.Contains(t, fetchText(t, httpClient, monitoringURL+"/v1/status"), "network_id")
			metrics = fetchText(t, httpClient, monitoringURL+"/metrics")
			return strings.Contains(metrics, `voltra_diagnosis{code="request_limit",fault="validator"} 1`)
		})
		assert.Contains(t, metrics, "\nvoltra_fault_margin 0\n")
		assert.Contains(t, metrics, fmt.Sprintf(`voltra_build_info{version=%q,wire_version="%d"} 1`, node.GetBuildVersion(), wire.GetSupportedVersions().Max))
		assert.Contains(t, metrics, fmt.Sprintf("voltra_tls_certificate_expiry_timestamp_seconds %g\n", float64(certificate.NotAfter.Unix())))
		for _, path := range []string{"../../deploy/alerts.yml", "../../deploy/dashboard.json"} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			names := metricNamePattern.FindAllString(string(content), -1)
			assert.NotEmpty(t, names, path)
			for _, name := range names {
				assert.True(t, strings.Contains(metrics, "\n"+name+" ") || strings.Contains(metrics, "\n"+name+"{"), "%s names %s, which /metrics lacks", path, name)
			}
		}
	})
}
