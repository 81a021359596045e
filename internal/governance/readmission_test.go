package governance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/governance/governancetest"
)

// KB1405.
func TestKeyThatTheLastChangeRemovedIsAdmittedFromWireVersion10On(t *testing.T) {
	const leaving = 5
	signAdmission := func(c *chain) [][]byte {
		c.applyOperations(operators.SignOperation(c.State, leaving, governance.KindLeave, nil))
		c.completeChanges()
		descriptor := governancetest.NewDescriptor(c.Current.NetworkID, getSeed(leaving), "host:1")
		return operators.SignMotion(c.State, governance.EncodeAdmission([]governance.Descriptor{descriptor}))
	}
	earlier := newChain(t, 6)
	earlier.expectRejection(signAdmission(earlier)[0], "already belongs to seat 5")

	c := newChain(t, 6).activateTimedDurations()
	c.applyOperations(signAdmission(c)...)
	require.Empty(t, c.Retired)
	require.Len(t, c.Candidates, 1)
	require.NotEqualValues(t, leaving, c.Candidates[0].PeerID)
}
