package fastpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
)

// nameChain delivers a status of each of the validators from first up to end, whose chain ends with tip.
func (f *fixture) nameChain(tip *lane.Sealed, first, end int, omitsHash bool) {
	for member := first; member < end; member++ {
		status := snow.Status{StatusHeader: snow.StatusHeader{Salt: snow.Salt{byte(member)}}}
		status.Lanes = []snow.LaneStatus{{
			Epoch: tip.Epoch, Lane: tip.Lane, ChainHash: status.Salt.HashChain(tip.Hash), OmitsHash: omitsHash, Claims: make([]snow.Claim, tip.Height+1),
		}}
		f.HandleMessage(f.Now, protocol.ValidatorIndex(member), status.Encode())
	}
}

// sealAfter returns a batch of lane 1 at height 1, with a payment of wallet.
func (f *fixture) sealAfter(previousHash protocol.Hash, wallet uint64) *lane.Sealed {
	header := lane.Header{Epoch: f.epochs[1].number, Lane: 1, Height: 1, PreviousHash: previousHash}
	return lane.Seal(f.Members.NetworkID, f.Keyrings[1], header, []lane.Payment{*f.CreatePayment(wallet)}).Sealed
}

func TestBatchIsAdoptedOnlyIfEnoughMembersNameItsChain(t *testing.T) {
	for name, testCase := range map[string]struct {
		missingCount                   int
		omitsHash, namesFork, isForged bool
		expectedLength                 int
	}{
		"enough members":            {expectedLength: 1},
		"one member too few":        {missingCount: 1},
		"no chain hash":             {omitsHash: true},
		"another chain":             {namesFork: true},
		"invalid batcher signature": {isForged: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			received, fork := f.sealNextBatch(1, *f.CreatePayment(1)).Sealed, f.sealNextBatch(1, *f.CreatePayment(2)).Sealed
			named, end := received, 1+f.Members.Parameters.AdoptThreshold
			if testCase.namesFork {
				named = fork
			}
			if testCase.isForged {
				received.Signature[40] ^= 1
			}
			f.verifyBatch(2, received)
			f.nameChain(named, 1, end-testCase.missingCount, testCase.omitsHash)
			f.nameChain(fork, end, end+1, false)
			f.runRound(f.Now)
			require.Len(t, f.epochs[1].GetBatches(1), testCase.expectedLength)
		})
	}
}

func TestChainHashAdoptsOnlyTheBatchesThatItLinks(t *testing.T) {
	for _, isLinked := range []bool{true, false} {
		f := newFixture(t)
		first := f.sealNextBatch(1, *f.CreatePayment(1)).Sealed
		second, expectedLength := f.sealAfter(first.Hash, 2), 2
		if !isLinked {
			second, expectedLength = f.sealAfter(protocol.Hash{1}, 2), 0
		}
		f.verifyBatch(1, first)
		f.verifyBatch(1, second)
		f.nameChain(second, 1, 1+f.Members.Parameters.AdoptThreshold, false)
		f.runRound(f.Now)
		require.Len(t, f.epochs[1].GetBatches(1), expectedLength)
		require.Len(t, f.lanes.queue.checks, 2-expectedLength, "queued verifications")
	}
}

func TestMemberCountsOnceTowardAnAdoption(t *testing.T) {
	f := newFixture(t)
	first, threshold := f.sealNextBatch(1, *f.CreatePayment(1)).Sealed, f.Members.Parameters.AdoptThreshold
	second := f.sealAfter(first.Hash, 2)
	for _, sealed := range []*lane.Sealed{first, second} {
		f.verifyBatch(1, sealed)
		f.nameChain(sealed, 1, threshold, false)
	}
	f.nameChain(second, threshold, threshold+1, true)
	f.runRound(f.Now)
	require.Empty(t, f.epochs[1].GetBatches(1))
}

func TestVerdictAfterAnAdoptionChangesNothing(t *testing.T) {
	f := newFixture(t)
	candidate := f.CreatePayment(1)
	sealed := f.sealNextBatch(1, *candidate).Sealed
	f.verifyBatch(1, sealed)
	complete := f.Actions.Jobs[0].Run()
	f.nameChain(sealed, 1, 1+f.Members.Parameters.AdoptThreshold, false)
	f.runRound(f.Now)
	require.Len(t, f.Voter.ListEntries(nil, candidate), 1)
	complete(f.Now)
	require.Len(t, f.Voter.ListEntries(nil, candidate), 1)
	require.Empty(t, f.isFaulty)
}

// AdoptThreshold members lie, which exceeds the fault bound by one.
func TestFailedVerificationAfterAnAdoptionIsKeptAsEvidence(t *testing.T) {
	f := newFixture(t)
	forged := f.CreatePayment(1)
	forged.Signature[40] ^= 1
	sealed := f.sealNextBatch(1, *forged).Sealed
	f.verifyBatch(1, sealed)
	complete := f.Actions.Jobs[0].Run()
	f.nameChain(sealed, 1, 1+f.Members.Parameters.AdoptThreshold, false)
	f.runRound(f.Now)
	complete(f.Now)
	require.Equal(t, []*lane.Sealed{sealed}, f.GetClosingLanes().GetInvalidBatches())
}
