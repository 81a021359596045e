package statesync

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// Two faulty peers make the only offers of the first round, and then release one chunk of their image every 12 s.
func TestTrickledImageThatHonestPeersLackIsAbandoned(t *testing.T) {
	f := newFixture(t)
	synctest.Test(t, func(t *testing.T) {
		files, startTime := storagetest.NewFormattedFiles(t), time.Now()
		faulty := peer{f.images[oldImage], func(reply *message) bool {
			return reply.kind == kindOffer || time.Since(startTime) > time.Duration(reply.chunkIndex)*12*time.Second
		}}
		honest := peer{f.images[newImage], func(*message) bool { return time.Since(startTime) >= offerTimeout }}
		store, _ := storagetest.OpenStore(t, f.GetOptions(files))
		_, err := f.runClient(t.Context(), store, append(slices.Repeat([]peer{honest}, 8), faulty, faulty))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 30*time.Second)
		f.requireSynced(t, store, files)
	})
}

func TestImageBetweenTheIntervalsIsNotSelected(t *testing.T) {
	f := newFixture(t)
	store, _ := storagetest.OpenStore(t, f.GetOptions(storagetest.NewFormattedFiles(t)))
	network := *f.Genesis
	client := NewClient(ClientConfig{Store: store, Genesis: &network, Membership: membership.NewHistory(&network)})
	offer := received{from: 1, message: message{kind: kindOffer, number: oldImage, payload: f.images[oldImage].descriptor.Encode()}}
	require.NotNil(t, client.selectTarget([]received{offer}))
	network.ImageInterval = oldImage - 1
	require.True(t, client.selectTarget([]received{offer}) == nil)
}

// A restore from an archive of format version 2 leaves such an image.
func TestImageBetweenTheIntervalsIsTheLastResort(t *testing.T) {
	f := newFixture(t)
	f.Genesis.ImageInterval = newImage - 1
	synctest.Test(t, func(t *testing.T) {
		files := storagetest.NewFormattedFiles(t)
		store, _ := storagetest.OpenStore(t, f.GetOptions(files))
		_, err := f.runClient(t.Context(), store, []peer{{f.images[newImage], func(reply *message) bool { return reply.kind == kindOffer }}})
		require.ErrorIs(t, err, ErrNoImage, "a peer that withholds the chunks")
		_, err = f.runClient(t.Context(), store, []peer{{source: f.images[newImage]}})
		require.NoError(t, err)
		f.requireSynced(t, store, files)
	})
}
