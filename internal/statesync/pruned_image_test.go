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
		corrupting := peer{f.images[oldImage], func(reply *message) bool {
			if reply.kind == kindChunk {
				reply.payload = []byte{1}
			}
			return true
		}}
		_, err := f.runClient(t.Context(), store, append(slices.Repeat([]peer{pruning}, 9), corrupting))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*time.Second)
		f.requireSynced(t, store, files)
	})
}
