package main

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/recovery"
)

// restoreBlocker is a log output that blocks at the first message of a restore until done is closed, which emulates a large archive.
type restoreBlocker struct {
	isRestoring atomic.Bool
	done        <-chan struct{}
}

func (b *restoreBlocker) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("no peer supplies the checkpoints of the archive")) {
		b.isRestoring.Store(true)
		<-b.done
	}
	return len(line), nil
}

func TestVouchDuringARestoreReplacesNoArchivedCheckpoint(t *testing.T) {
	// A validator process ends with the thread that has started it, and node.Run ends a thread. So this test is not parallel either.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f, all := startArchiveFixture(t), []int{0, 1, 2, 3, 4}
	f.waitUntilArchived(3)
	f.KillValidators(all...)
	for _, validator := range f.GetManifest().Validators {
		require.NoError(t, os.RemoveAll(validator.DataDirectory))
	}
	configuration, err := config.Load(f.GetManifest().Validators[0].ConfigPath)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer func() { cancel(); running.Wait() }()
	blocker := &restoreBlocker{done: ctx.Done()}
	running.Go(func() {
		assert.NoError(t, node.Run(ctx, node.Options{Config: configuration, Logger: slog.New(slog.NewTextHandler(blocker, nil))}))
	})
	require.NoError(t, f.StartValidators(all[1:]...))
	waitUntil(t, "validator 0 restores", blocker.isRestoring.Load)

	f.vouchAtCheckpoint(0, all[1:])
	for end := time.Now().Add(2 * recovery.StalledNetworkTimeout); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if status, err := api.FetchStatus(t.Context(), http.DefaultClient, f.urls[1]); err == nil {
			require.Zero(t, status.Checkpoint, "an archived checkpoint is replaced")
		}
	}
	require.Zero(t, f.getStatus(1).Checkpoint, "an archived checkpoint is replaced")
}
