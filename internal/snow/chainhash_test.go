package snow

import (
	"slices"
	"testing"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// sendChain makes members send one claim about every batch up to tip, with or without the chain hash.
func (f *fixture) sendChain(members []protocol.ValidatorIndex, tip *lane.Batch, omitsHash bool, claim Claim) {
	status := Status{Lanes: []LaneStatus{{
		Epoch: tip.Epoch, Lane: tip.Lane, ChainHash: Salt{}.HashChain(tip.Hash), OmitsHash: omitsHash,
		Claims: slices.Repeat([]Claim{claim}, tip.Height+1),
	}}}
	for _, member := range members {
		f.CountStatus(member, status.Encode())
	}
	f.Step()
}

func TestAnswersOfALongerChainCountOnceItIsBound(t *testing.T) {
	f := newFixture(t)
	first := f.addBatch(openEpoch, 0, createPayment(1, 1))
	second, third := f.createBatch(openEpoch, 0, createPayment(2, 1)), f.createBatch(openEpoch, 0, createPayment(3, 1))
	f.sendChain(f.sample.Members, second, false, Claim{Confidence: testBeta})
	f.expectConfidence(first, 0, Voted)
	if gaps := f.ListGaps(); len(gaps) != 1 || gaps[0].Height != 1 || len(gaps[0].Holders) != 10 {
		t.Fatalf("gaps = %+v, expected height 1 from all 10 members", gaps)
	}
	f.sendChain(f.sample.Members, third, false, Claim{Confidence: 2})
	f.AddBatch(second)
	f.sendChain(f.sample.Members, third, true, Claim{Confidence: Voted})
	f.expectConfidence(first, 0, 2)
	f.expectConfidence(second, 0, 2)
	f.AddBatch(third)
	f.Step()
	f.expectConfidence(third, 0, 3)
}

func TestDeferredAnswersAboutAnotherChainAreNotCounted(t *testing.T) {
	f := newFixture(t)
	batch := f.createBatch(openEpoch, 0, createPayment(1, 1))
	fork := &lane.Batch{Sealed: &lane.Sealed{SignedHeader: batch.SignedHeader}}
	f.sendChain(f.sample.Members, fork, false, Claim{Confidence: testBeta})
	f.AddBatch(batch)
	f.sendChain(f.sample.Members, fork, true, Claim{Confidence: testBeta})
	f.expectConfidence(batch, 0, Preferred)
}

func TestClaimsWithoutAChainHashCountAsPreferencesAtMost(t *testing.T) {
	f := newFixture(t)
	claim := Claim{Confidence: testBeta - 1, Exceptions: []Exception{{Index: 1, Confidence: testBeta}}}
	first := f.addBatch(openEpoch, 0, createPayment(1, 1), createPayment(2, 1))
	f.sendChain(f.sample.Members, first, false, Claim{})
	second := f.addBatch(openEpoch, 0, createPayment(3, 1), createPayment(4, 1))
	f.sendChain(f.sample.Members[:1], second, false, claim)
	f.sendChain(f.sample.Members[1:], second, true, claim)
	for index := range 2 {
		f.expectConfidence(first, index, testBeta)
		f.expectConfidence(second, index, Voted)
	}
	f.sendChain(f.sample.Members, second, false, claim)
	f.expectConfidence(second, 0, testBeta)
	f.expectConfidence(second, 1, testBeta)
}

func TestSectionWithoutAChainHashRevealsAGap(t *testing.T) {
	f := newFixture(t)
	f.sendChain(f.sample.Members, f.createBatch(openEpoch, 0, createPayment(1, 1)), true, Claim{})
	if gaps := f.ListGaps(); len(gaps) != 1 || gaps[0].Height != 0 {
		t.Fatalf("gaps = %+v, expected height 0", gaps)
	}
}

// The validator is its own whole sample, so every round takes one tick.
func TestGrowingChainSendsEverySecondHashAndLosesNoTick(t *testing.T) {
	const batchCount = 20
	f, hashCount := newFixture(t), 0
	for tick := range batchCount + testBeta {
		if tick < batchCount {
			f.addBatch(openEpoch, 0, createPayment(byte(tick), 1))
		}
		f.Step()
		if expected := max(0, tick+1-testBeta); len(f.decided) != expected {
			t.Fatalf("tick %d has %d decisions, expected %d", tick, len(f.decided), expected)
		}
		status := f.BuildStatus(StatusHeader{}, 900)
		if !status.Lanes[0].OmitsHash {
			hashCount++
		}
		for _, member := range f.sample.Members {
			f.CountStatus(member, status.Encode())
		}
	}
	if expected := batchCount/2 + hashCopyCount - 1; hashCount != expected {
		t.Fatalf("%d statuses have the chain hash, expected %d", hashCount, expected)
	}
	for refresh := 1; refresh <= 2*hashRefreshCount; refresh++ {
		if omitsHash := f.BuildStatus(StatusHeader{IsRefresh: true}, 900).Lanes[0].OmitsHash; omitsHash == (refresh%hashRefreshCount == 0) {
			t.Fatalf("refresh %d has OmitsHash %t", refresh, omitsHash)
		}
	}
}

func TestChainHashBindsOnlyInFullAndUnderTheSaltOfItsStatus(t *testing.T) {
	salt := Salt{1, 11: 2}
	for name, test := range map[string]struct {
		hashSalt Salt
		lastBit  byte
		expected Confidence
	}{
		"the same salt":     {salt, 0, testBeta},
		"another salt":      {Salt{1, 11: 3}, 0, Preferred},
		"another last byte": {salt, 1, Preferred},
	} {
		for _, isDeferred := range []bool{false, true} {
			f := newFixture(t)
			batch := f.createBatch(openEpoch, 0, createPayment(1, 1))
			if !isDeferred {
				f.AddBatch(batch)
			}
			section := LaneStatus{Epoch: openEpoch, ChainHash: test.hashSalt.HashChain(batch.Hash), Claims: []Claim{{Confidence: testBeta}}}
			section.ChainHash[ChainHashSize-1] ^= test.lastBit
			for _, member := range f.sample.Members {
				f.CountStatus(member, (&Status{StatusHeader: StatusHeader{Salt: salt}, Lanes: []LaneStatus{section}}).Encode())
			}
			if f.Step(); isDeferred {
				f.AddBatch(batch)
				f.Step()
			}
			if actual := f.getConfidence(batch, 0); actual != test.expected {
				t.Errorf("%s, isDeferred %t: confidence %d, expected %d", name, isDeferred, actual, test.expected)
			}
		}
	}
}
