package checkpoint

import (
	"testing"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/wire"
)

func TestWireLimitsHoldTheLargestMessages(t *testing.T) {
	const headerBytes = 32
	for kind, expected := range map[wire.Kind]struct {
		request   wire.Kind
		sizeBytes int
	}{
		KindEnvelope: {KindEnvelopeRequest, broadcast.MaxPayloadBytes},
		KindLock:     {KindLockRequest, agreement.GetMaxCertificateSize(params.MaxValidatorCount)},
		KindProposal: {KindProposalRequest, broadcast.MaxPayloadBytes},
		KindChain:    {KindChainRequest, lane.MaxHeight * maxHeaderSize},
		KindEligible: {KindEligibleRequest, lane.Rules{MaxBatchPayments: lane.MaxPaymentCount}.GetMaxBatchSize()},
	} {
		if spec := kind.GetSpec(); spec.Request != expected.request || spec.MaxBytes < headerBytes+expected.sizeBytes {
			t.Errorf("kind %d has %+v, expected %+v", kind, spec, expected)
		}
	}
}
