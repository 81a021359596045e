package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/replica"
)

func TestReadinessEndsWithTheContactWhileNoTickRuns(t *testing.T) {
	now := time.Now()
	h := newHealth(now, &Identity{Genesis: &genesis.Genesis{}}, slog.New(slog.DiscardHandler))
	h.setStatus(now, replica.Status{IsReady: true, ContactDuration: time.Second})
	require.True(t, h.isReady(now.Add(999*time.Millisecond)))
	require.False(t, h.isReady(now.Add(time.Second)))
}
