package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/fencing"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/internal/wire"
)

func TestEachAnswerWaitsForALaterConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		confirmations := make(chan error, 1)
		defer close(confirmations)
		f := startGuardedLoopFixture(t, func() error { return <-confirmations })
		for _, name := range []string{"first", "second"} {
			f.runScript(func(output *replica.Output) { output.SendAfterSync([]byte(name), peerIndex) })
			f.expectEvents()
		}
		f.runScript(castVote("vote"))
		f.expectEvents()
		confirmations <- nil
		f.expectEvents("send first") // The request began before the second status.
		select {
		case f.syncResults <- nil:
		default:
			t.Fatal("the writer does not sync the vote")
		}
		f.expectEvents("send second", "send vote")
	})
}

func TestFencedLoopReleasesNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		confirmations := make(chan error)
		defer close(confirmations)
		f := startGuardedLoopFixture(t, func() error { return <-confirmations })
		f.runScript(func(output *replica.Output) {
			for _, kind := range []wire.Kind{wire.KindProgress, wire.KindReadPollReply, wire.KindLaneShard, wire.KindLeaseAck, wire.KindReservationTable, checkpoint.KindApproval} {
				output.Send([]byte{byte(kind)}, peerIndex)
			}
			output.SendAfterSync([]byte{byte(wire.KindStatus)}, peerIndex)
			output.Replies = []gateway.Reply{{}}
		})
		results := make(chan *api.Account, 2)
		f.queries <- api.AccountQuery{Result: results}
		f.queries <- api.AccountQuery{Result: results, IsForCheckpoint: true}
		f.expectEvents("send " + string([]byte{byte(wire.KindLaneShard)}))
		confirmations <- fencing.ErrFenced
		require.ErrorIs(t, <-f.result, fencing.ErrFenced)
		f.expectEvents()
		require.Empty(t, results)
	})
}

// memoryRegister implements fencing.Register.
type memoryRegister struct{ value string }

func (r *memoryRegister) LoadValue() (string, error) { return r.value, nil }

func (r *memoryRegister) CompareAndSwap(expected, next string) (string, error) {
	if r.value == expected {
		r.value = next
	}
	return r.value, nil
}

func (r *memoryRegister) resetValue() (registerID string, err error) {
	r.value, registerID = fencing.NewInitialValue()
	return registerID, nil
}

func TestImageIsStaleDespiteAVouch(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 5, WalletCount: 10, ImageInterval: 8}, 0)
	register, configuration := &memoryRegister{}, config.GetDefault()
	n := &node{options: Options{Config: configuration}, logger: slog.New(slog.DiscardHandler), health: &health{}}
	n.metrics = newNodeMetrics(n)
	isStaleAtStart := func(directory string) bool {
		options := chain.GetOptions(nil)
		options.Directory, configuration.Storage.DataDirectory = directory, directory
		store, recovery := storagetest.OpenStore(t, options)
		require.False(t, recovery.IsStale, "the directory is stale without the register")
		n.guard = fencing.NewGuard(fencing.Config{Register: register, Owner: time.Now().String(), ObserveRequest: n.observeRegisterRequest})
		_, err := (&session{node: n, store: store}).acquireRegister(recovery)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		return recovery.IsStale
	}
	original, image := filepath.Join(t.TempDir(), "data"), t.TempDir()
	require.NoError(t, storage.Format(nil, original, chain.Genesis.Validators[0].PublicKey))
	require.NoError(t, storage.ReplaceRegister(original, register.resetValue))
	require.False(t, isStaleAtStart(original))
	require.NoError(t, os.CopyFS(image, os.DirFS(original)))
	require.False(t, isStaleAtStart(original))

	require.NoError(t, storage.Vouch(image))
	require.True(t, isStaleAtStart(image))
	require.ErrorIs(t, storage.Vouch(image), storage.ErrBehindRegister)
	require.ErrorIs(t, storage.VouchWithLostVotes(image), storage.ErrBehindRegister)
	require.NoError(t, storage.ReplaceRegister(image, register.resetValue))
	require.NoError(t, storage.VouchWithLostVotes(image))
	require.False(t, isStaleAtStart(image))

	_, err := n.openGuard()
	require.ErrorContains(t, err, "fencing.endpoints is empty")
	require.NoError(t, RemoveRegister(configuration))
	_, err = n.openGuard()
	require.NoError(t, err)
}
