package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
)

func newBenchmarkFixture(accountCount int) *fixture {
	return newFixture(slices.Repeat([]uint64{genesis.TestWalletBalance}, accountCount), 1)
}

// BenchmarkCheckpoint applies 30,000 payments between uniformly random accounts: 2 s at peak load.
func BenchmarkCheckpoint(b *testing.B) {
	const paymentCount = 30000
	for _, accountCount := range []int{1e6, 4e6, 40e6} {
		b.Run(fmt.Sprintf("accounts=%d", accountCount), func(b *testing.B) {
			state, random := newBenchmarkFixture(accountCount).state, rand.New(rand.NewPCG(1, 1))
			// Other work runs between checkpoints, so the measurement starts with cold caches.
			evictionBuffer := make([]byte, 128<<20)
			var prepareTime, commitTime time.Duration
			for b.Loop() {
				b.StopTimer()
				input := Input{Eligible: drawPayments(random, state, paymentCount, accountCount)}
				for offset := 0; offset < len(evictionBuffer); offset += 64 {
					evictionBuffer[offset]++
				}
				b.StartTimer()
				start := time.Now()
				transition := state.Prepare(input)
				prepared := time.Now()
				state.Commit(transition)
				prepareTime, commitTime = prepareTime+prepared.Sub(start), commitTime+time.Since(prepared)
			}
			b.ReportMetric(prepareTime.Seconds()*1000/float64(b.N), "prepare-ms")
			b.ReportMetric(commitTime.Seconds()*1000/float64(b.N), "commit-ms")
		})
	}
}

func BenchmarkDependencyChains(b *testing.B) {
	for _, count := range []int{10000, 100000} {
		state := newFixture(append(make([]uint64, count), uint64(count)), 1).state
		for name, eligible := range buildDependencyChains(count) {
			b.Run(fmt.Sprintf("%s/payments=%d", name, count), func(b *testing.B) {
				for b.Loop() {
					executePayments(state, &state.memory, eligible, registerValues{})
				}
			})
		}
	}
}

func BenchmarkClone(b *testing.B) {
	state := newBenchmarkFixture(1e6).state
	for b.Loop() {
		state.Clone()
	}
}

func BenchmarkImage(b *testing.B) {
	f, random := newBenchmarkFixture(4e6), rand.New(rand.NewPCG(1, 1))
	applyPayments(f.state, drawPayments(random, f.state, 1e6, 4e6)...)
	image := f.state.BeginImage()
	chunks := encodeChunks(image)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encodeChunks(image)
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			f.restoreState(b, image.GetManifest(), chunks)
		}
	})
}

// BenchmarkGrowth creates 30,000 accounts in each checkpoint. With -benchtime 2000x it reaches 60 million.
func BenchmarkGrowth(b *testing.B) {
	const createdCount = 30000
	state, input := newFixture([]uint64{1 << 40}, 1).state, Input{Eligible: make([]*lane.Payment, createdCount)}
	for position := range input.Eligible {
		input.Eligible[position] = newPayment(0, 0, 0, 1)
	}
	var durations []time.Duration
	for b.Loop() {
		for position, deposit := range input.Eligible {
			number := len(durations)*createdCount + position
			deposit.PayerIndex, deposit.Sequence, deposit.Payee = 0, uint64(number), deriveKey(1+number)
		}
		start := time.Now()
		state.Commit(state.Prepare(input))
		durations = append(durations, time.Since(start))
	}
	getMedian := func(values []time.Duration) float64 {
		return slices.Sorted(slices.Values(values))[len(values)/2].Seconds() * 1000
	}
	b.ReportMetric(getMedian(durations[:len(durations)/10+1]), "first-tenth-ms")
	b.ReportMetric(getMedian(durations[len(durations)*9/10:]), "last-tenth-ms")
	b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms")
}
