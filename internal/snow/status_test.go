package snow

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

func createPayments(count int, rank byte) []lane.Payment {
	payments := make([]lane.Payment, count)
	for index := range payments {
		payments[index] = createPayment(byte(index), rank)
	}
	return payments
}

func drawClaim(random *rand.Rand, paymentCount int) Claim {
	claim, hasConfidences := Claim{Confidence: Confidence(random.IntN(testBeta))}, random.IntN(3) > 0
	for index := range paymentCount {
		if random.IntN(6) == 0 {
			exception := Exception{Index: index, Confidence: None}
			if hasConfidences {
				exception.Confidence = Confidence(random.IntN(testBeta+2) - 1)
			}
			claim.Exceptions = append(claim.Exceptions, exception)
		}
	}
	return claim
}

// The compact tally must equal a count of each member's latest claim, among those whose batch confidence has not fallen.
func TestTallyEqualsTheNaiveCount(t *testing.T) {
	const paymentCount = 20
	for seed := range uint64(200) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		batch := f.addBatch(openEpoch, 0, createPayments(paymentCount, 1)...)
		var latest [paymentCount][10]Confidence
		var latestBatch [10]Confidence
		for range 30 {
			position, claim := random.IntN(10), drawClaim(random, paymentCount*random.IntN(2))
			f.CountStatus(f.sample.Members[position], f.encodeStatus(batch, claim))
			if claim.Confidence < latestBatch[position] {
				continue
			}
			latestBatch[position] = claim.Confidence
			for index := range paymentCount {
				answer := claim.Confidence
				for _, exception := range claim.Exceptions {
					if exception.Index == index {
						answer = exception.Confidence
					}
				}
				latest[index][position] = answer
			}
		}
		state := f.epochs[1].batches[0]
		f.countInbox()
		f.recountEntries(state)
		for index := range paymentCount {
			for confidence := Voted; confidence <= testBeta; confidence++ {
				expected := 0
				for _, answer := range latest[index] {
					if answer >= confidence {
						expected++
					}
				}
				if actual := f.separateEntry(state, index).tally.countAtLeast(confidence); actual != expected {
					t.Fatalf("seed %d: entry %d has %d answers at confidence %d or more, expected %d", seed, index, actual, confidence, expected)
				}
			}
		}
	}
}

func TestStatusRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	status := &Status{StatusHeader: StatusHeader{Applied: 300, HighestCertificate: 301, View: 2, IsConfirmed: true, IsRefresh: true, IsInterim: true, ClockMillis: 1 << 31, RepeatMillis: 150, ProcessorDelay: 3 * queueDelayUnit, LinkDelay: 255 * queueDelayUnit, Salt: Salt{1, 11: 2}}}
	for laneIndex := range 6 {
		section := LaneStatus{Epoch: 301 + uint64(laneIndex%2), Lane: laneIndex, ChainHash: SaltedHash{byte(laneIndex)}, Claims: make([]Claim, 40), LockCorrection: 20 * (laneIndex - 3)}
		if laneIndex%3 == 2 {
			section.ChainHash, section.OmitsHash = SaltedHash{}, true
		}
		for range 20 {
			section.Claims = append(section.Claims, drawClaim(random, 300*random.IntN(2)))
		}
		status.Lanes = append(status.Lanes, section)
	}
	status.Received = []ReceivedChain{{Epoch: 301, Lane: 0, Length: 1}, {Epoch: 302, Lane: 63, Length: 300}}
	if decoded, err := DecodeStatus(status.Encode()); err != nil || !reflect.DeepEqual(decoded, status) {
		t.Fatalf("the decoded status differs (error %v)", err)
	}
	size := len(status.Encode())
	status.HighestCertificate, status.LockRank = status.Applied, 3
	if decoded, err := DecodeStatus(status.Encode()); err != nil || !reflect.DeepEqual(decoded, status) || len(status.Encode()) != size {
		t.Fatalf("the decoded status with a lock differs, or has another size than %d (error %v)", size, err)
	}
}

func TestManyExceptionsFitWithoutLoweringOtherEntries(t *testing.T) {
	const paymentCount, budgetBytes = 200, 150
	f := newFixture(t)
	f.deliverAnswers(10, f.addBatch(openEpoch, 0, createPayments(paymentCount/2, 1)...), Preferred)
	mixed := f.addBatch(openEpoch, 1, createPayments(paymentCount, 1)...)
	f.addBatch(openEpoch, 2, createPayments(paymentCount/2, 2)...)
	var lagging []Exception
	for index := range paymentCount / 2 {
		lagging = append(lagging, Exception{Index: index, Confidence: Preferred})
	}
	f.deliverAnswers(10, mixed, 2, lagging...)
	encoded := f.BuildStatus(StatusHeader{}, budgetBytes).Encode()
	status, err := DecodeStatus(encoded)
	if err != nil || len(encoded) > budgetBytes {
		t.Fatalf("the status has %d bytes, expected at most %d (error %v)", len(encoded), budgetBytes, err)
	}
	if claim := status.Lanes[1].Claims[0]; claim.Confidence != 3 || len(claim.Exceptions) != paymentCount/2 {
		t.Fatalf("claim has confidence %d and %d exceptions, expected 3 and %d", claim.Confidence, len(claim.Exceptions), paymentCount/2)
	}
}

func TestSamplesAreDistinctAndUniform(t *testing.T) {
	const validatorCount, sampleSize, drawCount = 50, 10, 5000
	var counts [validatorCount]int
	for draw := range drawCount {
		sample := DrawSample(protocol.Hash{byte(draw), byte(draw >> 8)}, validatorCount, sampleSize)
		for position, member := range sample.Members {
			if found, isMember := sample.FindPosition(member); !isMember || found != position {
				t.Fatalf("draw %d: member %d is at positions %d and %d", draw, member, position, found)
			}
			counts[member]++
		}
	}
	for validator, count := range counts {
		if count < 870 || count > 1130 { // 4.6 standard deviations around 1,000
			t.Errorf("validator %d is in %d of %d samples", validator, count, drawCount)
		}
	}
}

func FuzzCountStatus(f *testing.F) {
	seed := newFixture(f)
	f.Add(seed.encodeStatus(seed.createBatch(openEpoch, 0, createPayments(9, 1)...), Claim{Confidence: testBeta, Exceptions: []Exception{{Index: 3}}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		if len(message) == 0 {
			return
		}
		voter := newFixture(t)
		batch := voter.addBatch(openEpoch, 0, createPayments(9, 1)...)
		_, _ = DecodeStatus(message)
		_ = ReadRecord(protocol.Record{Payload: message}, map[BatchKey]Claim{})
		for _, liar := range voter.sample.Members[:testParameters.AdoptThreshold-1] {
			voter.CountStatus(liar, message)
		}
		voter.Step()
		for index := range batch.Payments {
			voter.expectConfidence(batch, index, Preferred)
		}
	})
}

func TestLaneFullOfRivalsHasABoundedStatus(t *testing.T) {
	const batchCount, paymentCount = 20, 250
	f := newFixture(t)
	f.addBatch(openEpoch, 0, createPayments(paymentCount, 1)...)
	for rank := range byte(batchCount) {
		f.addBatch(openEpoch, 1, createPayments(paymentCount, 2+rank)...)
	}
	f.Step()
	sections := f.BuildStatus(StatusHeader{}, 0).Lanes
	if size := len((&Status{Lanes: sections}).Encode()); size > 2*maxLaneExceptionBytes {
		t.Fatalf("the status has %d bytes, expected at most %d", size, 2*maxLaneExceptionBytes)
	}
	if sections[0].Claims[0].Confidence != Preferred || sections[1].Claims[0].Confidence != Preferred || sections[1].Claims[batchCount-1].Confidence != None {
		t.Fatal("expected claims on the other lane and on the oldest batch, and none on the newest")
	}
}
