//go:build etcd

package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/devnet"
	"voltra.dev/voltra/internal/genesis"
)

// imageCount of five validators run on old images, which is three times the fault bound.
const imageCount = 3

// finalizeAfterImages makes undetectable images of validators 0 to 2 at their DataDirectory + ".image", and leaves validator 4 stopped.
// Validators 0 to 3 then finalize a payment of 10 from wallet 0, and certify it.
func finalizeAfterImages(f *networkFixture) {
	t, validators := f.t, f.GetManifest().Validators
	f.expectSameSnapshot(2)
	for index := range validators {
		require.NoError(t, f.SignalValidator(index, syscall.SIGSTOP))
	}
	f.KillValidators(0, 1, 2, 3, 4)
	for _, validator := range validators[:imageCount] {
		// The original keeps its seal, as a block device image does, and the validator continues on a copy.
		require.NoError(t, os.Rename(validator.DataDirectory, validator.DataDirectory+".image"))
		require.NoError(t, os.CopyFS(validator.DataDirectory, os.DirFS(validator.DataDirectory+".image")))
		checksum := runVoltra(t, "node", "checksum", "--data-directory", validator.DataDirectory+".image")
		runNodeCommand(t, validator.ConfigPath, "vouch --disk-is-current --original-checksum "+strings.TrimSpace(checksum.stdout), "")
	}
	require.NoError(t, f.StartValidators(0, 1, 2, 3))
	require.NoError(t, f.WaitUntilVoting(newTestContext(t), 0, 1, 2, 3))
	_, _, epoch := f.finalizePayment(3, 0, newTestPayment(0, 1, 10))
	waitForStatus(t, f.urls[3], "has certified the payment", func(status *api.Status) bool { return status.Checkpoint > epoch })
}

// startImagesInPartition starts the images and validator 4 with other addresses, so they reach none of the first processes.
func startImagesInPartition(f *networkFixture) (urls []string, processes []*devnet.Process) {
	t, manifest, addresses := f.t, f.GetManifest(), reserveAddresses(f.t, 10)
	moved, err := genesis.Load(manifest.GenesisPath)
	require.NoError(t, err)
	for index := range moved.Validators {
		moved.Validators[index].Address = addresses[index]
	}
	genesisPath := filepath.Join(filepath.Dir(manifest.GenesisPath), "partition.json")
	require.NoError(t, moved.Save(genesisPath))
	for _, index := range []int{0, 1, 2, 4} {
		urls = append(urls, "http://"+addresses[5+index])
		processes = append(processes, startNodeProcess(t, copyConfig(t, manifest.Validators[index].ConfigPath, func(configuration *config.Config) {
			if configuration.GenesisPath, configuration.API.ListenAddress = genesisPath, addresses[5+index]; index < imageCount {
				configuration.Storage.DataDirectory += ".image"
			}
		})))
	}
	return urls, processes
}

func postRival(f *networkFixture, url string, retryTimeout time.Duration) (answer paymentAnswer) {
	rival, _ := f.signPayment(0, newTestPayment(0, 2, 20))
	answer.httpStatus = sendWithRetries(retryTimeout, "POST", url+"/v1/payments?wait_ms=30000", rival, &answer)
	return answer
}

// This is KB5, and the control of the next test: the scenario forks the chain unless the validators have registers.
func TestEtcdScenarioFinalizesBothRivalsWithoutRegisters(t *testing.T) {
	t.Parallel()
	f := startFencedNetwork(t, nil, 0)
	finalizeAfterImages(f)
	urls, _ := startImagesInPartition(f)
	waitForDiagnosisCode(t, urls[3], "healthy")
	require.True(t, postRival(f, urls[3], f.retryTimeout).isFinal())
}

func TestEtcdStandbysInPartitionFinalizeNoRival(t *testing.T) {
	t.Parallel()
	f := startFencedNetwork(t, startEtcd(t, 1, "http", http.DefaultClient), imageCount)
	finalizeAfterImages(f)
	urls, processes := startImagesInPartition(f)
	for index := range imageCount {
		require.False(t, waitForDiagnosisCode(t, f.urls[index], "fenced").IsReady)
		require.Contains(t, fetchOptionalText(http.DefaultClient, f.urls[index]+"/metrics"), "\nvoltra_fenced 1")
		waitForDiagnosisCode(t, urls[index], "stalled_behind_register")
	}
	require.Equal(t, http.StatusServiceUnavailable, postRival(f, urls[3], 0).httpStatus)

	// The standbys have never voted, so the first disks still have every registered vote.
	for _, process := range processes {
		killProcess(process)
	}
	f.KillValidators(0, 1, 2)
	f.restartValidators(0, 1, 2, 4)
	expectPaymentIsKept(f)
}

func expectPaymentIsKept(f *networkFixture) {
	_, _, epoch := f.finalizePayment(4, 0, newTestPayment(1, 1, 5))
	f.expectSameSnapshot(epoch)
	for index := range f.urls {
		f.expectAccount(index, 0, 100_000-10-5, 2)
	}
}

// KB1 and KB2: the newer disks are lost, and the only validator with the payment is down.
func TestEtcdOldImagesWaitForTheSurvivorAndAnExplicitReset(t *testing.T) {
	t.Parallel()
	f := startFencedNetwork(t, startEtcd(t, 1, "http", http.DefaultClient), 5)
	finalizeAfterImages(f)
	survivorCheckpoint, images := f.getStatus(3).Checkpoint, f.GetManifest().Validators[:imageCount]
	f.KillValidators(0, 1, 2, 3)
	for _, validator := range images {
		require.NoError(t, os.RemoveAll(validator.DataDirectory))
		require.NoError(t, os.Rename(validator.DataDirectory+".image", validator.DataDirectory))
	}
	runNodeCommand(t, images[0].ConfigPath, "vouch --disk-is-current", "")
	runNodeCommand(t, images[1].ConfigPath, "vouch --accept-lost-votes", "")
	require.NoError(t, f.StartValidators(0, 1, 2, 4))
	for _, validator := range images {
		require.NotEqual(t, "voting", waitForDiagnosisCode(t, validator.APIURL, "stalled_behind_register").State)
		require.Contains(t, fetchOptionalText(http.DefaultClient, validator.APIURL+"/metrics"), "\nvoltra_behind_register 1")
	}
	require.False(t, f.getStatus(4).IsReady)

	require.NoError(t, f.StartValidators(3))
	survivorCheckpoint = waitForStatus(t, f.urls[3], "has loaded its disk", func(status *api.Status) bool { return status.Checkpoint >= survivorCheckpoint }).Checkpoint
	for _, url := range f.urls {
		waitForStatus(t, url, "has caught up", func(status *api.Status) bool { return status.Checkpoint >= survivorCheckpoint })
	}
	f.KillValidators(0, 1, 2)
	for _, validator := range images {
		runNodeCommand(t, validator.ConfigPath, "vouch --accept-lost-votes", "behind its fencing register")
		runNodeCommand(t, validator.ConfigPath, "register reset --discard-registered-votes", "")
		runNodeCommand(t, validator.ConfigPath, "vouch --accept-lost-votes", "")
	}
	f.restartValidators(0, 1, 2)
	expectPaymentIsKept(f)
}

// startPaymentLoad makes consecutive payments from 40 wallets through validators 1 to 4. stopLoad checks the balances at validator 0.
func startPaymentLoad(f *networkFixture) (stopLoad func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	f.t.Cleanup(group.Wait)
	var paymentCounts [40]uint64
	var maxLatencies [len(paymentCounts)]time.Duration
	for payer := range paymentCounts {
		group.Go(func() {
			for ; ctx.Err() == nil; paymentCounts[payer]++ {
				body, _ := f.signPayment(payer, newTestPayment(paymentCounts[payer], 999, 1))
				startTime := time.Now()
				if answer := f.postPayment(1+payer%4, body, 30000); !answer.isFinal() {
					f.t.Errorf("payment %d of wallet %d has the answer %+v, expected final", paymentCounts[payer], payer, answer)
					return
				}
				maxLatencies[payer] = max(maxLatencies[payer], time.Since(startTime))
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
		f.expectSameSnapshot(f.getStatus(1).Checkpoint + 2)
		var totalCount uint64
		for payer, count := range paymentCounts {
			f.expectAccount(0, payer, 100_000-count, count)
			totalCount += count
		}
		f.t.Logf("%d payments are final, with a maximum latency of %s", totalCount, slices.Max(maxLatencies[:]))
	}
}

func TestEtcdStandbyTakesOverUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFencedNetwork(t, startEtcd(t, 1, "http", http.DefaultClient), 1)
	stopLoad := startPaymentLoad(f)
	f.expectSameSnapshot(3)
	f.KillValidators(0)
	startTime := time.Now()
	startNodeProcess(t, copyConfig(t, f.GetManifest().Validators[0].ConfigPath, func(configuration *config.Config) { configuration.Storage.DataDirectory = t.TempDir() }))
	waitForStatus(t, f.urls[0], "is ready", func(status *api.Status) bool { return status.IsReady })
	t.Logf("the standby is ready after %s", time.Since(startTime))
	stopLoad()
	f.KillValidators(4) // Every quorum now includes the standby.
	f.finalizePayment(0, 100, newTestPayment(0, 1, 1))
}

// A paused etcd applies the requests in its socket buffer after their timeout.
func TestEtcdOutageStopsVotesUntilItEnds(t *testing.T) {
	t.Parallel()
	cluster := startEtcd(t, 1, "http", http.DefaultClient)
	f := startFencedNetwork(t, cluster, 1)
	f.KillValidators(4) // Every quorum now includes validator 0.
	for sequence, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		require.NoError(t, cluster.members[0].Signal(signal))
		require.False(t, waitForDiagnosisCode(t, f.urls[0], "register_unreachable").IsReady)
		for _, metric := range []string{"register_unreachable 1", "voting 0", "ready 0"} {
			require.Contains(t, fetchOptionalText(http.DefaultClient, f.urls[0]+"/metrics"), "\nvoltra_"+metric)
		}
		body, _ := f.signPayment(0, newTestPayment(uint64(sequence), 1, 1))
		var answer paymentAnswer
		answer.httpStatus = sendRequest("POST", f.urls[1]+"/v1/payments?wait_ms=5000", body, &answer)
		require.False(t, answer.isFinal())
		waitForStatus(t, f.urls[0], "has stopped its replica", func(status *api.Status) bool { return status.State == "syncing" })
		if signal == syscall.SIGSTOP {
			require.NoError(t, cluster.members[0].Signal(syscall.SIGCONT))
		} else {
			startTestProcess(t, cluster.commands[0])
		}
		require.NoError(t, f.WaitUntilVoting(newTestContext(t), 0, 1))
		require.True(t, f.postPayment(1, body, 30000).isFinal())
	}
}

func TestEtcdClusterToleratesTheLossOfAnyMember(t *testing.T) {
	t.Parallel()
	cluster := startEtcd(t, 3, "http", http.DefaultClient)
	f := startFencedNetwork(t, cluster, 5)
	for index, member := range cluster.members {
		startTime := time.Now()
		require.NoError(t, member.Signal(syscall.SIGSTOP))
		for sequence := range uint64(10) {
			require.NoError(t, f.WaitUntilVoting(newTestContext(t), 0))
			f.finalizePayment(0, index, newTestPayment(sequence, 999, 1))
		}
		t.Logf("10 payments took %s without member %d", time.Since(startTime), index)
		killProcess(member)
		startTestProcess(t, cluster.commands[index])
		waitUntil(t, fmt.Sprintf("member %d is healthy", index), func() bool { return isEtcdHealthy(http.DefaultClient, cluster.endpoints[index]) })
	}
}

func TestEtcdStaleStandbyLeavesTheFirstDiskCurrent(t *testing.T) {
	t.Parallel()
	f := startFencedNetwork(t, startEtcd(t, 1, "http", http.DefaultClient), 1)
	f.expectSameSnapshot(3)
	f.KillValidators(0, 4) // Every quorum now includes validator 0.
	first, directory := f.GetManifest().Validators[0], t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(first.DataDirectory)))
	standby := startNodeProcess(t, copyConfig(t, first.ConfigPath, func(configuration *config.Config) { configuration.Storage.DataDirectory = directory }))
	waitForDiagnosisCode(t, f.urls[0], "stalled_stale")
	killProcess(standby)
	require.NoError(t, f.StartValidators(0))
	waitForStatus(t, f.urls[0], "has loaded its disk", func(status *api.Status) bool { return status.Checkpoint > 0 })
	require.Contains(t, fetchOptionalText(http.DefaultClient, f.urls[0]+"/metrics"), "\nvoltra_behind_register 0")
	require.NoError(t, f.WaitUntilVoting(newTestContext(t), 0, 1), "KB506: it needs no vouch")
	f.finalizePayment(1, 0, newTestPayment(0, 1, 1))
}

func TestEtcdOutageOfASurvivorBlocksAVouch(t *testing.T) {
	t.Parallel()
	cluster := startEtcd(t, 1, "http", http.DefaultClient)
	f := startFencedNetwork(t, cluster, 1)
	f.expectSameSnapshot(3)
	f.KillValidators(0, 1, 2, 3, 4)
	for _, validator := range f.GetManifest().Validators[1:] {
		require.NoError(t, os.RemoveAll(validator.DataDirectory))
	}
	require.NoError(t, cluster.members[0].Signal(syscall.SIGKILL))
	require.NoError(t, f.StartValidators(0, 1, 2, 3, 4))
	expectBlockedVouch(t, f)
}

// KB1921: a register can be rolled back together with its disk, so it replaces no reply of the stale test.
func TestEtcdRegistersConfirmNoDiskInABareQuorumOfSix(t *testing.T) {
	t.Parallel()
	cluster := startEtcd(t, 1, "http", http.DefaultClient)
	f := startNetworkFixture(t, devnet.Options{ValidatorCount: 6, EditConfig: func(_ int, configuration *config.Config) {
		configuration.Fencing.Endpoints = cluster.endpoints
	}})
	f.expectSameSnapshot(2)
	f.KillValidators(0, 1, 2, 3, 4, 5)
	require.NoError(t, f.StartValidators(0, 1, 2, 3))
	for _, url := range f.urls[:4] {
		waitForStatus(t, url, "has an open stale test after its timeout", func(status *api.Status) bool {
			return strings.Contains(status.Detail, "3 of 4 replies") && strings.Contains(status.Detail, "--disk-is-current")
		})
	}
}
