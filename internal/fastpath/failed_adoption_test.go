package fastpath

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// KB1439. AdoptThreshold members lie, which exceeds the fault bound by one. They send the batch again after its verification has failed.
func TestForgedBatchIsNotAdoptedAfterItsVerification(t *testing.T) {
	f := newFixture(t)
	forged := f.CreatePayment(1)
	forged.Signature[40] ^= 1
	sealed := f.sealNextBatch(1, *forged).Sealed
	f.verifyBatch(1, sealed)
	f.Actions.Jobs[0].Run()(f.Now)
	f.verifyBatch(2, sealed)
	f.nameChain(sealed, 1, 1+f.Members.Parameters.AdoptThreshold, false)
	f.runRound(f.Now)
	require.Empty(t, f.Voter.ListEntries(nil, forged))
	require.Nil(t, f.GetAdoptedForgery())
}
