package fastpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/snow"
)

// AdoptThreshold members lie, which exceeds the fault bound by one.
func TestNoVoteFollowsAFailedVerification(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB1439", "vote for the forged payment") {
		return
	}
	f := newFixture(t)
	forged := f.CreatePayment(1)
	forged.Signature[40] ^= 1
	sealed := f.sealNextBatch(1, *forged).Sealed
	f.verifyBatch(1, sealed)
	complete := f.Actions.Jobs[0].Run()
	f.nameChain(sealed, 1, 1+f.Members.Parameters.AdoptThreshold, false)
	f.runRound(f.Now)
	complete(f.Now)
	f.runRound(f.Now)
	for _, entry := range f.Voter.ListEntries(nil, forged) {
		require.Less(t, entry.Confidence, snow.Preferred, "vote for the forged payment")
	}
}
