package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/replica"
)

// attackers runs the liars of a plot, and records the bans.
type attackers struct {
	plot   adversary.Plot
	banned []protocol.ValidatorIndex
}

func (a *attackers) WrapMachine(machine replica.Machine, config replica.Config, isFaulty bool) replica.Machine {
	if !isFaulty {
		return machine
	}
	liar := adversary.New(machine.(*replica.Replica), config)
	liar.SetPlot(&a.plot, config.Timing)
	return liar
}

func (a *attackers) Observe(view View) {
	if running := view.(*simulation).validators[0].process; running != nil {
		a.banned = running.ledger.GetHeader().Schedule.Banned
	}
}

// Each attack must leave a trace that its control, the same lies without it, does not leave.
func TestAttacksReachHonestValidatorsAndDelayNoPayment(t *testing.T) {
	const validatorCount, laneCount = 40, 10
	runMode := func(t *testing.T, mode scenario.FaultyMode, seconds float64) (result *Result, banned []protocol.ValidatorIndex) {
		config := GetSmallConfig(1, validatorCount)
		config.Faulty, config.LaneCount, config.Seconds, config.DoubleSpendPercent = mode, laneCount, seconds, 0
		config.EditGenesis = func(network *genesis.Genesis) { network.MaxBatchPayments = 64 }
		attackers := &attackers{plot: adversary.Plot{Mode: mode, FaultyValidators: scenario.ChooseFaultyValidators(config.Seed, validatorCount)}}
		config.Adversary = attackers
		result = runSuccessfully(t, config)
		expectEveryOutcome(t, result)
		require.Less(t, result.Latency.P99, history.Millis(2000), result.FormatText())
		require.Subset(t, attackers.plot.FaultyValidators, attackers.banned)
		return result, attackers.banned
	}
	t.Parallel()
	// Only a scheduled leader sends envelopes, and the three epochs of a short run can have no faulty one.
	const shortSeconds, longSeconds = 6, 30
	controls := map[float64]*Result{}
	for _, seconds := range []float64{shortSeconds, longSeconds} {
		control, controlBanned := runMode(t, scenario.FaultyLosingSide, seconds)
		require.Empty(t, controlBanned)
		controls[seconds] = control
	}
	for mode, test := range map[scenario.FaultyMode]struct {
		receivedKind string
		isBanned     bool
		seconds      float64
	}{
		scenario.FaultyPrivateForks:     {"checkpoint_43", true, shortSeconds},
		scenario.FaultyInvalidBatch:     {"checkpoint_45", true, shortSeconds},
		scenario.FaultyLargeEnvelopes:   {"shard", false, longSeconds},
		scenario.FaultyRepeatedRequests: {"entry_attestation_request", false, shortSeconds},
		scenario.FaultyPaddedStatuses:   {"status", false, shortSeconds},
		scenario.FaultyGapForwards:      {"forward", false, shortSeconds},
	} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			result, banned := runMode(t, mode, test.seconds)
			require.Greater(t, result.ReceivedByKind[test.receivedKind].BytesPerSecond, 2*controls[test.seconds].ReceivedByKind[test.receivedKind].BytesPerSecond)
			require.Equal(t, test.isBanned, len(banned) > 0, "banned validators are %v", banned)
		})
	}
}
