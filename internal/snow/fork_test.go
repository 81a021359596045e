package snow

import (
	"math/rand/v2"
	"testing"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// createForks returns two chains of one lane that share their first sharedLength batches.
func createForks(f *fixture, length, sharedLength int) (forks [2][]*lane.Batch) {
	for height := range length {
		batch := f.createBatch(openEpoch, 0, createPayment(byte(2*height), 1), createPayment(byte(2*height+1), 1))
		other := batch
		if height >= sharedLength {
			other = &lane.Batch{Sealed: &lane.Sealed{SignedHeader: batch.SignedHeader, Hash: protocol.Hash{byte(height + 1)}}, Payments: batch.Payments}
		}
		forks[0], forks[1] = append(forks[0], batch), append(forks[1], other)
	}
	return forks
}

// Production voters on both forks build the statuses, and restart at random. The statuses are lost, repeated and reordered.
func TestVotesOnAForkNeverCountInAnyOrderOfStatuses(t *testing.T) {
	const length, stepCount = 6, 1500
	type delivery struct {
		position int
		message  []byte
	}
	countedVoteCount := 0
	for seed := range uint64(100) {
		receiver, random := newFixture(t), rand.New(rand.NewPCG(seed, 2))
		forks := createForks(receiver, length, random.IntN(length))
		senders, members := make([]*fixture, testParameters.SampleSize), receiver.sample.Members
		for position := range senders {
			senders[position] = newFixture(t)
		}
		getBatches := func(f *fixture) []*batchState { return f.epochs[1].lanes[0].batches }
		var sent []delivery
		for range stepCount {
			position := random.IntN(len(senders))
			sender, chain := senders[position], forks[position%2]
			held := len(getBatches(sender))
			switch action := random.IntN(100); {
			case action < 6 && held < length:
				sender.AddBatch(chain[held])
			case action < 7 && len(getBatches(receiver)) < length:
				receiver.AddBatch(forks[0][len(getBatches(receiver))])
			case action < 9:
				senders[position] = newFixture(t)
				for height, claim := range sender.GetClaims(openEpoch, 0) {
					senders[position].RestoreBatch(chain[height], claim)
				}
			case action < 25 && held > 0:
				exceptions := []Exception{{Index: random.IntN(2), Confidence: Confidence(random.IntN(testBeta+2) - 1)}}
				sender.deliverAnswers(len(members), chain[random.IntN(held)], Confidence(random.IntN(testBeta)), exceptions[:random.IntN(2)]...)
			case action < 55:
				sender.Step()
				status := sender.BuildStatus(StatusHeader{IsRefresh: random.IntN(4) == 0, Salt: Salt{byte(len(sent))}}, random.IntN(100))
				sent = append(sent, delivery{position, status.Encode()})
			case len(sent) > 0:
				next := sent[len(sent)-1-random.IntN(min(len(sent), 60))]
				receiver.CountStatus(members[next.position], next.message)
			}
			if random.IntN(1+int(seed%2)*20) == 0 { // odd seeds count many statuses at once
				receiver.countInbox()
			}
			for height, batch := range getBatches(receiver) {
				receiver.recountEntries(batch)
				for index := range batch.Payments {
					counted := batch.tally
					if entryPosition, isSeparate := batch.searchEntry(index); isSeparate {
						counted = batch.entries[entryPosition].tally
					}
					var actual tally
					for _, other := range senders {
						if batches := getBatches(other); height < len(batches) && batches[height].Hash == batch.Hash {
							actual[max(batches[height].getConfidence(index), Preferred)]++
						}
					}
					countedVoteCount += counted.countAtLeast(Voted)
					for confidence := Voted; confidence <= testBeta; confidence++ {
						if counted.countAtLeast(confidence) > actual.countAtLeast(confidence) {
							t.Fatalf("seed %d height %d entry %d: the tally is %v, expected at most %v from confidence 1 on", seed, height, index, counted, actual)
						}
					}
				}
			}
		}
	}
	if countedVoteCount == 0 {
		t.Fatal("the receiver counted no vote")
	}
}
