package main

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/changefile"
)

func TestValidatorsJoinChangeKeysAndLeaveDuringPayments(t *testing.T) {
	t.Parallel()
	const absent, replaced, leaving, joined, successor = 4, 1, 2, 5, 6
	f := newMembershipFixture(startFastNetwork(t, 5))
	var paymentCount atomic.Uint64
	ctx, stopPayments := context.WithCancel(t.Context())
	var payer sync.WaitGroup
	defer func() { stopPayments(); payer.Wait() }()
	genesisNetwork := *f.networkFixture // Each newcomer changes f.urls.
	payer.Go(func() {
		for ctx.Err() == nil {
			body, _ := f.signPayment(0, newTestPayment(paymentCount.Load(), 1, 1))
			if answer := genesisNetwork.postPayment(0, body, 30000); !answer.isFinal() {
				t.Errorf("payment %d has the answer %+v", paymentCount.Load(), answer)
				return
			}
			paymentCount.Add(1)
		}
	})
	terminal := f.newTerminal(f.urls...)
	payer.Go(func() { terminal.submitPayments(ctx, t) })
	operatorKey, operatorAddress := f.createKey("operator.key")
	first := f.createNewcomer("archive", "--operator-key", deriveWalletKey(9).GetAddress().String())
	f.passMotion(f.keyPaths[:4], "admit", first.requestPath)
	f.waitUntilVoting(joined)

	// One validator misses two changes, and the successor starts from an image that configuration 1 has certified.
	f.KillValidators(absent)
	waitUntil(t, "an image is the shorter way to catch up", func() bool { return f.getStatus(0).Checkpoint > 45 })
	second := f.createNewcomer("", "--operator-key", operatorAddress, "--seat", "1")
	f.expectFailure(cli.ExitRefused, "run 'voltra validator set-operator-key' first", "rotate-key", second.requestPath, "--key", f.keyPaths[replaced])
	otherKey, otherAddress := f.createKey("other.key")
	f.applyOperation(f.keyPaths[replaced], "set-operator-key", otherAddress)
	f.expectFailure(cli.ExitRefused, "has the operator_key "+operatorAddress, "rotate-key", second.requestPath, "--key", otherKey)
	f.applyOperation(otherKey, "set-operator-key", operatorAddress)
	f.applyOperation(operatorKey, "rotate-key", second.requestPath)
	f.waitUntilVoting(successor)
	require.Equal(t, replaced, f.getStatus(successor).ValidatorIndex)
	f.applyOperation(f.keyPaths[leaving], "leave")
	f.waitUntilUnseated(leaving, 3)
	f.KillValidators(replaced, leaving)
	require.NoError(t, f.StartValidators(absent))
	f.waitUntilVoting(absent)
	stopPayments()
	payer.Wait()

	log, err := os.ReadFile(filepath.Join(second.directory, "log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "is_installed=true")
	require.FileExists(t, filepath.Join(first.directory, "archive", changefile.DirectoryName, "3.change"))
	result := runVoltra(t, "checkpoint", "verify", filepath.Join(second.directory, "data"), "--genesis", f.GetManifest().GenesisPath)
	require.Zero(t, result.exitCode, result.stderr)

	// All members crash, and the quorum that returns needs both newcomers.
	f.KillValidators(0, 3, absent)
	for _, validator := range []*newcomer{first, second} {
		require.NoError(t, validator.Signal(os.Kill))
		validator.WaitForExit(t.Context())
		f.startNewcomer(validator)
	}
	require.NoError(t, f.StartValidators(0, absent))
	f.waitUntilVoting(joined)
	_, _, epoch := f.finalizePayment(joined, 2, newTestPayment(0, 3, 1))
	f.expectAccount(successor, 0, genesis.TestWalletBalance-paymentCount.Load(), paymentCount.Load())
	waitUntil(t, "the archive has every checkpoint", func() bool {
		var coverage statement.Coverage
		sendRequest("GET", f.urls[joined]+"/v1/archive", nil, &coverage)
		return len(coverage.Ranges) == 1 && coverage.Ranges[0].LastCheckpoint >= epoch
	})
	terminal.verifyHistory(t, f.urls[joined])
	f.urls = []string{f.urls[0], f.urls[absent], f.urls[joined], f.urls[successor]}
	f.expectSameSnapshot(epoch)
}
