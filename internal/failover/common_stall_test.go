package failover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
)

// All terminals see a stall of the network at once, so their further requests arrive when it has the least capacity.
func TestShortStallOfAllGatewaysAddsFewRequests(t *testing.T) {
	const requestFailure = "the stall adds over half as many requests as there are payments"
	if knownbug.ExpectFailure(t, "KB742", requestFailure) {
		return
	}
	const stallStart, stallEnd, countEnd = 20 * time.Second, 21 * time.Second, 22 * time.Second
	const interval, terminalCount = 100 * time.Millisecond, 20
	requestCount := 0
	answerAfterStall := func(_ *rand.Rand, elapsed, honestDelay time.Duration) (AnswerKind, time.Duration) {
		if stallStart <= elapsed && elapsed < countEnd {
			requestCount++
		}
		if elapsed < stallEnd && elapsed+honestDelay > stallStart {
			honestDelay += stallEnd - max(elapsed, stallStart)
		}
		return AnswerVerified, honestDelay
	}
	for seed := range uint64(terminalCount) {
		newModel(seed, slices.Repeat([]behavior{answerAfterStall}, 5)).runPayments(int(countEnd/interval), interval)
	}
	require.LessOrEqual(t, float64(requestCount)/float64(terminalCount*(countEnd-stallStart)/interval), 1.5, requestFailure)
}
