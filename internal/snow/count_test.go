package snow

import (
	"math/rand/v2"
	"slices"
	"testing"

	"voltra.dev/voltra/internal/lane"
)

// drawHistory returns the successive claims of an honest member, whose confidences never fall.
func drawHistory(random *rand.Rand, paymentCount int) (history []Claim) {
	batchConfidence, separate := Preferred, map[int]Confidence{}
	for range 6 {
		index := random.IntN(paymentCount)
		if _, isSeparate := separate[index]; !isSeparate {
			separate[index] = batchConfidence
		}
		batchConfidence = min(batchConfidence+Confidence(random.IntN(2)), testBeta)
		claim := Claim{Confidence: batchConfidence}
		for index := range paymentCount {
			if confidence, isSeparate := separate[index]; isSeparate {
				if separate[index] = min(confidence+Confidence(random.IntN(2)), testBeta); separate[index] != batchConfidence {
					claim.Exceptions = append(claim.Exceptions, Exception{Index: index, Confidence: separate[index]})
				}
			}
		}
		history = append(history, claim)
	}
	return history
}

func getClaimedConfidence(claim Claim, index int) Confidence {
	position := slices.IndexFunc(claim.Exceptions, func(exception Exception) bool { return exception.Index == index })
	switch {
	case position < 0:
		return claim.Confidence
	case claim.IsBitmap:
		return None
	}
	return claim.Exceptions[position].Confidence
}

// The expected count is of each member's highest answer, which does not depend on the order. A late status or a
// bitmap can hide an answer until the member's next status, but the tally is never too high (R3).
func TestShuffledStatusesNeverOvercountAndOneRefreshRestoresTheCount(t *testing.T) {
	const paymentCount, memberCount = 4, 10 // few payments, so that members share patterns
	type answer struct {
		position int
		claim    Claim
	}
	for seed := range uint64(200) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		batch := f.addBatch(openEpoch, 0, createPayments(paymentCount, 1)...)
		state := f.epochs[1].batches[0]
		var shuffled, refresh []answer
		for position := range memberCount {
			history := drawHistory(random, paymentCount)
			refresh = append(refresh, answer{position, history[len(history)-1]})
			for _, claim := range history {
				claim.IsBitmap = len(claim.Exceptions) > 0 && random.IntN(4) == 0
				shuffled = append(shuffled, answer{position, claim})
			}
		}
		random.Shuffle(len(shuffled), func(first, second int) { shuffled[first], shuffled[second] = shuffled[second], shuffled[first] })
		var highest [paymentCount][]Confidence
		for index := range highest {
			highest[index] = slices.Repeat([]Confidence{None}, memberCount)
		}
		for step, next := range slices.Concat(shuffled, refresh) {
			f.CountStatus(f.sample.Members[next.position], f.encodeStatus(batch, next.claim))
			f.recountEntries(state)
			for index := range paymentCount {
				highest[index][next.position] = max(highest[index][next.position], getClaimedConfidence(next.claim, index))
				counted := &state.tally
				if position, isSeparate := state.searchEntry(index); isSeparate {
					counted = &state.entries[position].tally
				}
				for confidence := Preferred; confidence <= testBeta; confidence++ {
					expected := len(slices.DeleteFunc(slices.Clone(highest[index]), func(other Confidence) bool { return other < confidence }))
					if actual := counted.countAtLeast(confidence); actual > expected || (actual < expected && step == len(shuffled)+len(refresh)-1) {
						t.Fatalf("seed %d, status %d: entry %d has %d answers at confidence %d or more, expected %d", seed, step, index, actual, confidence, expected)
					}
				}
			}
		}
	}
}

// The status is that of peak load: 8 lanes with 6 undecided batches each, of which every second has an exception.
func BenchmarkCountStatus(b *testing.B) {
	const laneCount, batchCount, openCount = 8, 30, 6
	f := newFixture(b)
	f.config.LaneCount = laneCount
	f.Voter = NewVoter(f.config, 0)
	for laneIndex := range laneCount {
		for height := range batchCount {
			payments := []lane.Payment{createPayment(byte(laneIndex), 1), createPayment(byte(laneCount+laneIndex), 1)}
			payments[0].Sequence, payments[1].Sequence = uint64(height), uint64(height)
			claim := Claim{Confidence: testBeta}
			if height >= batchCount-openCount {
				claim.Confidence = Confidence(batchCount-height) % testBeta
				claim.Exceptions = []Exception{{Index: 1, Confidence: None}}[:height%2]
			}
			f.RestoreBatch(f.createBatch(openEpoch, laneIndex, payments...), claim)
		}
	}
	f.Step()
	message := (&Status{Lanes: f.BuildStatus(false, 900)}).Encode()
	for index := 0; b.Loop(); index++ {
		f.CountStatus(f.sample.Members[index%len(f.sample.Members)], message)
	}
}
