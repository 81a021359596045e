package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/wire"
)

// firstRequestedLogLength is the checkpoint at which a bundleRequester starts.
const firstRequestedLogLength = 40

// bundleRequester makes a fifth of the validators vote honestly, and ask every other one for the next bundle of the whole log in each tick.
type bundleRequester struct {
	flooder
	tickCount uint64
}

func (*bundleRequester) WrapMachine(machine replica.Machine, config replica.Config, _ bool) replica.Machine {
	count := len(config.Genesis.Validators) / 5
	if int(config.Self) >= count {
		return machine
	}
	return &bundleRequester{flooder: flooder{Machine: machine, config: config, flooderCount: count}}
}

func (b *bundleRequester) Tick(now time.Time) time.Time {
	if b.tickCount++; b.config.Ledger.GetHeader().Number < firstRequestedLogLength {
		return b.Machine.Tick(now)
	}
	request := wire.NewMessage(wire.KindBundleRequest, 1+b.tickCount%b.config.Ledger.GetHeader().Number)
	for peer := b.flooderCount; peer < len(b.config.Genesis.Validators); peer++ {
		b.pending.Send(request, protocol.ValidatorIndex(peer))
	}
	return b.Machine.Tick(now)
}

func TestRequestsForOldBundlesKeepTheLatencyOnLimitedLinks(t *testing.T) {
	t.Parallel()
	config := getLatencyConfig(10, 200, 80)
	limitLinks(&config, 200*time.Microsecond, 16)
	require.LessOrEqual(t, runSuccessfully(t, config).Latency.WorstWindowP99, promisedP99/2, "control without requests")
	config.Adversary = &bundleRequester{}
	requirePromisedLatency(t, config)
}

func TestRequestsForOldBundlesKeepTheLatencyOnNearlyFullLinks(t *testing.T) {
	t.Parallel()
	config := getLatencyConfig(10, 400, 80)
	limitLinks(&config, 200*time.Microsecond, 16)
	for config.Seed = 1; config.Seed <= 8; config.Seed++ {
		config.Adversary = nil
		require.LessOrEqual(t, runSuccessfully(t, config).Latency.WorstWindowP99, promisedP99, "control without requests")
		config.Adversary = &bundleRequester{}
		requirePromisedLatency(t, config)
	}
}

// The links carry 300 payments/s, and the load passes that after 4 s.
func TestRampBeyondLimitedLinksKeepsTheGoodputInEveryWindow(t *testing.T) {
	t.Parallel()
	const goodputFailure = "under 80 percent of the capacity is final"
	const capacity, window = 300, 10 * time.Second
	config := getLatencyConfig(10, 100, 20)
	limitLinks(&config, 300*time.Microsecond, 5)
	config.EndRate = 4 * capacity
	for config.Seed = 1; config.Seed <= 6; config.Seed++ {
		result := runSuccessfully(t, config)
		for from := 4 * time.Second; from <= 10*time.Second; from += time.Second {
			require.GreaterOrEqual(t, countFinal(result, from, from+window), capacity*10*80/100, goodputFailure)
		}
	}
}

// TestOverloadOfLimitedLinksKeepsTheGoodput covers the first 10 s.
func TestGoodputReturnsDuringAnOverloadOfLimitedLinks(t *testing.T) {
	t.Parallel()
	const capacity = 300
	config := getLatencyConfig(10, 3*capacity, 30)
	limitLinks(&config, 300*time.Microsecond, 5)
	require.GreaterOrEqual(t, countFinal(runSuccessfully(t, config), 10*time.Second, 30*time.Second), capacity*20*80/100)
}
