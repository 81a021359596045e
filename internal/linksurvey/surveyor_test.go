package linksurvey

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// startSurveyors runs validator 0 of a fully connected network. isDelivered sees every message.
func startSurveyors(t *testing.T, validatorCount int, isDelivered func(to int, payload []byte) bool) *Surveyor {
	surveyors, links := make([]*Surveyor, validatorCount), slices.Repeat([]bool{true}, validatorCount)
	for index := range surveyors {
		self := protocol.ValidatorIndex(index)
		surveyors[index] = New(Config{
			ValidatorCount: validatorCount, Self: self, ListLinks: func(time.Time) []bool { return links },
			Send: func(messages []protocol.Message) {
				for _, to := range messages[0].To {
					if isDelivered(int(to), messages[0].Payload) {
						surveyors[to].HandleMessage(time.Now(), self, messages[0].Payload)
					}
				}
			},
		})
	}
	go surveyors[0].Run(t.Context())
	return surveyors[0]
}

func waitForResult(surveyor *Surveyor) Result {
	survey := surveyor.RequestSurvey()
	<-survey.Done
	return survey.Result
}

func TestSurveyRepeatsLostRequestsAndReusesNoEarlierReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lossCount atomic.Int32
		surveyor := startSurveyors(t, 5, func(to int, _ []byte) bool { return to != 3 || lossCount.Add(-1) < 0 })
		lossCount.Store(attemptCount - 1)
		require.Equal(t, Result{ConnectedCount: 4}, waitForResult(surveyor))

		links := slices.Repeat([]bool{true}, 5)
		earlierReply := encodeReply(surveyor.id, links)
		lossCount.Store(attemptCount)
		survey := surveyor.RequestSurvey()
		synctest.Wait()
		for _, invalid := range [][]byte{earlierReply, earlierReply[:3], append(encodeReply(surveyor.id, links), 0)} {
			surveyor.HandleMessage(time.Now(), 3, invalid)
		}
		<-survey.Done
		require.Equal(t, Result{ConnectedCount: 3, Silent: []int{3}}, survey.Result)
	})
}

func TestContinuousRequestsStayCheapWith2000Validators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var messageCount, byteCount atomic.Int64
		surveyor := startSurveyors(t, 2000, func(_ int, payload []byte) bool {
			messageCount.Add(1)
			byteCount.Add(int64(len(payload)))
			return true
		})
		for range 590 {
			surveyor.RequestSurvey()
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, 1999, surveyor.GetLastResult().ConnectedCount)
		require.EqualValues(t, 3*2*1999, messageCount.Load(), "expected three surveys in 59 s")
		require.Less(t, byteCount.Load(), int64(3*540_000))
	})
}

func TestPeerGetsALimitedNumberOfReplies(t *testing.T) {
	replyCounts, now := map[protocol.ValidatorIndex]int{}, time.Now()
	surveyor := New(Config{
		ValidatorCount: 5, ListLinks: func(time.Time) []bool { return nil },
		Send: func(messages []protocol.Message) { replyCounts[messages[0].To[0]]++ },
	})
	for _, from := range append(slices.Repeat([]protocol.ValidatorIndex{1}, 100), 2) {
		surveyor.HandleMessage(now, from, encodeHeader(wire.KindSurveyRequest, 1))
	}
	require.Equal(t, map[protocol.ValidatorIndex]int{1: 2 * attemptCount, 2: 1}, replyCounts)
}

// buildReplies returns the truthful replies of a network with up to cutCount cut links.
func buildReplies(random *rand.Rand, validatorCount, cutCount int) []peerBitmap {
	replies := make([]peerBitmap, validatorCount)
	for index := range replies {
		replies[index] = slices.Repeat(peerBitmap{0xff}, countBitmapBytes(validatorCount))
	}
	for range cutCount {
		first, second := random.IntN(validatorCount), random.IntN(validatorCount)
		replies[first][second/8] &^= 1 << (second % 8)
		replies[second][first/8] &^= 1 << (first % 8)
	}
	return replies
}

func TestLiarHidesNoCutLink(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		validatorCount := 5 + random.IntN(12)
		truthful := buildReplies(random, validatorCount, random.IntN(8))
		replies := slices.Clone(truthful)
		replies[1] = slices.Repeat(peerBitmap{byte(random.Uint32() | random.Uint32())}, len(truthful[1]))
		result := evaluateReplies(replies, 0)
		var connected []int
		for index := 1; index < validatorCount; index++ {
			if !slices.Contains(result.Disconnected, index) {
				require.False(t, slices.ContainsFunc(connected, func(other int) bool { return !truthful[index].hasPeer(other) }))
				connected = append(connected, index)
			}
		}
		require.Len(t, connected, result.ConnectedCount)
	}
}

func TestLiarThatDeniesLinksLowersTheCountByOne(t *testing.T) {
	replies := buildReplies(nil, 8, 0)
	replies[5], replies[6] = peerBitmap{0}, peerBitmap{}
	require.Equal(t, Result{ConnectedCount: 5, NotVoting: []int{6}, Disconnected: []int{5}}, evaluateReplies(replies, 0))
}

func BenchmarkEvaluate2000Replies(b *testing.B) {
	for _, cutCount := range []int{0, 100, 500, 1_000_000} {
		b.Run(fmt.Sprint(cutCount, " cuts"), func(b *testing.B) {
			replies := buildReplies(rand.New(rand.NewPCG(1, 1)), 2000, cutCount)
			for b.Loop() {
				b.ReportMetric(float64(evaluateReplies(replies, 0).ConnectedCount), "connected")
			}
		})
	}
}
