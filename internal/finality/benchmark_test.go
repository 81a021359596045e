package finality

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	benchmarkAccountCount = 8_000_000
	benchmarkLaneCount    = 8
	epochTicks            = 40
	// watchInterval gives about the share of the payments that one of 2,000 validators attests.
	watchInterval = 20
)

// paymentBenchmark is a validator that is its own whole sample.
type paymentBenchmark struct {
	state      *ledger.State
	tracker    *Tracker
	watcher    *Watcher
	voter      *snow.Voter
	random     *rand.Rand
	kind       payment.Kind
	finalCount int
	// Other work runs between the calls, so each timed one starts with cold caches.
	evictionBuffer []byte
	times          map[string]time.Duration
}

func (*paymentBenchmark) HandleOutcome(*Watch, payment.Outcome) {}

func (*paymentBenchmark) FindSettlement(payment.RequestKey, uint64) (ledger.Settlement, bool) {
	return ledger.Settlement{}, false
}

func (*paymentBenchmark) FindSpend(payment.Coin) (payment.ID, uint64, bool) {
	return payment.ID{}, 0, false
}

func newPaymentBenchmark(b *testing.B) *paymentBenchmark {
	keys := make([]payment.Address, benchmarkAccountCount)
	for index := range keys {
		binary.BigEndian.PutUint64(keys[index][:], uint64(index+1)*0x9e3779b97f4a7c15)
	}
	opening, err := ledger.NewGenesisAccounts(keys, slices.Repeat([]uint64{balance}, len(keys)))
	require.NoError(b, err)
	p := &paymentBenchmark{
		state: ledger.NewState(createGenesis(b, len(keys)), opening), random: rand.New(rand.NewPCG(1, 1)),
		evictionBuffer: make([]byte, 64<<20), times: map[string]time.Duration{},
	}
	p.tracker = NewTracker(p.state, 1, func(final Finalized) {
		p.finalCount++
		p.watcher.HandleFinal(final)
	})
	p.watcher = NewWatcher(p.tracker, p, &protocol.Actions{})
	guard := NewReplayGuard(p.tracker)
	sample := snow.DrawSample(protocol.Hash{}, 1, 1)
	p.voter = snow.NewVoter(snow.Config{
		Parameters: &params.Parameters{SampleSize: 1, Alpha: 1, AdoptThreshold: 1, Beta: 5, LockConfidence: 2}, LaneCount: benchmarkLaneCount,
		GetSample: func(uint64) *snow.Sample { return sample }, IsSpent: p.tracker.IsSpent, OnDecided: p.tracker.AddDecided,
		ListOpposed:    func(batch *lane.Batch) (opposed, suspended []int) { return guard.AddBatch(batch, nil) },
		ResumeEntry:    guard.ResumeEntry,
		PrefetchPayers: p.tracker.PrefetchPayers, PrefetchDecided: func(epoch uint64, payments []lane.Payment) {
			p.tracker.PrefetchDecided(epoch, payments)
			p.watcher.PrefetchFinal(payments)
		},
	}, 0)
	return p
}

func (p *paymentBenchmark) evictCaches() {
	for offset := 0; offset < len(p.evictionBuffer); offset += 64 {
		p.evictionBuffer[offset]++
	}
}

func (p *paymentBenchmark) timeCall(name string, call func()) {
	startedAt := time.Now()
	call()
	p.times[name] += time.Since(startedAt)
}

// drawBatch takes the payers from nextPayer on, in an order that scatters them, so that no coin has two entries.
func (p *paymentBenchmark) drawBatch(header lane.Header, nextPayer *int) *lane.Batch {
	payments := make([]lane.Payment, header.PaymentCount)
	for index := range payments {
		*nextPayer++
		payer, payee := uint32(*nextPayer*1_000_003%benchmarkAccountCount), p.random.Uint32N(benchmarkAccountCount)
		payments[index] = lane.NewPayment(payment.NetworkID{}, &payment.Signed{Payment: payment.Payment{
			Payer: p.state.GetKey(payer), Sequence: uint64(*nextPayer / benchmarkAccountCount), Payee: p.state.GetKey(payee), Amount: 1, ExpiresAt: 1 << 40,
			Kind: p.kind, LastEpoch: uint64(p.kind) * (header.Epoch + 200 + uint64(index%8)),
		}})
		payments[index].PayerIndex, payments[index].PayeeIndex = payer, payee
	}
	return &lane.Batch{Sealed: &lane.Sealed{SignedHeader: lane.SignedHeader{Header: header}}, Payments: payments}
}

// runTick adds a batch to each lane, runs a round, and returns the new payments.
func (p *paymentBenchmark) runTick(header lane.Header, nextPayer *int) (added []*lane.Payment) {
	p.evictCaches()
	for header.Lane = range benchmarkLaneCount {
		batch := p.drawBatch(header, nextPayer)
		for index := range batch.Payments {
			if added = append(added, &batch.Payments[index]); len(added)%watchInterval == 0 {
				watched := batch.Payments[index]
				watched.PayerIndex, watched.PayeeIndex = lane.NoIndex, lane.NoIndex
				watch := &Watch{Payment: &watched, Listener: p}
				p.timeCall("watch", func() { p.watcher.Start(watch) })
			}
		}
		p.timeCall("add", func() { p.voter.AddBatch(batch) })
	}
	status := p.voter.BuildStatus(snow.StatusHeader{}, 900)
	status.Applied, status.HighestCertificate = header.Epoch-2, header.Epoch-2
	p.voter.CountStatus(0, status.Encode())
	p.evictCaches()
	p.timeCall("decide", p.voter.Step)
	return added
}

// BenchmarkPayment takes payments from AddBatch to the release at their checkpoint. One operation is an epoch of 2 s.
func BenchmarkPayment(b *testing.B) {
	benchmarkPayment(b, payment.KindExact)
	benchmarkPayment(b, payment.KindTransfer)
}

func benchmarkPayment(b *testing.B, kind payment.Kind) {
	for _, rate := range []int{15_000, 60_000} {
		b.Run(fmt.Sprintf("rate=%d/kind=%d", rate, kind), func(b *testing.B) {
			p, paymentCount := newPaymentBenchmark(b), 0
			p.kind = kind
			var closing []*lane.Payment
			for b.Loop() {
				header := lane.Header{Epoch: p.state.GetHeader().Number + 2, PaymentCount: 2 * rate / epochTicks / benchmarkLaneCount}
				var open []*lane.Payment
				for header.Height = range epochTicks {
					open = append(open, p.runTick(header, &paymentCount)...)
				}
				transition := p.state.Prepare(ledger.Input{Schedule: p.state.GetHeader().Schedule, Eligible: closing})
				p.state.Commit(transition)
				closing = open
				p.evictCaches()
				p.timeCall("release", func() {
					p.voter.Advance()
					p.tracker.Advance()
					p.watcher.HandleCheckpoint(transition)
				})
			}
			require.Greater(b, p.finalCount, paymentCount-rate)
			var total time.Duration
			for name, elapsed := range p.times {
				total += elapsed
				b.ReportMetric(float64(elapsed)/float64(paymentCount), name+"-ns/payment")
			}
			b.ReportMetric(float64(total)/float64(paymentCount), "ns/payment")
		})
	}
}

func createGenesis(t testing.TB, accountCount int) *genesis.Genesis {
	validator := genesis.Validator{PublicKey: ledger.NewTestWalletAccounts(1).GetKey(0), TransportKey: [32]byte{1}, Address: "127.0.0.1:1"}
	network, err := genesis.NewWithTestWallets(genesis.Options{Validators: []genesis.Validator{validator}, TimeMillis: 1000, MinFirstDeposit: 10}, accountCount)
	require.NoError(t, err)
	return network
}
