package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/transport"
)

func TestHungWriteIsAFaultOfTheValidator(t *testing.T) {
	now := time.Now()
	h := newHealth(now, newTestIdentity(&genesis.Genesis{}), slog.New(slog.DiscardHandler))
	h.getReport = func() transport.Report { return transport.Report{Paths: make([]transport.PathReport, 1)} }
	h.recordReplicaStart(now.Add(time.Second), &ledger.Header{})
	endWrite := h.writes.observeWrite("log/1.log")
	h.writes.observeWrite("wal/1.wal")()
	diagnosis := h.getStatus(now.Add(time.Hour)).Diagnosis
	require.Equal(t, api.FaultValidator, diagnosis.Fault)
	require.Equal(t, "slow_disk", diagnosis.Code)
	require.Contains(t, diagnosis.Message, "1.log")
	endWrite()
	require.Equal(t, "stalled", h.getStatus(now.Add(time.Hour)).Diagnosis.Code)
}

func TestLagBehindSlowWritesIsDiagnosedAsASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHealth(time.Now().Add(-time.Minute), newTestIdentity(&genesis.Genesis{}), slog.New(slog.DiscardHandler))
		h.getReport = func() transport.Report { return transport.Report{Paths: make([]transport.PathReport, 1)} }
		h.recordReplicaStart(time.Now().Add(-startDuration), &ledger.Header{})
		h.setStatus(time.Now(), replica.Status{State: replica.StateSyncing, Checkpoint: 15, HighestCertificate: 36})
		diagnoseAfterWrites := func(writeCount int, duration time.Duration) string {
			for range writeCount {
				endLogWrite, endImageWrite := h.writes.observeWrite("1.log"), h.writes.observeWrite("1.image")
				time.Sleep(duration)
				endLogWrite()
				endImageWrite()
			}
			return h.getStatus(time.Now()).Diagnosis.Code
		}
		require.Equal(t, "catching_up", diagnoseAfterWrites(2, 2*time.Second), "concurrent writes count once")
		require.Equal(t, "slow_disk", diagnoseAfterWrites(20, 900*time.Millisecond))
		h.lastSync.Store(int64(2 * time.Second)) // A validator that catches up does not sync its write-ahead log again.
		require.Equal(t, "catching_up", diagnoseAfterWrites(700, 10*time.Millisecond), "the disk has recovered")
	})
}
