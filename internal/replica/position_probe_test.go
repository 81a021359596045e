package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/attestation"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/reads"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

func (n *testNetwork) createProbe() *lane.Payment {
	return new(lane.NewPayment(n.genesis.NetworkID, &payment.Signed{Payment: payment.NewPositionProbe(payment.Reference{1})}))
}

func TestProbeGetsTheAppliedCheckpointInSpiteOfALiar(t *testing.T) {
	for _, validatorCount := range []int{5, 130} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			n := startTestNetwork(t, validatorCount, 2)
			probe, firstNumber := n.createProbe(), n.replicas[1].header.Number
			var attestors []protocol.ValidatorIndex
			for index := range validatorCount {
				attestors = append(attestors, protocol.ValidatorIndex(index))
			}
			n.replicas[1].Submit(n.now, gateway.Submission{Payment: probe, Attestors: attestors, Deadline: n.now.Add(3 * time.Second), IsObservation: true})
			inflated := payment.Outcome{ID: probe.ID, Status: payment.StatusRefused, Epoch: firstNumber + 4}
			n.replicas[1].HandleMessage(n.now, 0, attestation.EncodeSigned(n.genesis.NetworkID, n.replicas[0].config.Keyring, []payment.Outcome{inflated}))
			n.waitUntil("the reply", func() bool { return len(n.replies) > 0 })
			require.NotEmpty(t, n.replies[0].Attestations)
			require.GreaterOrEqual(t, n.replies[0].Outcome.Epoch, firstNumber)
			require.LessOrEqual(t, n.replies[0].Outcome.Epoch, n.replicas[1].header.Number)
		})
	}
}

// The attestor is ready, and its evidence is newer than any read needs, but precedes the probe.
func TestCutOffAttestorAnswersNoProbe(t *testing.T) {
	n := startTestNetwork(t, 5, 2)
	attestor, answerCount, isCutOff := n.replicas[4], 0, true
	n.waitUntil("current evidence", func() bool { return attestor.IsAccountCurrent(n.now, payment.Address{}) })
	n.isLost = func(next delivery) bool {
		if next.from == 4 && wire.Kind(next.payload[0]) == wire.KindAttestations {
			answerCount++
		}
		return isCutOff && next.to == 4
	}
	n.runTick()
	attestor.HandleMessage(n.now, 0, attestation.EncodeRequest(n.createProbe()))
	n.runFor(reads.MaxReadAge)
	require.Zero(t, answerCount)
	isCutOff = false
	n.waitUntil("the answer", func() bool { return answerCount > 0 })
}
