package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
)

// A descriptor proves the possession of its voting key, but not of its transport key.
func TestOneSeatCannotBlockAnAdmission(t *testing.T) {
	c := newChain(t, 5)
	operations, newcomer := c.signAdmission(1), c.newDescriptor(0)
	c.applyOperations(operations[0])

	faultySeed := [32]byte{2}
	replacement := governancetest.NewReplacement(c.Current.NetworkID, faultySeed, "host:3", 4)
	replacement.TransportKey = newcomer.TransportKey
	replacement.Signature = governancetest.NewSigner(faultySeed)(replacement.ComputeDigest(c.Current.NetworkID))
	c.applyOperations(operators.SignOperation(c.State, 4, governance.KindReplaceKeys, replacement.AppendTo(nil)))

	c.applyOperations(operations[1:3]...)
	admitted, err := c.ApplyOperation(c.number+1, 0, operations[3])
	require.NoError(t, err, "the approval that completes the quorum")
	require.Len(t, admitted.Candidates, 2, "the replacement and the newcomer")
}
