package snow

import (
	"math/rand/v2"
	"testing"

	"voltra.dev/voltra/internal/lane"
)

const budgetTestPaymentCount = 64

func (f *fixture) addFullBatch(laneIndex, firstSequence int) *lane.Batch {
	payments := make([]lane.Payment, budgetTestPaymentCount)
	for index := range payments {
		payments[index] = createPayment(byte(laneIndex), 1)
		payments[index].Sequence = uint64(firstSequence + index)
	}
	return f.addBatch(openEpoch, laneIndex, payments...)
}

// countLockBytes recomputes, from the claims, what the locks of a lane take in a report.
func (f *fixture) countLockBytes(laneIndex int) (size int) {
	lock, lockedLength := Confidence(testParameters.LockConfidence), 0
	for height, claim := range f.GetClaims(openEpoch, laneIndex) {
		count := 0
		for _, exception := range claim.Exceptions {
			if (exception.Confidence >= lock) != (claim.Confidence >= lock) {
				count++
			}
		}
		if size += getExceptionBytes(count, budgetTestPaymentCount); count > 0 || claim.Confidence >= lock {
			lockedLength = height + 1
		}
	}
	return size + lockedLength
}

func TestLocksStayWithinTheLaneBudget(t *testing.T) {
	const budgetBytes = 100
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	f.config.LockBudgetBytes = budgetBytes
	for height := range 120 {
		var withheld []Exception
		for index := range budgetTestPaymentCount {
			if height < 10 && random.IntN(2) == 0 {
				withheld = append(withheld, Exception{Index: index, Confidence: Preferred})
			}
		}
		batch := f.addFullBatch(0, height*budgetTestPaymentCount)
		for range maxHeldTicks + 1 {
			f.deliverAnswers(10, batch, Confidence(1+height%testBeta), withheld...)
			if size := f.countLockBytes(0); size > budgetBytes {
				t.Fatalf("the locks take %d bytes at height %d, expected at most %d", size, height, budgetBytes)
			}
		}
	}
	if size := f.countLockBytes(0); size != budgetBytes {
		t.Fatalf("the locks take %d bytes, expected batches without exceptions to use all %d", size, budgetBytes)
	}
	other := f.addFullBatch(1, 0)
	f.deliverAnswers(10, other, testBeta)
	f.expectConfidence(other, 0, testBeta)
}

func TestExceptionsOfLiarsUseNoBudget(t *testing.T) {
	f := newFixture(t)
	f.config.LockBudgetBytes = 100
	withheld := make([]Exception, budgetTestPaymentCount)
	for index := range withheld {
		withheld[index] = Exception{Index: index, Confidence: None}
	}
	for height := range 60 {
		batch := f.addFullBatch(0, height*budgetTestPaymentCount)
		f.CountStatus(f.sample.Members[9], f.encodeStatus(batch, Claim{Confidence: Voted, Exceptions: withheld}))
		f.deliverAnswers(8, batch, testBeta-1)
		f.expectConfidence(batch, 0, testBeta)
	}
}

func TestSharedLengthNeedsTheAdoptionThreshold(t *testing.T) {
	f := newFixture(t)
	first, second := f.addFullBatch(0, 0), f.addFullBatch(0, budgetTestPaymentCount)
	f.deliverAnswers(testParameters.AdoptThreshold, first, Preferred)
	f.deliverAnswers(testParameters.AdoptThreshold-1, second, Preferred)
	if length := f.GetSharedLength(openEpoch, 0); length != 1 {
		t.Fatalf("the shared length is %d, expected 1", length)
	}
}

func TestCostlyStatusesAreLimitedPerTick(t *testing.T) {
	f := newFixture(t)
	withheld := make([]Exception, budgetTestPaymentCount)
	for index := range withheld {
		withheld[index] = Exception{Index: index, Confidence: None}
	}
	status := Status{Lanes: []LaneStatus{{Epoch: openEpoch}}}
	section := &status.Lanes[0]
	for height := range costlyEntryCount/budgetTestPaymentCount + 1 {
		section.ChainHash = Salt{}.HashChain(f.addFullBatch(0, height*budgetTestPaymentCount).Hash)
		section.Claims = append(section.Claims, Claim{Exceptions: withheld})
	}
	answers := f.epochs[1].lanes[0].batches[0].answers.confidences
	for confidence := range Confidence(maxCostlyPasses + 1) {
		section.Claims[0].Confidence = confidence
		f.CountStatus(f.sample.Members[0], status.Encode())
	}
	f.Step()
	limited := answers[0]
	f.CountStatus(f.sample.Members[0], status.Encode())
	f.countInbox()
	if limited != maxCostlyPasses-1 || answers[0] != maxCostlyPasses {
		t.Fatalf("the counted answer is %d, and %d in the next tick, expected %d and %d", limited, answers[0], maxCostlyPasses-1, maxCostlyPasses)
	}
}

// Step skips a contested coin whose answers have not changed, but not one whose lock waits for the budget.
func TestContestedEntryLocksOnceTheBudgetAllowsWithoutANewAnswer(t *testing.T) {
	f := newFixture(t)
	f.config.LockBudgetBytes = 1
	low := f.addBatch(openEpoch, 0, createPayment(1, 1))
	f.addBatch(openEpoch, 1, createPayment(1, 2))
	f.deliverAnswers(10, low, Preferred)
	f.deliverAnswers(10, low, Voted)
	f.Step()
	f.expectConfidence(low, 0, Voted)
	f.config.LockBudgetBytes = 100
	f.Step()
	f.expectConfidence(low, 0, Voted+1)
}
