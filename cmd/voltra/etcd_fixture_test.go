//go:build etcd || procedures

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
)

// startTestProcess runs command until the test ends. A failed test prints the end of its log.
func startTestProcess(t *testing.T, command []string) *devnet.Process {
	process, err := devnet.StartProcess(command, filepath.Join(t.TempDir(), "process.log"))
	require.NoError(t, err)
	t.Cleanup(func() {
		if killProcess(process); t.Failed() {
			t.Log(process.DescribeExit())
		}
	})
	return process
}

func killProcess(process *devnet.Process) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	process.WaitForExit(ctx)
}

func reserveAddresses(t *testing.T, count int) []string {
	var ports devnet.PortReservation
	t.Cleanup(ports.Release)
	addresses, err := ports.ChooseAddresses(count)
	require.NoError(t, err)
	return addresses
}

type etcdCluster struct {
	endpoints []string
	commands  [][]string
	members   []*devnet.Process
}

// startEtcd returns once every member answers healthClient, which has a TLS configuration if scheme is https.
func startEtcd(t *testing.T, memberCount int, scheme string, healthClient *http.Client, extraArguments ...string) *etcdCluster {
	cluster, addresses := &etcdCluster{}, reserveAddresses(t, 2*memberCount)
	var peers []string
	for index := range memberCount {
		peers = append(peers, fmt.Sprintf("%d=http://%s", index, addresses[index]))
	}
	for index := range memberCount {
		peerURL, endpoint := "http://"+addresses[index], scheme+"://"+addresses[memberCount+index]
		command := append([]string{
			"etcd", "--name", fmt.Sprint(index), "--data-dir", t.TempDir(), "--initial-cluster", strings.Join(peers, ","),
			"--listen-client-urls", endpoint, "--advertise-client-urls", endpoint, "--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
		}, extraArguments...)
		cluster.endpoints, cluster.commands = append(cluster.endpoints, endpoint), append(cluster.commands, command)
		cluster.members = append(cluster.members, startTestProcess(t, command))
	}
	for _, endpoint := range cluster.endpoints {
		waitUntil(t, endpoint+" is healthy", func() bool { return isEtcdHealthy(healthClient, endpoint) })
	}
	return cluster
}

func isEtcdHealthy(httpClient *http.Client, endpoint string) bool {
	return strings.Contains(fetchOptionalText(httpClient, endpoint+"/health"), "true")
}

// fetchText returns the body of the response, or "" if there is none.
func fetchOptionalText(httpClient *http.Client, url string) string {
	response, err := httpClient.Get(url)
	if err != nil {
		return ""
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// startFencedNetwork starts five validators, of which the first fencedCount have a register in cluster.
func startFencedNetwork(t *testing.T, cluster *etcdCluster, fencedCount int) *networkFixture {
	return startNetworkFixture(t, devnet.Options{EditConfig: func(index int, configuration *config.Config) {
		if index < fencedCount {
			configuration.Fencing.Endpoints = cluster.endpoints
		}
	}})
}

// copyConfig writes an edited copy of the configuration at path, and returns the path of the copy.
func copyConfig(t *testing.T, path string, edit func(*config.Config)) string {
	configuration, err := config.Load(path)
	require.NoError(t, err)
	edit(configuration)
	encoded, err := configuration.Encode()
	require.NoError(t, err)
	copyPath := filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, os.WriteFile(copyPath, encoded, 0o600))
	return copyPath
}

func startNodeProcess(t *testing.T, configPath string) *devnet.Process {
	return startTestProcess(t, newVoltraCommand(t, "node", "run", "--config", configPath).Args)
}

func waitForStatus(t *testing.T, url, description string, isExpected func(*api.Status) bool) (status *api.Status) {
	t.Helper()
	waitUntil(t, url+" "+description, func() bool {
		var err error
		status, err = api.FetchStatus(t.Context(), http.DefaultClient, url)
		return err == nil && isExpected(status)
	})
	return status
}

func waitForDiagnosisCode(t *testing.T, url, code string) *api.Status {
	t.Helper()
	return waitForStatus(t, url, "has the diagnosis "+code, func(status *api.Status) bool { return status.Diagnosis.Code == code })
}

// runNodeCommand runs a subcommand of 'voltra node', which must fail with expectedError, or succeed if that is empty.
func runNodeCommand(t *testing.T, configPath, subcommand, expectedError string) {
	t.Helper()
	result := runVoltra(t, append(strings.Fields("node "+subcommand), "--config", configPath)...)
	require.Equal(t, expectedError == "", result.exitCode == 0, "%s: %+v", subcommand, result)
	require.Contains(t, result.stderr, expectedError)
}
