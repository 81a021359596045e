package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/finality"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// ageNetwork has one payment, and gives each attestor the time of its own decision, as a host does.
type ageNetwork struct {
	*testNetwork
	spend         *lane.Payment
	decisionTimes map[int]time.Time
	// falseAges replaces the ages of faulty validators.
	falseAges map[int]time.Duration
}

const ageGatewayIndex = 4

// indexedDisk also finds the spenders of applied checkpoints.
type indexedDisk struct{ *testDisk }

func (d indexedDisk) FindSpend(coin payment.Coin) (payment.ID, uint64, bool) {
	for _, transition := range d.transitions {
		for _, applied := range transition.Applied {
			if applied.GetCoin() == coin {
				return applied.ID, transition.Header.Number, true
			}
		}
	}
	return payment.ID{}, 0, false
}

func startAgeNetwork(t *testing.T, validatorCount, wireVersion int) *ageNetwork {
	n := &ageNetwork{testNetwork: newTestNetwork(t, validatorCount), decisionTimes: map[int]time.Time{}, falseAges: map[int]time.Duration{}}
	n.genesis.WireVersion = wireVersion
	n.onFinalized = func(index int, _ finality.Finalized) { n.decisionTimes[index] = n.now }
	for index := range validatorCount {
		n.startValidator(index, func(config *Config) {
			config.Store = indexedDisk{n.disks[index]}
			config.FindDecisionAge = func(payment.ID) time.Duration {
				if age, isFaulty := n.falseAges[index]; isFaulty || n.decisionTimes[index].IsZero() {
					return age
				}
				return n.now.Sub(n.decisionTimes[index])
			}
		})
	}
	n.waitForCheckpoint(0, 3)
	n.spend = n.createPayment(1, 350)
	return n
}

// finalizeDuringCut makes the payment final while the gateway receives nothing, and waits for delay.
func (n *ageNetwork) finalizeDuringCut(delay time.Duration) {
	n.isLost = func(next delivery) bool { return next.to == ageGatewayIndex && next.from != next.to }
	n.submitPayment(0, n.spend)
	n.waitUntil("a final payment", func() bool { return len(n.decisionTimes) == len(n.replicas)-1 })
	n.runFor(delay)
	n.isLost = nil
}

// requestFinalTime submits the payment at the gateway, and returns the attested time of its reply, or zero.
func (n *ageNetwork) requestFinalTime() time.Time {
	const requestID = 7
	attestors := []protocol.ValidatorIndex{ageGatewayIndex}
	for index := range n.replicas {
		if index != ageGatewayIndex {
			attestors = append(attestors, protocol.ValidatorIndex(index))
		}
	}
	deadline := n.now.Add(10 * time.Second)
	reply := gateway.Reply{Decline: gateway.DeclineNotReady}
	for reply.Decline == gateway.DeclineNotReady {
		n.replies = nil
		n.replicas[ageGatewayIndex].Submit(n.now, gateway.Submission{RequestID: requestID, Payment: n.spend, Attestors: attestors, Deadline: deadline})
		n.drainOutput(ageGatewayIndex)
		n.waitUntil("the reply", func() bool {
			return slices.ContainsFunc(n.replies, func(received gateway.Reply) bool {
				reply = received
				return reply.RequestID == requestID && !reply.IsInterim
			})
		})
		if reply.Decline != "" {
			n.runFor(testTiming.Tick)
		}
	}
	require.Equal(n.t, payment.StatusFinal, reply.Outcome.Status)
	require.NotEmpty(n.t, reply.Attestations)
	require.True(n.t, n.now.Before(deadline), "the reply has waited for its deadline")
	if reply.AttestedAge == 0 {
		return time.Time{}
	}
	return n.now.Add(-reply.AttestedAge)
}

func (n *ageNetwork) requireAttestedTime() {
	n.t.Helper()
	require.WithinDuration(n.t, n.decisionTimes[0], n.requestFinalTime(), testTiming.Tick)
}

// KB1506. The cut is too short for a silence.
func TestAttestorsDateAPaymentOfAShortCut(t *testing.T) {
	n := startAgeNetwork(t, 5, wire.Version10)
	n.finalizeDuringCut(100 * time.Millisecond)
	n.requireAttestedTime()
}

// KB1826.
func TestAttestorsDateAPaymentUnderHeavyLoss(t *testing.T) {
	for seed := range uint64(8) {
		n, random := startAgeNetwork(t, 5, wire.Version10), rand.New(rand.NewPCG(seed, 1))
		n.finalizeDuringCut(300 * time.Millisecond)
		n.isLost = func(next delivery) bool {
			return next.to == ageGatewayIndex && next.from != next.to && random.Float64() < 0.7
		}
		n.requireAttestedTime()
	}
}

// The gateway, the faulty fifth and one honest validator answer first, and meet the threshold.
// The false age is 0, or puts the decision shortly before the request, which can be the retry of an earlier one.
func TestFaultyFifthHidesNoRepeat(t *testing.T) {
	for _, validatorCount := range []int{5, 10} {
		for _, falseAge := range []time.Duration{0, 450 * time.Millisecond} {
			n, faultyCount := startAgeNetwork(t, validatorCount, wire.Version10), validatorCount/5
			for index := range faultyCount {
				n.falseAges[1+index] = falseAge
			}
			n.finalizeDuringCut(400 * time.Millisecond)
			n.runFor(time.Second)
			releaseTime := n.now.Add(time.Second)
			n.isLost = func(next delivery) bool {
				return wire.Kind(next.payload[0]) == wire.KindAttestations && int(next.from) > faultyCount && next.from != ageGatewayIndex && n.now.Before(releaseTime)
			}
			n.requireAttestedTime()
		}
	}
}

func TestFaultyFifthMarksNoNewPayment(t *testing.T) {
	for _, validatorCount := range []int{5, 10} {
		n := startAgeNetwork(t, validatorCount, wire.Version10)
		for index := range validatorCount / 5 {
			n.falseAges[index] = time.Hour
		}
		require.Zero(t, n.requestFinalTime())
	}
}

func TestDisputedAgeDelaysAReplyOnlyUntilItsDeadline(t *testing.T) {
	n := startAgeNetwork(t, 5, wire.Version10)
	n.falseAges[0], n.isLost = time.Hour, func(next delivery) bool {
		return wire.Kind(next.payload[0]) == wire.KindAttestations && (next.from == 2 || next.from == 3)
	}
	submission := gateway.Submission{Payment: n.spend, Attestors: []protocol.ValidatorIndex{0, 1, 2, 3, 4}, Deadline: n.now.Add(2 * time.Second)}
	n.replicas[ageGatewayIndex].Submit(n.now, submission)
	n.waitUntil("the reply", func() bool { return len(n.replies) > 0 })
	require.WithinDuration(t, submission.Deadline, n.now, testTiming.Tick)
	require.NotEmpty(t, n.replies[0].Attestations)
	require.Zero(t, n.replies[0].AttestedAge)
}

// The previous release drops a message with ages.
func TestAttestationsHaveNoAgesBeforeWireVersion10(t *testing.T) {
	n, messageCount := startAgeNetwork(t, 5, wire.Version9), 0
	n.finalizeDuringCut(100 * time.Millisecond)
	n.isLost = func(next delivery) bool {
		if wire.Kind(next.payload[0]) == wire.KindAttestations {
			decoded, err := attestation.DecodeMessage(next.payload)
			require.NoError(t, err)
			require.Empty(t, decoded.AgesMillis)
			messageCount++
		}
		return false
	}
	require.Zero(t, n.requestFinalTime())
	require.Positive(t, messageCount)
}
