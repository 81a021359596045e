package snow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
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
	if position < 0 {
		return claim.Confidence
	}
	return claim.Exceptions[position].Confidence
}

// The expected count is of each member's highest answer, which does not depend on the order. A late status
// can hide an answer until the member's next status, but the tally is never too high (R3).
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
			f.countInbox()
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

func TestInboxIsCountedAtItsLimits(t *testing.T) {
	for _, paddingBytes := range []int{0, 4000} {
		f := newFixture(t)
		message := append(f.encodeStatus(f.addBatch(openEpoch, 0, createPayment(1, 1)), Claim{}), make([]byte, paddingBytes)...)
		for index := range 2 * maxInboxStatusCount {
			f.CountStatus(f.sample.Members[index%len(f.sample.Members)], message)
			if len(f.inbox.statuses) >= maxInboxStatusCount || len(f.inbox.sections) >= maxInboxBytes {
				t.Fatalf("the inbox holds %d statuses in %d bytes", len(f.inbox.statuses), len(f.inbox.sections))
			}
		}
		if count := f.epochs[1].batches[0].tally.countAtLeast(Preferred); count != len(f.sample.Members) {
			t.Fatalf("the tally has %d answers, expected %d", count, len(f.sample.Members))
		}
	}
}

// One operation is a tick at peak load among 2,000 validators: 8 new batches, 196 statuses and a round. The voters take
// turns after every few statuses, so each finds the caches cold. A quarter of the members are one tick behind.
func BenchmarkTick(b *testing.B) {
	const voterCount, laneCount, paymentCount, burstLength, epochTicks = 64, 8, 94, 4, 40
	parameters, err := params.Compute(2000)
	if err != nil {
		b.Fatal(err)
	}
	f := newFixture(b)
	f.sample = DrawSample(protocol.Hash{1}, parameters.ValidatorCount, parameters.SampleSize)
	f.config.Parameters, f.config.LaneCount = &parameters, laneCount
	f.config.IsSpent, f.config.OnDecided = func(*lane.Payment) bool { return false }, func(uint64, *lane.Payment) {}
	voters := make([]*Voter, voterCount)
	for index := range voters {
		voters[index] = NewVoter(f.config, 0)
	}
	var messages [2][]byte
	var statusTime time.Duration
	random := rand.New(rand.NewPCG(1, 1))
	for tick := 0; b.Loop(); tick++ {
		applied := uint64(tick / epochTicks)
		for laneIndex := range laneCount {
			payments := make([]lane.Payment, paymentCount)
			for index := range payments {
				payments[index].Sequence = random.Uint64()
			}
			batch := f.createBatch(applied+2, laneIndex, payments...)
			for _, voter := range voters {
				if voter.epochs[0].number == applied {
					voter.Advance()
				}
				voter.AddBatch(batch)
			}
		}
		status := voters[0].BuildStatus(StatusHeader{Applied: applied, HighestCertificate: applied}, 900)
		messages = [2][]byte{status.Encode(), messages[0]}
		startedAt := time.Now()
		for members := range slices.Chunk(f.sample.Members, burstLength) {
			for _, voter := range voters {
				for index, member := range members {
					voter.CountStatus(member, messages[min(tick, index/(burstLength-1))])
				}
			}
		}
		for _, voter := range voters {
			voter.IsStepReady()
			voter.Step()
		}
		statusTime += time.Since(startedAt)
	}
	if b.N > epochTicks && voters[0].GetProgress().DecidedBatchCount == 0 {
		b.Fatal("no batch was decided")
	}
	b.ReportMetric(float64(statusTime)/float64(b.N*voterCount*parameters.SampleSize), "ns/status")
}
