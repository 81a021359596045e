package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidatorThatFallsFarBehindWithoutARestartAsksForAnImage(t *testing.T) {
	for _, hadNoImage := range []bool{false, true} {
		n := startTestNetwork(t, 5, 3)
		r := n.replicas[4]
		r.config.HasNoImage, n.genesis.ImageInterval = hadNoImage, 4
		n.isLost = func(next delivery) bool { return (next.from == 4) != (next.to == 4) }
		n.runFor(150 * time.Second)
		number := r.header.Number
		n.isLost = nil
		n.waitUntil("the end of the catch-up", func() bool { return r.catchUp.isAwaitingImage || r.isReady() })
		require.True(t, r.catchUp.isAwaitingImage)
		require.Equal(t, number+2, r.header.Number, "R16: the two live epochs precede the image")
		r.config.IsArchive = true
		require.False(t, r.needsSnapshot())
	}
}
