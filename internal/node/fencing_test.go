package node

import (
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/fencing"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/knownbug"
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

// fencedValidator starts on several directories with one register.
type fencedValidator struct {
	*node
	register *memoryRegister
	chain    *storagetest.Chain
	// original has had one start, and duplicate is a copy of it.
	original, duplicate string
}

func newFencedValidator(t *testing.T) *fencedValidator {
	v := &fencedValidator{
		node:     &node{options: Options{Config: config.GetDefault()}, logger: slog.New(slog.DiscardHandler), health: &health{}},
		register: &memoryRegister{}, original: filepath.Join(t.TempDir(), "data"), duplicate: t.TempDir(),
		chain: storagetest.NewChain(t, storagetest.Options{ValidatorCount: 5, WalletCount: 10, ImageInterval: 8}, 0),
	}
	v.metrics = newNodeMetrics(v.node)
	require.NoError(t, storage.Format(nil, v.original, v.chain.Genesis.Validators[0].PublicKey))
	require.NoError(t, storage.ReplaceRegister(v.original, v.register.resetValue))
	require.Equal(t, startResult{}, v.startOn(t, v.original))
	require.NoError(t, os.CopyFS(v.duplicate, os.DirFS(v.original)))
	return v
}

type startResult struct{ isStaleWithoutRegister, isStale bool }

func (v *fencedValidator) startOn(t *testing.T, directory string) (result startResult) {
	options := v.chain.GetOptions(nil)
	options.Directory, v.options.Config.Storage.DataDirectory = directory, directory
	store, recovery := storagetest.OpenStore(t, options)
	result.isStaleWithoutRegister = recovery.IsStale
	v.guard = fencing.NewGuard(fencing.Config{Register: v.register, Owner: rand.Text(), ObserveRequest: v.observeRegisterRequest,
		GetWireVersion: func() int { return wire.Version10 }})
	_, err := (&session{node: v.node, store: store}).acquireRegister(recovery)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	result.isStale = recovery.IsStale
	return result
}

// The copy has the registered stamp, but its seal makes it stale, so the standby never votes.
func TestStaleStandbyLeavesTheFirstDiskCurrent(t *testing.T) {
	validator := newFencedValidator(t)
	require.True(t, validator.startOn(t, validator.duplicate).isStale)
	require.False(t, validator.startOn(t, validator.original).isStale, "the first disk is behind its register")
}

func TestImageIsStaleDespiteAVouch(t *testing.T) {
	validator := newFencedValidator(t)
	image := validator.duplicate
	require.Equal(t, startResult{}, validator.startOn(t, validator.original))

	require.NoError(t, storage.Vouch(image))
	require.Equal(t, startResult{isStale: true}, validator.startOn(t, image))
	require.ErrorIs(t, storage.Vouch(image), storage.ErrBehindRegister)
	require.ErrorIs(t, storage.VouchWithLostVotes(image), storage.ErrBehindRegister)
	require.NoError(t, storage.ReplaceRegister(image, validator.register.resetValue))
	_, err := storage.VouchForDirectory(image, storage.VouchRequest{AcceptsLostVotes: true, RestartsChain: true})
	require.NoError(t, err)
	require.Equal(t, startResult{}, validator.startOn(t, image))

	_, err = validator.openGuard()
	require.ErrorContains(t, err, "fencing.endpoints is empty")
	require.NoError(t, RemoveRegister(validator.options.Config))
	_, err = validator.openGuard()
	require.NoError(t, err)
}

// KB2441
func TestReplacedRegisterHidesNoRollbackFromAVouch(t *testing.T) {
	for _, removesRegister := range []bool{false, true} {
		validator := newFencedValidator(t)
		image := validator.duplicate
		validator.startOn(t, validator.original)
		require.NoError(t, storage.Vouch(image))
		require.Equal(t, startResult{isStale: true}, validator.startOn(t, image))
		require.NoError(t, storage.ReplaceRegister(image, validator.register.resetValue))
		if removesRegister {
			require.NoError(t, RemoveRegister(validator.options.Config))
		}
		require.ErrorIs(t, storage.Vouch(image), storage.ErrIncomplete)
	}
}

// KB2441
func TestRegisterThatWasResetOnACopyDoesNotVerifyIt(t *testing.T) {
	validator := newFencedValidator(t)
	options := validator.chain.GetOptions(nil)
	options.Directory = validator.original
	store, _ := storagetest.OpenStore(t, options)
	copies := []string{t.TempDir(), t.TempDir()}
	for _, copied := range copies {
		require.NoError(t, os.CopyFS(copied, os.DirFS(validator.original)))
	}
	require.NoError(t, store.Close())
	require.NoError(t, storage.Vouch(copies[0]))
	require.NoError(t, storage.ReplaceRegister(copies[1], validator.register.resetValue))
	require.ErrorIs(t, storage.Vouch(copies[1]), storage.ErrUnverifiedCopy)
}

func TestRegisterThatWasResetBeforeTheProofHidesNoRollback(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2530", "in chain but got nil") {
		return
	}
	validator := newFencedValidator(t)
	require.NoError(t, storage.ReplaceRegister(validator.original, validator.register.resetValue))
	options := validator.chain.GetOptions(nil)
	options.Directory = validator.original // An image opens like the original.
	store, _ := storagetest.OpenStore(t, options)
	require.NoError(t, store.SetStale(true))
	require.NoError(t, store.Close())
	require.ErrorIs(t, storage.Vouch(validator.original), storage.ErrIncomplete)
}

func TestResetOfTheRegisterEndsAVouchThatReliedOnIt(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB2530", "the copy starts as current") {
		return
	}
	validator, copied := newFencedValidator(t), t.TempDir()
	options := validator.chain.GetOptions(nil)
	options.Directory = validator.original
	store, _ := storagetest.OpenStore(t, options)
	require.NoError(t, os.CopyFS(copied, os.DirFS(validator.original)))
	require.NoError(t, store.Close())
	require.NoError(t, storage.Vouch(copied))
	require.NoError(t, storage.ReplaceRegister(copied, validator.register.resetValue))
	require.True(t, validator.startOn(t, copied).isStale, "the copy starts as current")
}
