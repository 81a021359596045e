//go:build etcd

package main

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/fencing"
)

// KB1811: the first process learns its new peer ID before it reads the register again.
func TestEtcdFencedProcessStaysFencedUnderANewPeerID(t *testing.T) {
	t.Parallel()
	const readmitted = 5
	cluster, f := startEtcd(t, 1, "http", http.DefaultClient), newMembershipFixture(startFastNetwork(t, 6))
	configPath, keyPrefix := f.GetManifest().Validators[readmitted].ConfigPath, ""
	f.KillValidators(readmitted)
	editConfigFile(t, configPath, func(edited *config.Config) {
		edited.Fencing.Endpoints, edited.Transport.JoinURLs, keyPrefix = cluster.endpoints, f.urls[:1], edited.Fencing.KeyPrefix
	})
	runNodeCommand(t, configPath, "register init", "")
	f.restartValidators(readmitted)
	f.applyOperation(f.keyPaths[readmitted], "leave")
	f.waitUntilUnseated(readmitted, 1)
	require.NoError(t, f.SignalValidator(readmitted, syscall.SIGSTOP))

	register := fencing.NewEtcdRegister(fencing.EtcdOptions{
		Endpoints: cluster.endpoints, RequestTimeout: testTimeout, ConnectTimeout: testTimeout,
		Key: fmt.Sprintf("%s%s/%x", keyPrefix, f.Genesis.NetworkID, f.Genesis.GetPublicKeys()[readmitted]),
	})
	defer register.Close()
	var standbyValue string
	waitUntil(t, "the register has the owner standby", func() bool {
		value, err := register.LoadValue()
		require.NoError(t, err)
		standbyValue = strings.Replace(value, `"owner":"`, `"owner":"standby `, 1)
		require.NotEqual(t, value, standbyValue)
		value, err = register.CompareAndSwap(value, standbyValue)
		return err == nil && value == standbyValue
	})
	f.admitGenesisKey(readmitted)
	require.NoError(t, f.SignalValidator(readmitted, syscall.SIGCONT))

	waitForDiagnosisCode(t, f.urls[readmitted], "fenced")
	value, err := register.LoadValue()
	require.NoError(t, err)
	require.Equal(t, standbyValue, value)
}
