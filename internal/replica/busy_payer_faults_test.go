package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// busyPayer submits ranged payments of wallet 1 at all gateways of a network with 8 lanes, except at its home batcher.
type busyPayer struct {
	*testNetwork
	random *rand.Rand
	home   protocol.ValidatorIndex
	tick   int
	// delayed holds the forwards and shards that arrive in a later tick.
	delayed map[int][]delivery
}

// measureMaxLatency runs 200 payments/s for 10 s. getDelayTicks returns a negative delay for a lost message.
func (p *busyPayer) measureMaxLatency(getDelayTicks func(*busyPayer, delivery) int) (maxLatency time.Duration) {
	const tickCount, paymentsPerTick = 200, 10
	p.isLost = func(next delivery) bool {
		if kind := wire.Kind(next.payload[0]); next.from == next.to || kind != wire.KindForward && kind != wire.KindShard {
			return false
		}
		arrivalTick := p.tick + getDelayTicks(p, next)
		p.delayed[arrivalTick] = append(p.delayed[arrivalTick], next)
		return true
	}
	submittedAt := map[payment.ID]time.Time{}
	for ; p.tick < tickCount || len(submittedAt) > 0; p.tick++ {
		for index := 0; index < paymentsPerTick && p.tick < tickCount; index++ {
			purchase := p.signPurchase(1, func(fields *payment.Payment) { fields.ExpiresAt += uint64(p.tick*paymentsPerTick + index) })
			gatewayIndex := (int(p.home) + 1 + p.random.IntN(len(p.replicas)-1)) % len(p.replicas)
			p.replicas[gatewayIndex].Submit(p.now, gateway.Submission{Payment: purchase, Deadline: p.now.Add(10 * time.Second)})
			p.drainOutput(gatewayIndex)
			submittedAt[purchase.ID] = p.now
		}
		for _, next := range p.delayed[p.tick] {
			p.replicas[next.to].HandleMessage(p.now, next.from, next.payload)
			p.drainOutput(int(next.to))
		}
		p.runTick()
		for ; len(p.replies) > 0; p.replies = p.replies[1:] {
			outcome := p.replies[0].Outcome
			require.Equal(p.t, payment.StatusFinal, outcome.Status, "%+v", p.replies[0])
			maxLatency = max(maxLatency, p.now.Sub(submittedAt[outcome.ID]))
			delete(submittedAt, outcome.ID)
		}
	}
	return maxLatency
}

func TestBusyPayerStaysFastUnderFaults(t *testing.T) {
	for name, getDelayTicks := range map[string]func(*busyPayer, delivery) int{
		"reordering": func(p *busyPayer, _ delivery) int { return 1 + p.random.IntN(3) },
		"loss of 5%": func(p *busyPayer, _ delivery) int {
			if p.random.IntN(20) == 0 {
				return -1
			}
			return 1
		},
		"the home batcher censors half of the gateways": func(p *busyPayer, next delivery) int {
			if wire.Kind(next.payload[0]) == wire.KindForward && next.to == p.home && next.from%2 == 0 {
				return -1
			}
			return 1
		},
		"the home batcher stops packing": func(p *busyPayer, next delivery) int {
			if wire.Kind(next.payload[0]) == wire.KindForward && next.to == p.home && p.tick > 50 {
				return -1
			}
			return 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 10)
			var err error
			n.genesis, err = genesis.NewWithTestWallets(genesis.Options{
				Validators: n.genesis.Validators, LaneCount: 8, PeakRate: 10_000, TimeMillis: uint64(testStartTime.UnixMilli()),
			}, testWalletCount)
			require.NoError(t, err)
			for index := range n.replicas {
				n.startValidator(index)
			}
			n.waitForCheckpoint(0, 2)
			home := n.replicas[0].header.Schedule.Batchers[1][getWalletKey(1).GetAddress()[0]%8]
			payer := busyPayer{testNetwork: n, random: rand.New(rand.NewPCG(1, 2)), home: home, delayed: map[int][]delivery{}}
			require.Less(t, payer.measureMaxLatency(getDelayTicks), gateway.PromisedLatency)
		})
	}
}
