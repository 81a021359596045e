package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/transport"
)

func TestHungWriteIsAFaultOfTheValidator(t *testing.T) {
	now := time.Now()
	h := newHealth(now, &Identity{Genesis: &genesis.Genesis{}}, slog.New(slog.DiscardHandler))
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
