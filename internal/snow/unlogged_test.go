package snow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
)

func TestOnlyADecisionOfABatchOrAnEntryIsAnUnloggedDecision(t *testing.T) {
	for _, claim := range []Claim{{Confidence: testBeta}, {Confidence: Preferred, Exceptions: []Exception{{Index: 1, Confidence: testBeta}}}} {
		f := newFixture(t)
		batch := f.addBatch(openEpoch, 0, createPayments(3, 1)...)
		f.deliverAnswers(len(f.sample.Members), batch, Preferred)
		f.expectConfidence(batch, 1, Voted)
		require.False(t, f.HasUnloggedDecision())
		f.deliverAnswers(len(f.sample.Members), batch, claim.Confidence, claim.Exceptions...)
		f.expectConfidence(batch, 1, testBeta)
		require.True(t, f.HasUnloggedDecision())
		f.LogChanges(&protocol.Actions{})
		require.False(t, f.HasUnloggedDecision())
	}
}
