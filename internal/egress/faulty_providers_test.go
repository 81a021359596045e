package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

// The faulty providers delay their echoes. One prompt echo in each promptInterval keeps their measured path delay low.
func TestThirdOfTheProvidersCannotLowerTheRate(t *testing.T) {
	const failure = "bytes per second on an idle link"
	const faultyCount, echoDelay, promptInterval = 4, 2 * time.Second, 20 * time.Second
	link, promptTimes := newTestLink(125_000_000), map[protocol.ValidatorIndex]time.Time{}
	getPathDelay := link.getPathDelay
	link.getPathDelay = func(peer protocol.ValidatorIndex) time.Duration {
		if link.now.Sub(promptTimes[peer]) > promptInterval {
			promptTimes[peer] = link.now
		}
		if peer > faultyCount || link.now.Equal(promptTimes[peer]) {
			return getPathDelay(peer)
		}
		return echoDelay
	}
	require.Greater(t, link.measureRates(3*time.Minute, link.NewFlow(ClassCatchUp))[0], 0.5*MaxBytesPerSecond, failure)
}
