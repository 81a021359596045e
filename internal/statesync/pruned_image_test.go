package statesync

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/storage/storagetest"
)

func TestImageThatIsPrunedAfterItsOfferIsReplacedAtOnce(t *testing.T) {
	f := newFixture(t)
	synctest.Test(t, func(t *testing.T) {
		files, startTime := storagetest.NewFormattedFiles(t), time.Now()
		pruning := peer{f.images[newImage], func(reply *message) bool {
			if reply.kind == kindOffer && time.Since(startTime) < linkDelay {
				reply.number, reply.payload = oldImage, f.images[oldImage].descriptor.Encode()
			}
			return true
		}}
		store, _ := storagetest.OpenStore(t, f.GetOptions(files))
		_, err := f.runClient(t.Context(), store, slices.Repeat([]peer{pruning}, 9))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*time.Second)
		f.requireSynced(t, store, files)
	})
}
