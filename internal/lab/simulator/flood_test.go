package simulator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"voltra.dev/voltra/internal/broadcast"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/internal/wire"
)

// flooder makes the validators below flooderCount vote honestly and flood all the others in every tick:
// with requests for checkpoints, certificates and batches, and with signed shards of future batches.
type flooder struct {
	replica.Machine
	flooderCount int
	config       replica.Config
	encoder      *broadcast.Broadcaster
	random       *rand.Rand
	pending      protocol.Actions
}

func (f *flooder) WrapMachine(machine replica.Machine, config replica.Config, _ bool) replica.Machine {
	if int(config.Self) >= f.flooderCount {
		return machine
	}
	return &flooder{
		Machine: machine, flooderCount: f.flooderCount, config: config, random: rand.New(rand.NewChaCha8(config.Seed)),
		encoder: broadcast.New(broadcast.Config{
			NetworkID: config.Genesis.NetworkID, Self: config.Self, ValidatorCount: len(config.Genesis.Validators),
			MaxMessageBytes: min(config.MaxMessageBytes, replica.MaxShardBytes), Keyring: config.Keyring,
		}),
	}
}

func (*flooder) Observe(View) {}

func (f *flooder) Tick(now time.Time) time.Time {
	applied, network := f.config.Ledger.GetHeader().Number, f.config.Genesis
	for peer := protocol.ValidatorIndex(f.flooderCount); int(peer) < len(network.Validators); peer++ {
		for range 8 {
			f.pending.Send(wire.NewMessage(wire.KindBundleRequest, 1+f.random.Uint64N(applied+1)), peer)
			f.pending.Send(wire.NewMessage(wire.KindCertificateRequest, 0), peer)
		}
		for range 96 {
			f.pending.Send(wire.NewMessage(wire.KindBatchRequest, applied+2, uint64(f.random.IntN(network.LaneCount)), 0, 8), peer)
		}
	}
	topic := broadcast.Topic{Kind: broadcast.TopicBatch, Epoch: applied + 3 + f.random.Uint64N(2), Index: f.random.Uint32()}
	f.pending.Messages = append(f.pending.Messages, f.encoder.Encode(topic, make([]byte, 20_000))...)
	return f.Machine.Tick(now)
}

func (f *flooder) TakeOutput() *replica.Output {
	output := f.Machine.TakeOutput()
	output.NextTick = time.Time{} // it floods in every tick
	output.Messages, f.pending.Messages = append(output.Messages, f.pending.Messages...), f.pending.Messages[:0]
	return output
}

// The simulator models the uplink and the replica's limits. It has no transport quotas and no API.
func TestFloodOfShardsAndSyncRequestsKeepsTheLatency(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runWithFlooders := func(flooderCount int) *Result {
				config := GetSmallConfig(seed, 10)
				config.WalletCount, config.Rate, config.Seconds, config.DoubleSpendPercent = 4000, 400, 5, 0
				config.Adversary, config.LaneCount, config.UplinkBytesPerSecond = &flooder{flooderCount: flooderCount}, 2, 20e6
				result := runSuccessfully(t, config)
				expectEveryOutcome(t, result)
				return result
			}
			quiet, flooded := runWithFlooders(0), runWithFlooders(2)
			t.Logf("p99 %v to %v, traffic %.0f to %.0f B/s", quiet.Latency.P99, flooded.Latency.P99, quiet.Traffic.BytesPerSecond, flooded.Traffic.BytesPerSecond)
			if flooded.Traffic.BytesPerSecond < 10*quiet.Traffic.BytesPerSecond || flooded.Latency.P99 > quiet.Latency.P99*5/4 {
				t.Fatalf("expected ten times the traffic and at most 1.25 times the p99:\n%s\n%s", quiet.FormatText(), flooded.FormatText())
			}
		})
	}
}
