package snow

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
)

// One operation is a round of 196 statuses about open batches of 500 entries. Each member lists each of exceptionCount entries of a batch with probability 3/4.
func BenchmarkCongestedRound(b *testing.B) {
	for _, size := range []struct{ height, exceptionCount int }{{5, 0}, {12, 0}, {5, 2}, {12, 4}, {12, 8}} {
		b.Run(fmt.Sprintf("batches=%d/exceptions=%d", 8*size.height, size.exceptionCount), func(b *testing.B) {
			parameters, _ := params.Compute(2000)
			f := newFixture(b)
			f.sample = DrawSample(protocol.Hash{1}, parameters.ValidatorCount, parameters.SampleSize)
			f.config.Parameters, f.config.LaneCount = &parameters, 8
			f.config.IsSpent, f.config.OnDecided = func(*lane.Payment) bool { return false }, func(uint64, *lane.Payment) {}
			random := rand.New(rand.NewPCG(1, 1))
			var batches []*lane.Batch
			for index := range 8 * size.height {
				payments := make([]lane.Payment, 500)
				for position := range payments {
					payments[position].Sequence = random.Uint64()
				}
				batches = append(batches, f.createBatch(2, index%8, payments...))
			}
			createVoter := func() *Voter {
				voter := NewVoter(f.config, 0)
				for _, batch := range batches {
					voter.AddBatch(batch)
				}
				return voter
			}
			status := createVoter().BuildStatus(StatusHeader{IsRefresh: true}, 1400)
			var messages [][]byte
			for range f.sample.Members {
				for _, section := range status.Lanes {
					for height := range section.Claims {
						section.Claims[height] = Claim{}
						for position := range size.exceptionCount {
							if random.IntN(4) > 0 {
								section.Claims[height].Exceptions = append(section.Claims[height].Exceptions, Exception{Index: 50 * position, Confidence: None})
							}
						}
					}
				}
				messages = append(messages, status.Encode())
			}
			var elapsed time.Duration
			for b.Loop() {
				voter := createVoter()
				startedAt := time.Now()
				for position, member := range f.sample.Members {
					voter.CountStatus(member, messages[position])
				}
				voter.Step()
				elapsed += time.Since(startedAt)
			}
			b.ReportMetric(elapsed.Seconds()*1000/float64(b.N), "ms/round")
			b.ReportMetric(float64(len(messages[0])), "status-bytes")
		})
	}
}
