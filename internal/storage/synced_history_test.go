package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/storagetest"
	"voltra.dev/voltra/payment"
)

type statusRecorder []payment.Status

func (r *statusRecorder) HandleOutcome(_ *finality.Watch, outcome payment.Outcome) {
	*r = append(*r, outcome.Status)
}

// installImage stores the image of state as a state sync does.
func installImage(t *testing.T, options storage.Options, state *ledger.State) {
	store, _, err := storage.Open(options)
	require.NoError(t, err)
	image := state.BeginImage()
	defer image.Release()
	download, err := store.BeginDownload(state.GetHeader().Number, &imagefile.Descriptor{Manifest: image.GetManifest()})
	require.NoError(t, err)
	for index := range image.CountChunks() {
		require.NoError(t, download.AddChunk(index, image.EncodeChunk(index)))
	}
	require.NoError(t, download.Install())
	require.NoError(t, store.Close())
}

// The history has only the header of the image's checkpoint, which is the first one that can apply the payment.
func TestStateSyncRefusesNoPaymentOfTheImageCheckpoint(t *testing.T) {
	const imageNumber = 4
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 4, WalletCount: 200, ImageInterval: imageNumber, PaymentCount: 10}, imageNumber-1)
	paid := lane.NewPayment(chain.Genesis.NetworkID, &payment.Signed{Payment: payment.Payment{
		Kind: payment.KindTransfer, Payer: chain.State.GetKey(1), Sequence: chain.State.GetAccount(1).NextSequence,
		Payee: chain.State.GetKey(0), Amount: 1, LastEpoch: imageNumber + payment.MaxLifetimeEpochs,
	}})
	transition := chain.State.Prepare(chain.State.GetHeader().NewInput([]*lane.Payment{&paid}))
	chain.State.Commit(transition)
	require.Len(t, transition.Applied, 1)

	options := chain.GetOptions(storagetest.NewFormattedFiles(t))
	installImage(t, options, chain.State)
	store, recovery := storagetest.OpenStore(t, options)
	require.Equal(t, ledger.RequestPaid, recovery.State.GetRequestState(1, paid.GetRequestKey()))

	var actions protocol.Actions
	var statuses statusRecorder
	finality.NewWatcher(finality.NewTracker(recovery.State, 1, nil), store, &actions).Start(&finality.Watch{Payment: &paid, Listener: &statuses})
	for _, job := range actions.Jobs {
		job.Run()(time.Time{})
	}
	require.Len(t, statuses, 1)
	require.NotEqual(t, payment.StatusRefused, statuses[0], "an applied payment is refused")
	_, isKnown := store.FindSettlement(paid.GetRequestKey(), imageNumber)
	require.False(t, isKnown, "the history claims to have the payments of checkpoint %d", imageNumber)
}
