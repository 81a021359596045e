package adversary_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/lab/simulator"
	"voltra.dev/voltra/internal/replica"
	"voltra.dev/voltra/payment"
)

const (
	rivalInterval = 200 * time.Millisecond
	// firstRivalSequence is beyond the workload, so that these rivals change no balance.
	firstRivalSequence = 1000
)

// recordingAdversary runs a recorder in place of each faulty validator, and hands double spends to the first.
type recordingAdversary struct {
	plot      adversary.Plot
	recorders []*recorder
	pairCount uint64
	nextPair  time.Time
}

func (a *recordingAdversary) WrapMachine(machine replica.Machine, config replica.Config, isFaulty bool) replica.Machine {
	inner, isReplica := machine.(*replica.Replica)
	if !isFaulty || !isReplica {
		return machine
	}
	liar := adversary.New(inner, config)
	liar.SetPlot(&a.plot, config.Timing)
	a.recorders = append(a.recorders, newRecorder(liar, config, a.plot.FaultyValidators))
	return a.recorders[len(a.recorders)-1]
}

func (a *recordingAdversary) Observe(simulator.View) {
	if !adversary.SplitsRivals(a.plot.Mode) || len(a.recorders) == 0 || !a.recorders[0].now.After(a.nextPair) {
		return
	}
	first, key := a.recorders[0], payment.NewKey(genesis.DeriveTestWalletSeed(0))
	a.pairCount, a.nextPair = a.pairCount+1, first.now.Add(rivalInterval)
	var pair [2]payment.Signed
	for side := range pair {
		pair[side], _ = key.Sign(first.config.Genesis.NetworkID, payment.Payment{
			Sequence: firstRivalSequence + a.pairCount, Payee: key.GetAddress(), Amount: uint64(1 + side), ExpiresAt: uint64(first.now.Add(time.Minute).Unix()),
		})
	}
	first.AddRivals(pair)
}

// recordBehaviors returns what the faulty fifth of a simulated network does in mode.
func recordBehaviors(t *testing.T, mode scenario.FaultyMode, validatorCount, laneCount int, seconds float64) []behavior {
	t.Helper()
	config := simulator.GetSmallConfig(1, validatorCount)
	recording := &recordingAdversary{plot: adversary.Plot{
		Mode: mode, FaultyValidators: scenario.ChooseFaultyValidators(config.Seed, validatorCount), Split: adversary.GetSplit(scenario.SplitEven),
	}}
	// Config.Faulty only selects the faulty validators here, because Config.Adversary replaces their logic.
	config.Faulty, config.Adversary, config.WorkerCount = scenario.FaultyMixed, recording, 1
	config.LaneCount, config.Seconds, config.DoubleSpendPercent = laneCount, seconds, 0
	config.EditGenesis = func(network *genesis.Genesis) { network.MaxBatchPayments = 16 }
	config.EditTiming = func(timing *replica.Timing) { timing.EpochInterval = 800 * time.Millisecond }
	result, err := simulator.Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.GetError())
	var behaviors []behavior
	for _, current := range recording.recorders {
		for shown, isShown := range current.behaviors {
			if isShown && !slices.Contains(behaviors, shown) {
				behaviors = append(behaviors, shown)
			}
		}
	}
	return behaviors
}

// With 20 validators and 20 lanes there are four liars, one of each rank, and each is a batcher.
// Mode none shows that the recorder sees no lie and every duty in an honest validator.
func TestEachModeSendsItsLies(t *testing.T) {
	commonLies := []behavior{
		corruptsCertificate, forgesClock, attestsOpposite, attestsWithoutSigning, forgesOutcome, forgesDecline, stallsRequest, claimsFarAhead, claimsGenesis,
	}
	for mode, expected := range map[scenario.FaultyMode][]behavior{
		scenario.FaultyNone:       {claimsAnyBatch, votesForBatch, packsForCensoredHalf, broadcastsProposal, broadcastsCertificate, votesForHonestLeader},
		scenario.FaultyLosingSide: {claimsAnyBatch, packsForCensoredHalf, broadcastsProposal, decidesOneRival, splitsBatch},
		scenario.FaultyEcho:       {claimsAnyBatch, votesForBatch, packsForCensoredHalf, broadcastsProposal, decidesOneRival, splitsBatch, sendsTwoStatuses},
		scenario.FaultyEquivocate: {claimsAnyBatch, votesForBatch, packsForCensoredHalf, sendsTwoStatuses, claimsLaterView, forksLane},
		scenario.FaultyFalseVoids: {claimsAnyBatch, votesForBatch, packsForCensoredHalf, broadcastsProposal, floodsExceptions, packsVoid},
		scenario.FaultyCensor:     {},
		scenario.FaultyFlood:      {claimsAnyBatch, votesForBatch, packsForCensoredHalf, broadcastsProposal, floodsExceptions, packsUnfunded, forwardsUnfunded, requestsUnfunded},
	} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			seconds := 30.0 // long enough that a faulty validator leads an even epoch
			if mode != scenario.FaultyNone {
				expected, seconds = slices.Concat(expected, commonLies), 16
			}
			require.ElementsMatch(t, expected, recordBehaviors(t, mode, 20, 20, seconds))
			if mode == scenario.FaultyEquivocate { // A liar that forks its lane is banned and leads no checkpoint, so a second run has one honest lane.
				leaderLies := []behavior{claimsAnyBatch, votesForBatch, sendsTwoStatuses, claimsLaterView, sendsTwoProposals}
				require.ElementsMatch(t, slices.Concat(leaderLies, commonLies), recordBehaviors(t, mode, 20, 1, seconds))
			}
		})
	}
}

// The broadcast has relays only in a larger network, and only a liar without a lane corrupts shards.
// Only faulty batchers pack the rivals, which follow a sequence gap, so there are enough lanes for two of them.
// The seed gives four of the ten liars one of 16 lanes, but only one of them one of 10.
func TestMixedModeCombinesLiesAndRelaysNothingIntact(t *testing.T) {
	t.Parallel()
	honest, mixed := recordBehaviors(t, scenario.FaultyNone, 50, 16, 2), recordBehaviors(t, scenario.FaultyMixed, 50, 16, 2)
	require.Contains(t, honest, relaysShard)
	require.NotContains(t, honest, corruptsShard)
	require.Subset(t, mixed, []behavior{corruptsShard, decidesOneRival, sendsTwoStatuses, claimsLaterView, floodsExceptions, forwardsUnfunded})
	require.NotContains(t, mixed, relaysShard)
}

func FuzzDecodeRivals(f *testing.F) {
	signed := payment.Signed{Payment: payment.Payment{Amount: 1}}
	body := adversary.AppendRivals(nil, [2]payment.Signed{signed, signed})
	f.Add(slices.Concat(body, body))
	f.Add(body[1:])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if pairs, err := adversary.DecodeRivals(encoded); err == nil {
			require.Len(t, encoded, len(pairs)*len(body))
		}
	})
}
