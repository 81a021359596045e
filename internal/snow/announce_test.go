package snow

import (
	"slices"
	"testing"
)

// addLosingBatch adds a batch of the open epoch in which every second entry has a spent coin, and so is an exception.
func (f *fixture) addLosingBatch(laneIndex, paymentCount int) {
	payments := createPayments(paymentCount, 1)
	for index := range payments {
		payments[index].Sequence = uint64(len(f.epochs[1].batches))
		f.spent[payments[index].GetCoin()] = index%2 == 1
	}
	f.addBatch(openEpoch, laneIndex, payments...)
}

func countClaimedBatches(section LaneStatus) int {
	return len(slices.DeleteFunc(slices.Clone(section.Claims), func(claim Claim) bool { return claim.Confidence == None }))
}

func TestOnlyAMajorityOfLanesRaisesTheLimitOnExceptions(t *testing.T) {
	const paymentCount, claimBits = 240, 261 // two bits for each exception, and 21 more
	f := newFixture(t)
	f.addLosingBatch(0, 2)
	f.addLosingBatch(2, 2)
	for _, step := range []struct{ laneIndex, batchCount, limitBytes int }{
		{1, 8 * floodFactor * minLaneExceptionBytes / claimBits, minLaneExceptionBytes}, {2, 20, maxLaneExceptionBytes},
	} {
		for laneIndex := 1; laneIndex <= step.laneIndex; laneIndex++ {
			for range step.batchCount {
				f.addLosingBatch(laneIndex, paymentCount)
			}
		}
		sections := f.BuildStatus(StatusHeader{}, 900).Lanes
		if count, expected := countClaimedBatches(sections[1]), (8*step.limitBytes+claimBits-1)/claimBits; count != expected {
			t.Errorf("with %d full lanes, lane 1 has claims on %d batches, expected %d", step.laneIndex, count, expected)
		}
		if throttled, expected := f.throttledLanes, []int{1, 2}[:step.laneIndex]; !slices.Equal(throttled, expected) {
			t.Errorf("lanes %v are throttled, expected %v", throttled, expected)
		}
		if count := countClaimedBatches(sections[0]); count != 1 {
			t.Errorf("with %d full lanes, lane 0 has claims on %d batches, expected 1", step.laneIndex, count)
		}
	}
}

func TestFloodedLaneClaimsOneLargeBatchAtATimeUntilTheFloodHasEnded(t *testing.T) {
	const paymentCount, claimBits = 240, 261 // two bits for each exception, and 21 more
	f := newFixture(t)
	for range 8*floodFactor*minLaneExceptionBytes/claimBits + 1 {
		f.addLosingBatch(0, paymentCount)
	}
	if sections := f.BuildStatus(StatusHeader{IsRefresh: true}, 900).Lanes; countClaimedBatches(sections[0]) != 1 || sections[0].Claims[0].Confidence != Preferred {
		t.Fatalf("the flooded lane has claims on %d batches, expected only the oldest", countClaimedBatches(sections[0]))
	}
	for range floodedTicks - 1 {
		f.Step()
	}
	f.addLosingBatch(0, paymentCount)
	f.addLosingBatch(0, paymentCount)
	if count := countClaimedBatches(f.BuildStatus(StatusHeader{IsRefresh: true}, 900).Lanes[0]); count != 1 || !slices.Equal(f.throttledLanes, []int{0}) {
		t.Fatalf("a refresh in the last flooded tick has claims on %d batches and throttles lanes %v, expected 1 and lane 0", count, f.throttledLanes)
	}
	if epoch := f.GetFloodedEpoch(0); epoch != f.epochs[1].number {
		t.Fatalf("GetFloodedEpoch is %d during the flood, expected the open epoch", epoch)
	}
	f.Step()
	if count := countClaimedBatches(f.BuildStatus(StatusHeader{IsRefresh: true}, 900).Lanes[0]); count != len(f.epochs[1].batches) || len(f.throttledLanes) > 0 {
		t.Fatalf("the next refresh has claims on %d batches and throttles lanes %v, expected every batch and no lane", count, f.throttledLanes)
	}
	if epoch := f.GetFloodedEpoch(0); epoch != 0 {
		t.Fatalf("GetFloodedEpoch is %d after the flood, expected 0", epoch)
	}
}

func TestExceptionsOfAClosedBatchAreRepeatedOnceAndThenWithBackoff(t *testing.T) {
	f := newFixture(t)
	f.addLosingBatch(0, 2)
	f.deliverAnswers(10, f.epochs[1].batches[0].Batch, testBeta, Exception{Index: 1, Confidence: None})
	for age := range RepeatTicks + 2 {
		sections := f.BuildStatus(StatusHeader{}, 900).Lanes
		hasSection := len(sections) > 0
		if isListed := hasSection && sections[0].Claims[0].Confidence != None; isListed != (age <= exceptionRepeatTicks) || hasSection != (age <= RepeatTicks) {
			t.Fatalf("%d ticks after the decision, the batch has isListed %t and hasSection %t", age, isListed, hasSection)
		}
		f.Step()
	}
	var listing []int
	for refresh := 1; refresh <= 10; refresh++ {
		if claim := f.BuildStatus(StatusHeader{IsRefresh: true}, 900).Lanes[0].Claims[0]; claim.Confidence != None {
			if listing = append(listing, refresh); len(claim.Exceptions) != 1 {
				t.Fatalf("refresh %d claims the batch with %d exceptions, expected 1", refresh, len(claim.Exceptions))
			}
		}
	}
	if !slices.Equal(listing, []int{1, 3, 9}) {
		t.Fatalf("refreshes %v list the batch, expected 1, 3 and 9", listing)
	}
}

func TestStatusListsAnEntryThatLostAfterThePreviousStatus(t *testing.T) {
	f := newFixture(t)
	high := f.addBatch(openEpoch, 0, createPayment(1, 2), createPayment(2, 1))
	f.BuildStatus(StatusHeader{}, 900)
	f.addBatch(openEpoch, 1, createPayment(1, 1))
	f.deliverAnswers(10, high, Preferred, Exception{Index: 0, Confidence: None})
	if claim := f.BuildStatus(StatusHeader{}, 900).Lanes[0].Claims[0]; claim.Confidence != Voted || !slices.Equal(claim.Exceptions, []Exception{{Index: 0, Confidence: None}}) {
		t.Fatalf("the claim is %+v, expected a vote on every entry but the first", claim)
	}
}

func TestCopiesFillARefreshUpToTheTargetAndStayDue(t *testing.T) {
	const batchCount, targetBytes = 30, 150
	f := newFixture(t)
	for index := range batchCount {
		f.addLosingBatch(index%3, 60)
		f.deliverAnswers(10, f.epochs[1].batches[index].Batch, testBeta)
		f.BuildStatus(StatusHeader{}, targetBytes)
	}
	isListed, hasHash := map[BatchKey]bool{}, map[int]bool{}
	for range RepeatTicks {
		f.Step()
	}
	for range 8 {
		f.Step()
		status := f.BuildStatus(StatusHeader{IsRefresh: true}, targetBytes)
		if size := len(status.Encode()); size > targetBytes+12 { // the last claim starts within the target
			t.Fatalf("a refresh has %d bytes, expected about %d", size, targetBytes)
		}
		for _, section := range status.Lanes {
			if !section.OmitsHash {
				hasHash[section.Lane] = true
			}
			for height, claim := range section.Claims {
				if claim.Confidence == testBeta && len(claim.Exceptions) == 30 {
					isListed[BatchKey{Lane: section.Lane, Height: height}] = true
				}
			}
		}
	}
	if len(isListed) != batchCount || len(hasHash) != 3 {
		t.Fatalf("the refreshes have %d batches and the hashes of %d lanes, expected %d and 3", len(isListed), len(hasHash), batchCount)
	}
}

func TestGrowingLanesTakeTurnsWithTheirHashes(t *testing.T) {
	f := newFixture(t)
	for tick := range byte(6) {
		f.addBatch(openEpoch, 0, createPayment(2*tick, 1))
		f.addBatch(openEpoch, 1, createPayment(2*tick+1, 1))
		f.Step()
		if sections := f.BuildStatus(StatusHeader{}, 900).Lanes; sections[0].OmitsHash == sections[1].OmitsHash {
			t.Fatalf("in tick %d both lanes have OmitsHash %t", tick, sections[0].OmitsHash)
		}
	}
}

func TestDecisionNeedsNoCapacityOnceItsLastRoundIsSent(t *testing.T) {
	for _, sendsLastRound := range []bool{false, true} {
		f := newFixture(t)
		f.addLosingBatch(0, 2)
		batch, loser := f.epochs[1].batches[0].Batch, Exception{Index: 1, Confidence: None}
		if f.deliverAnswers(10, batch, testBeta-2, loser); sendsLastRound {
			f.BuildStatus(StatusHeader{}, 0)
		}
		f.deliverAnswers(10, batch, testBeta-1, loser)
		if isOmitted := f.BuildStatus(StatusHeader{}, 0).Lanes[0].Claims[0].Confidence == None; isOmitted != sendsLastRound {
			t.Fatalf("with sendsLastRound %t, a status without capacity has isOmitted %t", sendsLastRound, isOmitted)
		}
		if confidence := f.BuildStatus(StatusHeader{}, 900).Lanes[0].Claims[0].Confidence; confidence != testBeta {
			t.Fatalf("a status with capacity claims confidence %d, expected %d", confidence, testBeta)
		}
	}
}
