package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/payment"
)

var (
	archiveWalletCount     = flag.Int("wallets", 1_000_000, "wallet count of BenchmarkArchive")
	archiveCheckpointCount = flag.Uint64("checkpoints", 30, "checkpoint count of BenchmarkArchive")
	archiveRangedEpoch     = flag.Uint64("ranged-from", 0, "unless 0, the checkpoint of BenchmarkArchive from which half of the payments are ranged")
)

const peakCheckpointPayments, peakCheckpointSeconds, concurrentReceiptCount = 30_000, 2, 500

// Each round requests other receipts, so that no cache has them.
const receiptRoundCount = 40

// completeLog is an archive.Source that has every checkpoint, so no method of images is called.
type completeLog struct {
	archive.Source
	checkpoints []storagetest.Checkpoint
}

func (l completeLog) GetStoredNumber() uint64 { return uint64(len(l.checkpoints) - 1) }

func (completeLog) GetLatestCertifiedNumber() (uint64, bool) { return 0, false }

func (l completeLog) ReadCheckpoint(number uint64) ([]byte, bool) {
	return l.checkpoints[number].Bundle, true
}

// unusedBackend has the methods of archiveBackend that no receipt needs.
type unusedBackend struct{ api.Backend }

// archiveBackend is a validator whose store has pruned every checkpoint.
type archiveBackend struct {
	unusedBackend
	*archive.Archive
}

func (archiveBackend) IsReady() bool { return true }

// archiveUsage holds the totals of this process, and the size of the archive without its short-lived replay files.
type archiveUsage struct{ cpuSeconds, writtenBytes, keptBytes float64 }

// measureIdleUsage waits until the background writes have ended.
func measureIdleUsage(b *testing.B, directory string) (usage archiveUsage) {
	process, err := procfs.Self()
	require.NoError(b, err)
	const maxIdleBytes = 64 << 10
	for previousBytes := -2.0 * maxIdleBytes; usage.writtenBytes-previousBytes > maxIdleBytes; time.Sleep(time.Second) {
		counters, ioErr := process.IO()
		status, statErr := process.Stat()
		require.NoError(b, errors.Join(ioErr, statErr))
		previousBytes, usage = usage.writtenBytes, archiveUsage{cpuSeconds: status.CPUTime(), writtenBytes: float64(counters.WChar)}
	}
	files, err := os.ReadDir(directory)
	require.NoError(b, err)
	for _, file := range files {
		if info, err := file.Info(); err == nil && filepath.Ext(file.Name()) != ".replay" {
			usage.keptBytes += float64(info.Size())
		}
	}
	return usage
}

// BenchmarkArchive archives retail traffic at the peak rate on the disk of the temporary directory, and restarts the archive.
// It then runs the export command and requests receipts over HTTP.
func BenchmarkArchive(b *testing.B) {
	chain := storagetest.NewChain(b, storagetest.Options{
		ValidatorCount: 5, WalletCount: *archiveWalletCount, PaymentCount: peakCheckpointPayments, FirstRangedEpoch: *archiveRangedEpoch, IsRetail: true,
	}, 0)
	last := *archiveCheckpointCount
	var ids [receiptRoundCount][]payment.ID
	for number := uint64(1); number <= last+1; number++ {
		chain.AppendCheckpoint(b)
		for uint64(len(ids[0])) < min(number, last)*concurrentReceiptCount/last {
			for round := range ids {
				ids[round] = append(ids[round], chain.Checkpoints[number].Applied[len(ids[round])*50+round*101].ID)
			}
		}
		chain.Checkpoints[number].Applied = nil
	}
	options := archive.Options{Directory: b.TempDir(), Genesis: chain.Genesis, Accounts: chain.Accounts}
	opened := archive.New(options)
	archiveThrough := func(number uint64) {
		require.NoError(b, opened.CatchUp(b.Context(), completeLog{checkpoints: chain.Checkpoints[:number+1]}))
	}
	require.NoError(b, opened.Open())
	archiveThrough(0)
	before := measureIdleUsage(b, options.Directory)
	archiveThrough(last)
	after := measureIdleUsage(b, options.Directory)
	require.NoError(b, opened.Close())
	restartTime := time.Now()
	opened = archive.New(options)
	require.NoError(b, opened.Open())
	defer func() { require.NoError(b, opened.Close()) }()
	archiveThrough(last + 1)
	restartDuration := time.Since(restartTime)
	chain.Checkpoints = nil
	b.Run("write", func(b *testing.B) {
		keptBytes := after.keptBytes - before.keptBytes
		b.ReportMetric(0, "ns/op")
		b.ReportMetric((after.cpuSeconds-before.cpuSeconds)/float64(last*peakCheckpointSeconds), "cores")
		b.ReportMetric(keptBytes/float64(last*peakCheckpointPayments), "kept-bytes/payment")
		b.ReportMetric((after.writtenBytes-before.writtenBytes)/keptBytes, "written/kept")
		b.ReportMetric(restartDuration.Seconds(), "restart-s")
	})
	benchmarkArchiveQueries(b, chain, opened, ids)
}

func benchmarkArchiveQueries(b *testing.B, chain *storagetest.Chain, opened *archive.Archive, ids [receiptRoundCount][]payment.ID) {
	network, token := chain.Genesis, strings.Repeat("t", 32)
	handler := api.NewServer(api.Config{
		Limits: config.GetDefault().API, NetworkID: network.NetworkID, Membership: membership.NewHistory(network),
		Backend: archiveBackend{Archive: opened}, Registry: prometheus.NewRegistry(), Logger: slog.Default(),
	})
	handler.SetArchive(opened, token)
	server := httptest.NewServer(handler)
	defer server.Close()
	genesisPath, tokenPath := filepath.Join(b.TempDir(), "genesis.json"), filepath.Join(b.TempDir(), "token")
	require.NoError(b, errors.Join(network.Save(genesisPath), os.WriteFile(tokenPath, []byte(token), 0o600)))
	for _, rank := range []int{0, 1000} {
		b.Run(fmt.Sprint("statement of shop ", rank), func(b *testing.B) {
			var summary statement.Summary
			for b.Loop() {
				output, err := exec.CommandContext(b.Context(), os.Args[0],
					"statement", "export", chain.State.GetKey(chain.GetShopIndex(rank)).String(), "--genesis", genesisPath, "--token-file", tokenPath,
					"--gateway", server.URL, "--to", fmt.Sprint(*archiveCheckpointCount), "--json", "--output", filepath.Join(b.TempDir(), "statement.csv"),
				).CombinedOutput()
				require.NoError(b, errors.Join(err, json.Unmarshal(output, &summary)), "%s", output)
			}
			b.ReportMetric(float64(summary.PaymentCount), "rows")
		})
	}
	verifyReceipt := func(id payment.ID) error {
		response, err := server.Client().Get(fmt.Sprintf("%s/v1/payments/%s/receipt", server.URL, id))
		if err != nil {
			return err
		}
		var proof payment.Receipt
		body, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close(), json.Unmarshal(body, &proof)); err == nil {
			_, err = receipt.Verify(network.NetworkID, network.Parameters.Quorum, chain.Keyrings[0], id, &proof)
		}
		return err
	}
	round := 0
	b.Run("concurrent receipts", func(b *testing.B) {
		for b.Loop() {
			var requests errgroup.Group
			round++
			for _, id := range ids[round%receiptRoundCount] {
				requests.Go(func() error { return verifyReceipt(id) })
			}
			require.NoError(b, requests.Wait())
		}
		b.ReportMetric(float64(len(ids[0])), "receipts")
	})
}
